#include "format/trigger_record.h"

#include <fmt/core.h>

#include <algorithm>

namespace talvik {

void add_dead_time(std::vector<DeadTime>& totals, NodeId cause, Duration duration) {
  const auto total = std::ranges::find(totals, cause, &DeadTime::cause);
  if (total != totals.end()) {
    total->duration += duration;
  } else if (duration > 0ns) {
    totals.push_back({cause, duration});
  }
}

void TriggerInterval::extend(const TriggerInterval& next) {
  end_time = next.end_time;
  end_event = next.end_event;
  vetoed_count += next.vetoed_count;
  paused_time += next.paused_time;
  for (const DeadTime& dead_time : next.dead_times) {
    add_dead_time(dead_times, dead_time.cause, dead_time.duration);
  }
}

TriggerInterval TriggerInterval::start_next(bool starts_luminosity_block) const {
  return {luminosity_block + (starts_luminosity_block ? 1 : 0), end_time, end_time, end_event,
          end_event};
}

std::string get_run_directory_name(RunNumber run) { return fmt::format("run-{:06}", run); }

std::string get_trigger_record_path(RunNumber run, uint32_t luminosity_block) {
  return fmt::format("{}/block-{:06}.tvt", get_run_directory_name(run), luminosity_block);
}

}  // namespace talvik
