#include "roles/trigger/accounting/inactive_intervals.h"

#include <algorithm>

#include "roles/trigger/accounting/pause_classifier.h"

namespace talvik {
namespace {

// Each event keeps the mean live time of an event, divided by this. A successor may continue from
// any chunk, and counts only the events that the remaining live time allows.
constexpr int kLiveTimeDivisor = 4;

/// The time between two consecutive records or readings.
struct Gap {
  TimeInterval interval;
  Duration excess_time{};  ///< Beyond the mean live time of its events.
  Duration max_inactive_time{};
  bool ends_live = false;  ///< Its only event is at its end.
};

/// Returns the union of `pauses` and `intervals`, whose times are on a clock that omits `pauses`.
std::vector<TimeInterval> insert_pauses(std::vector<TimeInterval> intervals,
                                        std::span<const TimeInterval> pauses) {
  for (const TimeInterval& pause : pauses) {
    bool is_covered = false;
    for (auto& [start, end] : intervals) {
      is_covered |= start < pause.start && pause.start < end;
      if (start >= pause.start) start += pause.end - pause.start;
      if (end > pause.start) end += pause.end - pause.start;
    }
    if (!is_covered) intervals.push_back(pause);
  }
  std::ranges::sort(intervals, {}, &TimeInterval::start);
  return intervals;
}

}  // namespace

std::vector<TimeInterval> find_obeyed_pauses(const talvik_trigger_counters& previous,
                                             const talvik_trigger_counters& counters,
                                             std::span<const talvik_trigger_record> records,
                                             Duration inactive_time,
                                             const PauseEvidence& evidence) {
  const Duration start_time(previous.time_ns);
  std::vector<TimeInterval> pauses;
  inactive_time = std::min(inactive_time, evidence.paused_time.value_or(inactive_time));
  for (const TimeInterval& pause : evidence.pauses) {
    Duration start = std::max(pause.start, start_time);
    Duration end = std::min(pause.end, Duration(counters.time_ns));
    const Duration min_length = end - start - kCommandTimeout;
    if (min_length <= 0ns) continue;
    const auto next = std::ranges::lower_bound(records, (start + (end - start) / 2).count(), {},
                                               &talvik_trigger_record::time_ns);
    if (next != records.begin()) start = std::max(start, Duration(std::prev(next)->time_ns + 1));
    if (next != records.end()) end = std::min(end, Duration(next->time_ns));
    const bool was_paused = evidence.was_paused && pause.start <= start_time && start == start_time;
    const Duration length = std::min(end - start, inactive_time);
    if (length < min_length || !(was_paused || evidence.paused_time)) continue;
    if (!was_paused) start = end - length;
    pauses.push_back({start, start + length});
    inactive_time -= length;
  }
  return pauses;
}

std::vector<TimeInterval> find_inactive_intervals(const talvik_trigger_counters& previous,
                                                  const talvik_trigger_counters& counters,
                                                  std::span<const talvik_trigger_record> records,
                                                  Duration inactive_time,
                                                  std::span<const TimeInterval> obeyed_pauses) {
  Duration start_time(previous.time_ns);
  const auto omit_pauses = [&](int64_t time_ns) {
    return Duration(time_ns) - sum_overlap(obeyed_pauses, {0ns, Duration(time_ns)});
  };
  const Duration end_time = omit_pauses(counters.time_ns);
  inactive_time -= Duration(counters.time_ns) - end_time;
  if (inactive_time == 0ns) return {obeyed_pauses.begin(), obeyed_pauses.end()};
  EventNumber first_event = previous.next_event;
  const Duration mean_live_time =
      (end_time - start_time - inactive_time) /
      std::max<int64_t>(static_cast<int64_t>(counters.next_event - first_event), 1);
  std::vector<Gap> gaps;
  const auto add_gap = [&](Duration time, EventNumber end_event, bool ends_live) {
    const Duration length = time - start_time;
    const Duration live_time = mean_live_time * static_cast<int64_t>(end_event - first_event);
    gaps.push_back({.interval = {start_time, time},
                    .excess_time = length - live_time,
                    .max_inactive_time = length - live_time / kLiveTimeDivisor,
                    .ends_live = ends_live});
    start_time = time;
    first_event = end_event;
  };
  for (const talvik_trigger_record& record : records)
    add_gap(omit_pauses(record.time_ns), record.event + 1, record.event == first_event);
  add_gap(end_time, counters.next_event, false);
  if (inactive_time <= gaps.back().max_inactive_time)
    return insert_pauses({{end_time - inactive_time, end_time}}, obeyed_pauses);

  std::ranges::stable_sort(gaps, std::greater(), &Gap::excess_time);
  std::vector<TimeInterval> intervals;
  for (const Gap& gap : gaps) {
    const Duration length = std::min(inactive_time, gap.max_inactive_time);
    if (length <= 0ns) continue;
    const Duration start = gap.ends_live ? gap.interval.start : gap.interval.end - length;
    intervals.push_back({start, start + length});
    inactive_time -= length;
  }
  return insert_pauses(std::move(intervals), obeyed_pauses);
}

}  // namespace talvik
