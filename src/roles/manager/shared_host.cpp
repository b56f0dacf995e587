#include "roles/manager/shared_host.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace talvik {
namespace {

constexpr double kInitialEventsPerSecond = 1000;
constexpr Duration kSpeedLifetime = 5s;
constexpr int kMeanWindow = 16;
// A longer build has waited for a readout, and not for a processor.
constexpr int kMaxBuildTimeFactor = 2;

}  // namespace

SharedHost::SharedHost(const Config& config)
    : config_(config), events_per_second_(kInitialEventsPerSecond) {}

void SharedHost::handle_report(const OutcomeReport& report, Time now) {
  const Duration block_time = config_.manager.block_time;
  const Duration interval = std::min<Duration>(now - std::exchange(report_time_, now), 1s);
  // A short build was of a partial block, whose fixed costs say nothing about the speed.
  if (report.build_time > block_time / 2) {
    events_per_second_ *= std::exp(-to_seconds(interval) / to_seconds(kSpeedLifetime));
  }
  const double build_time_s = to_seconds(std::max<Duration>(report.build_time, 1ms));
  events_per_second_ = std::max(events_per_second_, report.outcome.event_count / build_time_s);
  mean_build_time_ +=
      (std::min(report.build_time, kMaxBuildTimeFactor * block_time) - mean_build_time_) /
      kMeanWindow;
}

void SharedHost::add_attempt(Time now) {
  attempt_times_.push_back(now);
  while (attempt_times_.size() > config_.manager.max_building_blocks) attempt_times_.pop_front();
}

double SharedHost::get_block_size(Duration block_time, Duration event_time) const {
  // The first event of each further slot runs in parallel with that of the first slot.
  const Duration parallel_time = (config_.selection.slots - 1) * event_time;
  return std::min(
      events_per_second_ * to_seconds(block_time),
      to_seconds(block_time + parallel_time) / (1 / events_per_second_ + to_seconds(event_time)));
}

Time SharedHost::get_assignment_time() const {
  return attempt_times_.size() < config_.manager.max_building_blocks
             ? Time{}
             : attempt_times_.front() + mean_build_time_;
}

}  // namespace talvik
