#include "roles/trigger/test_trigger_pacer.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr Duration kTestInterval = 1s;
// Hardware with a busy level fires nothing on a credit of one event. After this time it gets the
// whole credit, until its counter moves.
constexpr Duration kSingleCreditTimeout = 200ms;

}  // namespace

void TestTriggerPacer::restart_interval(Time now) {
  due_time_ = now + kTestInterval;
  test_event_.reset();
}

EventNumber TestTriggerPacer::update_limit(EventNumber next_event, EventNumber credit_limit,
                                           Time now) {
  if (test_event_ && next_event > *test_event_) restart_interval(now);
  if (now < due_time_) return 0;
  if (!test_event_ || credit_limit <= next_event) due_time_ = now;
  test_event_ = next_event;
  return now < due_time_ + kSingleCreditTimeout ? std::min(credit_limit, next_event + 1)
                                                : credit_limit;
}

}  // namespace talvik
