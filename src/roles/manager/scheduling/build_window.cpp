#include "roles/manager/scheduling/build_window.h"

#include <algorithm>
#include <utility>

#include "roles/manager/scheduling/cost_model.h"

namespace talvik {
namespace {

constexpr double kProbeFactor = 1.5;
// Two rates or sizes that differ by less than this factor count as equal.
constexpr double kTolerance = 1.1;

}  // namespace

void BuildWindow::add_build(uint32_t event_count, Duration build_time, Load unbuilt,
                            double base_seconds, Time now) {
  const Round next_round{now, std::max(unbuilt.block_count, int64_t{kSampleWindow})};
  Round& round = round_ ? *round_ : round_.emplace(next_round);
  ++round.build_count;
  round.event_count += event_count;
  round.unbuilt_sum += static_cast<double>(unbuilt.event_count);
  round.size_sum += get_size();
  const double seconds = to_seconds(now - round.start_time);
  // Builds that share a queue end together, which must not look like a high rate.
  const double rate = round.event_count / std::max({seconds, base_seconds, to_seconds(build_time)});
  if (round.build_count >= round.min_build_count && seconds >= base_seconds) {
    const bool was_full = kTolerance * round.unbuilt_sum >= round.size_sum;
    update_probe({round.unbuilt_sum / static_cast<double>(round.build_count), rate}, was_full);
    // The rate of a full window is the capacity. A stall lowers that of only one round.
    const double previous_rate = std::exchange(round_rate_, rate);
    rate_ = std::min(rate_ / kTolerance, was_full ? previous_rate : rate_);
    round = next_round;
  }
  rate_ = std::max(rate_, rate);
  min_size_ = kCreditMargin * rate_ * base_seconds;
  probed_size_ = std::min(probed_size_, rate_ * (base_seconds + max_queue_seconds_));
}

void BuildWindow::update_probe(Measurement measurement, bool was_full) {
  if (std::exchange(is_settling_, false)) return;
  if (!was_full) {
    previous_.reset();
    probed_size_ = std::min(probed_size_, kCreditMargin * measurement.unbuilt_count);
    return;
  }
  bool is_larger_faster = true;
  if (previous_) {
    const auto [smaller, larger] =
        std::ranges::minmax(*previous_, measurement, {}, &Measurement::unbuilt_count);
    is_larger_faster = larger.rate > kTolerance * smaller.rate ||
                       larger.unbuilt_count < kTolerance * smaller.unbuilt_count;
  }
  probed_size_ = measurement.unbuilt_count * (is_larger_faster ? kProbeFactor : 1 / kProbeFactor);
  previous_ = measurement;
  is_settling_ = true;
}

}  // namespace talvik
