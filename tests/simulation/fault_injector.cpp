#include "simulation/fault_injector.h"

namespace talvik::simulation {
namespace {

constexpr DestinationId kDestination = 7;

/// Of 8 variants, one is forced, and two have a defect for which a manager must refuse them.
Command create_prune_command(const LuminosityBlockPrune& prune, int64_t variant) {
  Command command{.kind = Command::kPruneBlocks,
                  .run = prune.run,
                  .pruned_blocks = prune,
                  .recorded_blocks = {.run_id = "run",
                                      .block_count = prune.block_count,
                                      .event_count = 1,
                                      .end_event = prune.end_event,
                                      .prunable_end = prune.end_event}};
  DeletionReceipt receipt{prune.run, "run", {kDestination}, 0, prune.block_count, 1};
  switch (variant % 8) {
    case 0:
      command.force = true;
      return command;
    case 2:
      return command;
    case 4:
      receipt.destinations = {kDestination + 1};
      break;
    // This one is valid only after the prune of the block before.
    case 5:
    case 6:
      receipt.first_block = prune.block_count - 1;
      break;
    default:
      break;
  }
  command.receipt = receipt;
  return command;
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      network_(cluster.get_network()),
      lossy_node_(cluster_.draw_node(Role::kStorage)),
      log_fault_probabilities_(cluster.get_config().cluster.managers) {
  const std::vector<std::pair<Fault, size_t>> weights = {
      {&FaultInjector::crash_node, 6},
      {&FaultInjector::crash_many_nodes, 1},
      {&FaultInjector::crash_during_disk_job, 3},
      {&FaultInjector::replace_disk, 2},
      {&FaultInjector::replace_trigger_disk_and_crash_peers, 1},
      {&FaultInjector::replace_and_return_trigger_disk, 1},
      {&FaultInjector::pause_node, 4},
      {&FaultInjector::partition_network, 3},
      {&FaultInjector::block_link, 3},
      {&FaultInjector::impair_pool_links, cluster.get_config().cluster.filters > 2 ? 5 : 0},
      {&FaultInjector::break_connections, 4},
      {&FaultInjector::delay_node, 2},
      {&FaultInjector::impair_disk, 3},
      {&FaultInjector::fail_storage_disk, 1},
      {&FaultInjector::corrupt_disk, 1},
      {&FaultInjector::corrupt_payloads, 1},
      {&FaultInjector::impair_log, 3},
      {&FaultInjector::impair_hardware_link, cluster.get_hardware() != nullptr ? 3 : 0},
      {&FaultInjector::miss_triggers, cluster.get_hardware() != nullptr ? 3 : 0},
      {&FaultInjector::fail_readout, 2},
      {&FaultInjector::restart_readouts, 3},
      {&FaultInjector::command_restart, 1},
      {&FaultInjector::fail_readout_path, 1},
      {&FaultInjector::slow_down_source, 1},
      {&FaultInjector::prune_blocks, 3},
      {&FaultInjector::issue_command, 8}};
  while (faults_.empty()) {
    for (const auto& [fault, weight] : weights) {
      if (simulator_.draw_chance(0.5)) faults_.insert(faults_.end(), weight, fault);
    }
  }
  cluster.get_log().choose_fault = [this](uint16_t manager, const LogWrite* /*write*/) {
    using enum LogModel::Fault;
    if (!simulator_.draw_chance(log_fault_probabilities_[manager])) return kNone;
    return simulator_.draw_choice({kLoseRequest, kLoseResponse, kApplyLate});
  };
}

void FaultInjector::inject_faults(Duration duration) {
  const Duration end_time = simulator_.get_time() + duration;
  const auto max_interval = simulator_.draw_choice<Duration>({100ms, 250ms, 600ms});
  const auto max_duration = simulator_.draw_choice<Duration>({150ms, 600ms, 1600ms});
  while (simulator_.get_time() < end_time && !simulator_.has_failed()) {
    if (simulator_.draw_chance(0.2)) cluster_.get_disk(draw_disk_node()).save_backup();
    // Some faults come in quick succession, to hit the recovery from the previous one.
    simulator_.run_for(
        simulator_.draw_duration(0ns, simulator_.draw_chance(0.3) ? 15ms : max_interval));
    const Fault fault = faults_[simulator_.get_random().draw_below(faults_.size())];
    (this->*fault)(
        simulator_.draw_duration(1ms, simulator_.draw_chance(0.3) ? 30ms : max_duration));
    ++fault_count_;
  }
  simulator_.run_until([this] { return active_count_ == 0 && !network_.has_broken_connection(); },
                       1h, 10ms);
  cluster_.get_log().choose_fault = [](uint16_t, const LogWrite*) {
    return LogModel::Fault::kNone;
  };
}

void FaultInjector::crash_node(Duration duration) {
  const NodeId node = draw_node();
  restart_node(node, simulator_.draw_choice({StopMode::kKill, StopMode::kPowerLoss}), duration);
}

void FaultInjector::crash_many_nodes(Duration duration) {
  const double share = simulator_.draw_choice({0.5, 1.0});
  const StopMode mode = simulator_.draw_choice({StopMode::kKill, StopMode::kPowerLoss});
  for (const NodeId node : cluster_.get_nodes()) {
    if (!simulator_.draw_chance(share)) continue;
    restart_node(node, mode, simulator_.draw_duration(0ns, duration));
  }
}

void FaultInjector::crash_during_disk_job(Duration duration) {
  const NodeId node = draw_disk_node();
  const StopMode mode = simulator_.draw_choice({StopMode::kKill, StopMode::kPowerLoss});
  Disk& disk = cluster_.get_disk(node);
  disk.arm_crash(simulator_.get_random().draw_below(40),
                 [=, this] { restart_node(node, mode, duration); });
  schedule_end(300ms, [&disk] { disk.disarm_crash(); });
}

void FaultInjector::replace_disk(Duration duration) {
  const NodeId node = simulator_.draw_chance(0.25) ? kTriggerId : lossy_node_;
  if (node != kTriggerId && duration.count() % 3 == 0) return mount_foreign_disk(duration);
  restart_node(node, simulator_.draw_choice({StopMode::kOldDisk, StopMode::kEmptyDisk}), duration);
}

// The node runs on it until an operator gives it an empty disk.
void FaultInjector::mount_foreign_disk(Duration duration) {
  restart_node(lossy_node_,
               simulator_.draw_choice({StopMode::kForeignDisk, StopMode::kReleasedDisk}),
               duration / 4);
  schedule_end(2 * duration,
               [=, this] { restart_node(lossy_node_, StopMode::kEmptyDisk, duration / 4); });
}

// Every node that knows the latest triggers loses them at once.
void FaultInjector::replace_trigger_disk_and_crash_peers(Duration duration) {
  restart_node(kTriggerId, simulator_.draw_choice({StopMode::kOldDisk, StopMode::kEmptyDisk}),
               simulator_.draw_duration(0ns, duration));
  const double share = simulator_.draw_choice({0.7, 1.0, 1.0});
  for (const NodeId node : cluster_.get_nodes()) {
    if ((node.role == Role::kReadout || node.role == Role::kManager) &&
        simulator_.draw_chance(share)) {
      restart_node(node, StopMode::kKill, simulator_.draw_duration(0ns, duration));
    }
  }
}

// The first disk keeps unsent triggers, whose numbers the process on the second uses again.
void FaultInjector::replace_and_return_trigger_disk(Duration duration) {
  const Duration stall_duration = simulator_.draw_duration(0ns, 300ms);
  std::ranges::fill(log_fault_probabilities_, 1.0);
  schedule_end(stall_duration, [=, this] {
    cluster_.get_disk(kTriggerId).save_backup();
    restart_node(kTriggerId, StopMode::kEmptyDisk, simulator_.draw_duration(0ns, duration / 4));
    restart_node(cluster_.get_leader(), StopMode::kKill,
                 simulator_.draw_duration(0ns, duration / 4));
    std::ranges::fill(log_fault_probabilities_, 0.0);
    schedule_end(duration, [=, this] {
      restart_node(kTriggerId, StopMode::kOldDisk, simulator_.draw_duration(0ns, duration / 4));
    });
  });
}

void FaultInjector::pause_node(Duration duration) {
  Process& process = cluster_.get_process(draw_node());
  simulator_.trace("fault: pause {} for {:.3f}s", format_node_id(process.get_id()),
                   to_seconds(duration));
  process.pause();
  schedule_end(duration, [&process] { process.resume(); });
}

void FaultInjector::partition_network(Duration duration) {
  std::set<NodeId> minority{draw_node()};
  while (simulator_.draw_chance(0.4)) minority.insert(draw_node());
  const uint64_t directions = simulator_.draw_choice({1, 2, 3, 3});
  std::vector<std::pair<NodeId, NodeId>> links;
  for (const NodeId inside : minority) {
    simulator_.trace("fault: partition {} directions={} for {:.3f}s", format_node_id(inside),
                     directions, to_seconds(duration));
    for (const NodeId outside : cluster_.get_nodes()) {
      if (minority.contains(outside)) continue;
      if ((directions & 1) != 0) links.emplace_back(inside, outside);
      if ((directions & 2) != 0) links.emplace_back(outside, inside);
    }
  }
  block_links(links, duration);
}

void FaultInjector::block_link(Duration duration) {
  std::pair<NodeId, NodeId> link;
  while (!should_dial(link.first, link.second) && !should_dial(link.second, link.first)) {
    link = {draw_node(), draw_node()};
  }
  simulator_.trace("fault: block {} > {} for {:.3f}s", format_node_id(link.first),
                   format_node_id(link.second), to_seconds(duration));
  block_links({link}, duration);
}

void FaultInjector::impair_pool_links(Duration duration) {
  const NodeId filter = cluster_.draw_node(Role::kFilter);
  for (const NodeId peer : cluster_.get_nodes()) {
    if (peer.role != Role::kFilter || peer == filter || simulator_.draw_chance(0.4)) continue;
    const uint64_t kind = simulator_.get_random().draw_below(4);
    simulator_.trace("fault: impair {} - {} kind={} for {:.3f}s", format_node_id(filter),
                     format_node_id(peer), kind, to_seconds(duration));
    if (kind == 0) network_.break_connection(filter, peer, duration);
    if ((kind & 1) != 0) block_links({{filter, peer}}, duration);
    if ((kind & 2) != 0) block_links({{peer, filter}}, duration);
  }
}

void FaultInjector::break_connections(Duration duration) {
  const NodeId node = draw_node();
  const double share = simulator_.draw_choice({0.3, 1.0});
  for (const NodeId peer : cluster_.get_nodes()) {
    if (!simulator_.draw_chance(share)) continue;
    simulator_.trace("fault: break {} - {}", format_node_id(node), format_node_id(peer));
    network_.break_connection(node, peer, duration);
  }
  schedule_end(duration, [] {});
}

void FaultInjector::delay_node(Duration duration) {
  const NodeId node = draw_node();
  const Duration delay = simulator_.draw_duration(5ms, 120ms);
  simulator_.trace("fault: delay {} by {:.3f}s", format_node_id(node), to_seconds(delay));
  for (const NodeId peer : cluster_.get_nodes()) {
    network_.add_delay(node, peer, delay);
    schedule_end(duration, [=, this] { network_.add_delay(node, peer, -delay); });
  }
}

void FaultInjector::impair_disk(Duration duration) {
  Disk& disk = cluster_.get_disk(draw_disk_node());
  disk.begin_fault();
  schedule_end(duration, [&disk] { disk.end_fault(); });
}

// The failure outlasts the shorter `storage.timeout`, so other faults meet the relocation.
void FaultInjector::fail_storage_disk(Duration duration) {
  using enum Disk::Failure;
  Disk& disk = cluster_.get_disk(cluster_.draw_node(Role::kStorage));
  const Disk::Failure failure = simulator_.draw_choice({kDead, kDead, kReadOnly, kReadOnly, kHung});
  disk.begin_failure(failure);
  schedule_end((failure == kHung ? 5s : 1s) + duration, [&disk] { disk.end_failure(); });
}

// A fragment that is bad twice counts as corrupt, so this spares the readouts' messages.
void FaultInjector::corrupt_payloads(Duration duration) {
  simulator_.trace("fault: corrupt batches and tasks in transit for {:.3f}s", to_seconds(duration));
  network_.corruption_probability = 0.3;
  schedule_end(duration, [this] { network_.corruption_probability = 0; });
}

void FaultInjector::corrupt_disk(Duration duration) {
  if (simulator_.draw_chance(0.7)) return cluster_.corrupt_disk(lossy_node_);
  restart_node(kTriggerId, StopMode::kPowerLoss, duration);
  const std::string path = cluster_.get_disk(kTriggerId).corrupt_file();
  cluster_.get_checker().get_events().observe_record_damage(path);
}

void FaultInjector::impair_log(Duration duration) {
  const double probability = simulator_.draw_choice({0.1, 0.5, 1.0});
  const bool affects_all = simulator_.draw_chance(0.5);
  simulator_.trace("fault: impair the log probability={} affects_all={} for {:.3f}s", probability,
                   affects_all, to_seconds(duration));
  for (size_t manager = 0; manager < log_fault_probabilities_.size(); ++manager) {
    if (!affects_all && manager != cluster_.get_leader().index) continue;
    log_fault_probabilities_[manager] = probability;
    schedule_end(duration, [=, this] { log_fault_probabilities_[manager] = 0; });
  }
}

void FaultInjector::impair_hardware_link(Duration duration) {
  TriggerHardware& hardware = *cluster_.get_hardware();
  if (simulator_.draw_chance(0.15)) {
    simulator_.trace("fault: the hardware loses power");
    return hardware.lose_power();
  }
  hardware.loss_probability = simulator_.draw_choice({0.0, 0.3, 1.0});
  hardware.late_probability = simulator_.draw_choice({0.1, 1.0});
  simulator_.trace("fault: impair the hardware's link loss_probability={} for {:.3f}s",
                   hardware.loss_probability, to_seconds(duration));
  schedule_end(duration,
               [&hardware] { hardware.loss_probability = hardware.late_probability = 0; });
}

// A front end that misses triggers for longer defeats the first resync.
void FaultInjector::miss_triggers(Duration duration) {
  const SourceId faulty_source = cluster_.draw_node(Role::kReadout).index;
  simulator_.trace("fault: source={} misses triggers for {:.3f}s", faulty_source,
                   to_seconds(duration));
  TriggerHardware& hardware = *cluster_.get_hardware();
  hardware.should_miss_trigger = [=, this](SourceId source, EventNumber) {
    return source == faulty_source && simulator_.draw_chance(0.2);
  };
  schedule_end(duration, [&hardware] { hardware.should_miss_trigger = nullptr; });
}

// The outage outlasts the shorter `manager.source_timeout`, so other faults meet the recovery.
void FaultInjector::fail_readout(Duration duration) {
  restart_node(cluster_.draw_node(Role::kReadout),
               simulator_.draw_choice({StopMode::kKill, StopMode::kPowerLoss}), 1s + duration);
}

void FaultInjector::restart_readouts(Duration duration) {
  const bool is_planned = simulator_.draw_chance(0.5);
  const bool affects_all = simulator_.draw_chance(0.3);
  const NodeId target = cluster_.draw_node(Role::kReadout);
  for (const NodeId node : cluster_.get_nodes()) {
    if (node.role != Role::kReadout || (node != target && !affects_all)) continue;
    is_planned ? cluster_.request_restart(node, duration / 4)
               : restart_node(node, StopMode::kKill, duration / 4);
  }
  // A readout waits up to 1 s for its hold.
  if (is_planned) schedule_end(1100ms + duration / 4, [] {});
}

void FaultInjector::command_restart(Duration duration) {
  Command command{.kind = Command::kRestart, .force = true};
  for (const NodeId node : list_process_nodes(cluster_.get_config(), cluster_.get_nodes())) {
    if (simulator_.draw_chance(0.3)) command.nodes.push_back(node);
  }
  cluster_.submit_command(command);
  schedule_end(1s + duration, [this] { cluster_.submit_command({Command::kCancelRestart}); });
  // A readout waits up to 1 s for its hold.
  schedule_end(2200ms + duration, [] {});
}

// This outlasts `manager.source_timeout` too, but other nodes still reach the readout.
void FaultInjector::fail_readout_path(Duration duration) {
  const NodeId readout = cluster_.draw_node(Role::kReadout);
  const NodeId peer = simulator_.draw_choice({kTriggerId, cluster_.get_leader()});
  simulator_.trace("fault: cut {} - {} for {:.3f}s", format_node_id(readout), format_node_id(peer),
                   to_seconds(1s + duration));
  block_links({{readout, peer}, {peer, readout}}, 1s + duration);
}

void FaultInjector::slow_down_source(Duration duration) {
  const SourceId source = cluster_.draw_node(Role::kReadout).index;
  std::map<SourceId, Duration>& intervals = cluster_.get_workload().fragment_intervals;
  // The queue would delay a reordered fragment beyond `readout.gap_timeout`.
  if (source == 0 && cluster_.get_workload().fault_fraction > 0) return;
  intervals[source] = simulator_.draw_duration(5ms, 80ms);
  simulator_.trace("fault: source={} needs {:.3f}s a fragment for {:.3f}s", source,
                   to_seconds(intervals[source]), to_seconds(1s + duration));
  schedule_end(1s + duration, [source, &intervals] { intervals.erase(source); });
}

void FaultInjector::prune_blocks(Duration duration) {
  cluster_.submit_command(
      {.kind = Command::kAddDestination, .destination = {kDestination, {"/tier0"}}});
  auto submit_prune = [this, variant = duration.count()]() mutable {
    const std::vector<LuminosityBlockPrune>& prunes =
        cluster_.get_checker().get_storage().get_possible_prunes();
    if (prunes.empty()) return;
    const LuminosityBlockPrune& prune =
        simulator_.draw_chance(0.7) ? prunes.back()
                                    : prunes[simulator_.get_random().draw_below(prunes.size())];
    cluster_.submit_command(create_prune_command(prune, variant++));
  };
  submit_prune();
  schedule_end(duration, submit_prune);
}

void FaultInjector::issue_command(Duration duration) {
  if (simulator_.draw_chance(0.5)) {
    cluster_.submit_command(
        {.kind = Command::kPrescale,
         .argument = fmt::format("{}={}", simulator_.draw_choice({0, 1, 69}),
                                 std::array{0.0, 1.0, 1.5, 3.0}[duration.count() % 4])});
  }
  const auto submit_later = [&](const Command& command) {
    schedule_end(duration, [=, this] { cluster_.submit_command(command); });
  };
  Command command{simulator_.draw_choice(
      {Command::kStart, Command::kPause, Command::kStop, Command::kStop, Command::kMask,
       Command::kMask, Command::kUnmask, Command::kDrain, Command::kResync, Command::kPrune})};
  command.target =
      cluster_.draw_node(command.kind == Command::kDrain ? Role::kFilter : Role::kReadout);
  if (cluster_.get_run().state == RunState::kStopped && command.kind < Command::kMask) {
    command.kind = Command::kStart;
  }
  if (simulator_.draw_chance(0.3)) {
    command.from_event = cluster_.get_run().decided_below + simulator_.get_random().draw_below(60);
    command.duration = simulator_.draw_duration(1ms, 500ms);
    // Half of these masks and unmasks are scheduled far ahead, and many are never reached.
    if (*command.from_event % 2 == 0) *command.from_event += command.duration / 50us;
  }
  command.force = command.is_deletion();
  command.run = 1 + simulator_.get_random().draw_below(2);
  cluster_.submit_command(command);
  if (command.kind == Command::kPause) submit_later({Command::kResume});
  if (command.kind == Command::kStop) submit_later({Command::kStart});
  if (command.kind == Command::kDrain) submit_later({Command::kUndrain, command.target});
  if (command.kind == Command::kMask && simulator_.draw_chance(0.7)) {
    submit_later({Command::kUnmask, command.target});
  }
}

NodeId FaultInjector::draw_node() {
  if (simulator_.draw_chance(0.15)) return cluster_.get_leader();
  return cluster_.draw_node(
      simulator_.draw_choice({Role::kTrigger, Role::kReadout, Role::kReadout, Role::kManager,
                              Role::kFilter, Role::kFilter, Role::kStorage, Role::kStorage}));
}

NodeId FaultInjector::draw_disk_node() {
  return cluster_.draw_node(simulator_.draw_chance(0.25) ? Role::kTrigger : Role::kStorage);
}

void FaultInjector::restart_node(NodeId node, StopMode mode, Duration duration) {
  using enum StopMode;
  if (node.role == Role::kReadout && mode == kKill && simulator_.draw_chance(0.4))
    mode = simulator_.draw_choice({kLostBuffer, kStaleBuffer, kDamagedBuffer});
  cluster_.stop_node(node, mode);
  schedule_end(duration, [=, this] { cluster_.start_node(node); });
}

// TCP either retransmits after the partition, or gives up during it.
void FaultInjector::block_links(const std::vector<std::pair<NodeId, NodeId>>& links,
                                Duration duration) {
  const double timeout_probability = simulator_.draw_choice({0.0, 0.5});
  for (const std::pair<NodeId, NodeId>& link : links) {
    network_.block_link(link.first, link.second);
    schedule_end(duration, [=, this] { network_.unblock_link(link.first, link.second); });
    if (simulator_.draw_chance(timeout_probability)) {
      network_.break_connection(link.first, link.second, duration);
    }
  }
}

void FaultInjector::schedule_end(Duration duration, Simulator::Task task) {
  ++active_count_;
  simulator_.schedule(duration, [this, task = std::move(task)] {
    --active_count_;
    task();
  });
}

}  // namespace talvik::simulation
