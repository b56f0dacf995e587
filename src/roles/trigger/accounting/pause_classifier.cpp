#include "roles/trigger/accounting/pause_classifier.h"

#include <cmath>
#include <utility>

#include "format/time_accounting.h"

namespace talvik {
namespace {

// By which two statuses may differ on the time of one command.
constexpr Duration kMaxClockJitter = 100us;

/// Removes the last `duration` of the dead time.
void remove_dead_time(TriggerInterval& interval, Duration duration) {
  while (duration > 0ns) {
    Duration& last = interval.dead_times.back().duration;
    const Duration part = std::min(duration, last);
    duration -= part;
    last -= part;
    if (last == 0ns) interval.dead_times.pop_back();
  }
}

}  // namespace

void PauseClassifier::add_chunk(MeasuredChunk measured) {
  const TriggerChunk& chunk = waiting_.emplace_back(std::move(measured)).chunk;
  if (chunk.interval.first_event < chunk.interval.end_event ||
      corrections_.value_or(chunk.corrections) != chunk.corrections) {
    urgent_count_ = waiting_.size();
  }
  corrections_ = chunk.corrections;
}

std::vector<TriggerChunk> PauseClassifier::take_chunks(const RunPauses& pauses, BusyCause cause) {
  std::vector<TriggerChunk> chunks;
  for (; !waiting_.empty(); waiting_.pop_front()) {
    TriggerChunk& chunk = waiting_.front().chunk;
    TriggerInterval& interval = chunk.interval;
    const bool is_live = interval.paused_time == 0ns && interval.dead_times.empty();
    if (chunks.size() >= urgent_count_ && !is_live && interval.end_time > pauses.confirmed_time)
      break;
    update_ambiguous_time(pauses);
    classify_first_chunk(pauses, cause);
    if (interval.first_event < interval.end_event) {
      for (TimeInterval& unobserved : unobserved_intervals_)
        unobserved.start = std::max(unobserved.start, recovery_end_);
    }
    if (interval.start_time < std::max(unmeasured_end_, pauses.undated_end)) {
      const Duration dead_time = sum_dead_times(std::exchange(interval.dead_times, {}));
      add_dead_time(interval.dead_times, BusyCause::kUnmeasured, dead_time);
    } else if (!has_unmeasured_time(interval)) {
      const Duration unobserved_time =
          std::min(sum_overlap(unobserved_intervals_, {interval.start_time, interval.end_time}),
                   sum_dead_times(interval.dead_times));
      remove_dead_time(interval, unobserved_time);
      add_dead_time(interval.dead_times, BusyCause::kUnknown, unobserved_time);
    }
    if (!is_software_) add_uncounted_time(waiting_.front());
    chunk.corrections.paused_vetoed_count = paused_vetoed_count_;
    chunk.corrections.uncounted_time = uncounted_time_;
    if (chunk.ends_luminosity_block) uncertain_veto_end_ = 0;
    chunks.push_back(std::move(chunk));
  }
  urgent_count_ = 0;
  return chunks;
}

// True if the device has gone on beyond the timeout of a command.
bool PauseClassifier::has_missed_command(Duration command_time) const {
  for (const MeasuredChunk& measured : waiting_) {
    const TriggerInterval& interval = measured.chunk.interval;
    if (interval.paused_time > 0ns) break;
    if (interval.end_time - kCommandTimeout > command_time) return true;
  }
  return false;
}

// A reading gives only the total of its live time. A record proves only one live instant, so all
// of it may lie in a pause that the device has missed, with as much inactive time outside that
// pause.
void PauseClassifier::update_ambiguous_time(const RunPauses& pauses) {
  const auto& [interval, obeyed_pause_time, live_time] = waiting_.front().reading;
  if (waiting_.front().chunk.interval.start_time < unmeasured_end_) return;
  ambiguous_time_ = std::min(live_time, pauses.sum_idle_time(interval) - obeyed_pause_time);
  if (ambiguous_time_ > kCommandTimeout) {
    unmeasured_end_ = interval.end;
  } else {
    ambiguous_time_ = {};
  }
}

void PauseClassifier::classify_first_chunk(const RunPauses& pauses, BusyCause cause) {
  TriggerInterval& interval = waiting_.front().chunk.interval;
  const Duration dead_time = sum_dead_times(interval.dead_times);
  const bool was_device_paused = interval.paused_time > 0ns;
  // A chunk ends with any long dead time, so live time comes first, unless it may follow a resume.
  TimeInterval inactive{was_device_paused ? interval.start_time : interval.end_time - dead_time,
                        interval.end_time};
  // It must follow one if the device was paused from the start, and is then no time after a stop.
  const bool has_new_pause = std::ranges::any_of(pauses.pauses, [&](const TimeInterval& pause) {
    return pause.start > interval.start_time - kCommandTimeout && pause.start < interval.end_time;
  });
  if (was_device_paused && !has_new_pause)
    inactive.end = inactive.start + interval.paused_time + dead_time;
  const bool has_missed_stop =
      pauses.stop_time < inactive.end && has_missed_command(pauses.stop_time);
  const Duration stop_time = has_missed_stop || was_device_paused
                                 ? std::clamp(pauses.stop_time, inactive.start, inactive.end)
                                 : inactive.end;
  const Duration paused_time =
      pauses.sum_paused_time({inactive.start, stop_time}) + (inactive.end - stop_time);
  Duration change = std::min(paused_time - interval.paused_time, dead_time);
  const Duration withheld_time = std::clamp(change, 0ns, ambiguous_time_);
  ambiguous_time_ -= withheld_time;
  change -= withheld_time;
  if (change > 0ns) {
    remove_dead_time(interval, change);
    interval.paused_time += change;
    exclude_vetoes(waiting_.front(), to_seconds(change) / to_seconds(dead_time));
  } else if (change < -kMaxClockJitter && !is_software_) {
    interval.paused_time += change;
    add_dead_time(interval.dead_times, cause, -change);  // The resume came late.
  }
}

// Hardware counts no vetoes until it gets its start or resume, and loses them with its power.
void PauseClassifier::add_uncounted_time(const MeasuredChunk& measured) {
  const TriggerChunk& chunk = measured.chunk;
  const TriggerInterval& interval = chunk.interval;
  const bool has_lost_counters = chunk.corrections.dispute && has_unmeasured_time(interval);
  if (interval.paused_time > 0ns || (!enabling_time_ && has_lost_counters)) enabling_time_ = 0ns;
  if (!enabling_time_) return;
  const Duration added_time = *enabling_time_ > kCommandTimeout ? *enabling_time_ : 0ns;
  const Duration dead_time = sum_dead_times(interval.dead_times);
  const bool has_vetoes = interval.vetoed_count > 0;
  *enabling_time_ += dead_time - (has_vetoes ? std::min(measured.veto_time, dead_time) : 0ns);
  if (*enabling_time_ > kCommandTimeout) uncounted_time_ += *enabling_time_ - added_time;
  // The chunk with the first trigger or veto can begin with the end of that dead time.
  if (has_vetoes || interval.first_event < interval.end_event) enabling_time_.reset();
}

void PauseClassifier::exclude_vetoes(MeasuredChunk& measured, double share) {
  TriggerChunk& chunk = measured.chunk;
  const uint64_t vetoed_count = chunk.interval.vetoed_count;
  const auto paused_count =
      std::min<uint64_t>(vetoed_count, std::llround(static_cast<double>(vetoed_count) * share));
  chunk.interval.vetoed_count -= paused_count;
  paused_vetoed_count_ += paused_count;
  const EventInterval counts = measured.veto_counts;
  if (chunk.interval.dead_times.empty() && counts.count_events() == vetoed_count) return;
  chunk.uncertainty.vetoed_count +=
      EventInterval{std::max(counts.first, uncertain_veto_end_), counts.end}.count_events();
  uncertain_veto_end_ = counts.end;
}

}  // namespace talvik
