#include "roles/manager/run_control/run_clock.h"

#include <algorithm>
#include <utility>

namespace talvik {

// The manager's clock had passed the echoed time when the run clock read `run_time`, so their
// difference bounds the offset from above. The fastest exchange gives the tightest bound.
void RunClock::handle_status(const TriggerStatus& status, Time now) {
  if (!status.run_time || !status.echoed_send_time) return;
  Duration offset = *status.run_time - *status.echoed_send_time;
  if (offset_ && status.incarnation == incarnation_) {
    offset = std::min(offset, *offset_ + get_max_drift(now - offset_time_));
    // The trigger's reading of a hardware clock steps forward when a faster sample arrives.
    offset = std::max(offset, *status.run_time - now.time_since_epoch());
  }
  incarnation_ = status.incarnation;
  offset_ = offset;
  offset_time_ = now;
  if (get_lower_bound(now) > get_upper_bound(now)) lower_bound_ = {};
  lower_bound_.add_sample(status.run_time, now);
}

// A sample may have waited for any time. Readouts get their clock from the manager, so following
// every small gain would accumulate drift.
void RunClock::add_readout_sample(std::optional<Duration> run_time, Time now) {
  constexpr Duration kMinGain = 20ms;
  if (!offset_ && run_time > get_lower_bound(now + kMinGain)) add_sample(run_time, now);
}

void RunClock::handle_records(TriggerRecords records, EventNumber decided_below, Time now) {
  add_sample(records.run_time, now);
  std::optional<TriggerSpan>& span = records.span;
  if (!span || records.incarnation != record_owner_ ||
      span->events.first > std::max(triggers_.get_events().end, decided_below))
    return;
  const EventNumber end_event = span->events.end;
  triggers_.add_span(std::move(*span));
  if (!records.run_time) raise_fired_end(end_event);
}

void RunClock::set_record_owner(uint64_t incarnation) {
  if (record_owner_ == incarnation) return;
  previous_owner_ = std::exchange(record_owner_, incarnation);
  previous_triggers_ = std::exchange(triggers_, {});
  fired_end_ = 0;
  last_stamp_.reset();
}

bool RunClock::are_records_unchanged(uint64_t incarnation, EventInterval events) const {
  if (incarnation != previous_owner_) return false;
  for (EventNumber event = events.first; event < events.end; ++event) {
    const std::optional<Duration> time = triggers_.find_time(event);
    if (!time || time != previous_triggers_.find_time(event) ||
        triggers_.find_span(event)->luminosity_block !=
            previous_triggers_.find_span(event)->luminosity_block) {
      return false;
    }
  }
  const EventRange range{events.first, static_cast<uint32_t>(events.count_events())};
  return triggers_.get_types(range) == previous_triggers_.get_types(range);
}

std::optional<Duration> RunClock::get_upper_bound(Time time) const {
  return offset_ ? std::optional(std::max(time.time_since_epoch() + *offset_, 0ns)) : std::nullopt;
}

void RunClock::raise_fired_end(EventNumber event) {
  if (event <= fired_end_) return;
  fired_end_ = event;
  last_stamp_ = triggers_.find_time(event - 1);
}

void RunClock::update_fired_end(Time now) {
  if (const std::optional<Duration> run_time = lower_bound_.get_passed_time(now)) {
    raise_fired_end(triggers_.find_unfired_event(*run_time));
  }
}

Time RunClock::get_next_firing_time() const {
  const TriggerSpan* span = triggers_.find_span(fired_end_);
  return span != nullptr ? lower_bound_.get_passing_time(span->get_time(fired_end_)) : kNever;
}

Duration RunClock::get_event_age(EventNumber event, Time now) const {
  const TriggerSpan* span = triggers_.find_span(event);
  if (span == nullptr || !offset_) return 0ns;
  return std::max(*get_upper_bound(now) - span->get_time(event), 0ns);
}

void RunClock::set_undecided_events(EventInterval undecided, Time now) {
  oldest_event_ = undecided.first;
  if (oldest_event_ < std::min(dated_end_, undecided.end)) return;
  dated_end_ = undecided.end;
  oldest_event_time_ = undecided.count_events() > 0 ? std::optional(now) : std::nullopt;
}

Duration RunClock::get_oldest_event_age(Time now) const {
  const bool has_time = offset_ && triggers_.find_span(oldest_event_) != nullptr;
  return has_time ? get_event_age(oldest_event_, now) : now - oldest_event_time_.value_or(now);
}

}  // namespace talvik
