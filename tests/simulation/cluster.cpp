#include "simulation/cluster.h"

#include <fmt/format.h>

#include "config/load.h"
#include "config/trigger_types.h"
#include "roles/common/restart_gate.h"
#include "roles/manager/manager.h"
#include "roles/readout/readout.h"
#include "simulation/buffer_faults.h"
#include "simulation/trace.h"
#include "wire/pull_messages.h"

namespace talvik::simulation {
namespace {

constexpr Duration kSampleInterval = 20ms;
constexpr Duration kCommandRetryInterval = 60ms;
// ReadingErrors::kAlarmTime, and a margin for the drift of the trigger's clock.
constexpr Duration kMaxAlarmTime = 30s + 100ms;

// Small sizes and short timeouts, so that a few simulated seconds reach every limit.
constexpr std::string_view kBaseConfig = R"(
[cluster]
readouts = 3
filters = 2
storage_nodes = 3
managers = 2
[trigger]
rate = "300Hz"
luminosity_block = "400ms"
[readout]
buffer_size = "64kB"
[manager]
source_timeout = "1s"
[filter]
memory = "64kB"
[storage]
timeout = "600ms"
reserved_space = "64kB"
segment_size = "128kB"
)";

void add_trigger_types(const Workload& workload, std::vector<std::string>& overrides) {
  const uint16_t source_count = parse_config(kBaseConfig, "simulation", overrides).cluster.readouts;
  overrides.push_back(fmt::format(
      "trigger.type=[{{id = {}, fraction = 0.3}}, {{id = {}, fraction = 0.1, max_in_flight = {}}}]",
      kForwardType, kCalibrationType, kMaxCalibrationsInFlight));
  overrides.push_back(fmt::format("fragments.type=[{{id = {}, max_size = {}}}]", kCalibrationType,
                                  workload.get_largest_payload_size()));
  std::string groups;
  for (SourceId source = 0; source < source_count; ++source) {
    if (workload.answers_type(source, 0)) continue;
    std::vector types{kCalibrationType};
    if (workload.answers_type(source, kForwardType)) types.push_back(kForwardType);
    groups +=
        fmt::format("{{sources = {}, trigger_types = [{}]}},", source, fmt::join(types, ", "));
  }
  overrides.push_back("fragments.group=[" + groups + "]");
}

// True if an earlier trigger process acknowledged the record of `event`, and `disk` lacks its time.
bool is_acknowledged_record_lost(const HardwareRun& hardware_run, const MemoryFileSystem& disk,
                                 RunNumber run, EventNumber event) {
  const std::span<const EventNumber> events(hardware_run.acknowledged_events.data(),
                                            hardware_run.inherited_acknowledgement_count);
  if (!std::ranges::binary_search(events, event)) return false;
  for (const auto& [path, inode] : disk.get_files()) {
    if (!path.starts_with(get_run_directory_name(run)) || !path.ends_with(".tvt")) continue;
    ByteView input = inode->contents;
    while (const auto chunk = read_trigger_chunk(input)) {
      if (event - chunk->interval.first_event < chunk->time_offsets.size()) return false;
    }
  }
  return true;
}

}  // namespace

Config create_config(const ClusterSettings& settings) {
  std::vector<std::string> overrides = settings.overrides;
  const uint32_t max_size = settings.workload.max_payload_size;
  overrides.push_back(fmt::format("fragments.mean_size={}B", max_size / 4));
  overrides.push_back(fmt::format("fragments.max_size={}B", max_size));
  overrides.emplace_back(kSeparateAddresses);
  if (settings.workload.has_trigger_types) add_trigger_types(settings.workload, overrides);
  return parse_config(kBaseConfig, "simulation", overrides);
}

Cluster::Cluster(Simulator& simulator, const ClusterSettings& settings)
    : simulator_(simulator),
      config_(create_config(settings)),
      workload_(settings.workload),
      checker_(simulator, config_, workload_),
      network_(simulator, settings.max_network_delay),
      log_(simulator, settings.max_log_delay) {
  config_.scenario.seed = workload_.seed;
  network_.on_send = [this](const Message& message) {
    checker_.check_message(message);
    histograms_.check_message(message);
    if (const auto status = message.decode_as<TriggerStatus>()) {
      is_trigger_driving_ = status->run_time.has_value();
      simulator_.require(status->reading_error.empty() || is_alarm_justified(status->reading_error),
                         "false alarm: {}", status->reading_error);
    }
    if (const auto records = message.decode_as<TriggerRecords>(); records && records->span)
      counted_end_ = std::max(counted_end_, {records->run, records->span->events.end});
    if (on_send) on_send(message);
  };
  network_.on_receive = [this](const Message& message) {
    if (simulator_.is_tracing()) simulator_.trace("{}", describe_message(message));
    if (message.type == TriggerCredit::kType)
      checker_.get_recovery().observe_credit(message.sender.index);
    if (message.receiver.role == Role::kReadout && message.sender.role != Role::kFilter) {
      probe_readout(message.receiver);
    }
  };
  log_.on_request = [this](const LogWrite& write) { checker_.check_request(write); };
  log_.on_commit = [this](const LogWrite& write) {
    checker_.check_commit(write);
    if (workload_.has_histograms && !write.entry.empty())
      histograms_.add_entry(decode<LedgerEntry>(write.entry).value());
    if (!write.next.resigned) return;
    const std::string defect = get_status({Role::kManager, write.next.manager}).entry_defect;
    simulator_.require(defect.empty(), "{}", defect);
  };
  log_.choose_fault = [](uint16_t, const LogWrite*) { return LogModel::Fault::kNone; };
  if (settings.hardware) {
    hardware_ =
        std::make_unique<TriggerHardware>(simulator, *settings.hardware, config_.trigger.rate);
    hardware_->types = {config_.scenario.generator.type_fractions, workload_.seed};
    hardware_->answered_types = list_answered_types(config_);
    checker_.get_events().attach_hardware(*hardware_);
  }

  for (const auto& [id, node] : config_.nodes) {
    if (id.role == Role::kEtcd) continue;
    nodes_.push_back(id);
    Host& host = *(hosts_[id] = std::make_unique<Host>(simulator, id, settings.max_disk_delay));
    host.transport = &network_.add_process(host.process);
    if (const NodeId process = get_process_node(config_, id); process != id) {
      get_process(process).add_guest(host.process);
      host.previous_source = hosts_.at({id.role, static_cast<uint16_t>(id.index - 1)}).get();
    }
    if (id.role != Role::kStorage) continue;
    checker_.get_storage().add_node(host.disk.get_file_system());
    host.disk.on_name_change = [this, index = id.index] {
      checker_.get_storage().check_disk(index);
    };
  }
  for (const NodeId node : nodes_) start_node(node);
  sample_outages();
}

const RunHistory& Cluster::get_run() {
  const EventChecker& events = checker_.get_events();
  return events.get_history(events.get_run());
}

NodeId Cluster::draw_node(Role role) {
  const uint16_t count = get_node_count(config_.cluster, role);
  return {role, static_cast<uint16_t>(simulator_.get_random().draw_below(count))};
}

ClusterStatus Cluster::get_status(NodeId manager) {
  const Host& host = *hosts_.at(manager);
  if (!host.process.is_responsive()) return {};
  return host.control->get_cluster_status(host.process.get_local_time());
}

void Cluster::start_node(NodeId node) {
  for (const NodeId hosted : list_hosted_nodes(config_, node)) start_host(hosted);
}

void Cluster::stop_node(NodeId node, StopMode mode) {
  for (const NodeId hosted : list_hosted_nodes(config_, node)) stop_host(hosted, mode);
}

void Cluster::start_host(NodeId node) {
  Host& host = *hosts_.at(node);
  if (host.process.is_running()) return;
  simulator_.trace("fault: start {}", format_node_id(node));
  EventChecker& observer = checker_.get_events();
  const auto create_pool = [&] {
    return create_selection(workload_, config_.filter.memory, config_.selection.slots, simulator_,
                            host.process, observer);
  };
  host.start_node({.simulator = simulator_,
                   .config = config_,
                   .log = log_,
                   .create_source = [&] { return create_source(workload_, node.index, observer); },
                   .create_selection = create_pool,
                   .create_disk_queue = [&host] { return host.disk.create_queue(); },
                   .hardware = hardware_.get()});
  add_restart_gate(node);
  network_.handle_start(node);
}

// A process that is killed between its acceptance of a restart and its exit also counts as started
// by it.
void Cluster::add_restart_gate(NodeId node) {
  std::optional<RestartResponder>& responder = responders_[node];
  const uint64_t started_id = responder ? responder->get_accepted_id() : 0;
  responder.emplace(started_id, Build{"simulated"}, [this, node](uint16_t /*cluster_version*/) {
    std::promise<std::string> error;
    error.set_value(program_errors[node]);
    return error.get_future();
  });
  Process& process = get_process(node);
  auto* manager = dynamic_cast<Manager*>(&process.get_node());
  auto gate = std::make_unique<RestartGate>(
      process.get_node(), *hosts_.at(node)->transport, *responder,
      RestartGate::Process{[this, node, is_first = true](Time) mutable {
                             if (node.role == Role::kReadout) renew_restart_request(node);
                             if (std::exchange(is_first, false)) restart_on_request(node);
                           },
                           [manager] { return manager == nullptr || manager->is_ready(); }});
  if (manager != nullptr) {
    manager->set_restart_sender(
        [=, gate = gate.get()](NodeId target, const RestartRequest& request, Time now) {
          if (target == node)
            manager->handle_restart_report(node, gate->answer_request(request, now), now);
        });
  }
  process.set_gate(std::move(gate));
}

void Cluster::renew_restart_request(NodeId process) {
  for (const NodeId hosted : list_hosted_nodes(config_, process)) {
    Process& host = get_process(hosted);
    host.post(0ns,
              [&host](Time now) { dynamic_cast<Readout&>(host.get_node()).request_restart(now); });
  }
}

void Cluster::restart_on_request(NodeId node) {
  if (on_planned_restart) on_planned_restart(node);
  const Duration outage = simulator_.draw_duration(5ms, 100ms);
  if (node.role == Role::kReadout) return schedule_exit(node, outage + readout_start_delay);
  simulator_.schedule(0ns, [=, this, generation = get_process(node).get_generation()] {
    if (get_process(node).get_generation() != generation) return;
    stop_node(node, StopMode::kKill);
    simulator_.schedule(outage, [this, node] { start_node(node); });
  });
}

void Cluster::stop_host(NodeId node, StopMode mode) {
  Host& host = *hosts_.at(node);
  simulator_.trace("fault: stop {} mode={}", format_node_id(node), static_cast<int>(mode));
  host.process.stop();
  host.disk_queue.reset();
  host.disk.disarm_crash();
  network_.handle_stop(node, mode >= StopMode::kPowerLoss);
  if (node.role == Role::kReadout) stop_readout(node, mode);
  if (node == kTriggerId) checker_.get_events().observe_trigger_stop();
  is_trigger_driving_ &= node != kTriggerId;
  if (mode < StopMode::kPowerLoss) return;

  host.process.reset_clock();
  host.disk.get_file_system().lose_power(&simulator_.get_random());
  if (mode != StopMode::kPowerLoss) {
    const MemoryFileSystem::FileMap previous_files = host.disk.get_file_system().get_files();
    const std::vector<std::string> previous_names = host.disk.get_file_system().list_directory("");
    host.disk.replace_contents(mode == StopMode::kOldDisk);
    if (mode >= StopMode::kForeignDisk) {
      // It ends below the trimmed log, within the retained entries, or beyond them.
      host.disk.write_foreign_archive(
          mode == StopMode::kForeignDisk ? 2 : 0,
          1 + simulator_.get_random().draw_below(2 * log_.contents.head.position.sequence + 1));
    }
    if (node == kTriggerId) {
      checker_.get_events().observe_disk_replacement(previous_files, host.disk.get_file_system());
      // The directory of a run without a chunk shows the next process that none is lost.
      const std::vector<std::string> names = host.disk.get_file_system().list_directory("");
      for (const std::string& name : previous_names) {
        if (!std::ranges::binary_search(names, name))
          checker_.get_events().observe_record_loss(name);
      }
    }
    if (node.role == Role::kStorage) checker_.get_storage().observe_damage(node.index, false);
  }
  if (node.role == Role::kStorage) checker_.get_storage().check_disk(node.index);
  if (node == kTriggerId) checker_.get_events().check_trigger_times(host.disk.get_file_system());
}

void Cluster::stop_readout(NodeId node, StopMode mode) {
  ZeroedMemory& buffer = hosts_.at(node)->buffer;
  const BufferLayout layout = ReadoutSettings(config_, node.index).layout;
  EventChecker& events = checker_.get_events();
  events.observe_readout_stop(node.index);
  if (mode == StopMode::kKill || buffer.get_bytes().empty()) return;
  if (mode == StopMode::kDamagedBuffer) {
    const bool damages_directories = simulator_.draw_chance(0.3);
    const BufferDamage damage =
        damage_buffer(buffer.get_bytes(), layout, damages_directories, simulator_.get_random());
    for (const EventNumber event : damage.events)
      events.observe_buffer_loss(node.index, {event, event + 1});
    for (const int64_t stamp_ns : damage.raw_stamps_ns)
      events.observe_raw_loss(node.index, stamp_ns);
    if (!damages_directories) return;
  } else if (mode == StopMode::kStaleBuffer) {
    make_buffer_stale(buffer.get_bytes(), layout, simulator_.get_random());
  } else {
    buffer = {};
  }
  events.observe_buffer_loss(node.index, {0, UINT64_MAX});
}

void Cluster::request_restart(NodeId readout, Duration outage) {
  const NodeId process = get_process_node(config_, readout);
  if (!get_process(process).is_running()) return;
  simulator_.trace("fault: request a restart of {}", format_node_id(process));
  for (const NodeId hosted : list_hosted_nodes(config_, process)) {
    Process& host = get_process(hosted);
    host.post(0ns,
              [&host](Time now) { dynamic_cast<Readout&>(host.get_node()).request_exit(now); });
  }
  schedule_exit(process, outage);
}

// The caller may be a task of that process, which must not stop inside it.
void Cluster::schedule_exit(NodeId process, Duration outage) {
  simulator_.schedule(1ms, [=, this, generation = get_process(process).get_generation()] {
    poll_exit(process, generation, outage);
  });
}

void Cluster::poll_exit(NodeId process, uint64_t generation, Duration outage) {
  if (get_process(process).get_generation() != generation) return;
  const std::vector<NodeId> nodes = list_hosted_nodes(config_, process);
  const auto get_readout = [this](NodeId node) -> const Readout& {
    return dynamic_cast<const Readout&>(get_process(node).get_node());
  };
  const auto can_exit = [&](NodeId node) {
    return get_process(node).is_responsive() &&
           get_readout(node).can_exit(get_process(node).get_local_time());
  };
  if (!std::ranges::all_of(nodes, can_exit))
    return simulator_.schedule(1ms, [=, this] { poll_exit(process, generation, outage); });
  for (const NodeId node : nodes) {
    if (!get_readout(node).awaits_fragments()) checker_.get_events().observe_held_exit(node.index);
  }
  stop_node(process, StopMode::kKill);
  simulator_.schedule(outage, [this, process] { start_node(process); });
}

void Cluster::corrupt_disk(NodeId storage_node) {
  checker_.get_storage().observe_damage(storage_node.index, true);
  get_disk(storage_node).corrupt_file();
}

// If an event has no record and the counters of all front ends lag at it, most of them equally,
// every node has the same input as after a jump of the hardware's counter.
bool Cluster::is_alarm_justified(std::string_view reading_error) {
  if (!hardware_) return false;
  if (hardware_->has_faulted()) return true;
  for (RunNumber run = 1; run <= checker_.get_events().get_run(); ++run) {
    const RunHistory& history = checker_.get_events().get_history(run);
    if (history.state == RunState::kStopped &&
        simulator_.get_time() > history.stop_time + kMaxAlarmTime) {
      continue;
    }
    const HardwareRun& hardware_run = hardware_->get_run(run);
    const MemoryFileSystem& disk = get_disk(kTriggerId).get_file_system();
    for (EventNumber event = hardware_run.first_event; event < hardware_run.get_next_event();
         ++event) {
      const std::string prefix =
          fmt::format("next_event={} has no trigger record and no fragment", event + 1);
      if (!reading_error.starts_with(prefix) ||
          (checker_.get_events().get_witnesses(run, event) != 0 &&
           !unwitnessed_events_.contains({run, event})) ||
          (!hardware_run.unrecorded_events.contains(event) &&
           !is_acknowledged_record_lost(hardware_run, disk, run, event))) {
        continue;
      }
      unwitnessed_events_.emplace(run, event);
      for (EventNumber first = hardware_->find_read_end(run, event); first <= event; ++first) {
        if (reading_error == fmt::format("{} from event={} on", prefix, first)) return true;
      }
    }
  }
  return false;
}

// Asks for an undecided event, so that a premature release shows soon after the step that makes it.
// Half of the probes take the oldest one.
void Cluster::probe_readout(NodeId readout) {
  const RunHistory& run = get_run();
  size_t index = run.decided_below - run.first_event;
  if (index >= run.events.size()) return;
  if (simulator_.draw_chance(0.5)) {
    index += simulator_.get_random().draw_below(run.events.size() - index);
    while (run.events[index].is_decided) --index;
  }
  // A request proves to the readout that its events have fired, and that the trigger has counted
  // them.
  const std::pair event(checker_.get_events().get_run(), run.first_event + index);
  if (!run.events[index].trigger_time_ns || (hardware_ && event >= counted_end_)) return;
  // After a power loss, it would add an event to the run that no node may know any more.
  if (hardware_ && hardware_->get_run(event.first).has_lost_power &&
      event.second >= run.reserved_end &&
      (run.events[index].holding_sources >> readout.index & 1) == 0) {
    return;
  }
  const NodeId process = get_process_node(config_, readout);
  FragmentRequest request{event.first, {event.second, 1}, 1};
  request.source_offset = readout.index - process.index;
  // No request of a real filter may wait behind it.
  network_.probe_node({Network::kProbeId, process, FragmentRequest::kType, encode(request)});
}

void Cluster::sample_outages() {
  const bool is_trigger_impaired =
      hardware_ && (!get_process(kTriggerId).is_responsive() || !is_trigger_driving_ ||
                    hardware_->loss_probability + hardware_->late_probability > 0);
  for (SourceId source = 0; source < config_.cluster.readouts; ++source) {
    const NodeId readout{Role::kReadout, source};
    const bool is_missed_by_manager = network_.is_impaired(readout, get_leader());
    const bool is_missed_by_filters = std::ranges::none_of(nodes_, [&](NodeId node) {
      return node.role == Role::kFilter && get_process(node).is_responsive() &&
             !network_.is_impaired(node, get_process_node(config_, readout)) &&
             !network_.is_impaired(node, get_leader());
    });
    checker_.get_recovery().observe_source(
        source, {.duration = kSampleInterval,
                 .is_unreachable = (is_missed_by_manager && is_missed_by_filters) ||
                                   (hardware_ && hardware_->is_front_end_stalled &&
                                    hardware_->is_front_end_stalled(source)),
                 .has_failed_path = is_missed_by_manager || is_missed_by_filters ||
                                    network_.is_impaired(readout, kTriggerId),
                 .is_dead = !get_process(readout).is_responsive(),
                 .is_trigger_impaired = is_trigger_impaired});
  }
  simulator_.schedule(kSampleInterval, [this] { sample_outages(); });
}

void Cluster::submit_command(Command command) {
  command.request_id = ++request_count_;
  simulator_.trace("command: request_id={} kind={} target={}", command.request_id,
                   static_cast<int>(command.kind), format_node_id(command.target));
  pending_requests_.insert(command.request_id);
  send_command(command);
}

void Cluster::send_command(const Command& command) {
  const uint64_t request_id = command.request_id;
  if (!pending_requests_.contains(request_id)) return;
  simulator_.schedule(kCommandRetryInterval, [this, command] { send_command(command); });
  Host& host = *hosts_.at(get_leader());
  if (!host.process.is_responsive()) return;
  const bool needs_refusal = command.is_deletion() && !command.force && !command.receipt;
  const auto handle_result = [this, request_id, needs_refusal](const CommandResult& result) {
    if (result.status == CommandResult::kNotActive) return;
    pending_requests_.erase(request_id);
    simulator_.require(!needs_refusal || result.status == CommandResult::kRefused,
                       "unproven deletion: request_id={} has no receipt", request_id);
    simulator_.require(
        result.status != CommandResult::kCommitted || checker_.has_request(request_id),
        "uncommitted command: request_id={} was confirmed", request_id);
  };
  host.process.post(0ns, [this, &host, command = command, handle_result](Time now) mutable {
    command.unix_time_ns = (kInitialUnixTime + simulator_.get_time()).count();
    host.control->submit_command(command, handle_result, now);
  });
}

}  // namespace talvik::simulation
