#include "roles/manager/scheduling/backlog_policy.h"

#include <utility>

namespace talvik {
namespace {

// These five are shares of the latency limit. The build and the commit are allowed this one.
constexpr double kOverheadShare = 0.2;
// With less time to wait, a block could not even fill.
constexpr double kMinWaitShare = 0.2;
// An outcome that is reported later than this is slow: the next one may miss the limit.
constexpr double kSlowReportShare = 0.85;
// A longer queue for a filter's slots would gain no throughput, and would delay fresh events.
constexpr double kMaxQueueShare = 0.1;
constexpr double kNegligibleQueueShare = 0.025;

// About this share of the slots is charged to events that are on their way to or from them.
constexpr double kTransitSlotShare = 0.1;
constexpr int64_t kMinShareDivisor = 10;
// A shortage after a stall is an overload if it lasts through work of this many latency limits.
// Full buffers take over a second to regain room in a farm with little spare capacity.
constexpr int kOverloadLimitCount = 16;
// Busy comes and goes during an overload, so each sign of a shortage counts for this many.
constexpr int kShortageLimitCount = 8;
// A block that takes this many latency limits is late in any order.
constexpr int kLateLimitCount = 2;

// The window settles where about this share of the outcomes is slow, beside those that are slow
// without a backlog.
constexpr double kToleratedSlowShare = 0.01;
constexpr double kUsualShareWindow = 20'000;
// The growth of the window for an outcome without latency, and its mean decrease for an outcome if
// the tolerated share is slow. The growth falls with the cube of the latency's headroom, because
// the window's effect shows only one latency later.
constexpr double kWindowIncrease = 0.25;
constexpr double kWindowDecrease = 0.05;

int64_t get_min_count(const BacklogPolicy::Load& load) {
  return std::max({load.total_count, load.slot_count, kMinShareDivisor}) / kMinShareDivisor;
}

}  // namespace

BacklogPolicy::BacklogPolicy(Duration latency_limit)
    : latency_limit_(latency_limit), usual_slow_share_(kUsualShareWindow) {}

// Unlike a failover, the wait for the first outcome of a run is no stall.
void BacklogPolicy::reset_run() {
  *this = BacklogPolicy(latency_limit_);
  outcome_time_ = kNever;
}

// An event of `max_age` would be late after a selection of the mean time. The events that stay
// fresh queue for a while longer, so they may have used only half of what a long selection leaves.
std::optional<BacklogPolicy::AgeLimits> BacklogPolicy::get_age_limits(
    const SelectionCosts& costs) const {
  const double limit_seconds = to_seconds(latency_limit_);
  const double max_seconds = (1 - kOverheadShare) * limit_seconds - costs.get_mean();
  if (max_seconds < kMinWaitShare * limit_seconds) return std::nullopt;
  return AgeLimits{from_seconds(max_seconds),
                   from_seconds(std::max(max_seconds - 3 * costs.get_deviation(), 0.0) / 2)};
}

// Incomplete events wait for storage alone. More of them in the filters would free no readout
// buffer sooner, and would take the memory of the events that can.
BacklogPolicy::Share BacklogPolicy::get_share(const Load& load) const {
  if (!is_incomplete_ && (shortage_.is_overload || is_every_block_late_)) return kAllCredit;
  if (load.backlog_count < get_min_count(load) && (fresh_lead_ >= 0 || is_oldest_first()))
    return kMinimum;
  if (!is_incomplete_ && is_oldest_first()) return kAllSlots;
  const bool is_alone = !is_incomplete_ && load.backlog_count == load.total_count;
  const int64_t max_count = std::max(static_cast<int64_t>(window_), get_min_count(load));
  return is_alone || load.backlog_count < max_count ? kFreeSlots : kNothing;
}

// Waiting until a whole block fits would leave a large farm no spare capacity. So would waiting for
// free slots, if the events that take them are being built and their selection is short.
bool BacklogPolicy::has_room(Share share, uint32_t block_size, const BlockTarget& target) const {
  const auto is_queue_within = [&](double added_count, double limit_share) {
    return (added_count - static_cast<double>(target.free_slot_count)) *
               target.selection.get_mean() <=
           limit_share * to_seconds(latency_limit_) * target.slot_count;
  };
  if (share == kFreeSlots) {
    const double needed_count =
        std::min(block_size, target.slot_count) / 2.0 - kTransitSlotShare * target.slot_count;
    return is_queue_within(needed_count, kNegligibleQueueShare);
  }
  return share != kAllSlots || is_queue_within(0, kMaxQueueShare);
}

void BacklogPolicy::update_pressure(const Pressure& pressure, Time now) {
  pressure_ = pressure;
  if (now - latency_limit_ / 4 > assignment_time_) fresh_lead_ = 0;  // No fresh event competes.
  if (pressure.is_busy || pressure.is_nearly_full) record_shortage(true, now);
  shortage_.peak_count = std::max(shortage_.peak_count, pressure.undecided_count);
  const bool has_recovered = shortage_.is_overload &&
                             now > shortage_.severe_time + kShortageLimitCount * latency_limit_ &&
                             pressure.undecided_count < shortage_.peak_count * 9 / 10;
  if (has_recovered || now >= shortage_.end_time) shortage_ = {};
}

void BacklogPolicy::record_shortage(bool is_severe, Time now) {
  shortage_.end_time = now + kShortageLimitCount * latency_limit_;
  if (is_severe) shortage_.severe_time = now;
  if (shortage_.working_time == 0ns) shortage_.initial_count = pressure_.undecided_count;
  const bool is_growing = pressure_.is_busy || pressure_.is_nearly_full ||
                          pressure_.undecided_count >= shortage_.initial_count;
  shortage_.is_overload |= shortage_.working_time >= kOverloadLimitCount * latency_limit_ &&
                           !is_incomplete_ && is_growing;
}

bool BacklogPolicy::is_stalled(Time now) const { return now - latency_limit_ / 4 > outcome_time_; }

// A queue that has grown while the farm was working shows an overload. Only a stall leaves spare
// capacity with which to put fresh events first. During a drain, the queue may be the backlog's.
void BacklogPolicy::handle_deferral(Duration oldest_age, bool has_fresh_events, bool had_backlog,
                                    Time now) {
  if (!std::exchange(shortage_.has_backlog, true) && !had_backlog)
    shortage_.is_overload |=
        !is_stalled(now) && now - oldest_age > stall_end_time_ + latency_limit_;
  record_shortage(!has_fresh_events, now);
}

void BacklogPolicy::handle_assignment(uint32_t event_count, bool is_backlog, Time now) {
  const int64_t count = event_count;
  fresh_lead_ = is_backlog ? -(kMinShareDivisor - 1) * count : fresh_lead_ + count;
  const Duration interval = now - std::exchange(assignment_time_, now);
  if (now < shortage_.end_time) shortage_.working_time += std::min(interval, latency_limit_ / 2);
}

// One stall delays only the blocks that began before its end. If a later block is late too, as
// behind a slow readout, fresh events gain nothing by going first, and would starve the backlog.
void BacklogPolicy::record_latency(Duration latency, Time now) {
  if (latency <= latency_limit_) {
    late_time_.reset();
    is_every_block_late_ = false;
  } else if (latency > kLateLimitCount * latency_limit_) {
    late_time_ = late_time_.value_or(now);
    is_every_block_late_ |= now - latency >= *late_time_;
  }
}

void BacklogPolicy::add_outcomes(size_t event_count, Duration latency, bool is_backlog,
                                 const Load& load, Time now) {
  if (is_stalled(now)) stall_end_time_ = now;
  outcome_time_ = now;
  if (event_count > 0) record_latency(latency, now);
  const auto count = static_cast<double>(event_count);
  const double headroom = 1 - to_seconds(latency) / (kSlowReportShare * to_seconds(latency_limit_));
  if (load.backlog_count == 0 && shortage_.end_time == Time{})
    usual_slow_share_.add_sample(headroom < 0 ? 1 : 0, count);
  const double tolerated_share = kToleratedSlowShare + usual_slow_share_.get_value();
  // Accepted events bypass the incomplete ones at storage, so their speed proves no spare capacity.
  const double increase =
      is_incomplete_ && !is_backlog ? 0 : kWindowIncrease * headroom * headroom * headroom;
  window_ += count * (headroom < 0 ? -kWindowDecrease / tolerated_share : increase);
  // A window that is not in use is no evidence that the farm could bear it.
  const auto min_count = static_cast<double>(get_min_count(load));
  window_ =
      std::clamp(window_, min_count, min_count + 1.5 * static_cast<double>(load.backlog_count));
}

}  // namespace talvik
