#include "plugin/trigger/schedule.h"

#include <algorithm>
#include <numbers>
#include <utility>

namespace talvik {
namespace {

constexpr uint64_t kScheduleSeed = 0x74726967676572;
constexpr int kSegmentsPerRamp = 1024;
constexpr int kSegmentsPerModulationPeriod = 64;
/// Later triggers count as never, which keeps sums of times from overflowing.
constexpr Duration kHorizon = Duration::max() / 2;

}  // namespace

TriggerSchedule::TriggerSchedule(GeneratorConfig trigger, uint64_t seed, RunNumber run)
    : trigger_(std::move(trigger)),
      random_(combine_seeds(combine_seeds(seed, kScheduleSeed), run)) {}

Duration TriggerSchedule::draw_next_time() {
  if (pending_time_) return *std::exchange(pending_time_, std::nullopt);
  if (count_ >= trigger_.max_count.value_or(UINT64_MAX)) return Duration::max();
  // Periodic triggers are centered in their periods, so rounding cannot change a run's count.
  const double periodic_count = count_ == 0 ? 0.5 : 1;
  const Duration time = advance_time(
      trigger_.arrivals == Arrivals::kPoisson ? random_.draw_exponential(1) : periodic_count);
  if (time == Duration::max()) return time;
  ++count_;
  previous_time_ = std::max(time, previous_time_ + 1ns);
  return previous_time_;
}

void TriggerSchedule::skip_to(Duration time) {
  if (trigger_.max_count) {
    Duration next_time = draw_next_time();
    while (next_time <= time && next_time != Duration::max()) next_time = draw_next_time();
    pending_time_ = next_time;
  } else if (time > previous_time_) {
    random_ = Random(combine_seeds(random_.draw_bits(), time.count()));
    previous_time_ = time;
    time_ = time;
    time_fraction_ = 0;
  }
}

/// Advances until the integral of the rate has grown by `expected_count`.
Duration TriggerSchedule::advance_time(double expected_count) {
  while (time_ < kHorizon) {
    if (time_ >= segment_.end) segment_ = find_segment();
    const double rate_per_ns = segment_.rate * 1e-9;
    const double remaining_ns = static_cast<double>((segment_.end - time_).count());
    const double segment_count = (remaining_ns - time_fraction_) * rate_per_ns;
    if (expected_count < segment_count) {
      const double step_ns = time_fraction_ + expected_count / rate_per_ns;
      const Duration step(static_cast<int64_t>(step_ns));
      time_fraction_ = step_ns - static_cast<double>(step.count());
      return time_ += step;
    }
    expected_count -= segment_count;
    time_ = segment_.end;
    time_fraction_ = 0;
  }
  return Duration::max();
}

TriggerSchedule::Segment TriggerSchedule::find_base_segment() const {
  double rate = trigger_.rate;
  for (const RateStep& step : trigger_.steps) {
    if (time_ < step.at) return {rate, step.at};
    if (time_ < step.at + step.ramp) {
      const Duration end =
          std::min(time_ + step.ramp / kSegmentsPerRamp + 1ns, step.at + step.ramp);
      const double progress =
          to_seconds(time_ + (end - time_) / 2 - step.at) / to_seconds(step.ramp);
      return {std::lerp(rate, step.rate, progress), end};
    }
    rate = step.rate;
  }
  return {rate, kHorizon};
}

TriggerSchedule::Segment TriggerSchedule::find_segment() const {
  Segment segment = find_base_segment();
  for (const TriggerBurst& burst : trigger_.bursts) {
    Duration start = burst.at;
    if (burst.every && time_ > start) start = time_ - (time_ - start) % *burst.every;
    if (time_ < start) {
      segment.end = std::min(segment.end, start);
    } else if (time_ < start + burst.length) {
      segment = {segment.rate + burst.rate, std::min(segment.end, start + burst.length)};
    } else if (burst.every) {
      segment.end = std::min(segment.end, start + *burst.every);
    }
  }
  if (trigger_.modulation_depth > 0 && segment.rate > 0) {
    const Duration period = trigger_.modulation_period;
    segment.end = std::min(segment.end, time_ + period / kSegmentsPerModulationPeriod);
    const Duration midpoint = time_ + (segment.end - time_) / 2;
    const double phase = to_seconds(midpoint % period) / to_seconds(period);
    segment.rate *= 1 + trigger_.modulation_depth * std::sin(2 * std::numbers::pi * phase);
  }
  return segment;
}

}  // namespace talvik
