#include "roles/filter/source_latency.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr int kSlowFactor = 4;
constexpr Duration kMinLag = 15ms;
constexpr int kMedianStepDivisor = 16;

}  // namespace

void SourceLatency::add_sample(SourceId source, Duration response_time, bool has_waited) {
  Source& state = sources_[source];
  state.recent_time = std::min(state.last_time, response_time);
  state.last_time = response_time;
  state.wait_history = static_cast<uint8_t>(state.wait_history << 1 | (has_waited ? 1 : 0));
  if (slowest_ && !is_late(sources_[*slowest_])) slowest_.reset();
  if (is_late(state) && (!slowest_ || get_lag(source) > get_lag(*slowest_))) slowest_ = source;
  if (has_waited) return;
  state.path_time = response_time;
  // Equal steps in both directions settle at the median, however late a minority is.
  const Duration step = typical_time_ / kMedianStepDivisor + 1us;
  typical_time_ += std::clamp(response_time - typical_time_, -step, step);
}

bool SourceLatency::is_late(const Source& source) const {
  return source.recent_time > kSlowFactor * typical_time_ + kMinLag;
}

bool SourceLatency::is_slow(SourceId source) const {
  return sources_[source].wait_history != 0 || is_late(sources_[source]);
}

}  // namespace talvik
