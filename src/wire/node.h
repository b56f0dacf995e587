// The boundary between a role's state machine and its environment: sockets or the simulator.
#pragma once

#include "base/node_id.h"

namespace talvik {

enum class MessageType : uint16_t;

/// A message is a type, an encoded body of at most kMaxBodySize bytes, and an optional payload.
inline constexpr size_t kMaxBodySize = 4 << 20;
inline constexpr size_t kMaxPayloadSize = size_t{1} << 30;

/// The packet losses of one connection since it was established.
struct LossCounts {
  /// Rises at once with most losses in either direction, but also with jitter and reordering.
  uint32_t suspected = 0;
  /// Retransmissions of this side that the peer has not reported as duplicates. It is too high
  /// until the last one has been acknowledged.
  uint32_t confirmed = 0;
  uint32_t received_per_sent = 1;  ///< The ratio of the data packets of the two directions.
};

/// A node with which no connection is kept, because the two disagree.
struct RefusedPeer {
  NodeId node;
  std::string reason;
};

/// The filters and storage nodes, which `talvik reload` can add and retire.
struct Membership {
  uint16_t filter_count = 0;
  std::vector<uint16_t> storage_domains;  ///< The failure domain of each storage node.
  std::vector<NodeId> retired_nodes;      ///< Sorted.
  bool is_retired(NodeId node) const { return std::ranges::binary_search(retired_nodes, node); }
};

/// Keeps one connection to each peer (see should_dial) and reopens it after a failure. Messages
/// arrive in order; they are lost only if the connection closes, which each side learns through
/// Node::handle_disconnect, possibly much later. No method calls back into the Node.
class Transport {
 public:
  virtual ~Transport() = default;

  /// Sends a message whose payload is the concatenation of `payload`. All views may be reused
  /// after the call. Does nothing if `peer` is not connected.
  virtual void send_frame(NodeId peer, MessageType type, ByteView body,
                          std::span<const ByteView> payload) = 0;
  /// Closes the connection to `peer`; Node::handle_disconnect follows.
  virtual void disconnect(NodeId peer) = 0;
  /// Repeats the Node::get_payload_target call that returned PayloadTarget::kDefer.
  virtual void resume_receive(NodeId peer) = 0;
  /// The number of connections closed because of a malformed, oversized or unauthenticated frame.
  virtual uint64_t get_malformed_frame_count() const = 0;

  /// The counts of the connection to `peer`. It costs a system call.
  virtual LossCounts count_lost_packets(NodeId /*peer*/) { return {}; }

  virtual std::vector<RefusedPeer> list_refused_peers(Time /*now*/) const { return {}; }

  template <class Message>
  void send(NodeId peer, const Message& message, std::span<const ByteView> payload = {}) {
    body_.clear();
    Encoder(body_).write(message);
    send_frame(peer, Message::kType, body_, payload);
  }

 private:
  Bytes body_;
};

struct Frame {
  NodeId peer;
  MessageType type;
  ByteView body;  ///< Valid only during the call that receives the frame.
  size_t payload_size = 0;
};

/// Tells the transport what to do with the payload of an incoming message.
struct PayloadTarget {
  enum Action : uint8_t {
    kReceive,  ///< Write it to `buffer`, then call handle_message. `buffer` must stay valid until
               ///< then, or until handle_disconnect or Transport::disconnect for that peer.
    kDiscard,  ///< Drop the payload, then call handle_message.
    kDefer,    ///< Read nothing more from the peer until Transport::resume_receive.
    kReject,   ///< The message is malformed: close the connection.
  };
  Action action = kReject;
  uint8_t* buffer = nullptr;
};

/// A role's state machine. It is single-threaded and has no clock and no I/O of its own.
class Node {
 public:
  virtual ~Node() = default;

  virtual void handle_connect(NodeId peer, Time now) = 0;
  virtual void handle_disconnect(NodeId peer, Time now) = 0;
  /// Called after a reload, before any connection to an added node. No count ever decreases.
  virtual void handle_membership(const Membership& /*members*/, Time /*now*/) {}
  /// Called before handle_message for each frame with `payload_size` > 0.
  virtual PayloadTarget get_payload_target(const Frame& /*frame*/, Time /*now*/) { return {}; }
  /// Returns false if the message is malformed, which closes the connection.
  [[nodiscard]] virtual bool handle_message(const Frame& frame, Time now) = 0;
  /// Performs the work that is due. Called at start, after every batch of other calls and
  /// completion callbacks, and at the time that it last returned.
  virtual Time advance(Time now) = 0;
};

/// Decodes the body of `frame` and passes it to `handler`. Returns false if the frame is not a
/// valid Message or `handler` returns false.
template <class Message, class Handler>
[[nodiscard]] bool dispatch_message(const Frame& frame, Handler&& handler) {
  if (frame.type != Message::kType) return false;
  std::optional<Message> message = decode<Message>(frame.body);
  if (!message) return false;
  if constexpr (std::is_void_v<decltype(handler(*message))>) {
    handler(*message);
    return true;
  } else {
    return handler(*message);
  }
}

}  // namespace talvik
