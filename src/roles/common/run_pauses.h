#pragma once

#include "wire/manager_messages.h"

namespace talvik {

/// On the run clock.
struct TimeInterval {
  Duration start{};
  Duration end{};
};

/// Returns the part of `interval` that the disjoint `intervals` cover.
Duration sum_overlap(std::span<const TimeInterval> intervals, TimeInterval interval);

/// The times of a run in which the ledger wants no triggers.
struct RunPauses {
  std::vector<TimeInterval> pauses;  ///< In order. The last one may end at `Duration::max()`.
  Duration stop_time = Duration::max();
  Duration confirmed_time = Duration::max();  ///< No unknown command is earlier.
  Duration undated_end{};                     ///< Each command that no clock has dated is earlier.

  /// Returns the part of `interval` that `pauses` cover.
  Duration sum_paused_time(TimeInterval interval) const { return sum_overlap(pauses, interval); }
  /// Likewise, with the time after the stop.
  Duration sum_idle_time(TimeInterval interval) const {
    const Duration end = std::clamp(stop_time, interval.start, interval.end);
    return sum_paused_time({interval.start, end}) + (interval.end - end);
  }
};

/// `send_time` is the run time at which `control` was sent. An `end_time` above 0 counts as a stop.
RunPauses find_run_pauses(const TriggerControl& control, Duration send_time, Duration end_time);

}  // namespace talvik
