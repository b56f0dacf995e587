// Disk queues that keep a node from writing to a directory that is not on its own disk.
#pragma once

#include <filesystem>

#include "base/disk.h"

namespace talvik {

/// Returns `queue` with a file system on which every change fails with EROFS while `is_read_only`
/// returns true. The queue's thread calls it before each job.
std::unique_ptr<DiskQueue> create_read_only_queue(std::unique_ptr<DiskQueue> queue,
                                                  std::function<bool()> is_read_only);

/// Returns the trigger's `queue`, whose jobs fail with ENODEV while `directory` has another
/// `identity` or `ledger-id` than the first that it had. They also fail while it lacks a mount
/// that it had at this call, because the returning disk would cover what they wrote.
std::unique_ptr<DiskQueue> create_bound_queue(std::unique_ptr<DiskQueue> queue,
                                              const std::filesystem::path& directory);

/// Holds its jobs back until `release_jobs` is called, and from then on passes each to `queue`.
class DeferringQueue final : public DiskQueue {
 public:
  explicit DeferringQueue(std::unique_ptr<DiskQueue> queue) : queue_(std::move(queue)) {}

  void submit(Job job, Completion completion) override;
  void release_jobs();

 private:
  std::unique_ptr<DiskQueue> queue_;
  std::vector<std::pair<Job, Completion>> deferred_jobs_;
  bool is_released_ = false;
};

}  // namespace talvik
