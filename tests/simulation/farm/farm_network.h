// The Transport of each node of a farm, over the fabric and at the CPU costs of the model.
#pragma once

#include "simulation/farm/cost_model.h"
#include "simulation/farm/fabric.h"
#include "simulation/process.h"

namespace talvik::simulation {

class FarmNetwork {
 public:
  FarmNetwork(Simulator& simulator, const Config& config, const CostModel& costs);
  ~FarmNetwork();

  /// Sees each message that a node sends on a connection.
  std::function<void(const Process& sender, NodeId receiver, MessageType type, ByteView body)>
      on_send;

  Fabric& get_fabric() { return fabric_; }
  /// Returns the transport of `process`, which must outlive the simulation.
  Transport& add_process(Process& process);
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

  void connect_ports(Port& first, Port& second);
  Bytes acquire_buffer();
  Datagram& acquire_datagram();

  Simulator& simulator_;
  CostModel costs_;
  Duration min_retransmission_timeout_;
  uint32_t mtu_;
  Fabric fabric_;
  std::map<NodeId, std::unique_ptr<Port>> ports_;
  std::vector<std::unique_ptr<Channel>> channels_;  // Closed ones too: packets refer to them.
  std::vector<Bytes> free_buffers_;
  std::vector<std::unique_ptr<Datagram>> datagrams_;
  std::vector<Datagram*> free_datagrams_;
};

}  // namespace talvik::simulation
