#include "plugin/selection/initialization_timeout.h"

namespace talvik {
namespace {

// An initialization that was fast can be slow later, as with a cold file cache.
constexpr Duration kMinFullTime = 10s;
constexpr uint32_t kFullTimePeriod = 32;

}  // namespace

// While a slot's new workers keep hanging, only each kFullTimePeriod-th gets the full time.
Duration InitializationTimeout::get_extra_time(SlotIndex slot) const {
  if (slots_[slot].is_initialized) return 0ns;
  const Duration expected_time = longest_time_ ? 2 * *longest_time_ : kMinFullTime;
  if (slots_[slot].timeout_count % kFullTimePeriod != 0) return expected_time;
  return std::max(kMinFullTime, longest_time_ ? expected_time : create_timeout_);
}

void InitializationTimeout::add_verdict(SlotIndex slot, Duration selection_time) {
  if (slots_[slot].is_initialized) return;
  slots_[slot] = {.is_initialized = true};
  longest_time_ = std::max(longest_time_.value_or(0ns), selection_time);
}

void InitializationTimeout::add_timeout(SlotIndex slot) {
  if (!slots_[slot].is_initialized) ++slots_[slot].timeout_count;
}

}  // namespace talvik
