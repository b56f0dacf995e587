#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "service/control/client.h"

namespace talvik {

struct PollPlan {
  Duration interval = 20ms;  ///< Between the end of one poll and the next.
  StatusDetail detail = StatusDetail::kNodes;
  /// The limit of a random addition to `interval`, which separates hosts that began together. It
  /// is also the least pause between the retries of one poll.
  Duration spread{};
};

/// Returns the plan for the host of `nodes`. The hosts without a manager then ask together
/// for at most 100 summaries, or for the reports of 40,000 nodes, per second.
PollPlan create_host_poll_plan(const Config& config, const std::vector<NodeId>& nodes,
                               StatusDetail detail);

/// Polls the cluster's status on its own thread, so that a manager failover delays no fault.
class StatusMonitor {
 public:
  struct Snapshot {
    std::optional<ClusterStatus> status;  ///< Unset if no manager answered.
    std::string failure;                  ///< Why `status` is unset.
    Time request_time;
  };
  /// Called on the monitor's thread after each poll.
  using Observer = std::function<void(const Snapshot&)>;

  StatusMonitor(const Config& config, const PollPlan& plan, Observer observer);

  /// Never returns null.
  std::shared_ptr<const Snapshot> get_snapshot() const;
  /// Polls again at once. Returns a time after which each `request_time` is that of a poll by
  /// `plan`.
  Time set_plan(const PollPlan& plan);

 private:
  void poll_until_stopped(const std::stop_token& stop);

  const Config& config_;
  ControlClient client_;
  Observer observer_;
  mutable std::mutex mutex_;
  std::condition_variable_any plan_changed_;
  PollPlan plan_;                             // Guarded by mutex_.
  bool is_plan_new_ = false;                  // Guarded by mutex_.
  std::shared_ptr<const Snapshot> snapshot_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace talvik
