#pragma once

#include <nlohmann/json_fwd.hpp>

#include "simulation/farm/event_timeline.h"

namespace talvik::simulation {

inline constexpr Duration kMaxLatency = 250ms;
inline constexpr double kMaxLateFraction = 0.001;

/// Returns the counts and the latencies, in all and by stage, of a run that triggered for
/// `duration`.
nlohmann::ordered_json summarize_latencies(const EventTimeline& timeline, Duration duration);

/// Returns the limits of the rated rate that the run of `report` misses.
std::vector<std::string> find_missed_limits(const nlohmann::ordered_json& report);

}  // namespace talvik::simulation
