#include "simulation/farm/farm.h"

#include <nlohmann/json.hpp>

#include "config/load.h"
#include "format/time_accounting.h"
#include "simulation/farm/latency_report.h"
#include "simulation/farm/timed_faults.h"
#include "simulation/trace.h"

namespace talvik::simulation {
namespace {

using nlohmann::ordered_json;

constexpr Duration kControlCoalescingInterval = 1ms;  // As in src/node/run_node.cpp.
constexpr Duration kStartTimeout = 30s;
constexpr Duration kDrainTimeout = 60s;
constexpr Duration kPollInterval = 50ms;

Duration get_coalescing_interval(const Config& config, Role role) {
  if (role == Role::kReadout) return config.readout.coalescing_interval;
  if (role == Role::kFilter) return config.filter.coalescing_interval;
  return role == Role::kStorage ? 0ns : kControlCoalescingInterval;
}

}  // namespace

Config load_farm_config(const std::string& path, std::vector<std::string> overrides) {
  overrides.emplace_back(kSeparateAddresses);
  Config config = load_config(path, overrides);
  const BuiltinSelectionConfig& selection = config.scenario.selection;
  if (!config.selection.plugin.empty() || !config.fragments.plugin.empty() || config.playback ||
      !selection.overrides.empty() || !config.scenario.fragments.overrides.empty() ||
      !config.scenario.network.cross_traffic.empty() ||
      selection.throw_fraction + selection.crash_fraction + selection.hang_fraction > 0) {
    throw InputError(path +
                     ": the simulator has no model of plug-ins, playback, timed overrides, "
                     "cross traffic or failing selections");
  }
  return config;
}

Farm::Farm(Config config, const FarmOptions& options)
    : config_(std::move(config)),
      options_(options),
      simulator_(config_.scenario.seed, false),
      timeline_(config_.trigger.first_event),
      machines_(simulator_, config_, options_.costs),
      context_{simulator_, config_, options_.costs, timeline_, machines_},
      network_(simulator_, config_, options_.costs, machines_),
      log_(simulator_, options_.costs.commit_time) {
  network_.on_send = std::bind_front(&Farm::observe_message, this);
  if (options_.costs.trigger_hardware) {
    hardware_ =
        std::make_unique<TriggerHardware>(simulator_, HardwareSettings{}, config_.trigger.rate);
  }
  log_.write_ns_per_byte = options_.costs.commit_ns_per_byte;
  log_.carry_message = std::bind_front(&LogConnections::carry_message, &log_connections_);
  log_.on_request = [](const LogWrite&) {};
  log_.on_commit = std::bind_front(&Farm::observe_commit, this);
  log_.choose_fault = [](uint16_t, const LogWrite*) { return LogModel::Fault::kNone; };
  for (const auto& [id, node] : config_.nodes) {
    if (id.role == Role::kEtcd) continue;
    if (get_process_node(config_, id) != id)
      throw InputError("the farm simulator requires sources_per_process = 1");
    Host& host = *(hosts_[id] = std::make_unique<Host>(simulator_, id, 0ns));
    Machine* machine = machines_.find_machine(id);
    host.process.set_loop_model(
        {.wakeup_time = options_.costs.wakeup_time,
         .coalescing_interval = get_coalescing_interval(config_, id.role),
         .time_factor = options_.costs.cpu_factor / config_.scenario.nodes.at(id).speed,
         .cores = machine != nullptr ? &machine->get_cores() : nullptr,
         .flush_output = [this, &host] { end_batch(host.process); }});
    host.transport = &network_.add_process(host.process);
  }
  for (const auto& [id, host] : hosts_) start_node(id);
}

ClusterStatus Farm::get_status() const {
  const Host& host = *hosts_.at(get_leader());
  if (!host.process.is_responsive()) return {};
  return host.control->get_cluster_status(host.process.get_local_time());
}

void Farm::start_node(NodeId node) {
  Host& host = *hosts_.at(node);
  Process& process = host.process;
  if (process.is_running()) return;
  host.start_node({.simulator = simulator_,
                   .config = config_,
                   .log = log_,
                   .create_source = [&] { return create_farm_source(context_, process); },
                   .create_selection = [&] { return create_farm_selection(context_, process); },
                   .create_disk_queue =
                       [this, &host, node] {
                         return create_farm_disk_queue(context_, host.process,
                                                       host.disk.get_file_system(),
                                                       disk_timings_[node]);
                       },
                   .hardware = hardware_.get()});
  network_.handle_start(node);
}

void Farm::stop_node(NodeId node) {
  Host& host = *hosts_.at(node);
  host.process.stop();
  host.disk_queue.reset();
  host.buffer = {};  // A stop stands for the loss of the machine.
  network_.handle_stop(node);
}

void Farm::end_batch(const Process& process) {
  network_.flush_output(process.get_id());
  Duration& max_time = max_batch_times_[static_cast<size_t>(process.get_id().role)];
  max_time = std::max(max_time, process.get_work_end_time() - simulator_.get_time());
}

void Farm::observe_message(Process& sender, NodeId receiver, MessageType type, ByteView body) {
  const Duration time = sender.get_work_end_time();
  message_counts_.count_message(sender.get_id(), receiver, type, body);
  if (type == TriggerStatus::kType) {
    // Each status gives an upper bound of the origin.
    const TriggerStatus status = decode<TriggerStatus>(body).value();
    if (status.run_time)
      timeline_.run_origin = std::min(timeline_.run_origin, time - *status.run_time);
  } else if (type == Assignment::kType) {
    const EventRange events = decode<Assignment>(body).value().events;
    sender.consume_cpu(options_.costs.manager_event_time * events.count);
    ++assignment_count_;
    assigned_event_count_ += events.count;
    for (EventNumber event = events.first; event < events.get_end(); ++event) {
      EventTimes& times = timeline_.get_event(event);
      if (times.assignment_count++ == 0) times.assignment_time = time;
    }
  }
  const Duration run_time = time - timeline_.run_origin;
  if (run_time >= options_.trace_start_time && run_time < options_.trace_end_time) {
    fmt::print("{:.6f} {}\n", to_seconds(run_time),
               describe_message({sender.get_id(), receiver, type, {body.begin(), body.end()}}));
  }
}

void Farm::observe_commit(const LogWrite& write) {
  if (write.next.epoch > write.expected.epoch && timeline_.run_origin != Duration::max()) {
    failovers_.push_back(fmt::format("{:.3f}s {}",
                                     to_seconds(simulator_.get_time() - timeline_.run_origin),
                                     write.expected.resigned ? "resignation" : "takeover"));
  }
  if (write.entry.empty()) return;
  ledger_bytes_ += write.entry.size();
  const LedgerEntry entry = decode<LedgerEntry>(write.entry).value();
  for (const LedgerRecord& record : entry.records) {
    for_each_outcome(record, std::bind_front(&Farm::observe_outcome, this));
    if (const auto* block = std::get_if<LuminosityBlock>(&record)) {
      trigger_totals_.extend(block->interval);
    } else if (const auto* change = std::get_if<RunStateChange>(&record)) {
      has_stopped_ = change->state == RunState::kStopped;
    } else if (const auto* source_change = std::get_if<SourceChange>(&record)) {
      source_down_count_ += source_change->kind == SourceChange::kDown ? 1 : 0;
    }
  }
}

void Farm::observe_outcome(const BlockOutcome& outcome) {
  // The ledger's commit time is that of the log's answer.
  const Duration time = simulator_.get_time() + options_.costs.commit_time / 2;
  for (uint32_t index = 0; index < outcome.event_count; ++index) {
    EventTimes& times = timeline_.get_event(outcome.first_event + index);
    times.commit_time = time;
    late_count_ += time - timeline_.run_origin - times.trigger_time > kMaxLatency ? 1 : 0;
  }
  for (const KeptEvent& kept : outcome.kept) {
    EventTimes& times = timeline_.get_event(outcome.first_event + kept.index);
    times.is_incomplete = (kept.flags & kEventIncomplete) != 0;
    times.is_accepted = !times.is_incomplete;
  }
}

void Farm::submit_command(const Command& command) {
  Host& leader = *hosts_.at(get_leader());
  leader.process.post(0ns, [this, &leader, command](Time now) {
    const auto check_result = [this](const CommandResult& result) {
      simulator_.require(result.status == CommandResult::kCommitted, "command: {}", result.message);
    };
    leader.control->submit_command(command, check_result, now);
  });
}

void Farm::start_run() {
  const bool is_ready =
      simulator_.run_until([this] { return get_status().ready; }, kStartTimeout, kPollInterval);
  simulator_.require(is_ready, "no progress: the cluster is not ready");
  submit_command({.duration = config_.scenario.run_duration});
  const bool has_started = simulator_.run_until(
      [this] { return timeline_.run_origin != Duration::max(); }, kStartTimeout);
  simulator_.require(has_started, "no progress: the run does not start");
}

ordered_json Farm::take_run() {
  start_run();
  message_counts_ = {};
  start_busy_times_ = list_busy_times();
  max_batch_times_ = {};
  schedule_faults(*this, options_.costs.slowdowns);
  const Duration duration = config_.scenario.run_duration;
  const double max_late_count =
      2 * kMaxLateFraction * get_sustained_rate(config_.scenario.generator) * to_seconds(duration);
  const bool is_cut_short = simulator_.run_until(
      [&] { return options_.stops_when_late && static_cast<double>(late_count_) > max_late_count; },
      duration, kPollInterval);
  const Duration elapsed_time = simulator_.get_time() - timeline_.run_origin;
  const ordered_json resources = measure_resources(elapsed_time);
  if (!is_cut_short) {
    simulator_.run_until([this] { return has_stopped_; }, kDrainTimeout, kPollInterval);
  }
  if (simulator_.has_failed()) throw std::runtime_error(simulator_.get_failure());

  ordered_json report{{"rate_hz", config_.trigger.rate},
                      {"duration_s", to_seconds(std::min(duration, elapsed_time))},
                      {"has_stopped", has_stopped_},
                      {"failovers", failovers_.size()},
                      {"failover_times", failovers_},
                      {"sources_declared_down", source_down_count_},
                      {"vetoed", trigger_totals_.vetoed_count}};
  const Duration dead_time = sum_dead_times(trigger_totals_.dead_times);
  report["dead_time_by_cause"] = group_dead_times(trigger_totals_.dead_times, format_busy_cause);
  report["dead_time_by_reason"] =
      group_dead_times(trigger_totals_.dead_times, &BusyCause::get_reason_name);
  report["dead_time_fraction"] = to_seconds(dead_time) / to_seconds(duration);
  report.update(summarize_latencies(timeline_, elapsed_time));
  report.update(resources);
  report["missed"] = find_missed_limits(report);
  return report;
}

Farm::BusyTimes Farm::list_busy_times() {
  BusyTimes times;
  for (const auto& [id, host] : hosts_) {
    times.emplace_back("max_cores", get_role_name(id.role), host->process.get_cpu_time());
    if (id.role == Role::kManager) {
      times.emplace_back("max_cores", "manager_io_thread", network_.get_io_thread_time(id));
    }
  }
  for (Machine& machine : machines_.get_machines()) {
    const std::string_view name = get_role_name(machine.get_group().nodes.front().role);
    times.emplace_back("max_machine_load", name, machine.get_cores().get_busy_time());
    if (machine.has_tunnel())
      times.emplace_back("max_tunnel_load", name, machine.get_tunnel_time());
  }
  return times;
}

ordered_json Farm::measure_resources(Duration duration) {
  const double seconds = to_seconds(duration);
  const auto slot_count = static_cast<double>(count_farm_slots(config_));
  const auto [link_name, link_time] = network_.get_fabric().find_busiest_link();
  ordered_json report{
      {"mean_block_events", static_cast<double>(assigned_event_count_) /
                                static_cast<double>(std::max<uint64_t>(assignment_count_, 1))},
      {"slot_utilization", to_seconds(timeline_.slot_time) / seconds / slot_count},
      {"link_drops", network_.get_fabric().get_drop_count()},
      {"datagram_path_resets", network_.get_path_reset_count()},
      {"busiest_link", {{link_name, to_seconds(link_time) / seconds}}},
      {"ledger_bytes_per_s", static_cast<double>(ledger_bytes_) / seconds}};
  const BusyTimes times = list_busy_times();
  for (size_t index = 0; index < times.size(); ++index) {
    const auto& [member, name, time] = times[index];
    const double load = to_seconds(time - std::get<Duration>(start_busy_times_[index])) / seconds;
    ordered_json& max_load = report[member][name];
    if (max_load.is_null() || max_load < load) max_load = load;
  }
  for (size_t role = 0; role < kRoleCount; ++role) {
    if (max_batch_times_[role] == 0ns) continue;
    report["max_batch_ms"][std::string(get_role_name(static_cast<Role>(role)))] =
        1e3 * to_seconds(max_batch_times_[role]);
  }
  report.update(message_counts_.summarize_rates(duration));
  return report;
}

}  // namespace talvik::simulation
