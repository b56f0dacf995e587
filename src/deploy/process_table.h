#pragma once

#include <atomic>
#include <map>

#include "base/node_id.h"
#include "deploy/child_process.h"
#include "deploy/watchdog.h"

namespace talvik {

struct NodeExit {
  NodeId node;
  int wait_status = 0;
};

/// Owns one process group per node: the node and its children. No member of a group outlives this
/// object, or both this process and its Watchdog. It reaps every child of this process. Use it on
/// the main thread.
class ProcessTable {
 public:
  ProcessTable(const std::vector<NodeId>& nodes, const WatchdogOptions& watchdog,
               const std::optional<ProcessHandover>& adopted);
  ~ProcessTable();

  /// Does nothing if the table has `node`. Do not call it concurrently with get_process_ids.
  void add_node(NodeId node);
  /// Requires `!has_processes(node)`. A readout gets the buffer of its previous process.
  void start(NodeId node, SpawnOptions options);
  /// Frees the buffer of a readout that has no processes, as the loss of its machine does.
  void discard_buffer(NodeId node) { entries_.at(node).buffer_file = FileDescriptor(); }
  /// Sends SIGKILL to the group of `node`. `reap` does not report the exit.
  void kill_node(NodeId node);
  void signal_node(NodeId node, int signal_number);
  /// Sends SIGTERM to every node, then SIGKILL after `timeout`, reaps all processes, and frees the
  /// readouts' buffers.
  void stop_all(Duration timeout);
  /// Returns the nodes that have ended by themselves since the last call.
  std::vector<NodeExit> reap();

  /// True from `start` until the node ends or is sent SIGKILL.
  bool is_running(NodeId node) const {
    return entries_.contains(node) && entries_.at(node).running;
  }
  /// True until every member of the group of `node` has been reaped.
  bool has_processes(NodeId node) const { return entries_.at(node).process_id != 0; }
  pid_t get_process_id(NodeId node) const { return entries_.at(node).process_id; }
  /// Returns the readout processes, running or not, whose buffer a run needed at their last status.
  std::vector<NodeId> list_flagged_buffers() const;
  void clear_buffer_flag(NodeId node);
  /// See open_run_lock.
  const FileLock& get_run_lock() const { return watchdog_.get_run_lock(); }
  /// Returns the process id of each started node. Thread-safe.
  std::vector<std::pair<NodeId, pid_t>> get_process_ids() const;
  /// Returns `std::nullopt` while the processes of an ended node have yet to be reaped.
  std::optional<ProcessHandover> create_handover() const;
  /// The user and system time of the reaped processes, indexed by Role.
  const std::array<double, kRoleCount>& get_cpu_seconds() const { return cpu_seconds_; }

 private:
  struct Entry {
    std::atomic<pid_t> process_id = 0;  // Also the id of the group.
    bool running = false;
    FileDescriptor buffer_file;  // Of a readout.
  };

  void release_empty_groups();
  void wait_for_exits(Duration timeout);

  Watchdog watchdog_;
  std::map<NodeId, Entry> entries_;
  std::map<pid_t, NodeId> group_owners_;
  std::vector<pid_t> leaderless_groups_;
  std::array<double, kRoleCount> cpu_seconds_{};
};

}  // namespace talvik
