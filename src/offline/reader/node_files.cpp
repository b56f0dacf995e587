#include "offline/reader/node_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include "format/released_lineage.h"
#include "ledger/ledger_file.h"
#include "ledger/ledger_id_file.h"
#include "ledger/run_summary_file.h"
#include "offline/reader/events/batch_search.h"
#include "offline/reader/histograms/histogram_reader.h"
#include "offline/reader/local_files.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

/// Returns the number after the last hyphen of `name`, or 0 if there is none.
template <class Number>
Number parse_name_suffix(const std::string& name) {
  Number number = 0;
  std::from_chars(name.data() + (name.rfind('-') + 1), name.data() + name.size(), number);
  return number;
}

class LocalNodeFiles final : public NodeFiles {
 public:
  LocalNodeFiles(fs::path directory, Role role) : directory_(std::move(directory)), role_(role) {}

  std::vector<RunNumber> list_runs() const override {
    std::vector<RunNumber> runs;
    for (const std::string& name :
         list_names(role_ == Role::kStorage ? directory_ / kEventDirectory : directory_)) {
      const std::optional<RunNumber> run = parse_run_directory_name(name);
      if (run) runs.push_back(*run);
    }
    std::ranges::sort(runs);
    return runs;
  }

  uint64_t count_ledger_files() const override {
    const fs::path root = directory_ / kLedgerDirectory;
    std::vector<std::string> groups = list_names(root);
    uint64_t count = 0;
    for (; count == 0 && !groups.empty(); groups.pop_back()) {
      for (const std::string& name : list_names(root / groups.back())) {
        if (const auto index = parse_ledger_file_name(name)) count = *index + 1;
      }
    }
    return count;
  }

  std::optional<Bytes> read_ledger_file(uint64_t file_index) const override {
    return read_uncached_local_file(directory_ / get_ledger_file_path(file_index));
  }

  std::optional<Bytes> read_ledger_summary(uint64_t file_index) const override {
    const fs::path path = directory_ / get_ledger_file_path(file_index);
    const std::optional<Bytes> header = read_local_file(path, kRecordHeaderSize);
    return header ? read_local_file(path, get_record_size(*header)) : std::nullopt;
  }

  std::optional<Bytes> read_run_summary(RunNumber run) const override {
    return read_uncached_local_file(directory_ / get_run_summary_path(run));
  }

  uint32_t count_trigger_records(RunNumber run, TriggerOrigin origin) const override {
    const std::optional<Bytes> lineage =
        read_local_file(get_trigger_directory() / get_trigger_lineage_path(run));
    uint32_t count = 0;
    for (const std::string& name :
         list_names(get_trigger_directory() / get_run_directory_name(run))) {
      const auto block = parse_name_suffix<uint32_t>(name);
      if (fs::path(get_trigger_record_path(run, block)).filename() == name) {
        count = std::max(count, block + 1);
      }
    }
    return std::min(count, count_released_blocks(lineage.value_or(Bytes{}), origin.incarnation));
  }

  std::optional<Bytes> read_trigger_record(RunNumber run, uint32_t block,
                                           TriggerOrigin /*origin*/) const override {
    return read_local_file(get_trigger_directory() / get_trigger_record_path(run, block));
  }

  std::vector<SegmentFile> list_segments(RunNumber run, EventInterval first_events) const override {
    const fs::path directory = directory_ / get_event_directory(run);
    std::vector<SegmentFile> segments;
    for (const std::string& name : list_names(directory)) {
      const std::optional<SegmentName> segment = parse_segment_name(name);
      if (!segment || segment->lowest_event >= first_events.end ||
          std::max(segment->lowest_event, segment->highest_event) < first_events.first) {
        continue;
      }
      std::error_code removed;
      const uint64_t size = fs::file_size(directory / name, removed);
      if (!removed) segments.push_back({*segment, size});
    }
    std::ranges::stable_sort(segments, {},
                             [](const SegmentFile& file) { return file.name.lowest_event; });
    return segments;
  }

  std::vector<StagedBatch> list_staged_batches(RunNumber run,
                                               EventInterval first_events) const override {
    return list_staging_directory(directory_, run, first_events);
  }

  void read_segment_ranges(RunNumber run, const SegmentName& name,
                           std::span<const ByteRange> ranges,
                           MutableByteView buffer) const override {
    fs::path path = directory_ / get_segment_path(run, name);
    if (name.highest_event == 0 && !fs::exists(path))
      path = directory_ / get_staging_path(name.segment_id);
    const InputFile file(path);
    // Readers take every other batch from its other copy, so read-ahead doubles the disk's work.
    constexpr size_t kMinEfficientReadSize = 128 << 10;
    if (buffer.size() >= ranges.size() * kMinEfficientReadSize) file.disable_read_ahead();
    for (const ByteRange& range : ranges) {
      file.read_exactly(range.offset, buffer.first(range.size));
      buffer = buffer.subspan(range.size);
    }
  }

  std::vector<BatchCopy> search_batches(RunNumber run, EventInterval first_events) const override {
    return search_node_directory(directory_, run, first_events);
  }

  Bytes search_events(const BatchHeader& batch) const override {
    return search_intact_events(directory_, batch);
  }

  std::vector<HistogramFileHeader> list_histograms(RunNumber run,
                                                   EventInterval blocks) const override {
    return list_histogram_files(directory_ / get_histogram_directory(run), blocks);
  }

  HistogramSet sum_histograms(RunNumber run, EventInterval blocks,
                              const std::string& pattern) const override {
    return sum_histogram_files(directory_ / get_histogram_directory(run), blocks, pattern);
  }

 private:
  fs::path get_trigger_directory() const {
    return role_ == Role::kStorage ? directory_ / kTriggerCopyDirectory : directory_;
  }

  fs::path directory_;
  Role role_;
};

}  // namespace

NodeFilesPointer open_node_directory(const fs::path& directory, Role role) {
  return std::make_shared<LocalNodeFiles>(directory, role);
}

std::vector<NodeFilesPointer> Dataset::list_archives() const {
  std::vector<NodeFilesPointer> archives;
  archives.reserve(storage_nodes.size());
  for (const auto& [index, files] : storage_nodes) archives.push_back(files);
  return archives;
}

void Dataset::check_holds_run(RunNumber run) const {
  if (only_run.value_or(run) == run) return;
  throw InputError(
      fmt::format("run={} is not in this directory, a copy of run {}", run, *only_run));
}

std::string get_segment_path(RunNumber run, const SegmentName& name) {
  return fmt::format("{}/{}", get_event_directory(run), format_segment_name(name));
}

std::string get_node_directory_name(NodeId node) {
  return fmt::format("{}-{}", get_role_name(node.role), node.index);
}

LedgerId read_ledger_id(const fs::path& directory) {
  try {
    return parse_ledger_id_file(read_local_file(directory / kLedgerIdFile).value_or(Bytes{}));
  } catch (const std::system_error&) {
    return 0;  // The trigger must start on a failing disk too, and report it.
  }
}

std::optional<RunNumber> find_copied_run(const fs::path& directory) {
  if (RunNumber run = 0; !directory.empty() && std::ifstream(directory / kOnlyRunFile) >> run)
    return run;
  return std::nullopt;
}

bool is_data_directory(const fs::path& path) {
  return std::ranges::any_of(list_names(path), [](const std::string& name) {
    return name == get_node_directory_name({Role::kStorage, parse_name_suffix<uint16_t>(name)});
  });
}

Dataset open_data_directory(const fs::path& directory) {
  Dataset dataset{
      open_node_directory(directory / get_node_directory_name(kTriggerId), Role::kTrigger)};
  for (const std::string& name : list_names(directory)) {
    const NodeId node{Role::kStorage, parse_name_suffix<uint16_t>(name)};
    if (name == get_node_directory_name(node)) {
      dataset.storage_nodes[node.index] = open_node_directory(directory / name, node.role);
    }
  }
  if (dataset.storage_nodes.empty()) {
    throw InputError(fmt::format("{} is not a data directory: it has no storage-N subdirectory",
                                 directory.string()));
  }
  dataset.trigger_ledger_id = read_ledger_id(directory / get_node_directory_name(kTriggerId));
  dataset.only_run = find_copied_run(directory);
  dataset.pending_losses = read_pending_losses(directory);
  return dataset;
}

}  // namespace talvik
