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

/// These two read the files of `blocks` in `directory`, and skip those that are damaged.
std::vector<HistogramFileHeader> list_histogram_files(const std::filesystem::path& directory,
                                                      EventInterval blocks);
/// The result has the path times, and the histograms whose name matches the shell `pattern`. It
/// also skips the blocks that `includes_block` refuses, unless that is null.
HistogramSet sum_histogram_files(const std::filesystem::path& directory, EventInterval blocks,
                                 const std::string& pattern,
                                 const std::function<bool(uint32_t)>& includes_block = nullptr);

/// The files that storage nodes have of some blocks. No two of one block can be added, because
/// they share reports, so it takes the one that covers most events.
class HistogramCopies {
 public:
  /// Asks all `nodes`, and skips those that fail.
  HistogramCopies(std::vector<NodeFilesPointer> nodes, RunNumber run, EventInterval blocks);

  std::vector<uint32_t> list_blocks() const;
  /// Returns 0 if no node has the block.
  uint64_t count_covered_events(uint32_t block) const;
  /// As sum_histogram_files, for a part of the constructor's blocks.
  HistogramSet sum_blocks(EventInterval blocks, const std::string& pattern);
  /// Those of the nodes that have failed.
  const std::vector<std::string>& get_errors() const { return errors_; }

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
  std::vector<std::string> errors_;
};

}  // namespace talvik
