#include "roles/common/run_pauses.h"

#include <algorithm>

namespace talvik {

Duration sum_overlap(std::span<const TimeInterval> intervals, TimeInterval interval) {
  Duration sum{};
  for (const TimeInterval& other : intervals)
    sum += std::max(std::min(other.end, interval.end) - std::max(other.start, interval.start), 0ns);
  return sum;
}

RunPauses find_run_pauses(const TriggerControl& control, Duration send_time, Duration end_time) {
  RunPauses result{.confirmed_time = send_time - control.confirmed_age};
  if (end_time > 0ns) result.stop_time = end_time;
  Duration time{};
  for (const TimedStateChange& change : control.state_changes) {
    time = change.get_run_time(time, send_time);
    if (change.is_undated) result.undated_end = send_time - change.age;
    if (change.state == RunState::kPaused) {
      result.pauses.push_back({time, Duration::max()});
    } else if (change.state == RunState::kDraining) {
      result.stop_time = std::min(result.stop_time, time);
      result.confirmed_time = Duration::max();
    } else if (!result.pauses.empty()) {
      result.pauses.back().end = time;
    }
  }
  return result;
}

}  // namespace talvik
