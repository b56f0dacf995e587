// Every second of a run is live, dead or paused. The status, the metrics, the run summary and the
// report all derive their figures from these functions.
#pragma once

#include <functional>
#include <map>

#include "format/trigger_record.h"

namespace talvik {

inline Duration sum_dead_times(const std::vector<DeadTime>& dead_times) {
  Duration sum{};
  for (const DeadTime& dead_time : dead_times) sum += dead_time.duration;
  return sum;
}

inline bool has_unmeasured_time(const TriggerInterval& interval) {
  return std::ranges::count(interval.dead_times, BusyCause::kUnmeasured, &DeadTime::cause) > 0;
}

/// Returns the seconds for each name that `get_name` gives to a cause.
template <class Function>
std::map<std::string, double> group_dead_times(const std::vector<DeadTime>& dead_times,
                                               Function get_name) {
  std::map<std::string, double> seconds;
  for (const DeadTime& dead_time : dead_times)
    seconds[std::string(std::invoke(get_name, dead_time.cause))] += to_seconds(dead_time.duration);
  return seconds;
}

/// Returns the time of `interval` that was live or dead.
inline Duration get_active_time(const TriggerInterval& interval) {
  return interval.end_time - interval.start_time - interval.paused_time;
}

inline Duration get_live_time(const TriggerInterval& interval) {
  return get_active_time(interval) - sum_dead_times(interval.dead_times);
}

/// Returns the time before the run clock's origin, which counts in the totals of a run.
inline TriggerInterval create_start_interval(Duration start_delay, Duration paused_time) {
  TriggerInterval interval{.start_time = -start_delay - paused_time, .paused_time = paused_time};
  add_dead_time(interval.dead_times, BusyCause::kHardware, start_delay);
  return interval;
}

/// Returns 0 if there is no `active_time`.
inline double compute_time_share(Duration time, Duration active_time) {
  if (active_time <= Duration::zero()) return 0;
  return std::clamp(to_seconds(time) / to_seconds(active_time), 0.0, 1.0);
}

inline double compute_dead_time_fraction(const std::vector<DeadTime>& dead_times,
                                         Duration active_time) {
  return compute_time_share(sum_dead_times(dead_times), active_time);
}

}  // namespace talvik
