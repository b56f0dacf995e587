// The parser of the keys that a scenario adds to a cluster file. It fills Config::scenario.
#pragma once

#include <array>

#include "config/sections.h"

namespace talvik {

/// The paths of those keys and tables. The parser of cluster files leaves them to this one.
inline constexpr auto kScenarioKeys = std::to_array<std::string_view>(
    {"seed",
     // The generator.
     "trigger.duration", "trigger.runs", "trigger.arrivals", "trigger.max_count",
     "trigger.modulation_depth", "trigger.modulation_period", "trigger.step", "trigger.burst",
     "trigger.type.fraction",
     // The synthetic source.
     "fragments.event_sigma", "fragments.class", "fragments.override",
     // The built-in selection.
     "selection.create_time", "selection.accept_fraction", "selection.extra_time",
     "selection.extra_time_distribution", "selection.extra_time_sigma", "selection.extra_time_max",
     "selection.extra_time_mode", "selection.extra_time_per_mb", "selection.throw_fraction",
     "selection.crash_fraction", "selection.hang_fraction", "selection.throw_events",
     "selection.crash_events", "selection.hang_events", "selection.tail", "selection.override",
     // The testbed.
     "network", "node.speed", "node.link_rate", "fault"});

/// Reads the keys of the built-in plug-ins, and adds their effect to Config::load. It needs
/// read_experiment.
void read_workload(TableReader& root, Config& config);
/// Reads the emulated hardware and the faults. It needs read_deployment, and its result.
void read_testbed(TableReader& root, const NodeTargets& node_targets, Config& config);

void read_builtin_selection(TableReader& table, Config& config);
void read_fault(TableReader& table, Config& config);

/// Fails on the key "fraction" of `table` if the fractions of `entries` add up to more than 1.
template <class Entry>
void check_fraction_sum(const TableReader& table, const std::vector<Entry>& entries) {
  double sum = 0;
  for (const Entry& entry : entries) sum += entry.fraction;
  if (sum > 1 + 1e-9) table.fail("fraction", "the fractions add up to more than 1");
}

}  // namespace talvik
