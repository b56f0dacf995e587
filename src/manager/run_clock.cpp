#include "manager/run_clock.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr int64_t kDriftDivisor = 2000;  // 500 ppm, the most by which NTP slews a clock.

}  // namespace

// The manager's clock had passed the echoed time when the run clock read `run_time`, so their
// difference bounds the offset from above. The fastest exchange gives the tightest bound.
void RunClock::handle_status(const TriggerStatus& status, Time now) {
  if (!status.run_time || !status.echoed_send_time) return;
  Duration offset = *status.run_time - *status.echoed_send_time;
  if (offset_ && is_upper_bound_ && status.incarnation == incarnation_) {
    offset = std::min(offset, *offset_ + (now - offset_time_) / kDriftDivisor);
  }
  incarnation_ = status.incarnation;
  offset_ = offset;
  offset_time_ = now;
  is_upper_bound_ = true;
  if (samples_.empty() || status.totals.end_event > samples_.back().end_event) {
    samples_.push_back({status.totals.end_event, Time(status.totals.end_time - offset)});
  }
}

void RunClock::set_lower_bound(Duration run_time, Time now) {
  offset_ = run_time - now.time_since_epoch();
  is_upper_bound_ = false;
}

void RunClock::release_below(EventNumber event) {
  while (samples_.size() > 1 && samples_.front().end_event <= event) samples_.pop_front();
}

std::optional<Duration> RunClock::get_upper_bound(Time time) const {
  return is_upper_bound_ ? get_estimate(time) : std::nullopt;
}

std::optional<Duration> RunClock::get_estimate(Time time) const {
  return offset_ ? std::optional(time.time_since_epoch() + *offset_) : std::nullopt;
}

Duration RunClock::get_event_age(EventNumber event, Time now) const {
  const auto sample = std::ranges::upper_bound(samples_, event, {}, &Sample::end_event);
  return sample == samples_.end() ? 0ns : std::max(now - sample->time, 0ns);
}

}  // namespace talvik
