// Connections and datagrams with the guarantees of Transport and no more.
#pragma once

#include <deque>

#include "simulation/process.h"
#include "wire/message_types.h"

namespace talvik::simulation {

struct Message {
  NodeId sender;
  NodeId receiver;
  MessageType type{};
  Bytes body;
  Bytes payload;

  /// Returns the decoded body if it is a `Body`.
  template <class Body>
  std::optional<Body> decode_as() const {
    return type == Body::kType ? decode<Body>(body) : std::nullopt;
  }
};

class Network {
 public:
  /// The sender of probes. The indices of all real nodes are lower.
  static constexpr NodeId kProbeId{Role::kFilter, 7};

  /// Each message takes up to `max_delay`.
  Network(Simulator& simulator, Duration max_delay);
  ~Network();

  /// Sees each message that a node sends on a connection.
  std::function<void(const Message&)> on_send;
  /// Called after a node has handled a message.
  std::function<void(const Message&)> on_receive;
  /// If set: a message for which it returns true waits, with all later ones of its connection.
  /// A datagram is lost instead.
  std::function<bool(const Message&)> should_delay;

  /// Of a payload to a storage node: one of its bytes is inverted.
  double corruption_probability = 0;
  /// Of a datagram: it is lost; and separately, it is duplicated, and it is overtaken. Of a payload
  /// that is sent by reference: its end is overwritten, as if the sender had reused the memory.
  double pull_fault_probability = 0;
  /// The payload bytes of one datagram.
  size_t datagram_part_size = 1400;

  /// Returns the transport of `process`, which must outlive the network.
  Transport& add_process(Process& process);
  /// Starts to dial the peers of a process that has just started.
  void handle_start(NodeId node);
  /// Closes the connections of a stopped process. After a power loss, its peers notice late.
  void handle_stop(NodeId node, bool is_power_loss);

  /// Holds back what `sender` sends to `receiver` until as many calls of `unblock_link`.
  void block_link(NodeId sender, NodeId receiver) { ++get_link(sender, receiver).block_count; }
  void unblock_link(NodeId sender, NodeId receiver) { --get_link(sender, receiver).block_count; }
  void add_delay(NodeId sender, NodeId receiver, Duration delay) {
    get_link(sender, receiver).extra_delay += delay;
  }
  /// Loses everything in flight. Each side notices after its own delay, up to `max_delay`.
  void break_connection(NodeId first, NodeId second, Duration max_delay);
  /// True if a fault delays or loses the messages between the two nodes.
  bool is_impaired(NodeId first, NodeId second);

  /// True until both sides have noticed the end of every broken connection.
  bool has_broken_connection() const;

  /// Hands `message` to its receiver at once. Only `on_send` sees the answer.
  void probe_node(const Message& message);

 private:
  class Port;
  struct Packet {
    enum Kind : uint8_t { kOpen, kData, kClose };
    Kind kind = kData;
    Message message;
    Duration arrival_time{};
  };
  /// One end of a connection.
  struct Socket {
    Process& process;
    uint64_t generation;
    NodeId peer;
    std::weak_ptr<Socket> remote;
    std::deque<Packet> inbox;
    std::optional<PayloadTarget> target;  // Set while the payload of the first packet arrives.
    int unacknowledged_count = 0;         // Received while the opposite direction is blocked.
    Duration datagram_time{};             // The arrival of the last datagram that keeps its order.
    bool is_scheduled = false;
    bool is_deferred = false;
    bool has_header = false;  // Of a deferred message, so no fault can delay its repeated call.
    bool is_broken = false;
    bool is_closed = false;
  };
  using SocketPointer = std::shared_ptr<Socket>;
  /// What one node has for one peer.
  struct Link {
    SocketPointer socket;
    int block_count = 0;
    Duration extra_delay{};
  };

  static constexpr size_t kMaxRoleSize = kProbeId.index + 1;
  static constexpr size_t kMaxNodeCount = kMaxRoleSize * kRoleCount;
  static size_t get_index(NodeId node) {
    return static_cast<size_t>(node.role) * kMaxRoleSize + node.index;
  }
  Link& get_link(NodeId sender, NodeId receiver) {
    return links_[get_index(sender) * kMaxNodeCount + get_index(receiver)];
  }

  void schedule_dial(Process& dialer, NodeId listener, Duration max_delay);
  void establish_connection(const SocketPointer& socket, Time now);
  void send_packet(Socket& socket, Packet packet);
  void send_datagram(const SocketPointer& socket, const Message& message, DatagramPart part);
  void receive_datagram(const SocketPointer& socket, const Message& message, DatagramPart part,
                        Time now);
  void schedule_receive(const SocketPointer& socket, Duration min_delay);
  bool is_stalled(Socket& socket);
  void receive_packet(const SocketPointer& socket, Time now);
  bool receive_message(const SocketPointer& socket, Time now);
  void close_socket(const SocketPointer& socket);
  void break_socket(const SocketPointer& socket, Duration max_delay);

  Simulator& simulator_;
  Duration max_delay_;
  std::vector<NodeId> nodes_;
  std::vector<std::unique_ptr<Port>> ports_;
  std::vector<Link> links_;
  bool is_probing_ = false;
};

}  // namespace talvik::simulation
