#pragma once

#include <algorithm>
#include <deque>

#include "base/types.h"

namespace talvik {

/// The consecutive triggers that a readout has been told of, while their fragments may arrive.
class AnnouncedTriggers {
 public:
  enum Kind : uint8_t {
    kAnswered,
    kUnanswered,  ///< The source has no fragment for its type.
    kMissed,      ///< Its stamp and type are unknown.
    kAbsent,      ///< It is not in this window.
  };

  explicit AnnouncedTriggers(EventNumber first_event) : first_event_(first_event) {}

  EventNumber get_first_event() const { return first_event_; }
  EventNumber get_end_event() const { return first_event_ + entries_.size(); }
  Kind get_kind(EventNumber event) const {
    return event - first_event_ < entries_.size() ? entries_[event - first_event_].kind : kAbsent;
  }
  /// `event` must be kAnswered or kUnanswered.
  Duration get_stamp(EventNumber event) const { return entries_[event - first_event_].stamp; }
  uint64_t count_unanswered(EventNumber first, EventNumber end) const {
    return first < end ? count_unanswered_below(end) - count_unanswered_below(first) : 0;
  }

  /// Appends the trigger of get_end_event().
  void add_trigger(Kind kind, Duration stamp = {}) {
    entries_.push_back({stamp, unanswered_count_, kind});
    unanswered_count_ += kind == kUnanswered ? 1 : 0;
  }
  /// Forgets the triggers below `event`, as far as it has them.
  void remove_below(EventNumber event) {
    for (; first_event_ < event && !entries_.empty(); ++first_event_) entries_.pop_front();
  }

 private:
  struct Entry {
    Duration stamp;
    uint32_t unanswered_count;  // Of all earlier entries, modulo 2^32.
    Kind kind;
  };

  uint32_t count_unanswered_below(EventNumber event) const {
    const uint64_t index = std::max(event, first_event_) - first_event_;
    return index < entries_.size() ? entries_[index].unanswered_count : unanswered_count_;
  }

  EventNumber first_event_;
  std::deque<Entry> entries_;
  uint32_t unanswered_count_ = 0;
};

}  // namespace talvik
