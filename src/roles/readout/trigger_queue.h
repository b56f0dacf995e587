#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"
#include "format/trigger_type.h"

namespace talvik {

/// The triggers that have been announced to a readout, until they fire.
class TriggerQueue {
 public:
  explicit TriggerQueue(EventNumber first_event = 0) : end_event_(first_event) {}

  /// After the last announced or missed trigger.
  EventNumber get_end_event() const { return end_event_; }
  /// The lower triggers have been taken or missed.
  EventNumber get_first_event() const {
    return taken_count_ < triggers_.size() ? triggers_[taken_count_].event : end_event_;
  }

  /// Records that the triggers from get_end_event() to before `event` are missed.
  void skip_to(EventNumber event) { end_event_ = std::max(end_event_, event); }
  /// Adds the triggers from get_end_event() on. `types` is empty if all are 0.
  void add_triggers(RunNumber run, std::span<const Duration> times,
                    std::span<const TriggerType> types) {
    triggers_.erase(triggers_.begin(), triggers_.begin() + static_cast<ptrdiff_t>(taken_count_));
    taken_count_ = 0;
    for (size_t index = 0; index < times.size(); ++index) {
      triggers_.push_back(
          {end_event_++, times[index].count(), run, get_trigger_type(types, index)});
    }
  }

  /// Removes and returns the first triggers, as far as they are consecutive and `has_fired` is true
  /// for them. The span is valid until add_triggers.
  template <class Predicate>
  std::span<const talvik_trigger> take_triggers(Predicate&& has_fired) {
    const std::span<const talvik_trigger> rest = std::span(triggers_).subspan(taken_count_);
    size_t count = 0;
    while (count < rest.size() && rest[count].event == rest[0].event + count &&
           has_fired(rest[count])) {
      ++count;
    }
    taken_count_ += count;
    return rest.first(count);
  }

 private:
  std::vector<talvik_trigger> triggers_;
  size_t taken_count_ = 0;  // The first elements of `triggers_`.
  EventNumber end_event_;
};

}  // namespace talvik
