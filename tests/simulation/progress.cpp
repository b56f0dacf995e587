#include "simulation/progress.h"

#include "simulation/tolerated_fault.h"
#include "wire/trigger_messages.h"

namespace talvik::simulation {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr uint64_t kFinalRunEventCount = 10;
// The slowest workload has one slot. It selects an event in 20 ms on average, and builds it in 15
// ms.
constexpr Duration kMaxMeanEventTime = 50ms;
constexpr Duration kMaxLongEventTime = 3s;  // Two attempts, because a fault may end the first.
// The third automatic step of one kind for a source follows the second after this time, and each
// further mask lasts four times as long.
constexpr Duration kMaxRecoveryInterval = 16s;

// The trigger may be much faster than the workload, so a large backlog needs more than
// kProgressTimeout.
Duration get_backlog_timeout(Cluster& cluster, EventInterval events) {
  const RunNumber run = cluster.get_checker().get_events().get_run();
  Duration timeout = kProgressTimeout / 2;
  for (EventNumber event = events.first; event < events.end; ++event) {
    timeout += cluster.get_workload().is_long(run, event) ? kMaxLongEventTime : kMaxMeanEventTime;
  }
  return std::max(timeout, kProgressTimeout);
}

void stop_run(Cluster& cluster) {
  if (cluster.get_run().state < RunState::kDraining) execute_command(cluster, {Command::kStop});
  const RunHistory& run = cluster.get_run();
  Simulator& simulator = cluster.get_simulator();
  const Duration start_time = simulator.get_time();
  const EventNumber first_event = run.decided_below;
  for (bool is_draining = true; is_draining && run.state != RunState::kStopped;) {
    is_draining = wait_until(cluster, "the run stops", [&, decided_below = run.decided_below] {
      return run.state == RunState::kStopped || run.decided_below > decided_below;
    });
  }
  // The size of the backlog is known only now: the trigger may fire until it learns of the stop.
  const Duration drain_time = simulator.get_time() - start_time;
  simulator.require(drain_time <= get_backlog_timeout(cluster, {first_event, run.decided_below}),
                    "no progress: the stop took {:.2f}s for event_count={}", to_seconds(drain_time),
                    run.decided_below - first_event);
}

// Spares the events that a source has already seen.
void end_fragment_faults(Cluster& cluster) {
  const RunHistory& run = cluster.get_run();
  auto& fault_end = cluster.get_workload().fault_end;
  fault_end = std::min(fault_end, {cluster.get_checker().get_events().get_run(),
                                   run.first_event + run.events.size()});
}

void undrain_filters(Cluster& cluster) {
  wait_until(cluster, "a manager is active",
             [&] { return cluster.get_status(cluster.get_leader()).active; });
  const std::vector<FilterReport> filters = cluster.get_status(cluster.get_leader()).filters;
  for (size_t index = 0; index < filters.size(); ++index) {
    if (!filters[index].draining) continue;
    execute_command(cluster, {Command::kUndrain, {Role::kFilter, static_cast<uint16_t>(index)}});
  }
}

void restore_all_nodes(Cluster& cluster) {
  for (const NodeId node : cluster.get_nodes()) {
    if (node.role == Role::kReadout &&
        (cluster.get_checker().get_events().is_masked(node.index, UINT64_MAX - 1) ||
         cluster.get_checker().get_recovery().is_masked(node.index))) {
      execute_command(cluster, {Command::kUnmask, node});
    }
  }
  undrain_filters(cluster);
}

// Events that are triggered well after the start of the fault must be decided during it.
void check_fault_tolerance(Cluster& cluster) {
  const std::function<void()> end_fault = begin_tolerated_fault(cluster);
  cluster.get_simulator().run_for(100ms);
  const RunHistory& run = cluster.get_run();
  const EventNumber end_event = run.first_event + run.events.size() + kFinalRunEventCount;
  wait_until(
      cluster, "the backlog is decided", [&] { return run.decided_below >= end_event; },
      get_backlog_timeout(cluster, {run.decided_below, end_event}));
  end_fault();
}

bool are_buffers_empty(const ClusterStatus& status) {
  return std::ranges::all_of(status.readouts,
                             [](const ReadoutReport& readout) {
                               return readout.connected && readout.status.held_bytes == 0;
                             }) &&
         std::ranges::all_of(status.filters, [](const FilterReport& filter) {
           return filter.connected && filter.assigned_events == 0 &&
                  filter.status.held_bytes == 0 && filter.status.block_count == 0 &&
                  !filter.status.blocked_on;
         });
}

size_t get_max_credit(Cluster& cluster, SourceId source) {
  const NodeConfig& readout = cluster.get_config().nodes.at({Role::kReadout, source});
  const TriggerHardware* hardware = cluster.get_hardware();
  return std::min(readout.buffer_size / get_fragment_size(readout.max_payload_size) -
                      size_t{3} * readout.large_fragments.max_count,
                  hardware != nullptr ? hardware->get_settings().max_unread_fragments : UINT64_MAX);
}

void check_final_state(Cluster& cluster) {
  Simulator& simulator = cluster.get_simulator();
  LedgerChecker& checker = cluster.get_checker();
  ClusterStatus status;
  wait_until(cluster, "the cluster settles", [&] {
    status = cluster.get_status(cluster.get_leader());
    return status.settled && status.sequence == checker.get_position().sequence &&
           std::ranges::all_of(status.storage_nodes, &StorageReport::up);
  });
  const RunHistory& run = cluster.get_run();
  simulator.require(status.counts.accepted == run.accepted_count &&
                        status.counts.rejected == run.rejected_count &&
                        status.counts.reduced == run.reduced_count &&
                        status.counts.incomplete == run.incomplete_count &&
                        status.triggered == run.decided_below - run.first_event,
                    "unbalanced: the status of run={} differs from the ledger", status.run);

  // Only the scrubber finds corruption, and it may do so after the cluster has settled.
  std::optional<std::string> defect;
  simulator.run_until(
      [&] { return !(defect = checker.get_storage().find_defect(checker.get_position())); },
      checker.get_storage().has_corruption() ? kProgressTimeout : 0ns, 200ms);
  simulator.require(!defect, "{}", defect.value_or(""));
  checker.get_events().check_trigger_record(cluster.get_disk(kTriggerId).get_file_system());

  wait_until(cluster, "buffers and credits return", [&] {
    for (SourceId source = 0; source < cluster.get_config().cluster.readouts; ++source) {
      const TriggerCredit& credit = checker.get_events().get_credit(source);
      if (credit.limit < credit.next_event + get_max_credit(cluster, source) / 2) return false;
    }
    return are_buffers_empty(cluster.get_status(cluster.get_leader()));
  });
}

}  // namespace

bool wait_until(Cluster& cluster, std::string_view goal, const std::function<bool()>& predicate,
                Duration timeout) {
  Simulator& simulator = cluster.get_simulator();
  if (simulator.has_failed()) return false;
  simulator.trace("phase: wait until {}", goal);
  const bool has_succeeded = simulator.run_until(predicate, timeout, kPollInterval);
  simulator.require(has_succeeded, "no progress: timeout before {}", goal);
  return has_succeeded;
}

void wait_for_events(Cluster& cluster, uint64_t count) {
  const EventNumber end_event = cluster.get_run().decided_below + count;
  wait_until(cluster, "events are decided",
             [&] { return cluster.get_run().decided_below >= end_event; });
}

void execute_command(Cluster& cluster, const Command& command) {
  cluster.submit_command(command);
  wait_until(cluster, "a command is answered", [&] { return !cluster.has_pending_commands(); });
}

void start_run(Cluster& cluster) {
  wait_until(cluster, "the cluster is ready", [&] {
    return cluster.get_status(cluster.get_leader()).ready &&
           cluster.get_checker().get_events().get_down_sources() == 0;
  });
  if (cluster.get_workload().has_reduced_streams &&
      cluster.get_checker().get_events().get_run() == 0)
    execute_command(cluster, {.kind = Command::kConfigure, .menu = create_reduced_menu()});
  execute_command(cluster, {Command::kStart});
}

void check_unattended_recovery(Cluster& cluster) {
  wait_until(cluster, "the pending commands are answered",
             [&] { return !cluster.has_pending_commands(); });
  undrain_filters(cluster);
  LedgerChecker& checker = cluster.get_checker();
  const RunNumber number = checker.get_events().get_run();
  const RunHistory& run = cluster.get_run();
  const auto is_recovered = [&](SourceId source) {
    const TriggerHardware* hardware = cluster.get_hardware();
    if (checker.get_recovery().has_operator_mask(source)) return true;
    return !checker.get_recovery().has_automatic_mask(source) &&
           (hardware == nullptr || checker.get_recovery().is_masked(source) ||
            !hardware->is_counter_wrong(source, number, UINT64_MAX));
  };
  // Each step waits for the outcomes that show its need, so it may take as long as a backlog.
  const auto wait_for_step = [&](std::string_view goal, const std::function<bool()>& predicate,
                                 Duration interval = kMaxRecoveryInterval) {
    const EventInterval backlog{run.decided_below, run.first_event + run.events.size()};
    wait_until(
        cluster, goal, [&] { return run.state != RunState::kRunning || predicate(); },
        interval + get_backlog_timeout(cluster, backlog));
  };
  // While the fragment faults of source 0 last, its automatic mask need not end.
  const auto wait_for_recovery = [&](bool has_fragment_faults) {
    bool has_source = false;
    for (SourceId source = 0; source < cluster.get_config().cluster.readouts; ++source) {
      const uint32_t mask_count =
          std::clamp(checker.get_recovery().count_automatic_masks(source), 3U, 6U);
      wait_for_step(
          "a source recovers without an operator",
          [&] {
            return is_recovered(source) || (has_fragment_faults && source == 0 &&
                                            checker.get_recovery().has_automatic_mask(source));
          },
          kMaxRecoveryInterval * (1 << 2 * (mask_count - 3)));
      has_source |= !checker.get_recovery().is_masked(source);
    }
    if (!has_source) return;
    wait_for_step("the trigger fires without an operator",
                  [&, count = run.events.size()] { return run.events.size() > count; });
  };
  if (cluster.get_workload().fault_fraction > 0) wait_for_recovery(/*has_fragment_faults=*/true);
  end_fragment_faults(cluster);
  wait_for_recovery(/*has_fragment_faults=*/false);
}

void check_progress(Cluster& cluster, bool with_persistent_fault) {
  wait_until(cluster, "the pending commands are answered",
             [&] { return !cluster.has_pending_commands(); });
  restore_all_nodes(cluster);
  stop_run(cluster);
  restore_all_nodes(cluster);
  wait_until(cluster, "the buffers of the stopped run are empty",
             [&] { return are_buffers_empty(cluster.get_status(cluster.get_leader())); });

  end_fragment_faults(cluster);
  start_run(cluster);
  wait_for_events(cluster, kFinalRunEventCount);
  if (with_persistent_fault) check_fault_tolerance(cluster);
  stop_run(cluster);
  check_final_state(cluster);
  cluster.get_checker().get_raw().check_stopped_runs(cluster.get_hardware());
}

}  // namespace talvik::simulation
