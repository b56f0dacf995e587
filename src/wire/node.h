// The boundary between a role's state machine and its environment: sockets or the simulator.
#pragma once

#include <algorithm>

#include "base/cluster_version.h"
#include "base/node_id.h"

namespace talvik {

enum class MessageType : uint16_t;
struct LoadCounters;

/// A message is a type, an encoded body of at most kMaxBodySize bytes, and an optional payload.
/// The body has room for the largest entry that the outcome log can commit.
inline constexpr size_t kMaxBodySize = 12 << 20;
inline constexpr size_t kMaxPayloadSize = size_t{1} << 30;

/// The limits of a message that is sent as datagrams.
inline constexpr size_t kMaxDatagramBodySize = 128;
inline constexpr size_t kMaxDatagramPayloadSize = 56 << 10;
/// Each datagram of a message but the last has at least this much of its payload.
inline constexpr size_t kMinPayloadPartSize = 256;

enum class Delivery : uint8_t {
  kCopy,       ///< Transport::send_frame.
  kReference,  ///< Transport::send_frame_by_reference.
  kDatagram,   ///< Transport::send_datagrams.
  kBorrow,     ///< Transport::send_borrowed_frame.
};

/// A node with which no connection is kept, because the two disagree.
struct RefusedPeer {
  NodeId node;
  std::string reason;
};

/// What keeps a filter or readout from using datagrams at full speed.
struct DatagramFaults {
  uint32_t small_buffer_bytes = 0;  ///< The size of the receive buffer if it is too small, or 0.
  bool is_port_unavailable = false;
  uint16_t failed_path_count = 0;  ///< The readouts that leave this filter's path tests unanswered.
  SourceId first_failed_source = 0;
  TALVIK_FIELDS(small_buffer_bytes, is_port_unavailable, failed_path_count, first_failed_source)
};

/// Where a filter accepts the connections of its pool. The kernel chooses the port.
struct ListenAddress {
  uint32_t ipv4 = 0;
  uint16_t port = 0;
  TALVIK_FIELDS(ipv4, port)
  bool operator==(const ListenAddress&) const = default;
};

struct FilterAddress {
  uint16_t filter = 0;
  ListenAddress address;
  TALVIK_FIELDS(filter, address)
  bool operator==(const FilterAddress&) const = default;
};

/// The filters and storage nodes, which `talvik reload` can add and retire.
struct Membership {
  uint16_t filter_count = 0;
  std::vector<uint16_t> storage_domains;  ///< The failure domain of each storage node.
  std::vector<NodeId> retired_nodes;      ///< Sorted.
  std::vector<uint16_t> filter_racks;     ///< The rack of each filter.
  size_t count_filters_in_service() const {
    return filter_count - std::ranges::count(retired_nodes, Role::kFilter, &NodeId::role);
  }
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
  /// Like disconnect, and logs `cause` if there is a connection.
  virtual void disconnect_with_warning(NodeId peer, std::string_view /*cause*/) {
    disconnect(peer);
  }
  /// Asks the machine of `peer` whether that node still listens, and closes the connection if not.
  virtual void probe_listener(NodeId /*peer*/, Time /*now*/) {}
  /// Repeats the Node::get_payload_target call that returned PayloadTarget::kDefer.
  virtual void resume_receive(NodeId peer) = 0;
  /// The number of connections closed because of a malformed, oversized or unauthenticated frame.
  virtual uint64_t get_malformed_frame_count() const = 0;

  /// Like send_frame, but the peer may receive what the payload's memory holds at any later time,
  /// so it must be able to detect a change.
  virtual void send_frame_by_reference(NodeId peer, MessageType type, ByteView body,
                                       std::span<const ByteView> payload) {
    send_frame(peer, type, body, payload);
  }

  /// Like send_frame, but what the socket does not take stays with its owner. So `payload` and its
  /// memory must not change until release_payload, or the end of the connection.
  virtual void send_borrowed_frame(NodeId peer, MessageType type, ByteView body,
                                   std::span<const ByteView> payload) {
    send_frame(peer, type, body, payload);
  }
  /// Copies what `peer` has not taken of the borrowed `payload`, if anything.
  virtual void release_payload(NodeId /*peer*/, std::span<const ByteView> /*payload*/) {}
  /// The memory of those copies.
  virtual size_t get_retained_size(NodeId /*peer*/) { return 0; }

  /// True if so much waits to be sent, to `peer` or in all, that a further payload for `peer`
  /// should stay with its owner. Node::advance follows once the peer has taken some of it.
  virtual bool is_congested(NodeId /*peer*/) { return false; }
  /// When bytes of a payload last arrived from `peer`, or left for it.
  virtual Time get_payload_progress_time(NodeId /*peer*/, Time /*now*/) { return {}; }

  /// True if this filter can exchange datagrams with the readout `peer`. If not, it may start a
  /// test.
  virtual bool check_datagram_path(NodeId /*peer*/, Time /*now*/) { return false; }
  /// Makes check_datagram_path false until the path passes a new test.
  virtual void reset_datagram_path(NodeId /*peer*/) {}
  virtual DatagramFaults get_datagram_faults() const { return {}; }
  /// When a datagram of `peer` last arrived after the end of its connection, and was discarded.
  virtual Time get_stale_datagram_time(NodeId /*peer*/) const { return {}; }
  /// The least round trip between the kernels of this filter and of the readout `peer`, if it is
  /// known. Unlike a response time, it includes no wait for a processor.
  virtual std::optional<Duration> get_network_round_trip(NodeId /*peer*/) const {
    return std::nullopt;
  }
  /// Sends a message beside the connection, after check_datagram_path or in answer to a datagram.
  /// Each datagram arrives as a Frame of its own, with the whole body and a part of the payload. It
  /// may be lost, duplicated or reordered, but does not outlive the connection.
  virtual void send_datagrams(NodeId /*peer*/, MessageType /*type*/, ByteView /*body*/,
                              std::span<const ByteView> /*payload*/) {}

  /// Of a filter that other filters can dial.
  virtual std::optional<ListenAddress> get_listen_address() const { return std::nullopt; }
  /// Makes this filter dial `filters`, which have lower indices, and no others. It closes only the
  /// connections to those that have a new address.
  virtual void set_dialed_filters(std::span<const FilterAddress> /*filters*/) {}

  /// The processor time that a manager has recently spent on one read from a filter, or one write
  /// to it, in all of its threads. 0 if it is unknown.
  virtual Duration get_message_cost() const { return {}; }

  /// Use it through a LoadMeter.
  virtual void read_load_counters(LoadCounters& /*counters*/) const {}
  virtual std::vector<RefusedPeer> list_refused_peers(Time /*now*/) const { return {}; }
  /// Returns the build of this node or of a connected one, and otherwise null.
  virtual const Build* find_build(NodeId /*node*/) const { return nullptr; }
  /// From now on, keeps no connection to a peer that lacks the cluster version `version`.
  virtual void require_version(uint16_t /*version*/) {}

  template <class Message>
  void send(NodeId peer, const Message& message, std::span<const ByteView> payload = {},
            Delivery delivery = Delivery::kCopy) {
    body_.clear();
    Encoder(body_).write(message);
    switch (delivery) {
      case Delivery::kCopy:
        return send_frame(peer, Message::kType, body_, payload);
      case Delivery::kReference:
        return send_frame_by_reference(peer, Message::kType, body_, payload);
      case Delivery::kBorrow:
        return send_borrowed_frame(peer, Message::kType, body_, payload);
      case Delivery::kDatagram:
        return send_datagrams(peer, Message::kType, body_, payload);
    }
  }

 private:
  Bytes body_;
};

/// The position of a datagram's bytes in the payload of its message.
struct DatagramPart {
  uint32_t offset = 0;
  uint32_t total_size = 0;
};

struct Frame {
  NodeId peer;
  MessageType type;
  ByteView body;  ///< Valid only during the call that receives the frame.
  size_t payload_size = 0;
  /// Set for a datagram, for which handle_message follows get_payload_target at once.
  std::optional<DatagramPart> datagram;
  /// The start of the payload that PayloadTarget::verify has accepted. A transport may leave it 0.
  size_t verified_size = 0;
};

/// Verifies the complete records of `received` after its first `verified_size` bytes. Returns the
/// end of the last one, or nothing if one is invalid. It may run on any thread.
using PayloadVerifier = std::optional<size_t> (*)(ByteView received, size_t verified_size);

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
  uint8_t* buffer = nullptr;  ///< Another thread may write to it until handle_message.
  PayloadVerifier verify = nullptr;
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
