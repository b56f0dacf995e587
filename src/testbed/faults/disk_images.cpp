#include "testbed/faults/disk_images.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/disk_id.h"
#include "config/disk_label.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSuspendTimeout = 1s;

/// True if no thread of the process or of its descendants can still change a file.
bool is_suspended(pid_t process_id) {
  std::vector<pid_t> unchecked = {process_id};
  while (!unchecked.empty()) {
    const std::string tasks = fmt::format("/proc/{}/task", unchecked.back());
    unchecked.pop_back();
    std::error_code error;
    for (const fs::directory_entry& task : fs::directory_iterator(tasks, error)) {
      std::string status;
      std::getline(std::ifstream(task.path() / "stat"), status);
      const size_t name_end = status.rfind(") ");
      if (name_end != std::string::npos && status.find_first_of("RSD", name_end) == name_end + 2) {
        return false;
      }
      std::ifstream children(task.path() / "children");
      for (pid_t child = 0; children >> child;) unchecked.push_back(child);
    }
  }
  return true;
}

/// Skips holes: each of etcd's log files is a preallocated 64 MB with little data in it.
void copy_sparse_file(const fs::path& from, const fs::path& to) {
  const FileDescriptor source(open(from.c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor target(open(to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                   static_cast<mode_t>(fs::status(from).permissions())));
  const std::string operation = fmt::format("copy {} to {}", from.string(), to.string());
  check_system_call(source && target, operation);
  check_system_call(ftruncate(target.get(), lseek(source.get(), 0, SEEK_END)) == 0, operation);
  for (off_t offset = 0; (offset = lseek(source.get(), offset, SEEK_DATA)) >= 0;) {
    off_t target_offset = offset;
    const off_t size = lseek(source.get(), offset, SEEK_HOLE) - offset;
    check_system_call(
        copy_file_range(source.get(), &offset, target.get(), &target_offset, size, 0) > 0,
        operation);
  }
}

void copy_tree(const fs::path& from, const fs::path& to) {
  if (!fs::exists(from)) return;
  fs::create_directory(to, from);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(from)) {
    const fs::path target = to / entry.path().lexically_relative(from);
    if (entry.is_directory()) fs::create_directory(target, entry.path());
    if (entry.is_regular_file()) copy_sparse_file(entry.path(), target);
  }
}

}  // namespace

DiskImages::DiskImages(const Config& config, fs::path scratch_directory)
    : config_(config), scratch_directory_(std::move(scratch_directory)) {
  fs::remove_all(scratch_directory_);  // Left by a launcher that was killed.
}

DiskImages::~DiskImages() {
  std::error_code error;
  fs::remove_all(scratch_directory_, error);
}

void DiskImages::capture_image(NodeId node, ProcessTable& processes) {
  fs::create_directories(scratch_directory_);
  fs::remove_all(get_image_path(node));
  processes.signal_node(node, SIGSTOP);
  const Time deadline = get_monotonic_time() + kSuspendTimeout;
  while (!is_suspended(processes.get_process_id(node)) && get_monotonic_time() < deadline) {
    std::this_thread::sleep_for(200us);
  }
  copy_tree(config_.nodes.at(node).data_directory, get_image_path(node));
}

void DiskImages::replace_disk(NodeId node, DiskState disk) {
  if (disk == DiskState::kIntact) return;
  const fs::path& directory = config_.nodes.at(node).data_directory;
  const auto read_disk_id = [&] {
    return read_disk_label(directory).value_or(DiskLabel{}).disk_id;
  };
  const uint64_t discarded_id = read_disk_id();
  if (fs::exists(directory)) {
    // Deleting gigabytes now would delay the restart and load the other nodes' disk.
    fs::create_directories(scratch_directory_);
    fs::rename(directory, scratch_directory_ / fmt::format("discarded-{}", discarded_count_++));
  }
  if (disk == DiskState::kOld) copy_tree(get_image_path(node), directory);
  if (has_disk(node))
    format_disk(config_, node, /*renews=*/!have_same_origin(read_disk_id(), discarded_id));
}

fs::path DiskImages::get_image_path(NodeId node) const {
  return scratch_directory_ / config_.nodes.at(node).data_directory.filename();
}

}  // namespace talvik
