#include "service/control/activity_history.h"

#include <algorithm>
#include <map>

#include "service/control/status_summary.h"

namespace talvik {
namespace {

constexpr double kFillRateTimeConstantSeconds = 30;

double compute_rate(uint64_t previous, uint64_t current, double interval_s) {
  return static_cast<double>(current - std::min(previous, current)) / interval_s;
}

void measure_dead_time(const ClusterStatus& previous, const ClusterStatus& current,
                       ActivitySample& sample) {
  const Duration interval =
      current.trigger.status.totals.end_time - previous.trigger.status.totals.end_time;
  if (interval <= Duration::zero()) return;
  std::map<NodeId, Duration> increases;
  for (const DeadTime& part : current.dead_times) increases[part.cause] += part.duration;
  for (const DeadTime& part : previous.dead_times) increases[part.cause] -= part.duration;
  Duration total{};
  Duration largest{};
  for (const auto& [cause, increase] : increases) {
    total += increase;
    if (increase > largest) {
      largest = increase;
      sample.dead_time_cause = cause;
    }
  }
  sample.dead_time_fraction = std::clamp(to_seconds(total) / to_seconds(interval), 0.0, 1.0);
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
      .max_latency = std::max(current.max_latency, current.oldest_event_age)};
  measure_dead_time(previous, current, sample);
  return sample;
}

}  // namespace

void ActivityHistory::add_status(std::optional<ClusterStatus> status, Time now,
                                 double unix_time_s) {
  const std::lock_guard lock(mutex_);
  if (status && status->epoch != 0) count_failovers(status->epoch, now);
  // Until the trigger reports to a new manager, its counters are unknown rather than 0.
  if (!status || !status->active || !status->trigger.age) {
    previous_.reset();
    recent_ = {.failover_count = recent_.failover_count};
    return;
  }
  if (previous_ && now > previous_time_) {
    const double interval_s = to_seconds(now - previous_time_);
    ActivitySample sample = compare_statuses(
        previous_->run == status->run ? *previous_ : ClusterStatus{}, *status, interval_s);
    sample.unix_time_s = unix_time_s;
    recent_.sample = sample;
    samples_.push_back(sample);
    if (samples_.size() > kCapacity) samples_.pop_front();
    update_fill_rates(*status, interval_s);
  }
  previous_ = std::move(status);
  previous_time_ = now;
}

void ActivityHistory::count_failovers(uint64_t epoch, Time now) {
  epochs_.emplace_back(now, epoch);
  while (now - epochs_.front().first > 1min) epochs_.pop_front();
  recent_.failover_count = epoch - std::min(epoch, epochs_.front().second);
}

void ActivityHistory::update_fill_rates(const ClusterStatus& status, double interval_s) {
  const double weight = std::min(1.0, interval_s / kFillRateTimeConstantSeconds);
  recent_.storage_fill_rates.resize(status.storage_nodes.size());
  for (size_t index = 0; index < status.storage_nodes.size(); ++index) {
    const StorageReport& before = previous_->storage_nodes.at(index);
    const StorageReport& after = status.storage_nodes[index];
    // Free space rather than stored bytes, because other writers may share the file system.
    const double rate = is_reporting(before) && is_reporting(after)
                            ? (static_cast<double>(before.status.free_bytes) -
                               static_cast<double>(after.status.free_bytes)) /
                                  interval_s
                            : 0;
    recent_.storage_fill_rates[index] += weight * (rate - recent_.storage_fill_rates[index]);
  }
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
