#include "roles/trigger/test_trigger_pacer.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr Duration kTestInterval = 1s;
// Hardware with a busy level fires nothing on a credit of one event. After this time it gets the
// whole credit, in pulses that grow by half until its counter moves (journal/mask-rule.md).
constexpr Duration kSingleCreditTimeout = 200ms;
constexpr Duration kMinPulseLength = 500us;
// A checked reading shows the triggers of a pulse within this time.
constexpr Duration kPulseGap = 100ms;

}  // namespace

void TestTriggerPacer::restart_interval(Time now) {
  due_time_ = now + kTestInterval;
  test_event_.reset();
}

EventNumber TestTriggerPacer::update_limit(EventNumber next_event, EventNumber credit_limit,
                                           Time now) {
  if (test_event_ && next_event > *test_event_) restart_interval(now);
  if (now < due_time_) return 0;
  if (!test_event_ || credit_limit <= next_event) {
    pulse_time_ = now + kSingleCreditTimeout;
    pulse_length_ = kMinPulseLength;
    pulse_end_.reset();
  }
  test_event_ = next_event;
  if (pulse_end_ && now >= *pulse_end_) {
    pulse_time_ = now + kPulseGap;
    pulse_length_ = std::min(pulse_length_ * 3 / 2, kTestInterval);
    pulse_end_.reset();
  }
  if (!pulse_end_ && now >= pulse_time_) pulse_end_ = now + pulse_length_;
  return pulse_end_ ? credit_limit : std::min(credit_limit, next_event + 1);
}

}  // namespace talvik
