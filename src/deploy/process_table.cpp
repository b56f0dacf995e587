#include "deploy/process_table.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/buffer_flag.h"
#include "base/shared_memory.h"

namespace talvik {
namespace {

/// Bounds the wait for a process in uninterruptible sleep.
constexpr Duration kKillTimeout = 60s;

/// Managers end first, so that they record no failure of the others, and dialers end before
/// listeners, so that they do not redial.
constexpr std::array kStopOrder = {Role::kManager, Role::kFilter,  Role::kReadout,
                                   Role::kTrigger, Role::kStorage, Role::kEtcd};

double get_seconds(const timeval& time) {
  return to_seconds(std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec));
}

/// Returns the id of an ended child without reaping it, or 0.
pid_t find_ended_child() {
  siginfo_t information{};
  waitid(P_ALL, 0, &information, WEXITED | WNOHANG | WNOWAIT);
  return information.si_pid;
}

}  // namespace

ProcessTable::ProcessTable(const std::vector<NodeId>& nodes, const WatchdogOptions& watchdog,
                           const std::optional<ProcessHandover>& adopted)
    : watchdog_(watchdog, adopted) {
  // The children of an ended node become children of this process, which can then wait for them.
  check_system_call(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0, "prctl(PR_SET_CHILD_SUBREAPER)");
  for (const NodeId node : nodes) add_node(node);
  if (!adopted) return;
  for (const auto& [node, process_id, buffer_descriptor] : adopted->entries) {
    Entry& entry = entries_[node];
    entry.process_id = process_id;
    entry.running = process_id != 0;
    entry.buffer_file = FileDescriptor(buffer_descriptor);
    if (entry.running) group_owners_[process_id] = node;
  }
}

std::optional<ProcessHandover> ProcessTable::create_handover() const {
  ProcessHandover handover = watchdog_.create_handover();
  for (const auto& [node, entry] : entries_) {
    if (entry.running != has_processes(node)) return std::nullopt;
    handover.entries.push_back({node, entry.process_id, entry.buffer_file.get()});
  }
  return handover;
}

void ProcessTable::add_node(NodeId node) { entries_.try_emplace(node); }

ProcessTable::~ProcessTable() { stop_all({}); }

void ProcessTable::start(NodeId node, SpawnOptions options) {
  options.owner_pipe = watchdog_.get_owner_pipe();
  Entry& entry = entries_.at(node);
  if (node.role == Role::kReadout && !entry.buffer_file) entry.buffer_file = create_buffer_file();
  options.inherited_descriptor = entry.buffer_file.get();
  entry.process_id = spawn_talvik(options);
  entry.running = true;
  group_owners_[entry.process_id] = node;
}

void ProcessTable::kill_node(NodeId node) {
  signal_node(node, SIGKILL);
  entries_.at(node).running = false;
}

void ProcessTable::signal_node(NodeId node, int signal_number) {
  if (has_processes(node)) kill(-entries_.at(node).process_id, signal_number);
}

void ProcessTable::stop_all(Duration timeout) {
  for (const Role role : kStopOrder) {
    for (auto& [node, entry] : entries_) {
      if (node.role != role || !std::exchange(entry.running, false)) continue;
      kill(entry.process_id, SIGTERM);
      signal_node(node, SIGCONT);
    }
  }
  wait_for_exits(timeout);
  for (const auto& [group, node] : group_owners_) kill_node(node);
  wait_for_exits(kKillTimeout);
  for (const auto& [node, entry] : entries_) discard_buffer(node);
}

std::vector<NodeExit> ProcessTable::reap() {
  std::vector<NodeExit> exits;
  while (const pid_t process_id = find_ended_child()) {
    const auto owner = group_owners_.find(getpgid(process_id));
    const bool is_leader = owner != group_owners_.end() && owner->first == process_id;
    // The unreaped leader keeps the id of the group from being reused.
    if (is_leader) kill(-process_id, SIGKILL);
    int wait_status = 0;
    rusage usage{};
    wait4(process_id, &wait_status, 0, &usage);
    watchdog_.handle_exit(process_id);
    if (owner == group_owners_.end()) continue;
    const NodeId node = owner->second;
    cpu_seconds_[static_cast<size_t>(node.role)] +=
        get_seconds(usage.ru_utime) + get_seconds(usage.ru_stime);
    if (!is_leader) continue;
    leaderless_groups_.push_back(process_id);
    if (std::exchange(entries_.at(node).running, false)) exits.push_back({node, wait_status});
  }
  release_empty_groups();
  watchdog_.restart_if_ended();
  return exits;
}

std::vector<std::pair<NodeId, pid_t>> ProcessTable::get_process_ids() const {
  std::vector<std::pair<NodeId, pid_t>> process_ids;
  for (const auto& [node, entry] : entries_) {
    if (const pid_t process_id = entry.process_id) process_ids.emplace_back(node, process_id);
  }
  return process_ids;
}

std::vector<NodeId> ProcessTable::list_flagged_buffers() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, entry] : entries_) {
    if (entry.buffer_file && read_buffer_flag(entry.buffer_file.get())) nodes.push_back(node);
  }
  return nodes;
}

void ProcessTable::clear_buffer_flag(NodeId node) {
  write_buffer_flag(entries_.at(node).buffer_file.get(), false);
}

void ProcessTable::release_empty_groups() {
  std::erase_if(leaderless_groups_, [this](pid_t group) {
    if (kill(-group, 0) == 0) return false;
    entries_.at(group_owners_.extract(group).mapped()).process_id = 0;
    return true;
  });
}

void ProcessTable::wait_for_exits(Duration timeout) {
  const Time deadline = get_monotonic_time() + timeout;
  for (reap(); !group_owners_.empty() && get_monotonic_time() < deadline; reap()) {
    std::this_thread::sleep_for(2ms);
  }
}

}  // namespace talvik
