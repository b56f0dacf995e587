#include "service/control/activity_history.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "format/time_accounting.h"
#include "service/control/status_summary.h"

namespace talvik {
namespace {

// A smaller difference between two wall clocks may be the delay of a message.
constexpr double kMinClockShiftSeconds = 1;

double compute_rate(uint64_t previous, uint64_t current, double interval_s) {
  return static_cast<double>(get_increase(previous, current)) / interval_s;
}

void measure_dead_time(const ClusterStatus& previous, const ClusterStatus& current,
                       ActivitySample& sample) {
  const TriggerInterval before = estimate_run_times(previous);
  const TriggerInterval after = estimate_run_times(current);
  std::vector<DeadTime> increases = after.dead_times;
  for (const DeadTime& part : before.dead_times) {
    add_dead_time(increases, part.cause, -part.duration);
  }
  // The trigger may give another cause to time that was unreported.
  const Duration dead_time = sum_dead_times(after.dead_times) - sum_dead_times(before.dead_times);
  sample.dead_time_fraction = compute_dead_time_fraction(
      {{.duration = dead_time}}, get_active_time(after) - get_active_time(before));
  if (sample.dead_time_fraction > 0) {
    sample.dead_time_cause = std::ranges::max(increases, {}, &DeadTime::duration).cause;
  }
}

double compute_slot_utilization(const FarmStatistics& previous, const FarmStatistics& current) {
  constexpr size_t kStage = FarmStatistics::kSelection;
  const double busy_seconds = current.stages[kStage].seconds - previous.stages[kStage].seconds;
  const double slot_seconds = current.slot_seconds - previous.slot_seconds;
  return slot_seconds > 0 ? std::clamp(busy_seconds / slot_seconds, 0.0, 1.0) : 0;
}

ActivitySample compare_statuses(const ClusterStatus& previous, const ClusterStatus& current,
                                double interval_s) {
  ActivitySample sample{
      .trigger_rate_hz = compute_rate(previous.triggered, current.triggered, interval_s),
      .decision_rate_hz =
          compute_rate(count_decided_events(previous), count_decided_events(current), interval_s),
      .accept_rate_hz = compute_rate(previous.counts.accepted, current.counts.accepted, interval_s),
      .built_bytes_per_s =
          compute_rate(previous.counts.payload_bytes, current.counts.payload_bytes, interval_s),
      .mean_latency = current.mean_latency,
      // Events that are stuck have no latency yet, and must not leave the plot flat.
      .max_latency = std::max(current.max_latency, current.oldest_event_age),
      .overhead = current.overhead[2],
      .slot_utilization = compute_slot_utilization(previous.farm, current.farm)};
  measure_dead_time(previous, current, sample);
  return sample;
}

}  // namespace

double RecentActivity::get_fill_rate(NodeId node) const {
  const auto rate = fill_rates.find(node);
  return rate == fill_rates.end() ? 0 : rate->second.get_value();
}

void ActivityHistory::add_status(std::optional<ClusterStatus> status, Time now,
                                 double unix_time_s) {
  const std::lock_guard lock(mutex_);
  const double clock_offset_s = unix_time_s - to_seconds(now.time_since_epoch());
  shift_samples(clock_offset_s - std::exchange(clock_offset_s_, clock_offset_s));
  if (status && status->epoch != 0) count_failovers(status->epoch, now);
  if (status && status->active) update_trigger_copy_delay(*status, now);
  // Until the trigger reports to a new manager, its counters are unknown rather than 0.
  if (!status || !status->active || !status->trigger.age) {
    previous_.reset();
    recent_ = {.fill_rates = std::move(recent_.fill_rates),
               .failover_count = recent_.failover_count,
               .trigger_copy_delay = recent_.trigger_copy_delay};
    return;
  }
  if (!previous_ || previous_->run != status->run || previous_->epoch != status->epoch)
    restart_fault_window(*status);
  if (previous_ && !status->is_resyncing &&
      (previous_->is_resyncing || previous_->resync_count < status->resync_count)) {
    fault_window_ = {};
  }
  recent_.faults = fault_window_.add_status(*status);
  if (previous_ && now > previous_time_) {
    const double interval_s = to_seconds(now - previous_time_);
    update_fill_rates(*previous_, *status, interval_s);
    if (previous_->epoch != status->epoch)
      previous_->selected_events = previous_->counts.accepted + previous_->counts.rejected;
    if (previous_->run != status->run) previous_ = ClusterStatus{.farm = previous_->farm};
    recent_.paths = path_history_.add_interval(*previous_, *status, interval_s);
    ActivitySample sample = compare_statuses(*previous_, *status, interval_s);
    sample.unix_time_s = unix_time_s;
    recent_.sample = sample;
    samples_.push_back(sample);
    if (samples_.size() > kCapacity) samples_.pop_front();
  }
  previous_ = std::move(status);
  previous_time_ = now;
}

// The manager's fault counters start at 0 with the run and with the epoch.
void ActivityHistory::restart_fault_window(const ClusterStatus& status) {
  fault_window_ = {};
  const std::pair scope(status.epoch, status.run);
  if (std::exchange(fault_scope_, scope) == scope) return;
  uint64_t own_count = 0;  // Of this epoch.
  for (const FilterReport& filter : status.filters) own_count += filter.decided_events;
  fault_window_.add_status(
      {.counts = {.rejected = get_increase(own_count, count_decided_events(status))}});
}

void ActivityHistory::update_trigger_copy_delay(const ClusterStatus& status, Time now) {
  const auto may_lack_record = [&](const StorageReport& node) {
    // A node that has not reported to this manager keeps the predecessor's verdict.
    return lacks_trigger_record(node) || (node.up && !node.age && trigger_copy_start_);
  };
  const bool awaits_copy = std::ranges::any_of(status.storage_nodes, may_lack_record);
  trigger_copy_start_ =
      awaits_copy ? std::optional(trigger_copy_start_.value_or(now)) : std::nullopt;
  recent_.trigger_copy_delay = now - trigger_copy_start_.value_or(now);
}

void ActivityHistory::count_failovers(uint64_t epoch, Time now) {
  epoch_times_[epoch] = now;
  std::erase_if(epoch_times_, [&](const auto& entry) { return now - entry.second > 1min; });
  recent_.failover_count = epoch - epoch_times_.begin()->first;
}

void ActivityHistory::shift_samples(double shift_s) {
  if (std::abs(shift_s) < kMinClockShiftSeconds) return;
  for (ActivitySample& sample : samples_) sample.unix_time_s += shift_s;
}

// Free space rather than stored bytes, because other writers may share the file system.
void ActivityHistory::update_fill_rates(const ClusterStatus& previous, const ClusterStatus& current,
                                        double interval_s) {
  const auto add_sample = [&](NodeId node, uint64_t free_before, uint64_t free_after) {
    recent_.fill_rates[node].add_sample(free_before, free_after, interval_s);
  };
  for (size_t index = 0;
       index < std::min(previous.storage_nodes.size(), current.storage_nodes.size()); ++index) {
    const StorageReport& before = previous.storage_nodes[index];
    const StorageReport& after = current.storage_nodes[index];
    if (!is_reporting(before) || !is_reporting(after)) continue;
    add_sample({Role::kStorage, static_cast<uint16_t>(index)}, before.status.free_bytes,
               after.status.free_bytes);
  }
  const std::optional<uint64_t> free_before = previous.trigger.status.free_disk_bytes;
  const std::optional<uint64_t> free_after = current.trigger.status.free_disk_bytes;
  if (free_before && free_after) add_sample(kTriggerId, *free_before, *free_after);
}

SharedActivity ActivityHistory::share_activity(Time now) const {
  const std::lock_guard lock(mutex_);
  SharedActivity activity{.unix_time_s = to_seconds(now.time_since_epoch()) + clock_offset_s_,
                          .samples = {samples_.begin(), samples_.end()},
                          .path_history = path_history_,
                          .trigger_copy_delay = now - trigger_copy_start_.value_or(now)};
  for (const auto& [epoch, time] : epoch_times_) activity.epochs.push_back({epoch, now - time});
  for (const auto& [node, rate] : recent_.fill_rates)
    activity.fill_rates.push_back({node, rate.get_value()});
  return activity;
}

void ActivityHistory::inherit_activity(SharedActivity activity, Time now) {
  const std::lock_guard lock(mutex_);
  const std::vector<ActivitySample>& samples = activity.samples;
  samples_.assign(samples.end() - std::min<ptrdiff_t>(std::ssize(samples), kCapacity),
                  samples.end());
  shift_samples(to_seconds(now.time_since_epoch()) + clock_offset_s_ - activity.unix_time_s);
  for (const auto& [epoch, age] : activity.epochs) {
    const Time time = now - std::clamp<Duration>(age, 0ns, 1h);
    Time& latest_time = epoch_times_.try_emplace(epoch, time).first->second;
    latest_time = std::max(latest_time, time);
  }
  for (const auto& [node, bytes_per_s] : activity.fill_rates)
    recent_.fill_rates.insert_or_assign(node, FillRate(bytes_per_s));
  path_history_ = std::move(activity.path_history);
  const Duration delay = std::clamp<Duration>(activity.trigger_copy_delay, 0ns, 1h);
  recent_.trigger_copy_delay = delay;
  trigger_copy_start_ = delay > 0ns ? std::optional(now - delay) : std::nullopt;
}

RecentActivity ActivityHistory::get_recent_activity() const {
  const std::lock_guard lock(mutex_);
  return recent_;
}

std::vector<ActivitySample> ActivityHistory::get_samples() const {
  const std::lock_guard lock(mutex_);
  return {samples_.begin(), samples_.end()};
}

}  // namespace talvik
