#include "service/control/alarms/alarm_list.h"

namespace talvik {
namespace {

void check_presence(AlarmList& alarms) {
  const std::vector<ReadoutReport>& readouts = alarms.status.readouts;
  const IndexList down = find_nodes(readouts, "down");
  const bool are_sources_silent = std::ranges::all_of(down, [&](uint16_t index) {
    return is_reporting(readouts[index]) && readouts[index].status.is_source_silent;
  });
  alarms.add_group(
      Severity::kCritical, "readout_down", Role::kReadout, down,
      is_run_in_progress(alarms.status) ? "down: the trigger is held" : "down",
      are_sources_silent
          ? "Its process lives, but its source delivers nothing valid. Repair the front "
            "end, or mask it so that the run goes on without it."
          : "Restart it, or mask it so that the run goes on without it.");
  alarms.add_group(alarms.get_outage_severity(), "readout_unreachable", Role::kReadout,
                   find_nodes(readouts, "unreachable"), "not reporting",
                   "Restart it or restore its network. Events wait until manager.source_timeout.");
  alarms.add_group(Severity::kWarning, "raw_tail_unsaved", Role::kReadout,
                   find_readouts_with_raw_tail(alarms.status),
                   "still saving raw fragments: the run stops afterwards",
                   "Keep it running. It needs a filter, and two storage nodes with free space. To "
                   "discard those fragments, use `talvik ctl mask`.");
}

std::string create_mask_advice(const std::vector<ReadoutReport>& readouts) {
  const IndexList healthy = find_nodes_if(readouts, [](const ReadoutReport& readout) {
    return readout.masked && !readout.is_masked_automatically && is_delivering(readout);
  });
  if (!healthy.empty())
    return fmt::format("{} responds, and can be unmasked.",
                       format_all_nodes(Role::kReadout, healthy));
  const IndexList automatic =
      find_nodes_if(readouts, std::mem_fn(&ReadoutReport::is_masked_automatically));
  if (automatic.empty()) return "Unmask it once it is repaired.";
  return fmt::format("{} failed, and will be unmasked automatically once it has proved healthy.",
                     format_all_nodes(Role::kReadout, automatic));
}

void check_masks(AlarmList& alarms) {
  const std::vector<ReadoutReport>& readouts = alarms.status.readouts;
  const IndexList failed = find_nodes_if(readouts, [](const ReadoutReport& readout) {
    return readout.masked && !is_delivering(readout);
  });
  alarms.add_group(Severity::kNotice, "readout_masked", Role::kReadout,
                   find_nodes(readouts, "masked"), "masked: kept events are stored incomplete",
                   create_mask_advice(readouts));
  alarms.add_group(Severity::kNotice, "masked_readout_down", Role::kReadout, failed,
                   "not delivering fragments while masked",
                   "Repair it, so that it can be unmasked.");
}

void check_lag(AlarmList& alarms) {
  Duration largest_lag{};
  const IndexList lagging = find_nodes_if(alarms.status.readouts, [&](const auto& readout) {
    if (get_node_state(readout) != "ok") return false;
    largest_lag = std::max(largest_lag, get_lag(readout));
    return get_lag(readout) > kLagLimit;
  });
  alarms.add_group(Severity::kWarning, "readout_lag", Role::kReadout, lagging,
                   fmt::format("lagging by up to {:.0f} ms", to_seconds(largest_lag) * 1000),
                   "Check its source, link and CPU. No data is lost.");
}

void check_source_health(AlarmList& alarms) {
  SourceHealth worst;
  const IndexList indices = find_nodes_if(alarms.status.readouts, [&](const auto& readout) {
    if (readout.masked || !is_reporting(readout)) return false;
    if (readout.status.health.level > worst.level) worst = readout.status.health;
    return readout.status.health.level != SourceHealth::kOk;
  });
  alarms.add_group(
      worst.level == SourceHealth::kWarning ? Severity::kWarning : alarms.get_outage_severity(),
      "source_health", Role::kReadout, indices, "reporting a fault of its source: " + worst.message,
      "Check the front end and the readout's log.");
}

void check_synchronization(AlarmList& alarms) {
  const char* advice =
      "If no automatic resync ends this, repair the source and run `talvik ctl resync`, or mask "
      "it.";
  const IndexList held = find_nodes(alarms.status.readouts, "desynchronized");
  alarms.add_group(Severity::kCritical, "readout_desynchronized", Role::kReadout, held,
                   "sending the fragment of another trigger: the trigger is held", advice);
  FaultCounts faults = alarms.activity.faults;
  for (const uint16_t index : held) {
    if (index < faults.missing_fragments.size()) faults.missing_fragments[index] = {};
  }
  uint64_t largest_count = 0;
  const IndexList indices = find_nodes_if(faults.missing_fragments, [&](MissingFragments missing) {
    largest_count = std::max(largest_count, missing.desynchronized);
    return alarms.get_fault_severity(missing.desynchronized) != Severity::kOk;
  });
  alarms.add_group(
      alarms.get_fault_severity(largest_count), "readout_desynchronized", Role::kReadout, indices,
      fmt::format("sending the fragment of another trigger in {:.0f}% of recent events",
                  faults.get_fraction(largest_count) * 100),
      advice);
}

void check_fragments(AlarmList& alarms) {
  const FaultCounts& faults = alarms.activity.faults;
  MissingFragments worst;
  const IndexList indices = find_nodes_if(faults.missing_fragments, [&](MissingFragments missing) {
    missing.desynchronized = 0;
    if (missing.get_total() > worst.get_total()) worst = missing;
    return alarms.get_fault_severity(missing.get_total()) != Severity::kOk;
  });
  alarms.add_group(
      alarms.get_fault_severity(worst.get_total()), "fragments_missing", Role::kReadout, indices,
      fmt::format("without a valid fragment in {:.0f}% of recent events ({} lost, {} corrupt)",
                  faults.get_fraction(worst.get_total()) * 100, worst.lost, worst.corrupt),
      "These events are stored incomplete, without selection. Repair the source, or mask it.");
}

}  // namespace

void check_readouts(AlarmList& alarms) {
  check_presence(alarms);
  check_synchronization(alarms);
  check_fragments(alarms);
  check_source_health(alarms);
  check_lag(alarms);
  check_masks(alarms);
}

}  // namespace talvik
