#pragma once

#include <optional>

#include "talvik/trigger.h"
#include "wire/evidence_messages.h"

namespace talvik {

/// Follows the hardware's trigger counter without its jumps. It needs no record or fragment, so the
/// readouts can extend the narrow counters of their front ends from it after a gap. See
/// journal/bugs/link-outage-without-records-shifts-events.md.
class CountEstimator {
 public:
  /// `counters` are the last true ones.
  explicit CountEstimator(const talvik_trigger_counters& counters) : previous_(counters) {}

  /// `counters` are unchecked. `offered_rate` is the known rate of triggers and vetoes, in Hz.
  void add_reading(const talvik_trigger_counters& counters, double offered_rate);
  /// Returns an event, and a time by which it has fired. It has kNoStamp until one is known.
  FragmentStamp get_fired_event() const { return fired_event_; }

 private:
  talvik_trigger_counters previous_;
  std::optional<talvik_trigger_counters> latest_;  // The next reading has to confirm it.
  EventNumber count_ = previous_.next_event;       // At `previous_`.
  FragmentStamp fired_event_;
};

}  // namespace talvik
