#include "simulation/network.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/assert.h"
#include "base/checksum.h"

namespace talvik::simulation {
namespace {

constexpr Duration kMaxRedialDelay = 100ms;
constexpr Duration kMaxRetransmissionDelay = 60ms;
constexpr Duration kMaxKeepaliveDelay = 1500ms;
constexpr Duration kMaxReorderingDelay = 20ms;
constexpr int kCongestionWindow = 10;  // In packets.

}  // namespace

class Network::Port final : public Transport {
 public:
  Port(Network& network, Process& process) : network_(network), process_(process) {}

  Process& get_process() const { return process_; }

  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> payload) override {
    if (std::optional<Message> message = create_message(peer, type, body, payload)) {
      network_.send_packet(*get_socket(peer), {Packet::kData, std::move(*message)});
    }
  }

  void send_frame_by_reference(NodeId peer, MessageType type, ByteView body,
                               std::span<const ByteView> payload) override {
    std::optional<Message> message = create_message(peer, type, body, payload);
    if (!message) return;
    Simulator& simulator = network_.simulator_;
    const MutableByteView bytes = message->payload;
    if (!bytes.empty() && simulator.draw_chance(network_.pull_fault_probability)) {
      std::ranges::fill(bytes.subspan(simulator.get_random().draw_below(bytes.size())), 0xee);
    }
    network_.send_packet(*get_socket(peer), {Packet::kData, std::move(*message)});
  }

  // The test of the path passes once the readout has accepted the connection.
  bool check_datagram_path(NodeId peer, Time /*now*/) override {
    const SocketPointer& remote = network_.get_link(peer, process_.get_id()).socket;
    return remote && remote->remote.lock() == get_socket(peer);
  }

  void send_datagrams(NodeId peer, MessageType type, ByteView body,
                      std::span<const ByteView> payload) override {
    std::optional<Message> message = create_message(peer, type, body, payload);
    if (!message) return;
    const Bytes bytes = std::exchange(message->payload, {});
    DatagramPart part{0, static_cast<uint32_t>(bytes.size())};
    do {
      const ByteView view = ByteView(bytes).subspan(
          part.offset, std::min(network_.datagram_part_size, bytes.size() - part.offset));
      message->payload.assign(view.begin(), view.end());
      network_.send_datagram(get_socket(peer), *message, part);
      part.offset += view.size();
    } while (part.offset < part.total_size);
  }

  void disconnect(NodeId peer) override {
    if (const SocketPointer socket = get_socket(peer)) network_.close_socket(socket);
  }

  void resume_receive(NodeId peer) override {
    const SocketPointer& socket = get_socket(peer);
    if (socket && std::exchange(socket->is_deferred, false)) network_.schedule_receive(socket, 0ns);
  }

  uint64_t get_malformed_frame_count() const override { return 0; }

  const Build* find_build(NodeId node) const override {
    static const Build kBuild{"simulated"};
    return node == process_.get_id() || network_.get_link(process_.get_id(), node).socket ? &kBuild
                                                                                          : nullptr;
  }

  std::optional<ListenAddress> get_listen_address() const override {
    return ListenAddress{0, static_cast<uint16_t>(process_.get_generation())};
  }

  void set_dialed_filters(std::span<const FilterAddress> filters) override {
    for (const FilterAddress& filter : filters) {
      if (dialed_filters.insert(filter.filter).second)
        network_.schedule_dial(process_, {Role::kFilter, filter.filter}, 5ms);
    }
  }

  std::set<uint16_t> dialed_filters;

 private:
  // Returns nothing if the message goes nowhere.
  std::optional<Message> create_message(NodeId peer, MessageType type, ByteView body,
                                        std::span<const ByteView> payload) {
    TALVIK_ASSERT(body.size() <= kMaxBodySize, "a message of type={} has body_size={}",
                  static_cast<int>(type), body.size());
    const SocketPointer& socket = get_socket(peer);
    if (!network_.is_probing_ && (!socket || socket->is_closed)) return std::nullopt;
    Message message{process_.get_id(), peer, type, {body.begin(), body.end()}};
    for (const ByteView part : payload) Encoder(message.payload).write_bytes(part);
    network_.on_send(message);
    if (network_.is_probing_) return std::nullopt;
    network_.simulator_.extend_digest(compute_crc32c(body) + message.payload.size());
    return message;
  }

  const SocketPointer& get_socket(NodeId peer) {
    return network_.get_link(process_.get_id(), peer).socket;
  }

  Network& network_;
  Process& process_;
};

Network::Network(Simulator& simulator, Duration max_delay)
    : simulator_(simulator),
      max_delay_(max_delay),
      ports_(kMaxNodeCount),
      links_(kMaxNodeCount * kMaxNodeCount) {}

Network::~Network() = default;

Transport& Network::add_process(Process& process) {
  if (process.get_id().index >= kProbeId.index) {
    throw InputError(fmt::format("the simulator supports {} nodes per role", kProbeId.index));
  }
  nodes_.push_back(process.get_id());
  return *(ports_[get_index(process.get_id())] = std::make_unique<Port>(*this, process));
}

void Network::handle_start(NodeId node) {
  ports_[get_index(node)]->dialed_filters.clear();
  for (const NodeId peer : nodes_) {
    if (should_dial(node, peer) && !ports_[get_index(peer)]->get_process().is_guest())
      schedule_dial(ports_[get_index(node)]->get_process(), peer, 5ms);
  }
}

void Network::handle_stop(NodeId node, bool is_power_loss) {
  for (const NodeId peer : nodes_) {
    const SocketPointer socket = std::exchange(get_link(node, peer).socket, nullptr);
    const SocketPointer remote = get_link(peer, node).socket;
    if (socket && !is_power_loss) {
      close_socket(socket);
    } else if (remote) {
      break_socket(remote, is_power_loss ? kMaxKeepaliveDelay : max_delay_);
    }
    // The peer has dialed again, and this process had not yet accepted the connection.
    if (socket && remote && socket->remote.lock() != remote) break_socket(remote, max_delay_);
  }
}

void Network::break_connection(NodeId first, NodeId second, Duration max_delay) {
  const SocketPointer socket = get_link(first, second).socket;
  if (!socket) return;
  break_socket(socket, max_delay);
}

bool Network::is_impaired(NodeId first, NodeId second) {
  return std::ranges::any_of(std::array{&get_link(first, second), &get_link(second, first)},
                             [](const Link* link) {
                               return link->block_count > 0 || link->extra_delay > 0ns ||
                                      (link->socket && link->socket->is_broken);
                             });
}

bool Network::has_broken_connection() const {
  return std::ranges::any_of(
      links_, [](const Link& link) { return link.socket && link.socket->is_broken; });
}

void Network::probe_node(const Message& message) {
  const Process& process = ports_[get_index(message.receiver)]->get_process();
  is_probing_ = true;
  const bool is_valid = process.get_node().handle_message(
      {message.sender, message.type, message.body}, process.get_local_time());
  process.get_node().handle_disconnect(message.sender, process.get_local_time());
  is_probing_ = false;
  simulator_.require(is_valid, "a node refused a probe");
}

void Network::schedule_dial(Process& dialer, NodeId listener, Duration max_delay) {
  dialer.post(simulator_.draw_duration(max_delay / 10, max_delay), [=, this, &dialer](Time now) {
    Process& target = ports_[get_index(listener)]->get_process();
    if (!target.is_responsive() || get_link(dialer.get_id(), listener).block_count > 0 ||
        get_link(listener, dialer.get_id()).block_count > 0) {
      return schedule_dial(dialer, listener, std::min(4 * max_delay, kMaxRedialDelay));
    }
    const auto socket = std::make_shared<Socket>(Socket{dialer, dialer.get_generation(), listener});
    const auto remote =
        std::make_shared<Socket>(Socket{target, target.get_generation(), dialer.get_id(), socket});
    socket->remote = remote;
    send_packet(*socket, {Packet::kOpen});
    establish_connection(socket, now);
  });
}

void Network::establish_connection(const SocketPointer& socket, Time now) {
  Node& node = socket->process.get_receiver();
  SocketPointer& current = get_link(socket->process.get_id(), socket->peer).socket;
  if (const SocketPointer replaced = std::exchange(current, nullptr)) {
    close_socket(replaced);
    node.handle_disconnect(socket->peer, now);
  }
  current = socket;
  node.handle_connect(socket->peer, now);
}

void Network::send_packet(Socket& socket, Packet packet) {
  const SocketPointer remote = socket.remote.lock();
  if (!remote || remote->is_closed || remote->is_broken || socket.is_broken) return;
  packet.arrival_time = simulator_.get_time() + simulator_.draw_duration(10us, max_delay_) +
                        get_link(socket.process.get_id(), socket.peer).extra_delay;
  Bytes& payload = packet.message.payload;
  if (corruption_probability > 0 &&
      (socket.peer.role == Role::kStorage || packet.message.type == MessageType::kSelectionTask) &&
      !payload.empty() && simulator_.draw_chance(corruption_probability)) {
    payload[simulator_.get_random().draw_below(payload.size())] ^= 0xff;
  }
  remote->inbox.push_back(std::move(packet));
  schedule_receive(remote, 0ns);
}

void Network::send_datagram(const SocketPointer& socket, const Message& message,
                            DatagramPart part) {
  const SocketPointer remote = socket->remote.lock();
  if (!remote || remote->generation != remote->process.get_generation() || socket->is_broken ||
      simulator_.draw_chance(pull_fault_probability)) {
    return;
  }
  do {
    Duration delay = simulator_.draw_duration(10us, max_delay_) +
                     get_link(message.sender, message.receiver).extra_delay;
    if (simulator_.draw_chance(pull_fault_probability)) {
      delay += simulator_.draw_duration(0ns, kMaxReorderingDelay);
    } else {
      remote->datagram_time = std::max(remote->datagram_time + 1ns, simulator_.get_time() + delay);
      delay = remote->datagram_time - simulator_.get_time();
    }
    remote->process.post(delay,
                         [=, this](Time now) { receive_datagram(remote, message, part, now); });
  } while (simulator_.draw_chance(pull_fault_probability));
}

void Network::receive_datagram(const SocketPointer& socket, const Message& message,
                               DatagramPart part, Time now) {
  if (socket != get_link(message.receiver, message.sender).socket || socket->is_closed ||
      socket->is_broken || get_link(message.sender, message.receiver).block_count > 0 ||
      (should_delay && should_delay(message))) {
    return;
  }
  const Frame frame{message.sender, message.type, message.body, message.payload.size(), part};
  Node& node = socket->process.get_receiver();
  const PayloadTarget target = frame.payload_size > 0 ? node.get_payload_target(frame, now)
                                                      : PayloadTarget{PayloadTarget::kDiscard};
  if (target.action == PayloadTarget::kReceive) std::ranges::copy(message.payload, target.buffer);
  simulator_.require(target.action <= PayloadTarget::kDiscard && node.handle_message(frame, now),
                     "malformed: a node refused a datagram of type={}",
                     static_cast<int>(message.type));
  on_receive(message);
}

void Network::schedule_receive(const SocketPointer& socket, Duration min_delay) {
  if (socket->inbox.empty() || socket->is_deferred || socket->is_closed || socket->is_broken ||
      socket->generation != socket->process.get_generation() ||
      std::exchange(socket->is_scheduled, true)) {
    return;
  }
  socket->process.post(
      std::max(min_delay, socket->inbox.front().arrival_time - simulator_.get_time()),
      [this, socket](Time now) { receive_packet(socket, now); });
}

bool Network::is_stalled(Socket& socket) {
  const NodeId receiver = socket.process.get_id();
  const bool lacks_acknowledgements = get_link(receiver, socket.peer).block_count > 0;
  socket.unacknowledged_count = lacks_acknowledgements ? socket.unacknowledged_count + 1 : 0;
  const Packet& packet = socket.inbox.front();
  return get_link(socket.peer, receiver).block_count > 0 ||
         socket.unacknowledged_count > kCongestionWindow ||
         (should_delay && packet.kind == Packet::kData && should_delay(packet.message));
}

void Network::receive_packet(const SocketPointer& socket, Time now) {
  socket->is_scheduled = false;
  if (socket->is_closed || socket->is_broken || socket->inbox.empty()) return;
  const Packet& packet = socket->inbox.front();
  if (!socket->has_header && is_stalled(*socket)) {
    return schedule_receive(socket, simulator_.draw_duration(1ms, kMaxRetransmissionDelay));
  }
  if (packet.kind == Packet::kClose) return close_socket(socket);
  if (packet.kind == Packet::kOpen) {
    establish_connection(socket, now);
  } else if (!receive_message(socket, now)) {
    return schedule_receive(socket, simulator_.draw_duration(0ns, 3 * max_delay_));
  }
  socket->inbox.pop_front();
  schedule_receive(socket, 0ns);
}

// Returns false if the message is deferred, or only a part of its payload has arrived.
bool Network::receive_message(const SocketPointer& socket, Time now) {
  const Message& message = socket->inbox.front().message;
  const Frame frame{message.sender, message.type, message.body, message.payload.size()};
  Node& node = socket->process.get_receiver();
  bool is_valid = true;
  if (frame.payload_size > 0) {
    const bool is_first_part = !socket->target;
    const PayloadTarget target =
        is_first_part ? node.get_payload_target(frame, now) : *socket->target;
    socket->is_deferred = target.action == PayloadTarget::kDefer;
    const bool was_deferred = std::exchange(socket->has_header, socket->is_deferred);
    if (socket->is_deferred || socket->is_closed) return false;
    const bool is_partial = is_first_part && (was_deferred || simulator_.draw_chance(0.2));
    if (target.action == PayloadTarget::kReceive) {
      std::copy_n(message.payload.data(), frame.payload_size / (is_partial ? 2 : 1), target.buffer);
    }
    socket->target = is_partial ? std::optional(target) : std::nullopt;
    if (is_partial) return false;
    is_valid = target.action != PayloadTarget::kReject;
  }
  if (!is_valid || !node.handle_message(frame, now)) {
    simulator_.require(false, "malformed: {} refused a message of type={} from {}",
                       format_node_id(message.receiver), static_cast<int>(message.type),
                       format_node_id(message.sender));
  }
  on_receive(message);
  return true;
}

void Network::close_socket(const SocketPointer& socket) {
  if (std::exchange(socket->is_closed, true)) return;
  // The last messages may not have left the sender's queue.
  const SocketPointer remote = socket->remote.lock();
  while (remote && !remote->inbox.empty() && simulator_.draw_chance(0.5)) remote->inbox.pop_back();
  send_packet(*socket, {Packet::kClose});
  Process& process = socket->process;
  if (socket->generation != process.get_generation()) return;
  process.post(0ns, [this, socket, &process](Time now) {
    SocketPointer& current = get_link(process.get_id(), socket->peer).socket;
    if (current != socket) return;
    current.reset();
    process.get_node().handle_disconnect(socket->peer, now);
    const NodeId peer = socket->peer;
    if (should_dial(process.get_id(), peer) ||
        (peer.role == Role::kFilter &&
         ports_[get_index(process.get_id())]->dialed_filters.contains(peer.index))) {
      schedule_dial(process, peer, 20ms);
    }
  });
}

void Network::break_socket(const SocketPointer& socket, Duration max_delay) {
  if (std::exchange(socket->is_broken, true)) return;
  const auto close = [this, socket] { close_socket(socket); };
  simulator_.schedule(simulator_.draw_duration(0ns, max_delay), close);
  if (const SocketPointer remote = socket->remote.lock()) break_socket(remote, max_delay);
}

}  // namespace talvik::simulation
