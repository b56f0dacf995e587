// Detects bad data at full rate from the counters of consecutive statuses of one run and epoch.
#pragma once

#include <deque>

#include "wire/control.h"

namespace talvik {

struct FaultCounts {
  uint64_t decided_events = 0;
  std::vector<MissingFragments> missing_fragments;  ///< By readout.
  std::vector<uint64_t> selection_errors;           ///< By filter.

  /// Returns `count` as a share of `decided_events`.
  double get_fraction(uint64_t count) const;
};

/// Counts the faults between the latest few statuses.
class FaultWindow {
 public:
  static constexpr size_t kIntervalCount = 5;

  FaultCounts add_status(const ClusterStatus& status);

 private:
  std::deque<FaultCounts> totals_;
};

struct PathActivity {
  enum Anomaly : uint8_t { kNone, kSilent, kFlooding };
  std::string name;
  double fired_rate_hz = 0;
  double kept_rate_hz = 0;
  Anomaly anomaly = kNone;
};

/// Compares the share of selected events on which each path fires with its share in the preceding
/// minutes. Shares before prescale depend neither on the trigger rate nor on dead time.
class PathHistory {
 public:
  static constexpr double kFloodFactor = 5;

  std::vector<PathActivity> add_interval(const ClusterStatus& previous,
                                         const ClusterStatus& current, double interval_s);

 private:
  /// The counts decay with time, and exclude the anomaly in progress.
  struct Baseline {
    double fired_count = 0;
    double selected_count = 0;
    double selected_since_firing = 0;

    bool is_overdue() const;
    PathActivity::Anomaly add_counts(double fired, double selected, double interval_s);
  };

  std::vector<Baseline> baselines_;
};

}  // namespace talvik
