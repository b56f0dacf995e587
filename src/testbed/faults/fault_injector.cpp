#include "testbed/faults/fault_injector.h"

#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "deploy/status_text.h"
#include "service/control/client.h"
#include "service/control/cluster_monitor.h"

namespace talvik {
namespace {

/// An old disk is a copy from this time at the latest, while there is little data to copy.
constexpr Duration kLatestImageTime = 1s;
constexpr Duration kCommandTimeout = 10s;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kLookupRetryInterval = 20ms;

template <class Future>
bool is_ready(const Future& future) {
  return future.wait_for(0s) == std::future_status::ready;
}

template <class Value>
Time get_first_time(const std::multimap<Time, Value>& schedule) {
  return schedule.empty() ? kNever : schedule.begin()->first;
}

std::vector<std::string> format_node_ids(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), format_node_id);
  return names;
}

}  // namespace

FaultInjector::FaultInjector(const Config& config, const std::filesystem::path& data_directory,
                             LocalCluster& cluster, Testbed& testbed, Console& console)
    : config_(config),
      cluster_(cluster),
      testbed_(testbed),
      console_(console),
      disk_images_(config, data_directory / "talvik-disk-images") {}

void FaultInjector::begin_run(RunNumber run, Time start_time) {
  run_ = run;
  start_time_ = start_time;
  for (const FaultConfig& fault : expand_faults(config_, run)) {
    scheduled_faults_.emplace(start_time + fault.at, fault);
    if (fault.disk != DiskState::kOld) continue;
    image_time_ = std::min(image_time_, start_time + std::min(fault.at / 2, kLatestImageTime));
    for (const NodeId node : select_nodes(config_, fault.target)) imaged_nodes_.insert(node);
  }
  testbed_.begin_run();
}

Time FaultInjector::advance(Time now) {
  if (image_time_ <= now) {
    capture_disk_images();
    now = get_monotonic_time();
  }
  while (get_first_time(scheduled_faults_) <= now) {
    start_fault(scheduled_faults_.extract(scheduled_faults_.begin()).mapped(), now);
  }
  poll_background_work(now);
  while (get_first_time(scheduled_ends_) <= now) {
    end_fault(records_[scheduled_ends_.extract(scheduled_ends_.begin()).mapped()], now);
  }
  return std::min({image_time_, get_first_time(scheduled_faults_), get_first_time(scheduled_ends_),
                   lookups_.empty() ? kNever : now + kPollInterval});
}

void FaultInjector::end_run(Time now) {
  for (const auto& [time, index] : std::exchange(scheduled_ends_, {})) {
    end_fault(records_[index], now);
  }
  testbed_.end_run();
  scheduled_faults_.clear();
  lookups_.clear();
  imaged_nodes_.clear();
  image_time_ = kNever;
}

nlohmann::json FaultInjector::format_records() const {
  nlohmann::json faults = nlohmann::json::array();
  for (const Record& record : records_) {
    const Duration length = record.end_time.value_or(record.start_time) - record.start_time;
    nlohmann::json& fault = faults.emplace_back();
    fault = {{"run", record.run},
             {"action", get_action_name(record.fault.action)},
             {"target", format_node_selector(record.fault.target)},
             {"nodes", format_node_ids(record.targets.nodes)},
             {"scheduled_s", to_seconds(record.fault.at)},
             {"start_s", to_seconds(record.start_time)},
             {"end_s", to_seconds(record.start_time + length)},
             {"start_unix_s", to_seconds(record.start_unix_time)},
             {"end_unix_s", to_seconds(record.start_unix_time + length)}};
    if (record.fault.action <= FaultAction::kRestart)
      fault["keeps_data"] = record.fault.disk == DiskState::kIntact;
    if (!record.targets.peers.empty()) fault["peers"] = format_node_ids(record.targets.peers);
  }
  return faults;
}

void FaultInjector::capture_disk_images() {
  image_time_ = kNever;
  for (const NodeId node : imaged_nodes_) {
    disk_images_.capture_image(node, cluster_.get_processes());
    if (pause_counts_[node] == 0) cluster_.get_processes().signal_node(node, SIGCONT);
  }
}

void FaultInjector::start_fault(const FaultConfig& fault, Time now) {
  if (needs_cluster_state(fault)) {
    lookups_.push_back(
        {fault, std::async(std::launch::async, resolve_fault_targets, std::cref(config_), fault)});
  } else {
    begin_fault(fault, resolve_fault_targets(config_, fault).value(), now);
  }
}

void FaultInjector::poll_background_work(Time now) {
  std::erase_if(lookups_, [&](Lookup& lookup) {
    if (!is_ready(lookup.targets)) return false;
    if (std::optional<FaultTargets> targets = lookup.targets.get()) {
      begin_fault(lookup.fault, std::move(*targets), now);
    } else {
      scheduled_faults_.emplace(now + kLookupRetryInterval, lookup.fault);
    }
    return true;
  });
  for (; !commands_.empty() && is_ready(commands_.front()); commands_.pop_front()) {
    const CommandResult& result = commands_.front().get();
    if (result.status != CommandResult::kCommitted) {
      console_.print_message("a drain fault was not committed: " + result.message);
    }
  }
}

void FaultInjector::begin_fault(const FaultConfig& fault, FaultTargets targets, Time now) {
  Record& record = records_.emplace_back(
      Record{run_, fault, std::move(targets), now - start_time_, get_unix_time()});
  if (is_testbed_action(fault.action)) {
    record.testbed_handle = testbed_.begin_fault(fault, record.targets.nodes, record.targets.peers);
  }
  for (const NodeId node : record.targets.nodes) begin_node_fault(fault, node);
  const bool is_instant = fault.action == FaultAction::kRestart ||
                          fault.action == FaultAction::kTerminate ||
                          fault.action == FaultAction::kJoin;
  const Time default_end_time = is_instant ? now : kNever;
  scheduled_ends_.emplace(fault.length ? now + *fault.length : default_end_time,
                          records_.size() - 1);
  console_.print_message(fmt::format("fault at {:.3f} s: {} {}", to_seconds(record.start_time),
                                     get_action_name(fault.action),
                                     format_node_list(record.targets.nodes)));
}

void FaultInjector::end_fault(Record& record, Time now) {
  record.end_time = now - start_time_;
  if (is_testbed_action(record.fault.action)) {
    testbed_.end_fault(record.testbed_handle);
  }
  for (const NodeId node : record.targets.nodes) end_node_fault(record.fault, node);
}

void FaultInjector::begin_node_fault(const FaultConfig& fault, NodeId node) {
  switch (fault.action) {
    case FaultAction::kKill:
    case FaultAction::kRestart:
      ++down_counts_[node];
      if (fault.disk != DiskState::kIntact) next_disks_[node] = fault.disk;
      return cluster_.kill_node(node);
    case FaultAction::kTerminate:
      return cluster_.get_processes().signal_node(node, SIGTERM);
    case FaultAction::kPause:
      ++pause_counts_[node];
      return cluster_.get_processes().signal_node(node, SIGSTOP);
    case FaultAction::kDrain:
      return submit_command(Command::kDrain, node);
    case FaultAction::kJoin:
      if (node.role == Role::kFilter && cluster_.get_processes().is_running(node)) {
        submit_command(Command::kUndrain, node);
      }
      return start_node(node);
    default:
      return;  // The testbed or the synthetic source performs it.
  }
}

void FaultInjector::end_node_fault(const FaultConfig& fault, NodeId node) {
  switch (fault.action) {
    case FaultAction::kKill:
    case FaultAction::kRestart:
      if (--down_counts_[node] == 0) start_node(node);
      return;
    case FaultAction::kPause:
      if (--pause_counts_[node] == 0) cluster_.get_processes().signal_node(node, SIGCONT);
      return;
    case FaultAction::kDrain:
      return submit_command(Command::kUndrain, node);
    default:
      return;
  }
}

void FaultInjector::start_node(NodeId node) {
  cluster_.request_start(node, [this, node] {
    const auto disk = next_disks_.extract(node);
    if (disk) disk_images_.replace_disk(node, disk.mapped());
    if (disk && node.role == Role::kReadout) cluster_.get_processes().discard_buffer(node);
  });
}

void FaultInjector::submit_command(Command::Kind kind, NodeId node) {
  const Command command{.kind = kind, .target = node, .user = "launcher", .comment = "fault"};
  std::shared_future<CommandResult> previous;
  if (!commands_.empty()) previous = commands_.back();
  commands_.emplace_back(std::async(std::launch::async, [&config = config_, command, previous] {
    // After one timeout the rest is dropped, so that the launcher's exit is not delayed further.
    if (previous.valid() && previous.get().status == CommandResult::kNotActive)
      return previous.get();
    return ControlClient(config).submit_command(command, kCommandTimeout);
  }));
}

}  // namespace talvik
