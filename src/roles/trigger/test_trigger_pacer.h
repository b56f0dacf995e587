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
  /// Returns the limit for the device, which has fired the events below `next_event`. It is at most
  /// `credit_limit`.
  EventNumber update_limit(EventNumber next_event, EventNumber credit_limit, Time now);

 private:
  Time due_time_;
  std::optional<EventNumber> test_event_;  // Set from `due_time_` on.
};

}  // namespace talvik
