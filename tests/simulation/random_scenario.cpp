#include "simulation/random_scenario.h"

#include <spdlog/spdlog.h>

#include "simulation/fault_injector.h"
#include "simulation/progress.h"

namespace talvik::simulation {
namespace {

constexpr double kHardwareFraction = 0.4;  // Of the seeds; the others use the generator.
constexpr double kPooledFraction = 0.3;    // Of the seeds; the others are pooled only at times.

Workload draw_workload(Simulator& simulator) {
  return {.seed = simulator.get_random().draw_bits(),
          .max_payload_size = simulator.draw_choice<uint32_t>({16, 256, 2048}),
          .large_fraction = simulator.draw_choice({0.0, 0.1, 0.9}),
          .fault_fraction = simulator.draw_choice({0.0, 0.0, 0.02, 0.2}),
          .accept_fraction = simulator.draw_choice({0.02, 0.1, 0.6, 1.0}),
          .error_fraction = simulator.draw_choice({0.0, 0.02}),
          .max_selection_time = simulator.draw_choice<Duration>({100us, 3ms, 20ms}),
          .slow_fraction = simulator.draw_choice({0.0, 0.0, 0.03}),
          .long_fraction = simulator.draw_choice({0.0, 0.0, 0.005}),
          .has_filter_verdicts = simulator.draw_chance(0.5)};
}

HardwareSettings draw_hardware(Simulator& simulator) {
  const HardwareSettings hardware{
      .max_link_delay = simulator.draw_choice<Duration>({100us, 3ms}),
      .record_capacity = simulator.draw_choice<size_t>({8, SIZE_MAX, SIZE_MAX}),
      .max_unread_fragments = simulator.draw_choice<uint64_t>({6, UINT64_MAX, UINT64_MAX}),
      .has_flow_control = simulator.draw_chance(0.3)};
  simulator.trace(
      "setting: hardware record_capacity={} max_unread_fragments={} has_flow_control={}",
      hardware.record_capacity, hardware.max_unread_fragments, hardware.has_flow_control);
  return hardware;
}

ClusterSettings draw_settings(Simulator& simulator) {
  ClusterSettings settings{.workload = draw_workload(simulator),
                           .max_network_delay = simulator.draw_choice<Duration>({100us, 1ms, 4ms}),
                           .max_disk_delay = simulator.draw_choice<Duration>({200us, 2ms, 8ms}),
                           .max_log_delay = simulator.draw_choice<Duration>({500us, 3ms, 10ms})};
  const auto set_value = [&](std::string_view key, const auto& value) {
    simulator.trace("setting: {}={}", key, value);
    settings.overrides.push_back(fmt::format("{}={}", key, value));
  };
  const auto draw_value = [&](std::string_view key, std::initializer_list<const char*> values) {
    set_value(key, simulator.draw_choice(values));
  };
  const size_t source_count = simulator.draw_choice({1, 2, 2, 3, 4});
  const size_t fragment_size = get_fragment_size(settings.workload.max_payload_size);
  settings.workload.has_trigger_types = settings.workload.seed % 3 == 0;
  simulator.trace("setting: has_trigger_types={}", settings.workload.has_trigger_types);
  settings.workload.has_histograms = settings.workload.seed / 7 % 7 < 2;
  simulator.trace("setting: has_histograms={}", settings.workload.has_histograms);
  const size_t largest_size = get_fragment_size(settings.workload.get_largest_payload_size());
  const size_t calibration_size =
      settings.workload.has_trigger_types ? (4 + 2 * kMaxCalibrationsInFlight) * largest_size : 0;
  const auto draw_size = [&](size_t unit, std::initializer_list<size_t> counts, size_t base = 0) {
    return fmt::format("{}B", base + unit * simulator.draw_choice(counts));
  };
  set_value("cluster.readouts", source_count);
  set_value("cluster.sources_per_process", std::array{1, 1, 1, 2, 4}[settings.workload.seed % 5]);
  draw_value("cluster.filters", {"1", "2", "2", "3"});
  draw_value("cluster.managers", {"1", "2", "2", "3"});
  draw_value("cluster.storage_nodes", {"2", "3", "3", "4"});
  draw_value("trigger.rate", {"20Hz", "60Hz", "150Hz", "500Hz"});
  draw_value("trigger.arrivals", {"poisson", "poisson", "periodic"});
  draw_value("trigger.first_event", {"0", "0", "4294967200"});
  draw_value("trigger.luminosity_block", {"50ms", "400ms", "10s"});
  draw_value("trigger.tick", {"10ms", "20ms", "25ms"});
  draw_value("trigger.busy_delay", {"0ms", "0ms", "30ms"});
  set_value("readout.buffer_size", draw_size(fragment_size, {4, 24, 200}, calibration_size));
  set_value("readout.outage_time",
            std::array{"0s", "0s", "0s", "300ms", "2s", "2s", "5s"}[settings.workload.seed % 7]);
  draw_value("manager.source_timeout", {"1s", "1s", "5s"});
  if (simulator.draw_chance(0.2)) draw_value("manager.auto_mask_after", {"0ms", "200ms"});
  draw_value("fragments.required", {"true", "false"});
  draw_value("fragments.max_masked", {"1", "1", "2"});
  if (source_count > 2 && simulator.draw_chance(0.3)) {
    draw_value("fragments.group",
               {"[{sources='1-2', required=true}]", "[{sources='1-2', required=false}]"});
  }
  draw_value("manager.commit_interval", {"0ms", "3ms", "10ms", "50ms"});
  draw_value("manager.hedge_timeout", {"30ms", "90ms"});
  draw_value("manager.block_events", {"0", "0", "3", "40"});
  set_value("filter.memory",
            draw_size(source_count * largest_size, {2, 8, 100}, 4096 + 256 * source_count));
  draw_value("manager.flush_timeout", {"0ms", "20ms"});
  draw_value("pull.max_datagram_response", {"0B", "500B", "32kB", "32kB"});
  draw_value("selection.slots", {"1", "1", "2", "5", "16"});
  draw_value("storage.timeout", {"400ms", "400ms", "10s"});
  draw_value("storage.memory", {"4096B", "1MB"});
  draw_value("storage.segment_size", {"12kB", "64kB", "256kB"});
  draw_value("storage.segment_idle_time", {"30ms", "2s"});
  draw_value("storage.max_unsynced_size", {"4096B", "1MB"});
  draw_value("storage.preallocate", {"false", "false", "false", "true"});
  set_value("storage.scrub_interval", "2s");
  draw_value("trigger.lookahead", {"0ms", "100ms", "100ms", "500ms"});
  settings.workload.has_flow_control = settings.workload.seed % 2 == 0;
  if (simulator.draw_chance(kHardwareFraction)) settings.hardware = draw_hardware(simulator);
  if (simulator.draw_chance(kPooledFraction)) {
    // Most events of a builder need another filter's slot.
    settings.workload.event_selection_time = simulator.draw_choice<Duration>({12ms, 25ms});
    settings.max_network_delay = std::min<Duration>(settings.max_network_delay, 1ms);
    draw_value("cluster.filters", {"3", "4", "6"});
    draw_value("selection.slots", {"1", "1", "2"});
    draw_value("trigger.rate", {"60Hz", "150Hz", "300Hz"});
    set_value("filter.memory",
              draw_size(source_count * largest_size, {3, 10, 100}, 4096 + 256 * source_count));
  }
  return settings;
}

// Any write to the old copy forks the ledger, which the checker reports.
void check_log_rollback(Cluster& cluster, const LogModel::Contents& old_contents) {
  Simulator& simulator = cluster.get_simulator();
  const bool restarts_all = simulator.draw_chance(0.5);
  for (const NodeId node : cluster.get_nodes()) {
    if (!restarts_all && (node.role != Role::kManager || simulator.draw_chance(0.3))) continue;
    cluster.stop_node(node, StopMode::kPowerLoss);
    simulator.schedule(simulator.draw_duration(0ns, 300ms),
                       [&cluster, node] { cluster.start_node(node); });
  }
  simulator.trace("fault: roll the log back");
  cluster.get_log().contents = old_contents;
  wait_until(cluster, "every manager refuses the old log", [&] {
    return std::ranges::all_of(cluster.get_nodes(), [&](NodeId node) {
      return node.role != Role::kManager || !cluster.get_status(node).refusal.empty();
    });
  });
}

// A cancellation may overtake its restart during a failover. The restart would outlast the faults.
void cancel_remaining_restart(Cluster& cluster) {
  wait_until(cluster, "the pending commands are answered",
             [&] { return !cluster.has_pending_commands(); });
  const RestartProgress restart = cluster.get_status(cluster.get_leader()).restart;
  if (!restart.remaining_nodes.empty() && restart.error.empty())
    execute_command(cluster, {Command::kCancelRestart});
}

SeedStatistics collect_statistics(Cluster& cluster, uint64_t fault_count) {
  const EventChecker& events = cluster.get_checker().get_events();
  SeedStatistics statistics{
      .step_count = cluster.get_simulator().get_step_count(),
      .simulated_ms = static_cast<uint64_t>(cluster.get_simulator().get_time() / 1ms),
      .fault_count = fault_count,
      .run_count = events.get_run(),
      .epoch_count = cluster.get_log().contents.head.epoch,
      .relocation_count = cluster.get_checker().get_storage().get_relocation_count(),
      .recovery_count = cluster.get_checker().get_recovery().get_automatic_step_count()};
  for (RunNumber number = 1; number <= events.get_run(); ++number) {
    const RunHistory& run = events.get_history(number);
    statistics.event_count += run.decided_below - run.first_event;
    statistics.incomplete_count += run.incomplete_count;
  }
  return statistics;
}

SeedStatistics run_scenario(Simulator& simulator, bool has_reduced_streams) {
  ClusterSettings settings = draw_settings(simulator);
  settings.workload.has_reduced_streams = has_reduced_streams;
  Cluster cluster(simulator, settings);
  cluster.get_network().pull_fault_probability =
      std::array{0.0, 0.01, 0.1}[simulator.get_random().draw_below(3)];
  if (simulator.draw_chance(0.5)) cluster.get_network().datagram_part_size = kMinPayloadPartSize;
  uint64_t guest_count = 0;
  cluster.on_send = [&](const Message& message) {
    guest_count += message.type == MessageType::kSelectionTask ? 1 : 0;
  };
  FaultInjector injector(cluster);
  if (simulator.draw_chance(0.9)) {
    start_run(cluster);
  } else {
    cluster.submit_command({Command::kStart});
  }
  const LogModel::Contents old_contents = cluster.get_log().contents;
  // A few seeds last long enough to fill several ledger files.
  injector.inject_faults(simulator.draw_chance(0.01) ? 20s
                                                     : simulator.draw_duration(500ms, 2500ms));
  const bool is_unattended = simulator.draw_chance(0.5);
  cancel_remaining_restart(cluster);
  if (is_unattended) check_unattended_recovery(cluster);
  check_progress(cluster, simulator.draw_chance(0.7));
  SeedStatistics statistics = collect_statistics(cluster, injector.get_fault_count());
  statistics.guest_count = guest_count;
  if (simulator.draw_chance(0.1) && !simulator.has_failed()) {
    check_log_rollback(cluster, old_contents);
  }
  return statistics;
}

}  // namespace

SeedResult run_seed(uint64_t seed, bool is_tracing) {
  spdlog::set_level(is_tracing ? spdlog::level::info : spdlog::level::off);
  Simulator simulator(mix_bits(seed), is_tracing);
  SeedStatistics statistics;
  try {
    statistics = run_scenario(simulator, seed >= kFirstReducedSeed);
  } catch (const AssertionFailure& failure) {
    simulator.trace("{}", failure.what());  // The simulator has recorded it.
  }
  return {simulator.get_failure(), simulator.get_digest(), statistics};
}

}  // namespace talvik::simulation
