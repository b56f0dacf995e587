#include "roles/manager/receive_delay.h"

#include <algorithm>

namespace talvik {
namespace {

// The silence of all peers is probably the manager's own, but it must not postpone hedges for ever.
constexpr Duration kMaxSilenceDelay = 200ms;

}  // namespace

std::optional<Duration> ReceiveDelay::update_delay(Duration lateness, Time now) {
  std::optional<Duration> median;
  if (!round_trips_.empty()) {
    const auto middle = round_trips_.begin() + (std::ssize(round_trips_) - 1) / 2;
    std::ranges::nth_element(round_trips_, middle);
    median = *middle;
    round_trips_.clear();
  }
  // Connections are read in turn, so some wait twice as long as the median.
  delay_ = std::max({2 * median.value_or(0ns), lateness,
                     std::min(now - message_time_, kMaxSilenceDelay), delay_ / 2});
  return median;
}

}  // namespace talvik
