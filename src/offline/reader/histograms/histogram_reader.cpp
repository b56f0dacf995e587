#include "offline/reader/histograms/histogram_reader.h"

#include <fnmatch.h>

#include <future>

#include "offline/reader/local_files.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

/// Sums the matching histograms of sets with one layout.
class SetBuilder {
 public:
  explicit SetBuilder(std::string pattern) : pattern_(std::move(pattern)) {}

  /// Skips a file that is malformed, or has another layout than the first.
  void add_file(const HistogramFileView& file) {
    if (!sums_) {
      if (const auto layout = decode_histogram_layout(file.layout)) set_layout(*layout);
    }
    std::optional<PackedHistograms> packed = decode<PackedHistograms>(file.sums);
    if (!packed || file.header.layout_id != layout_id_ || packed->sections.size() != section_count_)
      return;
    PackedHistograms selected{packed->coverage};
    for (const size_t index : section_indices_)
      selected.sections.push_back(std::move(packed->sections[index]));
    if (sums_ && sums_->add_packed(selected)) set_.blocks.push_back(file.header);
  }

  /// `part` has only matching histograms. Returns false if it does not fit the earlier parts.
  bool add_set(const HistogramSet& part) {
    if (part.blocks.empty() || !is_well_formed(part.layout)) return false;
    if (!sums_) set_layout(part.layout);
    if (part.layout.compute_id() != layout_id_ || !sums_ || !sums_->add_packed(part.sums))
      return false;
    set_.blocks.insert(set_.blocks.end(), part.blocks.begin(), part.blocks.end());
    return true;
  }

  HistogramSet finish_set() {
    if (!sums_ || set_.blocks.empty()) return {};
    std::ranges::sort(set_.blocks, {}, &HistogramFileHeader::luminosity_block);
    set_.sums = sums_->pack_sums();
    return std::move(set_);
  }

 private:
  void set_layout(const HistogramLayout& layout) {
    layout_id_ = layout.compute_id();
    section_count_ = layout.histograms.size() + 1;
    for (size_t index = 0; index < layout.histograms.size(); ++index) {
      if (fnmatch(pattern_.c_str(), layout.histograms[index].name.c_str(), 0) != 0) continue;
      section_indices_.push_back(index);
      set_.layout.histograms.push_back(layout.histograms[index]);
    }
    section_indices_.push_back(layout.histograms.size());
    set_.layout.timed_paths = layout.timed_paths;
    sums_.emplace(set_.layout);
  }

  std::string pattern_;
  uint64_t layout_id_ = 0;  // This and the next two are of the inputs.
  size_t section_count_ = 0;
  std::vector<size_t> section_indices_;
  std::optional<HistogramSums> sums_;
  HistogramSet set_;
};

uint64_t read_coverage(const fs::path& path) {
  const std::optional<HistogramFileHeader> header = parse_histogram_file_header(
      read_local_file(path, kHistogramFileHeaderSize).value_or(Bytes()));
  return header ? header->coverage.get_total() : 0;
}

/// Calls `function(block, contents)` with the first `max_size` bytes of the file of each of
/// `blocks`. Of a node's own file and a copy, it takes the one that covers more events.
void read_files(const fs::path& directory, EventInterval blocks, uint64_t max_size,
                const std::function<void(uint32_t, ByteView)>& function) {
  std::map<uint32_t, fs::path> paths;
  for (const std::string& name : list_names(directory)) {
    const size_t suffix_size =
        name.ends_with(kHistogramCopySuffix) ? kHistogramCopySuffix.size() : 0;
    const std::optional<uint32_t> block =
        parse_histogram_file_name(name.substr(0, name.size() - suffix_size));
    if (!block || *block < blocks.first || *block >= blocks.end) continue;
    fs::path& path = paths[*block];
    if (path.empty() || read_coverage(directory / name) > read_coverage(path))
      path = directory / name;
  }
  for (const auto& [block, path] : paths)
    function(block, read_local_file(path, max_size).value_or(Bytes()));
}

}  // namespace

std::vector<HistogramFileHeader> list_histogram_files(const fs::path& directory,
                                                      EventInterval blocks) {
  std::vector<HistogramFileHeader> headers;
  read_files(directory, blocks, kHistogramFileHeaderSize, [&](uint32_t block, ByteView contents) {
    const std::optional<HistogramFileHeader> header = parse_histogram_file_header(contents);
    if (header && header->luminosity_block == block) headers.push_back(*header);
  });
  return headers;
}

HistogramSet sum_histogram_files(const fs::path& directory, EventInterval blocks,
                                 const std::string& pattern) {
  SetBuilder builder(pattern);
  read_files(directory, blocks, UINT64_MAX, [&](uint32_t block, ByteView contents) {
    const std::optional<HistogramFileView> file = parse_histogram_file(contents);
    if (file && file->header.luminosity_block == block) builder.add_file(*file);
  });
  return builder.finish_set();
}

std::optional<fs::path> verify_histogram_file(const fs::path& run_directory, uint32_t block) {
  const fs::path path = run_directory / kHistogramDirectory / format_histogram_file_name(block);
  const std::optional<Bytes> contents = read_local_file(path);
  if (!contents) return std::nullopt;
  const std::optional<HistogramFileView> file = parse_histogram_file(*contents);
  if (file && file->header.luminosity_block == block) return path;
  throw std::runtime_error(path.string() + " is damaged; restore it, or move it away");
}

HistogramCopies::HistogramCopies(std::vector<NodeFilesPointer> nodes, RunNumber run,
                                 EventInterval blocks)
    : nodes_(std::move(nodes)), run_(run) {
  std::vector<std::future<std::vector<HistogramFileHeader>>> lists;
  lists.reserve(nodes_.size());
  for (const NodeFilesPointer& node : nodes_)
    lists.push_back(std::async(std::launch::async, &NodeFiles::list_histograms, node, run, blocks));
  for (size_t node = 0; node < nodes_.size(); ++node) {
    try {
      for (const HistogramFileHeader& header : lists[node].get())
        copies_[header.luminosity_block].push_back({header.coverage.get_total(), node});
    } catch (const std::runtime_error& error) {
      errors_.emplace(node, error.what());
    }
  }
  for (auto& [block, copies] : copies_) std::ranges::sort(copies);
}

std::vector<uint32_t> HistogramCopies::list_blocks() const {
  std::vector<uint32_t> blocks;
  blocks.reserve(copies_.size());
  for (const auto& [block, copies] : copies_) blocks.push_back(block);
  return blocks;
}

uint64_t HistogramCopies::count_covered_events(uint32_t block) const {
  const auto entry = copies_.find(block);
  return entry == copies_.end() ? 0 : entry->second.back().event_count;
}

std::vector<size_t> HistogramCopies::list_best_nodes(uint32_t block) const {
  std::vector<size_t> nodes;
  for (const Copy& copy : copies_.at(block)) {
    if (copy.event_count == count_covered_events(block)) nodes.push_back(copy.node);
  }
  return nodes;
}

HistogramSet HistogramCopies::fetch_sum(size_t node, EventInterval blocks,
                                        const std::string& pattern) {
  try {
    return nodes_[node]->sum_histograms(run_, blocks, pattern);
  } catch (const std::runtime_error& error) {
    errors_.emplace(node, error.what());
    return {};
  }
}

// One request sums the consecutive blocks whose best copy is on one node.
HistogramSet HistogramCopies::sum_blocks(EventInterval blocks, const std::string& pattern) {
  SetBuilder builder(pattern);
  std::map<uint64_t, std::vector<Copy>> remaining;
  for (auto entry = copies_.lower_bound(blocks.first);
       entry != copies_.end() && entry->first < blocks.end; ++entry) {
    remaining.insert(*entry);
  }
  while (!remaining.empty()) {
    const size_t node = remaining.begin()->second.back().node;
    EventInterval range{remaining.begin()->first, remaining.begin()->first};
    for (; remaining.contains(range.end) && remaining[range.end].back().node == node; ++range.end) {
      remaining[range.end].pop_back();
      if (remaining[range.end].empty()) remaining.erase(range.end);
    }
    const HistogramSet part = fetch_sum(node, range, pattern);
    if (!builder.add_set(part)) continue;
    for (const HistogramFileHeader& header : part.blocks) remaining.erase(header.luminosity_block);
  }
  return builder.finish_set();
}

}  // namespace talvik
