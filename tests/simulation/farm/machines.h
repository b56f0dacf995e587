// The machines that several nodes share, or whose packets pass through a tunnel.
#pragma once

#include <list>

#include "config/config.h"
#include "simulation/core_pool.h"
#include "simulation/farm/cost_model.h"

namespace talvik::simulation {

class Machine {
 public:
  Machine(Simulator& simulator, const MachineGroup& group, size_t index, uint64_t seed);

  const MachineGroup& get_group() const { return group_; }
  CorePool& get_cores() { return cores_; }
  Duration get_delay() const { return delay_; }
  bool has_tunnel() const { return group_.tunnel_packet_time > 0ns; }
  Duration get_tunnel_time() const { return tunnel_time_; }

  struct TunnelPacket {
    const Machine* remote = nullptr;  ///< Null for a node outside all machines.
    bool is_outbound = false;
    bool is_continuation = false;  ///< See Packet::is_continuation.
    uint32_t size = 0;
  };
  /// The tunnel is one thread, which serves a queue for each direction and remote machine in turn.
  /// Calls `forward` when it takes `packet`, possibly inside the call. Returns false instead if the
  /// queue is full.
  bool enter_tunnel(const TunnelPacket& packet, Simulator::Task forward);

 private:
  using PacketQueue = std::list<std::pair<Duration, Simulator::Task>>;

  void draw_steal();
  void schedule_stall(Duration delay);
  Duration draw_exponential(Duration mean);
  void occupy_tunnel(Duration duration);
  void schedule_tunnel();

  Simulator& simulator_;
  const MachineGroup& group_;
  size_t index_;
  Duration delay_;
  CorePool cores_;
  std::vector<PacketQueue> queues_;
  std::deque<size_t> pending_queue_indices_;
  Duration tunnel_idle_time_{};
  Duration tunnel_time_{};
  Random random_;  // Its own, so that two builds meet the same stalls.
  double steal_ = 0;
};

class MachineSet {
 public:
  /// `costs` must outlive it. Throws InputError if two groups name the same node.
  MachineSet(Simulator& simulator, const Config& config, const CostModel& costs);

  /// Returns null for a node that no group names.
  Machine* find_machine(NodeId node) const;
  std::deque<Machine>& get_machines() { return machines_; }

 private:
  std::deque<Machine> machines_;
  std::map<NodeId, Machine*> node_machines_;
};

}  // namespace talvik::simulation
