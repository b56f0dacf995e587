// The Transport of each node of a farm, over the fabric and at the CPU costs of the model.
#pragma once

#include "simulation/farm/cost_model.h"
#include "simulation/farm/fabric.h"
#include "simulation/process.h"

namespace talvik::simulation {

class FarmNetwork {
 public:
  FarmNetwork(Simulator& simulator, const Config& config, const CostModel& costs,
              const MachineSet& machines);
  ~FarmNetwork();

  /// Sees each message that a node sends on a connection.
  std::function<void(Process& sender, NodeId receiver, MessageType type, ByteView body)> on_send;

  Fabric& get_fabric() { return fabric_; }
  /// Returns the transport of `process`, which must outlive the simulation. Add the processes of a
  /// role in the order of their indices.
  Transport& add_process(Process& process);
  /// Writes the messages that `node` has queued, with one system call for each peer.
  void flush_output(NodeId node);
  /// The CPU time of the busiest I/O thread of `node`.
  Duration get_io_thread_time(NodeId node);
  /// How often filters have given up a datagram path. Real ones then use TCP, and test the path.
  uint64_t get_path_reset_count() const { return path_reset_count_; }
  /// Connects a process that has just started to its running peers.
  void handle_start(NodeId node);
  /// Closes the connections of a stopped process.
  void handle_stop(NodeId node);
  /// Adds `delay` to all that `readout` sends to filters, at full throughput.
  void add_response_delay(NodeId readout, Duration delay);

 private:
  class Port;
  class Channel;
  class Datagram;

  Port& get_port(NodeId node);
  void connect_ports(Port& first, Port& second);
  Bytes acquire_buffer();
  Datagram& acquire_datagram();

  Simulator& simulator_;
  CostModel costs_;
  Duration min_retransmission_timeout_;
  uint32_t mtu_;
  uint16_t manager_io_thread_count_;
  Fabric fabric_;
  uint64_t path_reset_count_ = 0;
  std::vector<std::unique_ptr<Port>> ports_;
  std::array<std::vector<Port*>, kRoleCount> role_ports_;
  std::vector<std::unique_ptr<Channel>> channels_;  // Closed ones too: packets refer to them.
  std::vector<Bytes> free_buffers_;
  std::vector<std::unique_ptr<Datagram>> datagrams_;
  std::vector<Datagram*> free_datagrams_;
};

}  // namespace talvik::simulation
