#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace talvik {

/// Predicts the most events that any second of the near future has. That is the present rate,
/// unless the trigger fires in bursts: then it is the highest rate of the recent ones.
class PeakEventRate {
 public:
  /// The events below `end_event` have fired at `now`. Neither value may decrease.
  void add_reading(EventNumber end_event, Time now);
  double get_rate_hz() const { return peak_rate_hz_; }

 private:
  struct Reading {
    Time time;
    EventNumber end_event = 0;
    std::optional<double> rate_hz;  ///< Of the second before `time`.
  };

  std::deque<Reading> readings_;
  double peak_rate_hz_ = 0;
};

}  // namespace talvik
