#include "offline/reader/node_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include "base/system.h"
#include "format/trigger_lineage.h"
#include "ledger/ledger_file.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

/// Returns the sorted names in `directory`, or nothing if it does not exist.
std::vector<std::string> list_names(const fs::path& directory) {
  std::error_code error;
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    names.push_back(entry.path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    throw std::system_error(error, "list " + directory.string());
  }
  std::ranges::sort(names);
  return names;
}

/// Returns the number after the last hyphen of `name`, or 0 if there is none.
template <class Number>
Number parse_name_suffix(const std::string& name) {
  Number number = 0;
  std::from_chars(name.data() + (name.rfind('-') + 1), name.data() + name.size(), number);
  return number;
}

/// Returns the number of bytes read, which is less than `buffer.size()` only at the end of file.
size_t read_range(const FileDescriptor& file, const fs::path& path, uint64_t offset,
                  MutableByteView buffer) {
  size_t total = 0;
  while (total < buffer.size()) {
    const ssize_t count = pread(file.get(), buffer.data() + total, buffer.size() - total,
                                static_cast<off_t>(offset + total));
    if (count == 0) break;
    if (count < 0 && errno == EINTR) continue;
    check_system_call(count > 0, "read " + path.string());
    total += count;
  }
  return total;
}

std::optional<Bytes> read_whole_file(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  struct stat status {};
  check_system_call(file && fstat(file.get(), &status) == 0, "open " + path.string());
  Bytes content(status.st_size);
  content.resize(read_range(file, path, 0, content));
  return content;
}

class LocalNodeFiles final : public NodeFiles {
 public:
  LocalNodeFiles(fs::path directory, Role role) : directory_(std::move(directory)), role_(role) {}

  std::vector<RunNumber> list_runs() const override {
    std::vector<RunNumber> runs;
    for (const std::string& name :
         list_names(role_ == Role::kStorage ? directory_ / kEventDirectory : directory_)) {
      const std::optional<RunNumber> run = parse_run_directory_name(name);
      if (run && (role_ != Role::kStorage || !list_segments(*run).empty())) runs.push_back(*run);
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
    return read_whole_file(directory_ / get_ledger_file_path(file_index));
  }

  uint32_t count_trigger_records(RunNumber run, uint64_t incarnation) const override {
    const TriggerLineage lineage = parse_lineage_file(
        read_whole_file(directory_ / get_trigger_lineage_path(run)).value_or(Bytes{}));
    uint32_t count = 0;
    for (const std::string& name : list_names(directory_ / get_run_directory_name(run))) {
      const auto block = parse_name_suffix<uint32_t>(name);
      if (fs::path(get_trigger_record_path(run, block)).filename() == name) {
        count = std::max(count, block + 1);
      }
    }
    return lineage.is_superseded_by(incarnation) ? std::min(count, lineage.confirmed_block_count)
                                                 : count;
  }

  std::optional<Bytes> read_trigger_record(RunNumber run, uint32_t block) const override {
    return read_whole_file(directory_ / get_trigger_record_path(run, block));
  }

  std::vector<SegmentFile> list_segments(RunNumber run) const override {
    const fs::path directory = directory_ / get_event_directory(run);
    std::vector<SegmentFile> segments;
    for (const std::string& name : list_names(directory)) {
      const std::optional<SegmentName> segment = parse_segment_name(name);
      std::error_code removed;
      const uint64_t size = segment ? fs::file_size(directory / name, removed) : 0;
      if (segment && !removed) segments.push_back({*segment, size});
    }
    std::ranges::stable_sort(segments, {},
                             [](const SegmentFile& file) { return file.name.lowest_event; });
    return segments;
  }

  void read_segment(RunNumber run, const SegmentName& name, uint64_t offset,
                    MutableByteView buffer) const override {
    const fs::path path = directory_ / get_segment_path(run, name);
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    check_system_call(static_cast<bool>(file), "open " + path.string());
    if (read_range(file, path, offset, buffer) != buffer.size()) {
      throw std::runtime_error(
          fmt::format("{} ends before offset={}", path.string(), offset + buffer.size()));
    }
  }

 private:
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

std::string get_segment_path(RunNumber run, const SegmentName& name) {
  return fmt::format("{}/{}", get_event_directory(run), format_segment_name(name));
}

std::string get_node_directory_name(NodeId node) {
  return fmt::format("{}-{}", get_role_name(node.role), node.index);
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
  if (RunNumber run = 0; std::ifstream(directory / kOnlyRunFile) >> run) dataset.only_run = run;
  return dataset;
}

}  // namespace talvik
