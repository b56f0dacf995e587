#include "roles/storage/disk/disk_monitor.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/log.h"
#include "roles/storage/disk/file_io.h"

namespace talvik::storage {
namespace {

constexpr Duration kStallTimeout = 3s;
/// A longer time between two samples may be a pause of this process, and not of its disk.
constexpr Duration kMaxSampleInterval = 250ms;
constexpr uint64_t kMaxLabelSize = 4096;

using OperationCount = std::atomic<uint64_t>;

[[noreturn]] void throw_unmounted_error() {
  throw std::system_error(std::make_error_code(std::errc::no_such_device),
                          "the data directory has lost its file `identity`, or another disk was "
                          "mounted on it; mount the previous disk again, or restart the node");
}

/// What the latest probe has found at the path of the data directory.
struct MountState {
  std::atomic<bool> is_unmounted = false;
  std::atomic<bool> has_other_disk = false;
  std::atomic<uint64_t> directory_id = 0;  ///< Of the node's own disk. 0 if it is not known.

  /// Also throws if the directory has changed since that probe.
  void check_mounted(FileSystem& disk) const {
    const uint64_t expected_id = directory_id;
    if (is_unmounted || (expected_id != 0 && disk.get_directory_id() != expected_id))
      throw_unmounted_error();
  }
};

class CountingFile final : public File {
 public:
  CountingFile(std::unique_ptr<File> file, OperationCount& count)
      : file_(std::move(file)), count_(count) {}

  uint64_t get_size() override { return start_operation().get_size(); }
  size_t read(uint64_t offset, MutableByteView buffer) override {
    return start_operation().read(offset, buffer);
  }
  void write(uint64_t offset, ByteView data) override { start_operation().write(offset, data); }
  void truncate(uint64_t size) override { start_operation().truncate(size); }
  void sync() override { start_operation().sync(); }
  void punch_hole(uint64_t offset, uint64_t size) override {
    start_operation().punch_hole(offset, size);
  }
  void allocate(uint64_t size) override { start_operation().allocate(size); }
  void drop_cache() override { start_operation().drop_cache(); }

 private:
  File& start_operation() {
    ++count_;
    return *file_;
  }

  std::unique_ptr<File> file_;
  OperationCount& count_;
};

class CountingFileSystem final : public FileSystem {
 public:
  CountingFileSystem(FileSystem& disk, OperationCount& count, std::atomic<bool>& has_quarantined,
                     const MountState& mount)
      : disk_(disk), count_(count), has_quarantined_(has_quarantined), mount_(mount) {}

  std::unique_ptr<File> open_file(const std::string& path, OpenMode mode) override {
    return std::make_unique<CountingFile>(start_operation().open_file(path, mode), count_);
  }
  void create_directories(const std::string& path) override {
    start_operation().create_directories(path);
  }
  std::vector<std::string> list_directory(const std::string& path) override {
    return start_operation().list_directory(path);
  }
  void rename_file(const std::string& from, const std::string& to) override {
    start_operation().rename_file(from, to);
    if (to.find(kQuarantineSuffix) != std::string::npos) has_quarantined_ = true;
  }
  void remove_file(const std::string& path) override { start_operation().remove_file(path); }
  void sync_directory(const std::string& path) override { start_operation().sync_directory(path); }
  DiskSpace get_space() override { return start_operation().get_space(); }
  uint64_t get_directory_id() override { return start_operation().get_directory_id(); }

 private:
  FileSystem& start_operation() {
    ++count_;
    mount_.check_mounted(disk_);
    return disk_;
  }

  FileSystem& disk_;
  OperationCount& count_;
  std::atomic<bool>& has_quarantined_;
  const MountState& mount_;
};

using ProbeBlock = std::array<uint64_t, 64>;  // Each element is the writer's incarnation.

/// Returns the incarnation that wrote the probe file, or 0 if that is absent or damaged. A block
/// whose sync has failed may read as zeros.
uint64_t read_probe_writer(FileSystem& disk) {
  ProbeBlock block{};
  try_logged_operation([&] {
    if (const std::unique_ptr<File> file = open_existing_file(disk, kProbePath))
      file->read(0, {reinterpret_cast<uint8_t*>(block.data()), sizeof block});
  });
  return std::ranges::count(block, block[0]) == std::ssize(block) ? block[0] : 0;
}

/// Returns `std::nullopt` if the label is unreadable.
std::optional<Bytes> read_label(FileSystem& disk) {
  std::optional<Bytes> label;
  try_logged_operation([&] {
    label = read_range(*disk.open_file(kLabelPath, OpenMode::kReadOnly), 0, kMaxLabelSize);
  });
  return label;
}

/// Overwrites one block in place, which needs neither free space nor a change of a directory.
bool probe_disk(FileSystem& disk, uint64_t incarnation, bool replaces_file) {
  try {
    if (replaces_file) disk.remove_file(kProbePath);  // The fault may be in this file alone.
    const std::unique_ptr<File> file = disk.open_file(kProbePath);
    ProbeBlock written{};
    written.fill(incarnation);
    file->write(0, view_object(written));
    file->sync();
    file->drop_cache();
    Bytes block(sizeof written);
    return file->read(0, block) == block.size();
  } catch (const std::system_error& error) {
    if (!is_disk_full(error)) throw;
    return true;
  }
}

}  // namespace

struct DiskMonitor::Progress {
  OperationCount operation_count = 0;  ///< The queue's thread uses only this and the next.
  std::atomic<bool> has_quarantined = false;
  size_t job_count = 0;  ///< Submitted, and not yet completed.
  uint64_t sampled_count = 0;
  Duration operation_age{};  ///< Of the running operation. 0 until a second sample has seen it.
};

/// Only the probe's thread uses more than `state`.
struct DiskMonitor::Mount {
  MountState state;
  uint64_t incarnation = 0;
  bool has_seen_label = false;
  bool has_replaced_probe = false;
  std::optional<Bytes> own_label;

  /// Requires a label. The probe file decides if it is intact, and otherwise the label.
  bool is_own_disk(FileSystem& disk, uint64_t directory_id) {
    const uint64_t writer = read_probe_writer(disk);
    if (has_replaced_probe && writer != 0 && writer != incarnation) return false;
    if (writer == incarnation && own_label) return true;
    const std::optional<Bytes> label = read_label(disk);
    const bool is_same_directory = state.directory_id == 0 || state.directory_id == directory_id;
    if (!own_label && (is_same_directory || writer == incarnation)) own_label = label;
    return label ? label == own_label : is_same_directory;
  }

  /// Updates `state`, and throws unless the directory is on the node's own disk.
  void identify_disk(FileSystem& disk) {
    const uint64_t directory_id = disk.get_directory_id();
    const bool is_labeled =
        std::ranges::binary_search(disk.list_directory(""), std::string(kLabelPath));
    has_seen_label |= is_labeled;
    state.has_other_disk = is_labeled && !is_own_disk(disk, directory_id);
    state.is_unmounted = state.has_other_disk || (has_seen_label && !is_labeled);
    if (state.is_unmounted) throw_unmounted_error();
    state.directory_id = directory_id;
  }
};

class DiskMonitor::Queue final : public DiskQueue {
 public:
  Queue(std::unique_ptr<DiskQueue> queue, std::shared_ptr<Progress> progress,
        std::shared_ptr<const Mount> mount)
      : progress_(std::move(progress)), mount_(std::move(mount)), queue_(std::move(queue)) {}

  void submit(Job job, Completion completion) override {
    ++progress_->job_count;
    queue_->submit(
        [job = std::move(job), &progress = *progress_, &mount = *mount_](FileSystem& disk) {
          CountingFileSystem counting_disk(disk, progress.operation_count, progress.has_quarantined,
                                           mount.state);
          job(counting_disk);
        },
        [this, completion = std::move(completion)](std::error_code error, Time now) {
          --progress_->job_count;
          progress_->operation_age = {};
          if (completion) completion(error, now);
        });
  }

 private:
  std::shared_ptr<Progress> progress_;
  std::shared_ptr<const Mount> mount_;
  std::unique_ptr<DiskQueue> queue_;  // Last, so that its running job ends first.
};

DiskMonitor::DiskMonitor(const QueueFactory& create_queue, uint64_t incarnation)
    : mount_(std::make_shared<Mount>()),
      // The probe must reach the directory to see that the disk is mounted again.
      probe_queue_(std::make_unique<Queue>(create_queue(),
                                           progress_.emplace_back(std::make_shared<Progress>()),
                                           std::make_shared<Mount>())) {
  mount_->incarnation = incarnation;
}

std::unique_ptr<DiskQueue> DiskMonitor::monitor_queue(std::unique_ptr<DiskQueue> queue) {
  return std::make_unique<Queue>(std::move(queue),
                                 progress_.emplace_back(std::make_shared<Progress>()), mount_);
}

bool DiskMonitor::is_unmounted() const { return mount_->state.is_unmounted; }
bool DiskMonitor::has_other_disk() const { return mount_->state.has_other_disk; }

DiskHealth DiskMonitor::sample_health(Time now) {
  const Duration interval = std::min(now - std::exchange(sample_time_, now), kMaxSampleInterval);
  for (const std::shared_ptr<Progress>& progress : progress_) {
    const uint64_t count = progress->operation_count;
    const bool has_advanced = std::exchange(progress->sampled_count, count) != count;
    progress->operation_age =
        has_advanced || progress->job_count == 0 ? Duration{} : progress->operation_age + interval;
  }
  // The waits of the queues overlap on a slow disk. A stall therefore ends whenever the oldest
  // operation returns, whereas younger ones cannot hide one that hangs.
  const Duration max_age = std::ranges::max(progress_, {}, &Progress::operation_age)->operation_age;
  const bool has_oldest_returned = max_age < std::exchange(max_operation_age_, max_age) + interval;
  stall_time_ = has_oldest_returned ? Duration{} : stall_time_ + interval;
  DiskHealth state = stall_time_ >= kStallTimeout ? DiskHealth::kStalled : DiskHealth::kWorking;
  if (is_failing_) state = DiskHealth::kFailing;
  if (std::exchange(state_, state) != state && state == DiskHealth::kStalled) {
    spdlog::warn("a disk operation has not returned for {} s", to_seconds(kStallTimeout));
  }
  return state;
}

bool DiskMonitor::take_loss_flag() {
  bool may_have_loss = std::exchange(has_recovered_, false);
  for (const auto& progress : progress_) may_have_loss |= progress->has_quarantined.exchange(false);
  return may_have_loss;
}

Time DiskMonitor::advance(Time now) {
  if (job_running_) return kNever;
  if (now < next_probe_time_) return next_probe_time_;
  job_running_ = true;
  submit_job(
      *probe_queue_,
      [replaces_file = is_failing_, mount = mount_](FileSystem& disk) {
        mount->identify_disk(disk);
        const bool is_working = probe_disk(disk, mount->incarnation, replaces_file);
        mount->has_replaced_probe = mount->has_replaced_probe ||
                                    (is_working && read_probe_writer(disk) == mount->incarnation);
        return is_working;
      },
      [this](std::optional<bool> is_working, Time time) {
        job_running_ = false;
        has_probed_ = true;
        const bool was_failing = std::exchange(is_failing_, !is_working.value_or(false));
        has_recovered_ |= was_failing && !is_failing_;
        next_probe_time_ = time + (is_failing_ ? kRetryInterval : kDiskProbeInterval);
      });
  return kNever;
}

}  // namespace talvik::storage
