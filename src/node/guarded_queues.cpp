#include "node/guarded_queues.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/expected_mount.h"
#include "ledger/ledger_id_file.h"
#include "roles/storage/disk/file_io.h"

namespace talvik {
namespace {

constexpr uint64_t kMaxIdentitySize = 4096;

class WrappingQueue final : public DiskQueue {
 public:
  using JobRunner = std::function<void(const Job&, FileSystem&)>;

  WrappingQueue(std::unique_ptr<DiskQueue> queue, JobRunner run_job)
      : run_job_(std::move(run_job)), queue_(std::move(queue)) {}

  void submit(Job job, Completion completion) override {
    queue_->submit([this, job = std::move(job)](FileSystem& disk) { run_job_(job, disk); },
                   std::move(completion));
  }

 private:
  JobRunner run_job_;
  std::unique_ptr<DiskQueue> queue_;  // Last, so that its running job ends first.
};

class ReadOnlyFileSystem final : public FileSystem {
 public:
  explicit ReadOnlyFileSystem(FileSystem& disk) : disk_(disk) {}

  std::unique_ptr<File> open_file(const std::string& path, OpenMode mode) override {
    if (mode != OpenMode::kReadOnly) refuse_change(path);
    return disk_.open_file(path, mode);
  }
  void create_directories(const std::string& path) override { refuse_change(path); }
  std::vector<std::string> list_directory(const std::string& path) override {
    return disk_.list_directory(path);
  }
  void rename_file(const std::string& from, const std::string& /*to*/) override {
    refuse_change(from);
  }
  void remove_file(const std::string& path) override { refuse_change(path); }
  void sync_directory(const std::string& path) override { disk_.sync_directory(path); }
  DiskSpace get_space() override { return disk_.get_space(); }
  uint64_t get_directory_id() override { return disk_.get_directory_id(); }

 private:
  [[noreturn]] static void refuse_change(const std::string& path) {
    throw std::system_error(std::make_error_code(std::errc::read_only_file_system),
                            fmt::format("cannot change {}: the disk is not mounted", path));
  }

  FileSystem& disk_;
};

/// Returns no bytes if `path` is absent or damaged, which must not stop the trigger.
Bytes read_identity_file(FileSystem& disk, const char* path) {
  try {
    return read_range(*disk.open_file(path, OpenMode::kReadOnly), 0, kMaxIdentitySize);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory && !storage::is_file_fault(error))
      throw;
    return {};
  }
}

class DiskBinding {
 public:
  explicit DiskBinding(const std::filesystem::path& directory)
      : label_path_(directory / storage::kLabelPath),
        initial_mount_points_(list_ancestor_mounts(label_path_)) {}

  /// Throws if the directory is on another disk, or is an empty mount point. Once the ledger is
  /// known, it reads the files only after a mount or an unmount.
  void check_disk(FileSystem& disk) {
    const uint64_t directory_id = disk.get_directory_id();
    if (ledger_id_ != 0 && directory_id == directory_id_) return;
    const Bytes label = read_identity_file(disk, storage::kLabelPath);
    const LedgerId ledger_id = parse_ledger_id_file(read_identity_file(disk, kLedgerIdFile));
    if ((!label_.empty() && !label.empty() && label != label_) ||
        (ledger_id_ != 0 && ledger_id != 0 && ledger_id != ledger_id_)) {
      throw std::system_error(std::make_error_code(std::errc::no_such_device),
                              "the disk of another node or ledger is mounted on the directory");
    }
    if (directory_id != directory_id_ &&
        !std::ranges::includes(list_ancestor_mounts(label_path_), initial_mount_points_)) {
      throw std::system_error(std::make_error_code(std::errc::no_such_device),
                              "the disk of the directory is not mounted");
    }
    if (label_.empty()) label_ = label;
    if (ledger_id_ == 0) ledger_id_ = ledger_id;
    directory_id_ = directory_id;
  }

 private:
  std::filesystem::path label_path_;
  std::vector<std::string> initial_mount_points_;
  Bytes label_;
  LedgerId ledger_id_ = 0;
  uint64_t directory_id_ = 0;
};

}  // namespace

std::unique_ptr<DiskQueue> create_read_only_queue(std::unique_ptr<DiskQueue> queue,
                                                  std::function<bool()> is_read_only) {
  return std::make_unique<WrappingQueue>(
      std::move(queue),
      [is_read_only = std::move(is_read_only)](const DiskQueue::Job& job, FileSystem& disk) {
        if (!is_read_only()) return job(disk);
        ReadOnlyFileSystem read_only_disk(disk);
        job(read_only_disk);
      });
}

std::unique_ptr<DiskQueue> create_bound_queue(std::unique_ptr<DiskQueue> queue,
                                              const std::filesystem::path& directory) {
  return std::make_unique<WrappingQueue>(
      std::move(queue),
      [binding = DiskBinding(directory)](const DiskQueue::Job& job, FileSystem& disk) mutable {
        binding.check_disk(disk);
        job(disk);
      });
}

void DeferringQueue::submit(Job job, Completion completion) {
  if (is_released_) return queue_->submit(std::move(job), std::move(completion));
  deferred_jobs_.emplace_back(std::move(job), std::move(completion));
}

void DeferringQueue::release_jobs() {
  is_released_ = true;
  for (auto& [job, completion] : std::exchange(deferred_jobs_, {}))
    queue_->submit(std::move(job), std::move(completion));
}

}  // namespace talvik
