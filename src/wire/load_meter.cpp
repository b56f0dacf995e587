#include "wire/load_meter.h"

#include <cmath>

namespace talvik {
namespace {

double compute_share(Duration part, Duration interval) {
  return std::clamp(std::chrono::duration<double>(part) / interval, 0.0, 1.0);
}

uint8_t convert_to_percent(double share) { return static_cast<uint8_t>(std::lround(share * 100)); }

}  // namespace

bool LoadMeter::update_load(Time now) {
  if (start_time_ && now - *start_time_ < min_interval_) return false;
  LoadCounters counters;
  transport_.read_load_counters(counters);
  const bool has_interval = start_time_.has_value();
  if (has_interval) {
    const Duration interval = now - *start_time_;
    start_counters_.loops.resize(counters.loops.size());
    utilization_ = cpu_utilization_ = 0;
    Duration node_delay{};
    Duration io_delay{};
    for (size_t index = 0; index < counters.loops.size(); ++index) {
      const LoopTimes& start = start_counters_.loops[index];
      const LoopTimes& end = counters.loops[index];
      utilization_ =
          std::max(utilization_, compute_share(end.busy_time - start.busy_time, interval));
      cpu_utilization_ =
          std::max(cpu_utilization_, compute_share(end.cpu_time - start.cpu_time, interval));
      const auto batch_count = static_cast<int64_t>(end.batch_count - start.batch_count);
      Duration& delay = index == 0 ? node_delay : io_delay;
      if (batch_count > 0)
        delay = std::max(delay, (end.queue_delay - start.queue_delay) / batch_count);
    }
    queue_delay_ = node_delay + io_delay;
    link_utilization_ =
        compute_share(std::max(counters.link_send_time - start_counters_.link_send_time,
                               counters.link_receive_time - start_counters_.link_receive_time),
                      interval);
  }
  start_time_ = now;
  start_counters_ = std::move(counters);
  return has_interval;
}

NodeLoad LoadMeter::get_load() const {
  return {.busy_percent = convert_to_percent(utilization_),
          .cpu_percent = convert_to_percent(cpu_utilization_),
          .link_percent = convert_to_percent(link_utilization_),
          .queue_delay = queue_delay_};
}

}  // namespace talvik
