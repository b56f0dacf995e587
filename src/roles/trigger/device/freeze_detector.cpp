#include "roles/trigger/device/freeze_detector.h"

namespace talvik {
namespace {

// The readouts are asked this often while the count stands still.
constexpr Duration kRequestInterval = 100ms;
// A fragment normally reaches its readout within this time.
constexpr Duration kFragmentDelay = 10ms;
// A contradiction that lasts this long is a fault of the counter and not of a reading.
constexpr Duration kFreezeTime = 200ms;
// The front ends may share a glitch, but that does not go on as the triggers of a frozen counter
// do.
constexpr uint64_t kMaxSpuriousTriggerCount = 2;
constexpr int64_t kSkewNs = kMaxCounterSkew.count();

}  // namespace

CountFreezeDetector::CountFreezeDetector(EvidenceCollector& evidence,
                                         const talvik_trigger_counters& counters)
    : evidence_(evidence),
      count_(counters.next_event),
      count_time_ns_(counters.time_ns),
      time_ns_(counters.time_ns) {}

bool CountFreezeDetector::add_reading(const Reading& reading, const RecordQueue& records,
                                      Time now) {
  time_ns_ = reading.counters.time_ns;
  if (reading.counters.next_event != count_) {
    count_ = reading.counters.next_event;
    const std::span<const talvik_trigger_record> last = records.find_records(count_ - 1, time_ns_);
    last_stamp_ns_.reset();
    if (!last.empty() && last[0].event == count_ - 1) last_stamp_ns_ = last[0].time_ns;
    count_time_ns_ = time_ns_;
    request_time_ = now + kRequestInterval;
    is_frozen_ = false;
    return false;
  }
  if (reading.mode == TALVIK_TRANSITION_RESUME && now >= request_time_) {
    request_time_ = now + kRequestInterval;
    evidence_.check_start(count_, now);
  }
  const int64_t max_stamp_ns = time_ns_ - kSkewNs;
  if (find_agreement(count_, max_stamp_ns) == Agreement::kNone) return is_frozen_;
  is_frozen_ |= Duration(time_ns_ - count_time_ns_) >= kFreezeTime &&
                find_agreement(count_ + kMaxSpuriousTriggerCount, max_stamp_ns) == Agreement::kAll;
  return true;
}

bool CountFreezeDetector::awaits_evidence(Time reading_time, Duration timeout, Time now) {
  if (now >= reading_time + timeout) return false;
  const Time min_time = reading_time + kFragmentDelay;
  return now < min_time || evidence_.check_start(count_, now).request_time < min_time;
}

Agreement CountFreezeDetector::find_final_agreement() const {
  return is_frozen_ ? Agreement::kAll : find_agreement(count_, time_ns_ + kSkewNs);
}

// A fragment with the stamp of a counted trigger shows only that its front end's counter is ahead.
Agreement CountFreezeDetector::find_agreement(EventNumber first_event, int64_t max_stamp_ns) const {
  return evidence_.find_uncounted_triggers(
      {first_event, last_stamp_ns_.value_or(count_time_ns_ + kSkewNs)}, max_stamp_ns);
}

Duration DeadTimeFreezeDetector::add_reading(const Reading& reading) {
  const talvik_trigger_counters& counters = reading.counters;
  const std::optional<talvik_trigger_counters> previous = std::exchange(previous_, counters);
  if (!previous || counters.dead_time_ns != previous->dead_time_ns) {
    change_time_ns_ = certain_end_ns_ = counters.time_ns;
    busy_time_ns_.reset();
    return 0ns;
  }
  const bool has_fired = counters.next_event != previous->next_event;
  const bool lacks_credit = reading.mode == TALVIK_TRANSITION_RESUME && !has_fired &&
                            counters.next_event >= reading.highest_limit;
  const bool is_busy = lacks_credit || counters.vetoed_count != previous->vetoed_count;
  // The dead time of a veto may be latched with the reading before it, or with the one after it.
  if (is_busy && !busy_time_ns_ && previous->time_ns >= change_time_ns_ + kSkewNs)
    busy_time_ns_ = counters.time_ns;
  if (!busy_time_ns_) {
    if (has_fired) certain_end_ns_ = std::max(certain_end_ns_, previous->time_ns);
    return 0ns;
  }
  if (counters.time_ns <= *busy_time_ns_ + kSkewNs) return 0ns;
  if (has_fired && !is_busy) busy_time_ns_.reset();
  return Duration(counters.time_ns - std::exchange(certain_end_ns_, counters.time_ns));
}

}  // namespace talvik
