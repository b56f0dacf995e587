#pragma once

#include "roles/storage/context.h"
#include "wire/storage_messages.h"

namespace talvik::storage {

/// Finds out whether the node's disk works, also while nothing else uses it. It writes, syncs and
/// reads a probe file, and watches every queue for an operation that does not return.
class DiskMonitor {
 public:
  using QueueFactory = std::function<std::unique_ptr<DiskQueue>()>;

  explicit DiskMonitor(const QueueFactory& create_queue);

  /// Returns `queue` under observation.
  std::unique_ptr<DiskQueue> monitor_queue(std::unique_ptr<DiskQueue> queue);
  /// False until the first probe has ended.
  bool has_probed() const { return has_probed_; }
  /// Call it several times a second, because it also measures the stalls.
  DiskHealth sample_health(Time now);
  /// True while the directory lacks the label that it had. The queues then fail each access by
  /// path.
  bool is_erased() const;
  /// Returns true if files may have vanished since the last call: the disk has returned from a
  /// failure, or a job has moved a damaged file away. The job's result cannot tell, because the job
  /// may fail afterwards.
  bool take_loss_flag();
  Time advance(Time now);

 private:
  class Queue;
  struct Label;
  struct Progress;

  std::vector<std::shared_ptr<Progress>> progress_;  // One for each queue.
  std::shared_ptr<Label> label_;
  std::unique_ptr<DiskQueue> probe_queue_;
  bool job_running_ = false;
  bool has_probed_ = false;
  bool is_failing_ = false;
  bool has_recovered_ = false;
  Duration max_operation_age_{};
  Duration stall_time_{};  // For which the same operation has been the oldest.
  DiskHealth state_ = DiskHealth::kWorking;
  Time next_probe_time_;
  Time sample_time_;
};

}  // namespace talvik::storage
