#include "roles/trigger/device/count_estimator.h"

#include <utility>

#include "base/codec.h"
#include "roles/trigger/device/counter_rules.h"

namespace talvik {
namespace {

bool is_ascending(const talvik_trigger_counters& first, const talvik_trigger_counters& second) {
  return first.next_event <= second.next_event && first.time_ns >= 0 &&
         first.time_ns <= second.time_ns && second.time_ns <= kMaxEncodedDuration.count();
}

}  // namespace

// An increment that fails a check is omitted for good. That makes the estimate low by the triggers
// between two readings, which is far less than half of a counter's period.
void CountEstimator::add_reading(const talvik_trigger_counters& counters, double offered_rate) {
  if (!latest_) {
    latest_ = counters;
    return;
  }
  if (are_counts_equal(*latest_, counters)) return;
  const talvik_trigger_counters first = std::exchange(previous_, std::exchange(*latest_, counters));
  if (!is_ascending(first, previous_) || !is_ascending(previous_, counters)) return;
  const uint64_t increment = previous_.next_event - first.next_event;
  // A true change of the rate also shows in the next reading, and a jump does not.
  const double rate = std::max(offered_rate, compute_offered_rate(previous_, counters));
  const Duration time(previous_.time_ns);
  if (increment == 0 || increment > get_max_trigger_count(rate, time - Duration(first.time_ns)))
    return;
  count_ += increment;
  fired_event_ = {count_ - 1, (time + kMaxCounterSkew).count()};
}

}  // namespace talvik
