#pragma once

#include "roles/manager/run_control/run_clock.h"
#include "roles/manager/sources/source_monitor.h"

namespace talvik {

/// Finds the highest of one value per node, and whether that node stands out from all others.
class PeakFinder {
 public:
  void add_value(uint16_t index, double value) {
    second_value_ = std::max(second_value_, std::min(value, value_));
    if (value <= value_) return;
    value_ = value;
    index_ = index;
  }

  double get_value() const { return value_; }
  /// Returns BusyCause::kNoIndex unless the highest value is over `factor` times the next one.
  uint16_t find_outlier(double factor) const {
    return value_ > factor * second_value_ ? index_ : BusyCause::kNoIndex;
  }

 private:
  double value_ = 0;
  double second_value_ = 0;
  uint16_t index_ = BusyCause::kNoIndex;
};

/// What the readouts that events wait for report, summed for the diagnosis.
struct ReadoutSummary {
  size_t required_count = 0;
  std::vector<SourceId> silent_sources;  ///< Sorted.
  PeakFinder thread_utilization;
  PeakFinder link_utilization;
  PeakFinder lag_seconds;
  /// The inverse of the number of undecided events for which a readout has room.
  PeakFinder buffer_share_per_event;
  /// The share of the smallest buffer that the run's mean offered rate fills in one second.
  double buffer_share_per_second = 0;
};

/// The age of the oldest event for which `source` has room, but no fragment.
Duration measure_fragment_lag(const SourceMonitor& sources, SourceId source, const RunClock& clock,
                              Time now);

ReadoutSummary survey_readouts(const SourceMonitor& sources, const LedgerState& ledger,
                               const TriggerStatus& trigger, const RunClock& clock, Time now);

}  // namespace talvik
