#pragma once

#include <optional>

#include "base/types.h"

namespace talvik {

/// Lets about one trigger a second through a hold, because only a trigger can show that a source
/// which delivered nothing works again (journal/failed-sources.md).
class TestTriggerPacer {
 public:
  /// Starts the interval before the next test trigger. Call it on each poll that needs none.
  void restart_interval(Time now);
  /// Lets the next test trigger follow at once, because no failed source answers the type of the
  /// event before `next_event`.
  void ignore_last_trigger(EventNumber next_event) {
    if (test_event_ && next_event == *test_event_ + 1) test_event_.reset();
  }
  /// Returns the limit for the device, which has fired the events below `next_event`. It is at most
  /// `credit_limit`.
  EventNumber update_limit(EventNumber next_event, EventNumber credit_limit, Time now);

 private:
  Time due_time_;
  std::optional<EventNumber> test_event_;  // Set from `due_time_` on.
  Time pulse_time_;                        // At which the next pulse of the whole credit begins.
  Duration pulse_length_{};
  std::optional<Time> pulse_end_;  // Set during a pulse.
};

}  // namespace talvik
