#pragma once

#include <deque>
#include <mutex>

#include "wire/control.h"

namespace talvik {

/// What happened between two consecutive statuses.
struct ActivitySample {
  double unix_time_s = 0;
  double trigger_rate_hz = 0;
  double decision_rate_hz = 0;
  double accept_rate_hz = 0;
  double built_bytes_per_s = 0;
  double dead_time_fraction = 0;
  std::optional<NodeId> dead_time_cause;  ///< The node with the largest share.
  Duration mean_latency{};
  Duration max_latency{};
};

struct RecentActivity {
  std::optional<ActivitySample> sample;    ///< The latest one.
  std::vector<double> storage_fill_rates;  ///< Bytes per second by node, smoothed; may be empty.
  uint64_t failover_count = 0;             ///< In the last minute.
};

/// Turns the counters of periodic statuses into rates, and keeps the latest ones. Thread-safe.
class ActivityHistory {
 public:
  static constexpr size_t kCapacity = 600;

  /// Without a `status` of an active manager, the recent activity becomes unknown.
  void add_status(std::optional<ClusterStatus> status, Time now, double unix_time_s);
  RecentActivity get_recent_activity() const;
  std::vector<ActivitySample> get_samples() const;

 private:
  void count_failovers(uint64_t epoch, Time now);
  void update_fill_rates(const ClusterStatus& status, double interval_s);

  mutable std::mutex mutex_;  // Guards all other members.
  std::optional<ClusterStatus> previous_;
  Time previous_time_;
  std::deque<std::pair<Time, uint64_t>> epochs_;
  RecentActivity recent_;
  std::deque<ActivitySample> samples_;
};

}  // namespace talvik
