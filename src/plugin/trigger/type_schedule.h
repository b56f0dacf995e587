#pragma once

#include <deque>

#include "config/scenario/workload.h"

namespace talvik {

/// Gives each generated trigger a type, within the credit of `set_type_credit` in talvik/trigger.h.
class TypeSchedule {
 public:
  TypeSchedule(std::span<const TypeFraction> fractions, uint64_t seed);

  /// The types of the events of `run` below `first_event` are unknown.
  void start_run(RunNumber run, EventNumber first_event);
  void set_credit(TriggerType id, EventNumber first_event, uint32_t count);
  /// Returns `std::nullopt` if the drawn type has no credit, so that the trigger does not fire. The
  /// next call then draws anew for the same `event`, which must otherwise ascend within a run.
  std::optional<TriggerType> draw_type(EventNumber event);

 private:
  struct Type : TypeFraction {
    EventNumber credit_start = 0;
    std::optional<uint32_t> credit;  // Unset without a limit.
    EventNumber history_start = 0;
    std::deque<EventNumber> fired_events;  // From `history_start` on.
  };

  std::vector<Type> types_;
  uint64_t seed_;
  RunNumber run_ = 0;
  EventNumber event_ = 0;
  uint64_t skipped_count_ = 0;  // Of the triggers that would have been `event_`.
};

}  // namespace talvik
