#include "roles/manager/scheduling/admission_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/log.h"

namespace talvik {
namespace {

constexpr Duration kMeasurementInterval = 100ms;
constexpr Duration kRateAveragingTime = 400ms;
// An overload begins with the first utilization in so many intervals, and lasts with the second.
constexpr double kMaxUtilization = 0.95;
constexpr int kMinSaturationCount = 3;
constexpr double kBusyUtilization = 0.7;
// An overload ends after this time without a deferred assignment, a queue or a busy thread.
constexpr Duration kOverloadLifetime = 500ms;
// The factors by which the interval factor changes in each interval, and its limit.
constexpr double kStretchStep = 4;
constexpr double kShrinkStep = 0.7;
constexpr double kMaxIntervalFactor = 32;

// The excess of the queue is drained within this time, which exceeds that from an assignment to its
// verdicts.
constexpr Duration kDrainTime = 800ms;
constexpr double kMinRateShare = 0.1;
constexpr double kMinEventRate = 100;
// The relative growth of the rate in a second, below the target delay. It is faster if the queue
// has been empty. A further part is in inverse proportion to the delay, so that the rate returns at
// once when a limit ends.
constexpr double kGrowthRate = 0.3;
constexpr double kEmptyQueueGrowthRate = 1.5;
constexpr double kInverseGrowthRate = 0.1;
constexpr double kMaxGrowthRate = 10;
// Unused admission is kept for this long.
constexpr Duration kMaxBurstTime = 10ms;

// A delay is no queue if it stays within the first factor for this time, or within the second while
// the rate falls by as much.
constexpr double kFlatFactor = 1.1;
constexpr double kPlateauFactor = 1.5;
constexpr Duration kMinPlateauTime = 1s;
constexpr Duration kMaxPlateauDelay = 500ms;

// A queue also drops messages, and each loss in a row doubles the wait for the retransmission.
constexpr int kAllowanceFactor = 8;
constexpr Duration kMaxAllowance = 8s;
constexpr Duration kPeakHalfLife = 1s;

}  // namespace

// A delay on the trigger's link also leaves the filters without events, so that none of their
// echoes refutes it. In an overload, the filters have confirmed the queue and report rarely.
void AdmissionControl::add_trigger_echo(Time echo_time, Time now) {
  record_echo(echo_time, is_overloaded() ? Duration::max() : queue_delay_, now);
}

// Taking the latest echo of all peers leaves out the delays that only some of them have.
void AdmissionControl::record_echo(Time echo_time, Duration max_queue_delay, Time now) {
  echo_time_ = std::min(std::max(echo_time, echo_time_), now);
  path_delay_ = std::min(path_delay_, now - echo_time_);
  queue_delay_ = std::min(now - echo_time_ - path_delay_, max_queue_delay);
  interval_.min_delay = std::min(interval_.min_delay, queue_delay_);
  interval_.delay_sum += queue_delay_;
  ++interval_.echo_count;
}

void AdmissionControl::update_state(double utilization, bool has_late_events, Time now) {
  interval_.is_saturated &= utilization > (is_overloaded() ? kBusyUtilization : kMaxUtilization);
  interval_.has_late_events &= has_late_events;
  const Duration duration = now - interval_.start_time;
  // A short silence may be the wait for a retransmission. After a long one, nothing is queued.
  if (duration < (interval_.echo_count > 0 ? kMeasurementInterval : kPeakHalfLife)) return;
  if (interval_.echo_count == 0) interval_.min_delay = queue_delay_ = {};
  end_interval(to_seconds(duration), now);
  interval_ = {now};
}

void AdmissionControl::end_interval(double seconds, Time now) {
  // One stall of the manager delays the echoes of only one interval.
  const Duration standing_delay = std::min(min_delay_, interval_.min_delay);
  min_delay_ = interval_.min_delay;
  peak_delay_ = std::max(
      standing_delay,
      from_seconds(to_seconds(peak_delay_) * std::exp2(-seconds / to_seconds(kPeakHalfLife))));
  // While the report interval grows, fewer verdicts arrive than the manager could take.
  if (now >= stretch_time_ + kRateAveragingTime) {
    verdict_rate_ += (static_cast<double>(interval_.event_count) / seconds - verdict_rate_) *
                     -std::expm1(-seconds / to_seconds(kRateAveragingTime));
  }
  saturation_count_ = interval_.is_saturated ? saturation_count_ + 1 : 0;
  const bool has_queue = standing_delay > target_delay_;
  if (is_overloaded()
          ? has_queue || interval_.has_deferral ||
                (interval_.is_saturated && interval_.has_late_events)
          : (has_queue || saturation_count_ >= kMinSaturationCount) && interval_.has_late_events) {
    overload_end_time_ = now + kOverloadLifetime;
  }
  const Duration mean_delay = interval_.delay_sum / std::max<int64_t>(interval_.echo_count, 1);
  if (is_overloaded() != (now < overload_end_time_)) {
    event_rate_ = is_overloaded() ? std::nullopt : std::optional(verdict_rate_);
    spdlog::info("is_overloaded={} queue_delay_ms={} verdict_rate_hz={:.0f}", is_overloaded(),
                 mean_delay / 1ms, verdict_rate_);
  }
  if (is_overloaded() && interval_factor_ < kMaxIntervalFactor) stretch_time_ = now;
  interval_factor_ = std::clamp(interval_factor_ * (is_overloaded() ? kStretchStep : kShrinkStep),
                                1.0, kMaxIntervalFactor);
  if (is_overloaded()) event_rate_ = compute_event_rate(mean_delay, seconds);
  update_target(mean_delay, now);
}

// While a queue stands, verdicts arrive at the manager's capacity.
double AdmissionControl::compute_event_rate(Duration mean_delay, double seconds) const {
  const double share = 1 - to_seconds(mean_delay - target_delay_) / to_seconds(kDrainTime);
  const double rate = std::max(std::max(share, kMinRateShare) * verdict_rate_, kMinEventRate);
  if (mean_delay >= target_delay_) return rate;
  if (!interval_.has_deferral) return std::max(rate, event_rate_.value_or(0));
  const double load = to_seconds(mean_delay + 1us) / to_seconds(target_delay_);
  const double growth_rate =
      (1 - load) * (kInverseGrowthRate / load +
                    (min_delay_ < target_delay_ / 5 ? kEmptyQueueGrowthRate : kGrowthRate));
  return std::max(
      rate, event_rate_.value_or(0) * std::exp(std::min(growth_rate, kMaxGrowthRate) * seconds));
}

// A queue shrinks when less is admitted. A longer path, or another program on the manager's
// processors, is no reason to admit less, so the target rises above such a delay while it lasts.
void AdmissionControl::update_target(Duration mean_delay, Time now) {
  if (mean_delay < target_delay_ / 8)
    target_delay_ = std::max(target_delay_ * 9 / 10, min_target_delay_);
  const auto [lower, higher] = std::minmax({mean_delay, plateau_.delay});
  if (!is_overloaded() || lower <= target_delay_ || higher > kMaxPlateauDelay ||
      higher > kPlateauFactor * lower) {
    plateau_ = {now, mean_delay, verdict_rate_};
    return;
  }
  plateau_.is_flat &= higher < kFlatFactor * lower;
  if (now >= plateau_.time + kMinPlateauTime &&
      (plateau_.is_flat || kPlateauFactor * verdict_rate_ < plateau_.verdict_rate)) {
    target_delay_ = 3 * higher;
    event_rate_.reset();
    overload_end_time_ = now;
  }
}

// A single delay below the target may be that of one slow peer, and must not delay a takeover.
Duration AdmissionControl::get_allowance() const {
  const Duration delay = is_overloaded() || queue_delay_ > min_target_delay_ ? queue_delay_ : 0ns;
  return std::min(kAllowanceFactor * std::max(delay, peak_delay_), kMaxAllowance);
}

Time AdmissionControl::request_admission(Time now) {
  if (!is_overloaded()) return now;
  interval_.has_deferral |= admission_time_ > now;
  return admission_time_;
}

void AdmissionControl::add_assignment(uint32_t event_count, Time now) {
  if (!event_rate_) return;
  admission_time_ = std::max(admission_time_, now - kMaxBurstTime) +
                    std::min(from_seconds(event_count / *event_rate_), kDrainTime);
}

}  // namespace talvik
