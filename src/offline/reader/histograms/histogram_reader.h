// Reads and sums the histogram files of one run.
#pragma once

#include <filesystem>

#include "format/histogram_file.h"
#include "offline/reader/node_files.h"

namespace talvik {

/// The sum of some luminosity blocks.
struct HistogramSet {
  std::vector<HistogramFileHeader> blocks;  ///< Ascending. Without any, the rest is empty.
  HistogramLayout layout;
  PackedHistograms sums;
  TALVIK_FIELDS(blocks, layout, sums)
};

/// Matches every name.
inline constexpr const char* kAllHistograms = "*";

/// A storage node appends this to the name of a file that it has copied from another node. It never
/// adds a report to such a file, which may have that report already.
inline constexpr std::string_view kHistogramCopySuffix = ".copy";

/// These two read the files of `blocks` in `directory`, and skip those that are damaged.
std::vector<HistogramFileHeader> list_histogram_files(const std::filesystem::path& directory,
                                                      EventInterval blocks);
/// The result has the path times, and the histograms whose name matches the shell `pattern`.
HistogramSet sum_histogram_files(const std::filesystem::path& directory, EventInterval blocks,
                                 const std::string& pattern);

/// Returns the file of `block` in the directory of a transferred run, if there is one. Throws
/// std::runtime_error if it is damaged.
std::optional<std::filesystem::path> verify_histogram_file(
    const std::filesystem::path& run_directory, uint32_t block);

/// The files that storage nodes have of some blocks. No two of one block can be added, because
/// they share reports, so it takes the one that covers most events.
class HistogramCopies {
 public:
  /// Asks all `nodes`, and skips those that fail.
  HistogramCopies(std::vector<NodeFilesPointer> nodes, RunNumber run, EventInterval blocks);

  std::vector<uint32_t> list_blocks() const;
  /// Returns 0 if no node has the block.
  uint64_t count_covered_events(uint32_t block) const;
  /// Returns the indices of the nodes whose file covers that many events.
  std::vector<size_t> list_best_nodes(uint32_t block) const;
  /// As sum_histogram_files, for a part of the constructor's blocks.
  HistogramSet sum_blocks(EventInterval blocks, const std::string& pattern);
  /// By the index of each node that has failed.
  const std::map<size_t, std::string>& get_errors() const { return errors_; }

 private:
  struct Copy {
    uint64_t event_count = 0;
    size_t node = 0;
    auto operator<=>(const Copy&) const = default;
  };

  HistogramSet fetch_sum(size_t node, EventInterval blocks, const std::string& pattern);

  std::vector<NodeFilesPointer> nodes_;
  RunNumber run_;
  std::map<uint32_t, std::vector<Copy>> copies_;  // By block; ascending, and not empty.
  std::map<size_t, std::string> errors_;
};

}  // namespace talvik
