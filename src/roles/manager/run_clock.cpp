#include "roles/manager/run_clock.h"

#include <algorithm>

namespace talvik {

// The manager's clock had passed the echoed time when the run clock read `run_time`, so their
// difference bounds the offset from above. The fastest exchange gives the tightest bound.
void RunClock::handle_status(const TriggerStatus& status, Time now) {
  if (!status.run_time || !status.echoed_send_time) return;
  Duration offset = *status.run_time - *status.echoed_send_time;
  if (offset_ && status.incarnation == incarnation_) {
    offset = std::min(offset, *offset_ + get_max_drift(now - offset_time_));
  }
  incarnation_ = status.incarnation;
  offset_ = offset;
  offset_time_ = now;
  if (get_lower_bound(now) > get_upper_bound(now)) lower_bound_ = {};
  lower_bound_.add_sample(status.run_time, now);
  if (samples_.empty() || status.totals.end_event > samples_.back().end_event) {
    samples_.push_back({status.totals.end_event, Time(status.totals.end_time - offset)});
  }
}

// The time in an entry is that of its predecessor, which may be much older.
void RunClock::handle_entry(const LedgerEntry& entry, bool is_recent, Time now) {
  if (recent_entry_ && recent_entry_->first == entry.previous.sequence) {
    lower_bound_.add_sample(entry.previous_commit_time, recent_entry_->second);
  }
  if (is_recent) recent_entry_ = {entry.previous.sequence + 1, now};
}

void RunClock::release_below(EventNumber event) {
  while (samples_.size() > 1 && samples_.front().end_event <= event) samples_.pop_front();
}

std::optional<Duration> RunClock::get_upper_bound(Time time) const {
  return offset_ ? std::optional(time.time_since_epoch() + *offset_) : std::nullopt;
}

Duration RunClock::get_event_age(EventNumber event, Time now) const {
  const auto sample = std::ranges::upper_bound(samples_, event, {}, &Sample::end_event);
  return sample == samples_.end() ? 0ns : std::max(now - sample->time, 0ns);
}

}  // namespace talvik
