// The real RelayTransport and Aggregator on simulated links, below roles that check each message.
#pragma once

#include <map>
#include <memory>

#include "roles/aggregator/aggregator.h"
#include "roles/aggregator/relay_transport.h"

namespace talvik {

class RelayModel {
 public:
  static constexpr uint16_t kFilterCount = 12;
  static constexpr uint16_t kManagerCount = 2;
  static constexpr Duration kHedgeTimeout = 90ms;
  static constexpr Duration kOperationCost = 10us;
  static constexpr NodeId kAggregator{Role::kAggregator, 0};

  struct Packet {
    Time arrival_time;
    MessageType type;
    Bytes body;
  };
  /// One direction of a connection.
  struct Link {
    bool is_held = false;  ///< Its packets wait, as for a paused process or in a partition.
    std::deque<Packet> packets;
    uint64_t connection = 0;
    uint64_t sent_count = 0;  ///< The messages of the roles, on either path.
    uint64_t delivered_count = 0;
  };

  /// Connects all nodes.
  explicit RelayModel(uint64_t seed);
  ~RelayModel();

  /// Replaces the connection between the two nodes, and loses its packets.
  void connect(NodeId first, NodeId second);
  /// Only `first` learns of it, unless `notifies_second`.
  void disconnect(NodeId first, NodeId second, bool notifies_second = true);
  void start_aggregator();
  void send_message(NodeId sender, NodeId receiver, size_t padding_size = 0);
  /// With `has_load`, random filters and `active_manager` exchange 4,000 messages a second.
  void run_for(Duration duration, bool has_load = true);
  /// Runs without load, and expects that every message has then arrived.
  void check_delivery();

  Transport& get_transport(NodeId node);
  /// Returns the managers, then the filters.
  static std::vector<NodeId> list_endpoints();

  Random random;
  std::map<std::pair<NodeId, NodeId>, Link> links;  ///< By sender and receiver.
  std::map<std::pair<Role, Role>, int> packet_counts;
  NodeId active_manager{Role::kManager, 0};
  Duration manager_queue_time{};  ///< Delays every packet to a manager, on either path.
  /// A heartbeat takes up to a third of the timeout.
  Duration max_message_time = kHedgeTimeout * 2 / 3;

 private:
  class Process;

  Time now_ = Time{} + 1s;
  uint64_t connection_count_ = 0;
  std::map<NodeId, std::unique_ptr<Process>> processes_;
};

}  // namespace talvik
