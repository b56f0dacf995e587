#include "roles/manager/receive_delay.h"

#include <utility>

namespace talvik {
namespace {

// The silence of all peers is probably the manager's own, but it must not postpone hedges for ever.
constexpr Duration kMaxSilenceDelay = 200ms;
// After such a silence the connections resume one by one, each with its own retransmission timer.
constexpr int kSilenceDecayDivisor = 3;

}  // namespace

void ReceiveDelay::handle_message(Time now) {
  add_silence(now);
  message_time_ = now;
}

void ReceiveDelay::add_silence(Time now) {
  silence_ = std::max(silence_, std::min(now - message_time_, kMaxSilenceDelay));
}

std::optional<Duration> ReceiveDelay::update_delay(Duration lateness, Time now) {
  std::optional<Duration> median;
  if (!round_trips_.empty()) {
    const auto middle = round_trips_.begin() + (std::ssize(round_trips_) - 1) / 2;
    std::ranges::nth_element(round_trips_, middle);
    median = *middle;
    round_trips_.clear();
  }
  // Connections are read in turn, so some wait twice as long as the median.
  backlog_ = std::max({2 * median.value_or(0ns), lateness, backlog_ / 2});
  silence_ -= (now - std::exchange(update_time_, now)) / kSilenceDecayDivisor;
  add_silence(now);
  return median;
}

}  // namespace talvik
