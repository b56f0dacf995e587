#include "service/data/peak_event_rate.h"

#include <algorithm>
#include <limits>

namespace talvik {
namespace {

constexpr Duration kReadingInterval = 100ms;
constexpr Duration kRateInterval = 1s;
// It exceeds the period of an accelerator's spills.
constexpr Duration kBurstMemory = 2min;
// A burst has more than this multiple of an earlier rate, and more than Poisson noise explains.
constexpr double kBurstFactor = 2;
constexpr double kNoiseRateHz = 30;

}  // namespace

void PeakEventRate::add_reading(EventNumber end_event, Time now) {
  if (readings_.empty()) return readings_.push_back({now, end_event});
  if (now < readings_.back().time + kReadingInterval) return;
  while (readings_.size() > 1 && readings_.front().time < now - kBurstMemory) readings_.pop_front();
  auto first = std::ranges::upper_bound(readings_, now - kRateInterval, {}, &Reading::time);
  const bool has_whole_interval = first != readings_.begin();
  if (has_whole_interval) --first;
  peak_rate_hz_ = static_cast<double>(end_event - first->end_event) / to_seconds(now - first->time);
  readings_.push_back({now, end_event});
  if (has_whole_interval) readings_.back().rate_hz = peak_rate_hz_;
  double min_rate_hz = std::numeric_limits<double>::infinity();
  for (const Reading& reading : readings_) {
    if (!reading.rate_hz) continue;
    min_rate_hz = std::min(min_rate_hz, *reading.rate_hz);
    if (*reading.rate_hz > kBurstFactor * min_rate_hz + kNoiseRateHz)
      peak_rate_hz_ = std::max(peak_rate_hz_, *reading.rate_hz);
  }
}

}  // namespace talvik
