#include "service/control/backlog_clock.h"

#include <utility>

namespace talvik {

Duration BacklogClock::measure_age(const ClusterStatus& status, Time now) {
  if (!status.active) return {};
  has_measured_ = true;
  std::map<RunNumber, Time> origins;
  for (const TransferBacklog::Span& span : status.transfer.spans) {
    const Duration block_time(span.unix_time_ns);
    Time origin = now - block_time;  // The block has ended by now.
    if (const auto known = origins_.find(span.run); known != origins_.end())
      origin = std::min(origin, known->second);
    origins[span.run] = origin;
  }
  origins_ = std::move(origins);
  const auto origin = origins_.find(status.transfer.run);
  return origin == origins_.end() ? Duration{}
                                  : now - origin->second - status.transfer.start_unix_time;
}

std::optional<std::vector<RunClockReading>> BacklogClock::share_readings(Time now) const {
  if (!has_measured_) return std::nullopt;
  std::vector<RunClockReading> readings;
  readings.reserve(origins_.size());
  for (const auto& [run, origin] : origins_) readings.push_back({run, (now - origin).count()});
  return readings;
}

void BacklogClock::inherit_readings(const std::vector<RunClockReading>& readings, Time now) {
  has_measured_ = false;
  origins_.clear();
  for (const auto& [run, unix_time_ns] : readings) origins_[run] = now - Duration(unix_time_ns);
}

}  // namespace talvik
