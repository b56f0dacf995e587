#include "roles/manager/scheduling/cost_model.h"

#include <cmath>
#include <utility>

namespace talvik {

void BuildCosts::add_build(const BuildTimes& times, double own_seconds, uint32_t event_count,
                           Time now) {
  build_seconds_.add_sample(to_seconds(times.total));
  transfer_seconds_.add_sample(own_seconds);
  event_transfer_seconds_.add_sample(own_seconds / event_count);
  if (!times.has_transfer()) return;
  const auto byte_count = static_cast<double>(times.byte_count);
  const double byte_seconds = own_seconds / byte_count;
  const bool follows_single_event = std::exchange(was_single_event_, event_count == 1);
  if (event_count == 1) {
    // A slow transfer may have reduced the blocks to one event, so that no other can replace it.
    if (follows_single_event && 2 * byte_seconds < fastest_byte_seconds_.get_value()) {
      fastest_byte_seconds_ = RecentMinimum(kCostDoublingTime);
      fastest_event_count_ = 0;
    }
    return;
  }
  ++transfer_count_;
  if (fastest_byte_seconds_.add_sample(byte_seconds, now)) {
    fastest_byte_count_ = byte_count;
    fastest_event_count_ = event_count;
  }
}

void BuildCosts::reset_transfers() {
  fastest_byte_seconds_ = RecentMinimum(kCostDoublingTime);
  fastest_event_count_ = 0;
  transfer_count_ = 0;
}

TransferCost BuildCosts::get_transfer_cost(double single_event_seconds) const {
  if (fastest_event_count_ == 0) return {};
  const double seconds = fastest_byte_seconds_.get_value() * fastest_byte_count_;
  const double count = fastest_event_count_;
  const double variable_seconds =
      std::clamp((seconds - single_event_seconds) * count / (count - 1), 0.0, seconds);
  return {seconds - variable_seconds, variable_seconds / fastest_byte_count_, fastest_byte_count_};
}

void SelectionCosts::add_selections(const SelectionTimes& times) {
  const double count = times.event_count;
  slot_seconds_.add_sample(std::max(to_seconds(times.busy) / count, 1e-9), count);
  event_count_ += times.event_count;
  margin_ = 1 + kFirstVerdictMargin / static_cast<double>(event_count_);
  capped_seconds_.add_sample(times.capped_sum / count, count);
  capped_square_seconds_.add_sample(times.capped_square_sum / count, count);
}

double SelectionCosts::get_deviation() const {
  const double mean = capped_seconds_.get_value();
  return std::sqrt(std::max(capped_square_seconds_.get_value() - mean * mean, 0.0));
}

}  // namespace talvik
