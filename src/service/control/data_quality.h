// Detects bad data at full rate from the counters of consecutive statuses.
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

  /// Starts anew if `current` has another run than the previous call.
  std::vector<PathActivity> add_interval(const ClusterStatus& previous,
                                         const ClusterStatus& current, double interval_s);

 private:
  /// The counts decay with time, and exclude the anomaly in progress.
  struct Baseline {
    double fired_count = 0;
    double selected_count = 0;
    double selected_since_firing = 0;
    TALVIK_FIELDS(fired_count, selected_count, selected_since_firing)

    bool is_overdue() const;
    /// Returns kFloodFactor times an upper bound of the path's share. It needs some events.
    double get_flood_share() const;
    void add_counts(double fired, double selected, double interval_s);
  };

  /// Cumulative sums find the beginning and the end of a flood at any rate.
  struct Path {
    Baseline baseline;
    Baseline reference;       // The baseline when `excess_count` was last 0.
    double excess_count = 0;  // Firings above the flood share of `reference`.
    double flood_fired = 0;   // This and the next field count since `excess_count` was last 0.
    double flood_selected = 0;
    double deficit_count = 0;  // Firings that a flood in progress lacks.
    bool is_flooding = false;
    TALVIK_FIELDS(baseline, reference, excess_count, flood_fired, flood_selected, deficit_count,
                  is_flooding)

    void update_flood(double fired, double selected);
    PathActivity::Anomaly add_counts(double fired, double selected, double interval_s);
  };

  /// The counts of the latest intervals, which `paths_` does not include yet.
  struct PendingCounts {
    std::vector<double> fired_counts;  // By path.
    double selected_count = 0;
    double interval_s = 0;
  };

  RunNumber run_ = 0;
  std::vector<Path> paths_;
  PendingCounts pending_;  // A standby does not inherit it.

 public:
  TALVIK_FIELDS(run_, paths_)
};

}  // namespace talvik
