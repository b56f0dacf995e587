#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "service/control/client.h"

namespace talvik {

/// Polls the cluster's status on its own thread, so that a manager failover delays no fault.
class StatusMonitor {
 public:
  struct Snapshot {
    std::optional<ClusterStatus> status;  ///< With node detail. Unset if no manager answered.
    std::string failure;                  ///< Why `status` is unset.
    Time request_time;
  };
  /// Called on the monitor's thread after each poll.
  using Observer = std::function<void(const Snapshot&)>;

  StatusMonitor(const Config& config, Observer observer);

  /// Never returns null.
  std::shared_ptr<const Snapshot> get_snapshot() const;
  /// Sets the time between the end of one poll and the next.
  void set_interval(Duration interval);

 private:
  void poll_until_stopped(const std::stop_token& stop);

  ControlClient client_;
  Observer observer_;
  mutable std::mutex mutex_;
  std::condition_variable_any interval_changed_;
  Duration interval_ = 20ms;                  // Guarded by mutex_.
  std::shared_ptr<const Snapshot> snapshot_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace talvik
