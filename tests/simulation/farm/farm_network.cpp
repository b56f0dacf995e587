#include "simulation/farm/farm_network.h"

#include <utility>

#include "simulation/farm/io_thread_model.h"
#include "simulation/farm/tcp_stream.h"
#include "wire/load_meter.h"

#include "base/assert.h"

namespace talvik::simulation {
namespace {

constexpr size_t kFrameHeaderSize = 16;
constexpr size_t kDatagramHeaderSize = 24;
constexpr size_t kDatagramOverhead = kDatagramHeaderSize + 52;  // The fabric assumes TCP's headers.
constexpr Duration kLinuxRetransmissionTimeout = 200ms;
constexpr Duration kRedialDelay = 20ms;

}  // namespace

/// The messages of one direction of a connection.
class FarmNetwork::Channel final : public TcpStream {
 public:
  /// `reader` is the receiver's I/O thread for this connection, if it has one.
  Channel(FarmNetwork& network, Attachment& sender, Attachment& receiver, Process& process,
          IoThreadModel* reader)
      : TcpStream(network.simulator_, network.fabric_, sender, receiver,
                  network.min_retransmission_timeout_),
        network_(network),
        sender_id_(sender.node),
        process_(process),
        reader_(reader) {}

  Channel* opposite = nullptr;
  Duration delivery_time{};  ///< When bytes of a readout or of a payload last arrived in order.

  Process& get_receiver() const { return process_; }
  size_t get_unflushed_size() const { return end_offset_ - flushed_offset_; }
  size_t take_unflushed_size() { return end_offset_ - std::exchange(flushed_offset_, end_offset_); }

  /// `bytes` holds the body and then the payload.
  void queue_message(MessageType type, size_t body_size, Bytes bytes) {
    end_offset_ += kFrameHeaderSize + bytes.size();
    if (bytes.size() > body_size) payload_end_offset_ = end_offset_;
    messages_.push_back({type, body_size, end_offset_, std::move(bytes)});
  }

  /// The queued messages enter the stream `delay` after `time`.
  void flush_messages(Duration time, Duration delay) {
    const size_t size = take_unflushed_size();
    if (delay == 0ns) return write_bytes(size, time);
    Simulator& simulator = network_.simulator_;
    simulator.schedule(time + delay - simulator.get_time(),
                       [this, size] { write_bytes(size, network_.simulator_.get_time()); });
  }

  void resume_receive() {
    if (!std::exchange(is_deferred_, false)) return;
    process_.post(0ns, [this](Time) { receive_messages(); });
  }

 private:
  struct Message {
    MessageType type;
    size_t body_size;
    uint64_t end_offset;
    Bytes bytes;
  };

  bool has_message_below(uint64_t offset) const {
    return !is_closed() && !is_deferred_ && !messages_.empty() &&
           messages_.front().end_offset <= offset;
  }

  void handle_delivery() override {
    if (std::exchange(seen_offset_, get_delivered_offset()) < payload_end_offset_ ||
        sender_id_.role == Role::kReadout) {
      delivery_time = network_.simulator_.get_time();
    }
    if (!has_message_below(get_delivered_offset()) || std::exchange(is_submitted_, true)) return;
    if (reader_ == nullptr) return process_.submit([this](Time) { receive_messages(); });
    reader_->request_read(process_.scale_cpu_time(network_.costs_.receive_time), [this] {
      if (is_closed()) return;
      is_submitted_ = false;
      const uint64_t offset = get_delivered_offset();
      const auto size = static_cast<int64_t>(offset - std::exchange(read_offset_, offset));
      reader_->change_inbox_size(size);
      process_.submit([this, offset, size](Time) {
        handle_messages(offset);
        reader_->change_inbox_size(-size);
      });
    });
  }

  void receive_messages() {
    is_submitted_ = false;
    process_.consume_cpu(network_.costs_.receive_time);
    handle_messages(get_delivered_offset());
  }

  void handle_messages(uint64_t end_offset) {
    const CostModel& costs = network_.costs_;
    Node& node = process_.get_node();
    while (has_message_below(end_offset)) {
      Message& message = messages_.front();
      const ByteView payload = ByteView(message.bytes).subspan(message.body_size);
      const Frame frame{
          sender_id_, message.type, {message.bytes.data(), message.body_size}, payload.size()};
      const PayloadTarget target = payload.empty()
                                       ? PayloadTarget{PayloadTarget::kDiscard}
                                       : node.get_payload_target(frame, process_.get_local_time());
      is_deferred_ = target.action == PayloadTarget::kDefer;
      if (is_deferred_ || is_closed()) return;
      if (target.action == PayloadTarget::kReceive)
        std::memcpy(target.buffer, payload.data(), payload.size());
      process_.consume_cpu(costs.get_message_time(process_.get_id().role) +
                           get_byte_time(message.bytes.size(), costs.receive_ns_per_byte));
      if (target.action == PayloadTarget::kReject ||
          !node.handle_message(frame, process_.get_local_time())) {
        network_.simulator_.require(false, "malformed: {} refused a message of type={} from {}",
                                    format_node_id(process_.get_id()),
                                    static_cast<int>(message.type), format_node_id(sender_id_));
      }
      network_.free_buffers_.push_back(std::move(message.bytes));
      messages_.pop_front();
    }
  }

  FarmNetwork& network_;
  NodeId sender_id_;
  Process& process_;
  IoThreadModel* reader_;
  std::list<Message> messages_;  // Unlike a deque, it allocates nothing while empty.
  uint64_t end_offset_ = 0;
  uint64_t flushed_offset_ = 0;
  uint64_t read_offset_ = 0;  // Of `reader_`.
  uint64_t seen_offset_ = 0;
  uint64_t payload_end_offset_ = 0;  // Of the last message with a payload.
  bool is_submitted_ = false;
  bool is_deferred_ = false;
};

/// A packet that travels beside a channel. The first of a message bears the fixed CPU cost.
class FarmNetwork::Datagram final : private Packet {
 public:
  explicit Datagram(FarmNetwork& network) : network_(network) {}

  /// It enters the fabric `delay` after `time`.
  void send(const Channel& channel, const Frame& frame, ByteView payload, Duration time,
            Duration delay) {
    channel_ = &channel;
    body_.assign(frame.body.begin(), frame.body.end());
    payload_.assign(payload.begin(), payload.end());
    frame_ = frame;
    frame_.body = body_;
    Fabric& fabric = network_.fabric_;
    sender = &channel.get_sender_attachment();
    receiver = &channel.get_receiver_attachment();
    size = kDatagramHeaderSize + body_.size() + payload_.size();
    if (delay == 0ns) return fabric.send_packet(*this, time);
    network_.simulator_.schedule(time + delay - network_.simulator_.get_time(), [this] {
      network_.fabric_.send_packet(*this, network_.simulator_.get_time());
    });
  }

 private:
  void handle_drop() override { network_.free_datagrams_.push_back(this); }

  void handle_arrival() override {
    if (channel_->is_closed()) return handle_drop();
    channel_->get_receiver().submit([this](Time) {
      if (!channel_->is_closed()) deliver(channel_->get_receiver());
      handle_drop();
    });
  }

  void deliver(Process& process) {
    Node& node = process.get_node();
    const PayloadTarget target = payload_.empty()
                                     ? PayloadTarget{PayloadTarget::kDiscard}
                                     : node.get_payload_target(frame_, process.get_local_time());
    if (target.action == PayloadTarget::kReceive) std::ranges::copy(payload_, target.buffer);
    const CostModel& costs = network_.costs_;
    process.consume_cpu(
        (frame_.datagram->offset == 0 ? costs.receive_time + costs.message_time : 0ns) +
        get_byte_time(payload_.size(), costs.receive_ns_per_byte));
    network_.simulator_.require(target.action != PayloadTarget::kReject &&
                                    node.handle_message(frame_, process.get_local_time()),
                                "malformed: a node refused a datagram of type={}",
                                static_cast<int>(frame_.type));
  }

  FarmNetwork& network_;
  const Channel* channel_ = nullptr;
  Frame frame_{};
  Bytes body_;
  Bytes payload_;
};

class FarmNetwork::Port final : public Transport {
 public:
  Port(FarmNetwork& network, Process& process)
      : process(process),
        attachment(network.fabric_.get_attachment(process.get_id())),
        io_threads(process.get_id().role == Role::kManager ? network.manager_io_thread_count_ : 0,
                   {network.simulator_, network.costs_.io_thread_inbox_size}),
        network_(network) {}

  Process& process;
  Attachment& attachment;
  std::vector<IoThreadModel> io_threads;
  Duration response_delay{};

  struct Peer {
    Channel* channel = nullptr;  ///< Towards the peer; null once it is closed.
    bool is_announced = false;   ///< Between Node::handle_connect and Node::handle_disconnect.
  };

  Peer& get_peer(NodeId peer) {
    std::vector<Peer>& peers = peers_[static_cast<size_t>(peer.role)];
    if (peer.index >= peers.size()) peers.resize(peer.index + 1);
    return peers[peer.index];
  }

  IoThreadModel* find_io_thread(NodeId peer) {
    if (io_threads.empty() || (peer.role != Role::kFilter && peer.role != Role::kReadout)) {
      return nullptr;
    }
    return &io_threads[peer.index % io_threads.size()];
  }

  void flush_channels() {
    for (Channel* channel : unflushed_channels_) flush_channel(*channel);
    unflushed_channels_.clear();
  }

  void announce_connection(NodeId peer, bool is_connected, Duration delay) {
    if (!process.is_running()) return;
    process.post(delay, [=, this](Time now) {
      get_peer(peer).is_announced = is_connected;
      Node& node = process.get_node();
      is_connected ? node.handle_connect(peer, now) : node.handle_disconnect(peer, now);
    });
  }

  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> payload) override {
    TALVIK_ASSERT(body.size() <= kMaxBodySize, "a message of type={} has body_size={}",
                  static_cast<int>(type), body.size());
    const auto [channel, is_announced] = get_peer(peer);
    if (channel == nullptr || !is_announced) return;
    Bytes bytes = network_.acquire_buffer();
    bytes.assign(body.begin(), body.end());
    for (const ByteView part : payload) bytes.insert(bytes.end(), part.begin(), part.end());
    process.consume_cpu(network_.costs_.get_message_time(process.get_id().role));
    network_.on_send(process, peer, type, body);
    if (channel->get_unflushed_size() == 0) unflushed_channels_.push_back(channel);
    channel->queue_message(type, body.size(), std::move(bytes));
    if (!payload.empty()) flush_channel(*channel);
  }

  void disconnect(NodeId peer) override {
    Channel* channel = std::exchange(get_peer(peer).channel, nullptr);
    if (channel == nullptr) return;
    channel->close();
    channel->opposite->close();
    Port& remote = network_.get_port(peer);
    remote.get_peer(process.get_id()).channel = nullptr;
    announce_connection(peer, false, 0ns);
    remote.announce_connection(process.get_id(), false, network_.costs_.network_delay);
    network_.simulator_.schedule(kRedialDelay,
                                 [this, &remote] { network_.connect_ports(*this, remote); });
  }

  void resume_receive(NodeId peer) override {
    if (Channel* channel = get_peer(peer).channel) channel->opposite->resume_receive();
  }

  uint64_t get_malformed_frame_count() const override { return 0; }

  std::optional<ListenAddress> get_listen_address() const override {
    return ListenAddress{0, static_cast<uint16_t>(process.get_generation())};
  }

  void set_dialed_filters(std::span<const FilterAddress> filters) override {
    for (const FilterAddress& filter : filters)
      network_.connect_ports(*this, network_.get_port({Role::kFilter, filter.filter}));
  }

  Duration get_message_cost() const override {
    const CostModel& model = network_.costs_;
    return process.scale_cpu_time((model.send_time + model.receive_time) / 2 +
                                  2 * model.manager_message_time);
  }

  void read_load_counters(LoadCounters& counters) const override {
    counters.loops.push_back(process.get_loop_times());
    for (const IoThreadModel& thread : io_threads) counters.loops.push_back(thread.get_times());
    const Duration now = network_.simulator_.get_time();
    counters.link_send_time = attachment.link.outbound.get_elapsed_busy_time(now);
    counters.link_receive_time = attachment.link.inbound.get_elapsed_busy_time(now);
  }

  Time get_payload_progress_time(NodeId peer, Time now) override {
    const Channel* channel = get_peer(peer).channel;
    if (channel == nullptr) return {};
    return now - (process.get_work_end_time() -
                  std::max(channel->delivery_time, channel->opposite->delivery_time));
  }

  bool check_datagram_path(NodeId peer, Time /*now*/) override {
    return network_.get_port(peer).get_peer(process.get_id()).is_announced;
  }

  void reset_datagram_path(NodeId /*peer*/) override { ++network_.path_reset_count_; }

  void send_datagrams(NodeId peer, MessageType type, ByteView body,
                      std::span<const ByteView> payload) override {
    const auto [channel, is_announced] = get_peer(peer);
    if (channel == nullptr || !is_announced) return;
    Bytes bytes = network_.acquire_buffer();
    bytes.clear();
    for (const ByteView part : payload) bytes.insert(bytes.end(), part.begin(), part.end());
    const CostModel& costs = network_.costs_;
    process.consume_cpu(costs.send_time + costs.message_time +
                        get_byte_time(bytes.size(), costs.send_ns_per_byte));
    network_.on_send(process, peer, type, body);
    DatagramPart part{0, static_cast<uint32_t>(bytes.size())};
    do {
      const size_t size =
          std::min(network_.mtu_ - kDatagramOverhead - body.size(), bytes.size() - part.offset);
      network_.acquire_datagram().send(*channel, {process.get_id(), type, body, size, part},
                                       ByteView(bytes).subspan(part.offset, size),
                                       process.get_work_end_time(), response_delay);
      part.offset += size;
    } while (part.offset < part.total_size);
    network_.free_buffers_.push_back(std::move(bytes));
  }

 private:
  void flush_channel(Channel& channel) {
    if (channel.get_unflushed_size() == 0) return;
    const CostModel& costs = network_.costs_;
    const Duration duration =
        costs.send_time + get_byte_time(channel.get_unflushed_size(), costs.send_ns_per_byte);
    const NodeId peer = channel.get_receiver().get_id();
    if (IoThreadModel* thread = find_io_thread(peer)) {
      // The thread goes on reading until the node's batch has ended.
      Simulator& simulator = network_.simulator_;
      return simulator.schedule(process.get_work_end_time() - simulator.get_time(),
                                [&simulator, &channel, thread, size = channel.take_unflushed_size(),
                                 time = process.scale_cpu_time(duration)] {
                                  channel.write_bytes(size,
                                                      thread->run_call(simulator.get_time(), time));
                                });
    }
    process.consume_cpu(duration);
    channel.flush_messages(process.get_work_end_time(),
                           peer.role == Role::kFilter ? response_delay : 0ns);
  }

  FarmNetwork& network_;
  std::vector<Channel*> unflushed_channels_;
  std::array<std::vector<Peer>, kRoleCount> peers_;
};

FarmNetwork::FarmNetwork(Simulator& simulator, const Config& config, const CostModel& costs,
                         const MachineSet& machines)
    : simulator_(simulator),
      costs_(costs),
      min_retransmission_timeout_(config.tcp.min_retransmission_timeout > 0ns
                                      ? config.tcp.min_retransmission_timeout
                                      : kLinuxRetransmissionTimeout),
      mtu_(config.scenario.network.mtu),
      manager_io_thread_count_(config.tcp.manager_io_threads),
      fabric_(simulator, config, machines, costs.network_delay) {}

FarmNetwork::~FarmNetwork() = default;

FarmNetwork::Port& FarmNetwork::get_port(NodeId node) {
  return *role_ports_[static_cast<size_t>(node.role)].at(node.index);
}

Transport& FarmNetwork::add_process(Process& process) {
  Port& port = *ports_.emplace_back(std::make_unique<Port>(*this, process));
  role_ports_[static_cast<size_t>(process.get_id().role)].push_back(&port);
  return port;
}

void FarmNetwork::flush_output(NodeId node) { get_port(node).flush_channels(); }

Duration FarmNetwork::get_io_thread_time(NodeId node) {
  Duration time{};
  for (const IoThreadModel& thread : get_port(node).io_threads) {
    time = std::max(time, thread.get_cpu_time());
  }
  return time;
}

void FarmNetwork::handle_start(NodeId node) {
  Port& port = get_port(node);
  for (const auto& remote : ports_) {
    const NodeId peer = remote->process.get_id();
    if (should_dial(node, peer) || should_dial(peer, node)) connect_ports(port, *remote);
  }
}

void FarmNetwork::handle_stop(NodeId node) {
  Port& port = get_port(node);
  for (IoThreadModel& thread : port.io_threads) thread.clear_inbox();
  for (const auto& remote : ports_) {
    port.disconnect(remote->process.get_id());
    port.get_peer(remote->process.get_id()).is_announced = false;
  }
}

void FarmNetwork::add_response_delay(NodeId readout, Duration delay) {
  get_port(readout).response_delay += delay;
}

void FarmNetwork::connect_ports(Port& first, Port& second) {
  if (!first.process.is_running() || !second.process.is_running() ||
      first.get_peer(second.process.get_id()).channel != nullptr) {
    return;
  }
  const auto open_channel = [&](Port& sender, Port& receiver) {
    const NodeId peer = receiver.process.get_id();
    channels_.push_back(
        std::make_unique<Channel>(*this, sender.attachment, receiver.attachment, receiver.process,
                                  receiver.find_io_thread(sender.process.get_id())));
    sender.announce_connection(peer, true, 0ns);
    return sender.get_peer(peer).channel = channels_.back().get();
  };
  Channel* forward = open_channel(first, second);
  forward->opposite = open_channel(second, first);
  forward->opposite->opposite = forward;
}

FarmNetwork::Datagram& FarmNetwork::acquire_datagram() {
  if (free_datagrams_.empty()) return *datagrams_.emplace_back(std::make_unique<Datagram>(*this));
  Datagram& datagram = *free_datagrams_.back();
  free_datagrams_.pop_back();
  return datagram;
}

Bytes FarmNetwork::acquire_buffer() {
  if (free_buffers_.empty()) return {};
  Bytes buffer = std::move(free_buffers_.back());
  free_buffers_.pop_back();
  return buffer;
}

}  // namespace talvik::simulation
