#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "service/control/data_quality.h"
#include "service/control/fill_rate.h"

namespace talvik {

/// What happened between two consecutive statuses.
struct ActivitySample {
  double unix_time_s = 0;
  double trigger_rate_hz = 0;
  double decision_rate_hz = 0;
  double accept_rate_hz = 0;
  double built_bytes_per_s = 0;
  double dead_time_fraction = 0;
  std::optional<BusyCause> dead_time_cause;  ///< The one with the largest share.
  Duration mean_latency{};
  Duration max_latency{};
  Duration overhead{};  ///< Its 99.9th percentile.
  double slot_utilization = 0;
  TALVIK_FIELDS(unix_time_s, trigger_rate_hz, decision_rate_hz, accept_rate_hz, built_bytes_per_s,
                dead_time_fraction, dead_time_cause, mean_latency, max_latency, overhead,
                slot_utilization)
};

struct RecentActivity {
  std::optional<ActivitySample> sample;  ///< The latest one.
  std::map<NodeId, FillRate> fill_rates;
  uint64_t failover_count = 0;  ///< In the last minute.
  FaultCounts faults;           ///< In the last few seconds.
  std::vector<PathActivity> paths;
  /// For how long a storage node has lacked a part of the trigger record of a stopped run.
  Duration trigger_copy_delay{};

  double get_fill_rate(NodeId node) const;
};

/// What a standby copies from the active manager, so that its alarms and plots outlast a failover.
struct SharedActivity {
  struct EpochAge {
    uint64_t epoch = 0;
    Duration age{};  ///< Since it was last seen.
    TALVIK_FIELDS(epoch, age)
  };
  struct NodeFillRate {
    NodeId node;
    double bytes_per_s = 0;
    TALVIK_FIELDS(node, bytes_per_s)
  };

  double unix_time_s = 0;  ///< The present, on the clock of `samples`.
  std::vector<ActivitySample> samples;
  std::vector<EpochAge> epochs;
  std::vector<NodeFillRate> fill_rates;
  PathHistory path_history;
  Duration trigger_copy_delay{};
  TALVIK_FIELDS(unix_time_s, samples, epochs, fill_rates, path_history, trigger_copy_delay)
};

/// True if `free_bytes` last less than 15 minutes at `fill_rate` bytes per second.
inline bool is_full_soon(uint64_t free_bytes, double fill_rate) {
  return static_cast<double>(free_bytes) < to_seconds(15min) * fill_rate;
}

/// True if the node's copy of the trigger record can keep a stopped cluster from being settled.
inline bool lacks_trigger_record(const StorageReport& storage) {
  return storage.up && storage.status.lacks_trigger_record &&
         (storage.status.writable || storage.status.free_bytes < storage.reserved_bytes);
}

/// Turns the counters of periodic statuses into rates, and keeps the latest ones. Thread-safe.
class ActivityHistory {
 public:
  static constexpr size_t kCapacity = 600;

  /// Without a `status` of an active manager, the recent activity becomes unknown.
  void add_status(std::optional<ClusterStatus> status, Time now, double unix_time_s);
  RecentActivity get_recent_activity() const;
  std::vector<ActivitySample> get_samples() const;
  SharedActivity share_activity(Time now) const;
  /// For a standby. It moves the samples to the wall clock of the latest add_status.
  void inherit_activity(SharedActivity activity, Time now);

 private:
  void update_trigger_copy_delay(const ClusterStatus& status, Time now);
  void count_failovers(uint64_t epoch, Time now);
  void shift_samples(double shift_s);
  void restart_fault_window(const ClusterStatus& status);
  void update_fill_rates(const ClusterStatus& previous, const ClusterStatus& current,
                         double interval_s);

  mutable std::mutex mutex_;  // Guards all other members.
  std::optional<ClusterStatus> previous_;
  Time previous_time_;
  double clock_offset_s_ = 0;                   // The Unix time minus the monotonic time.
  std::map<uint64_t, Time> epoch_times_;        // When any manager last saw each recent epoch.
  std::pair<uint64_t, RunNumber> fault_scope_;  // The epoch and run of `fault_window_`.
  FaultWindow fault_window_;
  PathHistory path_history_;
  std::optional<Time> trigger_copy_start_;
  RecentActivity recent_;
  std::deque<ActivitySample> samples_;
};

}  // namespace talvik
