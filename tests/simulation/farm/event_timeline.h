// When each event of a farm's run reached each stage.
#pragma once

#include <array>
#include <deque>

#include "base/types.h"

namespace talvik::simulation {

/// Times are simulated times, except `trigger_time`. Each is 0 until the event gets there.
struct EventTimes {
  Duration trigger_time{};     ///< The scheduled time, on the run clock.
  Duration assignment_time{};  ///< Of the first attempt.
  // Of the attempt whose selection ended first.
  Duration build_end_time{};
  Duration selection_start_time{};
  Duration selection_end_time{};
  Duration commit_time{};
  uint16_t assignment_count = 0;
  uint16_t filter = 0;  ///< Whose selection ended first.
  bool is_accepted = false;
  bool is_incomplete = false;
};

class EventTimeline {
 public:
  explicit EventTimeline(EventNumber first_event) : first_event_(first_event) {}

  EventTimes& get_event(EventNumber event) {
    if (event - first_event_ >= events_.size()) events_.resize(event - first_event_ + 1);
    return events_[event - first_event_];
  }
  const std::deque<EventTimes>& get_events() const { return events_; }

  /// The simulated time at which the run clock was 0.
  Duration run_origin = Duration::max();
  /// The time for which slots were occupied, losing attempts included.
  Duration slot_time{};

 private:
  EventNumber first_event_;
  std::deque<EventTimes> events_;
};

}  // namespace talvik::simulation
