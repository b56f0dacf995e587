#include "roles/filter/source_latency.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr int kSlowFactor = 4;
constexpr Duration kMinLag = 15ms;
constexpr int kMeanWindow = 64;

}  // namespace

SourceLatency::SourceLatency(const Config& config)
    : last_times_(config.cluster.readouts), recent_times_(config.cluster.readouts) {}

void SourceLatency::add_sample(SourceId source, Duration response_time) {
  recent_times_[source] = std::min(last_times_[source], response_time);
  last_times_[source] = response_time;
  // The cap keeps a few stragglers from raising the typical time.
  typical_time_ += (std::min(response_time, 2 * typical_time_ + 1ms) - typical_time_) / kMeanWindow;
}

bool SourceLatency::is_slow(SourceId source) const {
  return recent_times_[source] > kSlowFactor * typical_time_ + kMinLag;
}

std::optional<SourceId> SourceLatency::find_slowest() const {
  const auto source =
      static_cast<SourceId>(std::ranges::max_element(recent_times_) - recent_times_.begin());
  return is_slow(source) ? std::optional(source) : std::nullopt;
}

}  // namespace talvik
