// What the hardware of a simulated farm costs beyond the scenario's links and selection times.
#pragma once

#include "base/types.h"
#include "config/syntax/node_selector.h"

namespace talvik::simulation {

/// [[machines]]: `count` equal machines, which `nodes` fill in consecutive ranges.
struct MachineGroup {
  std::vector<NodeSelector> nodes;
  std::optional<uint16_t> count;  ///< Absent means one for each node.
  uint16_t cores = 2;
  /// The CPU time of a user-space tunnel, for each packet in either direction; 0 means no tunnel.
  Duration tunnel_packet_time{};
  double tunnel_ns_per_byte = 0;
  uint32_t tunnel_queue_packets = 1000;  ///< For each direction and remote machine.
  /// Each machine draws the one-way delay of its link from this range.
  Duration min_delay{};
  Duration max_delay{};
  /// Each machine stalls for the share `max_steal` x u^4 of its time, and draws u from [0, 1) anew
  /// about every `steal_period`. So most machines stall little, and a few much.
  double max_steal = 0;
  Duration steal_period = 10s;
  Duration stall_time = 2ms;  ///< The mean of one stall, which is exponential.
};

/// [[slowdowns]]: the threads of `nodes` run at `speed` times their own, for a part of the run.
struct Slowdown {
  std::vector<NodeSelector> nodes;
  double speed = 1;
  Duration at{};
  Duration length{};  ///< The key is `for`.
};

/// Member names are the keys of a model file. A node outside `machines` has a core for each thread,
/// and each selection slot has another.
struct CostModel {
  Duration wakeup_time = 5us;
  Duration send_time = 6us;     ///< Of one system call, which may carry several messages.
  Duration receive_time = 3us;  ///< Likewise.
  Duration message_time = 2us;  ///< Of the node's own thread, for each sent or received message.
  Duration manager_message_time = 2us;  ///< Replaces `message_time` in a manager.
  Duration manager_event_time = 500ns;  ///< For each assignment of an event.
  double send_ns_per_byte = 0.3;
  double receive_ns_per_byte = 0.3;  ///< With the checksum.
  double source_ns_per_byte = 0.3;
  double cpu_factor = 1;  ///< Multiplies all of the above.

  Duration slot_overhead = 10us;  ///< Of one event: the hand-over to a worker and back.
  double selection_ns_per_byte = 0.1;

  Duration network_delay = 25us;   ///< One way, without queues.
  Duration commit_time = 3ms;      ///< The mean of one operation of the outcome log.
  double commit_ns_per_byte = 20;  ///< Of an entry. The log writes one at a time.
  Duration sync_time = 1500us;     ///< The mean of one sync.
  double disk_bytes_per_second = 1e9;

  uint64_t io_thread_inbox_size = 128 << 10;  ///< As in src/transport/io_thread.cpp.
  /// Poisson triggers at `trigger.rate` come from hardware, not from the generator.
  bool trigger_hardware = false;
  std::vector<MachineGroup> machines;
  std::vector<Slowdown> slowdowns;

  Duration get_message_time(Role role) const {
    return role == Role::kManager ? manager_message_time : message_time;
  }
};

/// Reads the model file at `path`, or only `overrides` ("KEY=VALUE") if `path` is empty. Throws
/// InputError.
CostModel load_cost_model(const std::string& path, const std::vector<std::string>& overrides);

inline Duration get_byte_time(size_t byte_count, double ns_per_byte) {
  return Duration(static_cast<int64_t>(static_cast<double>(byte_count) * ns_per_byte));
}

}  // namespace talvik::simulation
