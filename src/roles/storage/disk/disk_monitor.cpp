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
constexpr size_t kProbeSize = 512;

using OperationCount = std::atomic<uint64_t>;

void check_label(bool is_erased) {
  if (!is_erased) return;
  throw std::system_error(std::make_error_code(std::errc::no_such_device),
                          "the data directory has lost its file `identity`; restart the node");
}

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
                     const std::atomic<bool>& is_erased)
      : disk_(disk), count_(count), has_quarantined_(has_quarantined), is_erased_(is_erased) {}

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

 private:
  FileSystem& start_operation() {
    ++count_;
    check_label(is_erased_);
    return disk_;
  }

  FileSystem& disk_;
  OperationCount& count_;
  std::atomic<bool>& has_quarantined_;
  const std::atomic<bool>& is_erased_;
};

/// Overwrites one block in place, which needs neither free space nor a change of a directory.
bool probe_disk(FileSystem& disk, bool replaces_file) {
  try {
    if (replaces_file) disk.remove_file(kProbePath);  // The fault may be in this file alone.
    const std::unique_ptr<File> file = disk.open_file(kProbePath);
    Bytes block(kProbeSize, 1);
    file->write(0, block);
    file->sync();
    file->drop_cache();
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

struct DiskMonitor::Label {
  bool was_seen = false;  ///< Only the probe's thread uses it.
  std::atomic<bool> is_erased = false;
};

class DiskMonitor::Queue final : public DiskQueue {
 public:
  Queue(std::unique_ptr<DiskQueue> queue, std::shared_ptr<Progress> progress,
        std::shared_ptr<const Label> label)
      : progress_(std::move(progress)), label_(std::move(label)), queue_(std::move(queue)) {}

  void submit(Job job, Completion completion) override {
    ++progress_->job_count;
    queue_->submit(
        [job = std::move(job), &progress = *progress_, &label = *label_](FileSystem& disk) {
          CountingFileSystem counting_disk(disk, progress.operation_count, progress.has_quarantined,
                                           label.is_erased);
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
  std::shared_ptr<const Label> label_;
  std::unique_ptr<DiskQueue> queue_;  // Last, so that its running job ends first.
};

DiskMonitor::DiskMonitor(const QueueFactory& create_queue)
    : label_(std::make_shared<Label>()),
      // The probe must reach the directory to see that the label is back.
      probe_queue_(std::make_unique<Queue>(create_queue(),
                                           progress_.emplace_back(std::make_shared<Progress>()),
                                           std::make_shared<Label>())) {}

std::unique_ptr<DiskQueue> DiskMonitor::monitor_queue(std::unique_ptr<DiskQueue> queue) {
  return std::make_unique<Queue>(std::move(queue),
                                 progress_.emplace_back(std::make_shared<Progress>()), label_);
}

bool DiskMonitor::is_erased() const { return label_->is_erased; }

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
      [replaces_file = is_failing_, label = label_](FileSystem& disk) {
        const bool has_label =
            std::ranges::binary_search(disk.list_directory(""), std::string(kLabelPath));
        label->was_seen |= has_label;
        check_label(label->is_erased = label->was_seen && !has_label);
        return probe_disk(disk, replaces_file);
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
