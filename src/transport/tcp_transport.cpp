#include "transport/tcp_transport.h"

#include <sys/epoll.h>
#include "base/log.h"

#include <cstring>

#include "config/syntax/ipv4.h"
#include "transport/frame_reader.h"
#include "transport/frame_writer.h"
#include "transport/handshake.h"
#include "transport/send_queue_limit.h"
#include "transport/socket_options.h"

namespace talvik {
namespace {

// A handshake times out after this many checks, so a pause of this process counts as one.
constexpr int kMaxHandshakeCheckCount = 20;
constexpr Duration kHandshakeCheckInterval = 1s;
constexpr Duration kLookupPollInterval = 10ms;
constexpr Duration kRefusalRedialDelay = 1s;
// A filter checks each readout's connection at most this often. A readout gets at most one check
// per kKeepaliveSpacing from all filters together.
constexpr Duration kMinKeepalivePeriod = 4s;
constexpr Duration kKeepaliveSpacing = 80ms;
constexpr Duration kAcceptRetryDelay = 50ms;
// Accepted connections in their handshake are limited to this many plus one per node.
constexpr size_t kSpareHandshakeCount = 256;
constexpr size_t kScratchSize = 64 << 10;
// A short first read keeps the copy of payload bytes out of the scratch buffer small.
constexpr size_t kResponseHeadSize = 256;
// See Transport::is_congested: for one connection, and for the process.
constexpr size_t kCongestedSize = 16 << 20;
constexpr size_t kCongestedTotalSize = 256 << 20;
// See SendQueueLimit.
constexpr size_t kMaxQueuedSize = 64 << 20;
constexpr size_t kMaxQueuedBatchSize = 2 * kMaxPayloadSize;
constexpr std::string_view kSlowReaderCause =
    "its send queue exceeds the limit, and does not drain";

bool carries_reports(Role peer) { return peer == Role::kFilter || peer == Role::kAggregator; }

}  // namespace

/// One socket, from its creation through the handshake to its removal.
class TcpTransport::Connection final : public FrameHandler {
 public:
  Connection(TcpTransport& owner, FileDescriptor socket, std::optional<NodeId> dialed_peer,
             Time now)
      : owner_(owner),
        socket_(std::move(socket)),
        reader_(socket_.get()),
        writer_(socket_.get()),
        handshake_(std::make_unique<Handshake>(
            owner.admission_, dialed_peer,
            [&owner](NodeId peer) { return owner.find_connection(peer) != nullptr; })),
        peer_(dialed_peer.value_or(NodeId{})),
        dialed_(dialed_peer.has_value()),
        connecting_(dialed_),
        watched_events_(dialed_ ? EPOLLOUT : EPOLLIN),
        now_(now) {
    ++owner_.handshake_count_;
    if (!dialed_) owner_.unauthenticated_.push_back(this);
    owner_.loop_.watch(socket_.get(), watched_events_,
                       [this](uint32_t events, Time time) { handle_events(events, time); });
  }

  ~Connection() override {
    thread_ != nullptr ? thread_->remove_connection(std::move(socket_))
                       : owner_.loop_.unwatch(socket_.get());
  }

  void handle_events(uint32_t events, Time now) {
    now_ = now;
    if (closing_) return;
    if (connecting_) {
      finish_dial();
      if ((events & (EPOLLERR | EPOLLHUP)) != 0) return close();
      owner_.get_dial_queue(peer_.role).handle_answer(peer_.index, now);
      set_delayed_acknowledgements(socket_.get(), true);
      // A partition that begins during the handshake must not be prolonged by TCP's backoff.
      apply_peer_options();
      send(MessageType::kHello, handshake_->create_greeting(), {});
    } else if ((events & EPOLLOUT) != 0) {
      schedule_flush();
    }
    if (deferred_ && (events & (EPOLLERR | EPOLLHUP)) != 0) {
      close();
    } else if (!deferred_ && (events & ~EPOLLOUT) != 0) {
      run_operation([this] { receive(); });
    }
    owner_.flush_connections();
    if (!handshake_ && !closing_ && !owner_.io_threads_.empty() &&
        (carries_reports(peer_.role) || peer_.role == Role::kReadout)) {
      move_to_thread(owner_.get_io_thread(peer_));
    }
  }

  void handle_thread_frame(IoThread::ConnectionId id, FrameReader::Result result, MessageType type,
                           ByteView body, Time now) {
    now_ = now;
    if (closing_ || id != id_) return;
    if (result == FrameReader::kClosed) return close();
    if (result == FrameReader::kSendQueueFull) return close_with_warning(kSlowReaderCause);
    if (result != FrameReader::kOpen || !handle_frame({.type = type}, body))
      reject("a malformed frame");
  }

  void send(MessageType type, ByteView body, std::span<const ByteView> payload,
            Delivery delivery = Delivery::kCopy) {
    if (body.size() > kMaxBodySize) {
      return close_with_warning(
          fmt::format("this node's message of type={} has body_size={}, but the limit is {}",
                      static_cast<int>(type), body.size(), kMaxBodySize));
    }
    if (thread_ != nullptr) return thread_->send_frame(id_, type, body);
    const size_t limit = peer_.role == Role::kStorage ? kMaxQueuedBatchSize : kMaxQueuedSize;
    if (queue_limit_.is_exceeded(writer_.get_queued_size(), limit, owner_.poll_time_))
      return close_with_warning(kSlowReaderCause);
    is_sending_payload_ |= !payload.empty();
    const SharedMemory* memory =
        delivery == Delivery::kReference ? owner_.zero_copy_memory_ : nullptr;
    const bool is_open = delivery == Delivery::kBorrow
                             ? writer_.write_borrowed_frame(type, body, payload)
                             : writer_.write_frame(type, body, payload, memory);
    if (!is_open) close();
    count_queued_size(writer_.get_queued_size());
    schedule_flush();
  }

  void release_payload(std::span<const ByteView> payload) { writer_.release_payload(payload); }
  size_t get_retained_size() const { return writer_.get_retained_size(); }

  bool is_congested() {
    const bool is_full = queued_size_ >= kCongestedSize ||
                         (queued_size_ > 0 && owner_.queued_size_ >= kCongestedTotalSize);
    has_waiting_sender_ |= is_full;
    return is_full;
  }

  Time get_payload_progress_time(Time now) {
    if (is_sending_payload_) {
      const SendState state = read_send_state(socket_.get());
      payload_time_ = std::max(payload_time_, now - state.idle_time);
      is_sending_payload_ = queued_size_ + state.unsent_size > 0;
    }
    return payload_time_;
  }

  void flush() {
    unflushed_ = false;
    if (closing_) return;
    // After an idle period Linux would acknowledge each segment of the response by itself.
    if (receives_fragments() && !handshake_ && writer_.get_queued_size() > 0)
      set_delayed_acknowledgements(socket_.get(), true);
    run_operation([this] {
      if (!writer_.flush()) close();
    });
    count_queued_size(writer_.get_queued_size());
    if (queued_size_ == 0 && std::exchange(has_waiting_sender_, false))
      owner_.loop_.request_poll(Time{});
    const uint32_t events =
        (deferred_ ? 0U : EPOLLIN) | (writer_.get_queued_size() > 0 ? EPOLLOUT : 0U);
    if (events != watched_events_) owner_.loop_.modify(socket_.get(), events);
    watched_events_ = events;
  }

  void resume(Time now) {
    if (!std::exchange(deferred_, false)) return;
    schedule_flush();
    handle_events(EPOLLIN, now);
  }

  void close() {
    if (std::exchange(closing_, true)) return;
    owner_.closing_.push_back(this);
    count_queued_size(0);
    if (!handshake_ && owner_.has_datagrams(peer_)) owner_.datagrams_->close_session(peer_.index);
  }

  void close_with_warning(std::string_view cause) {
    spdlog::warn("closed the connection to {}: {}", format_node_id(peer_), cause);
    close();
  }

  void reject(std::string_view cause) {
    if (std::has_single_bit(++owner_.malformed_frame_count_)) {
      spdlog::warn("closed the connection to {} at {} after {} (count={})",
                   handshake_ && !dialed_ ? "an unauthenticated peer" : format_node_id(peer_),
                   format_peer_address(socket_.get()), cause, owner_.malformed_frame_count_);
    }
    // An empty greeting tells a dialer of another version which one this node has.
    if (handshake_ && !dialed_ && reader_.get_version() != kWireVersion) {
      send(MessageType::kHello, {}, {});
      flush();
    }
    close();
  }

  void expire_handshake() {
    if (!handshake_ || closing_ || ++handshake_check_count_ <= kMaxHandshakeCheckCount) return;
    if (connecting_) finish_dial();
    close();
  }

  /// Closes an unanswered dial in favour of another one to the same peer.
  void cancel_dial() {
    is_cancelled_ = true;
    close();
  }

  int get_socket() const { return socket_.get(); }

  /// Tells the node of the disconnection, and returns the key of this connection.
  int detach(Time now) {
    const bool is_refused = handshake_ && handshake_->is_refused();
    if (handshake_) {
      finish_handshake();
    } else if (Peer& peer = *owner_.find_peer(peer_); peer.connection == this) {
      peer.connection = nullptr;
      owner_.node_->handle_disconnect(peer_, now);
      owner_.has_lost_manager_ |= peer_.role == Role::kManager;
    }
    if (dialed_ && !is_cancelled_) {
      owner_.get_dial_queue(peer_.role)
          .handle_failure(peer_.index, is_refused ? kRefusalRedialDelay : 0s, now);
    }
    return socket_.get();
  }

  size_t get_max_body_size() const override { return handshake_ ? kMaxHelloSize : kMaxBodySize; }
  bool is_closing() const override { return closing_; }

  PayloadTarget get_payload_target(const FrameHeader& header, ByteView body) override {
    if (handshake_) return {};
    payload_time_ = now_;
    return owner_.node_->get_payload_target({peer_, header.type, body, header.payload_size}, now_);
  }

  bool handle_frame(const FrameHeader& header, ByteView body) override {
    if (!handshake_) {
      if (header.type == MessageType::kKeepalive) return decode<Keepalive>(body).has_value();
      if (header.type == MessageType::kDatagramOffer) return accept_datagram_offer(body);
      // The process may have stalled before its read. With the time from before that, a run time in
      // the message would put this node's run clock ahead. An I/O thread has read it earlier.
      if (thread_ == nullptr) now_ = get_monotonic_time();
      owner_.find_peer(peer_)->message_time = now_;
      return owner_.node_->handle_message({peer_, header.type, body, header.payload_size}, now_);
    }
    Bytes reply;
    if (header.type != MessageType::kHello || !handshake_->handle_hello(body, reply, now_))
      return false;
    if (!reply.empty()) send(MessageType::kHello, reply, {});
    if (dialed_ && handshake_->is_refused()) close();
    if (handshake_->is_complete()) establish();
    return true;
  }

 private:
  bool receives_fragments() const { return dialed_ && peer_.role == Role::kReadout; }

  void count_queued_size(size_t size) {
    if (closing_) size = 0;
    owner_.queued_size_ += size - std::exchange(queued_size_, size);
  }

  // A read or write, which may count for Transport::get_message_cost.
  void run_operation(const auto& operation) {
    const bool is_measured =
        !handshake_ && owner_.self_.role == Role::kManager && carries_reports(peer_.role);
    is_measured ? owner_.operation_timer_.run_operation(operation) : operation();
  }

  void apply_peer_options() {
    const Role local = owner_.self_.role;
    set_peer_options(socket_.get(), local, peer_.role,
                     owner_.count_nodes(dialed_ ? local : peer_.role));
  }

  // The first dial that ends decides for both of its peer.
  void finish_dial() {
    connecting_ = false;
    Peer& peer = *owner_.find_peer(peer_);
    for (Connection* dial : {peer.first_dial, peer.latest_dial}) {
      if (dial != nullptr && dial != this) dial->cancel_dial();
    }
    peer.first_dial = peer.latest_dial = nullptr;
  }

  void schedule_flush() {
    if (!std::exchange(unflushed_, true)) owner_.unflushed_.push_back(this);
  }

  void receive() {
    const MutableByteView scratch(owner_.scratch_.data(),
                                  receives_fragments() ? kResponseHeadSize : kScratchSize);
    if (reader_.is_in_payload()) payload_time_ = now_;
    switch (reader_.read_frames(*this, scratch)) {
      case FrameReader::kOpen:
        break;
      case FrameReader::kDeferred:
        deferred_ = true;
        schedule_flush();
        break;
      case FrameReader::kMalformed:
        reject(reader_.get_version() == kWireVersion
                   ? "a malformed frame"
                   : fmt::format("a frame of wire version={}, but this node has version={}: the "
                                 "peer is another build of Talvik, or another program",
                                 reader_.get_version(), kWireVersion));
        break;
      case FrameReader::kClosed:
      case FrameReader::kSendQueueFull:
        close();
    }
  }

  void move_to_thread(IoThread& thread) {
    owner_.loop_.unwatch(socket_.get());
    thread_ = &thread;
    count_queued_size(0);
    id_ = {socket_.get(), ++owner_.last_serial_};
    thread.add_connection(id_, reader_, writer_);
  }

  void offer_datagrams() {
    const DatagramOffer offer{draw_system_random()};
    owner_.datagrams_->open_session(peer_.index, socket_.get(), offer.token, now_);
    send(MessageType::kDatagramOffer, encode(offer), {});
  }

  bool accept_datagram_offer(ByteView body) {
    const std::optional<DatagramOffer> offer = decode<DatagramOffer>(body);
    if (offer && dialed_ && owner_.has_datagrams(peer_)) {
      owner_.datagrams_->open_session(peer_.index, socket_.get(), offer->token, now_);
    }
    return offer && dialed_;
  }

  void finish_handshake() {
    handshake_.reset();
    --owner_.handshake_count_;
    if (!dialed_) std::erase(owner_.unauthenticated_, this);
  }

  void establish() {
    peer_ = handshake_->get_peer();
    finish_handshake();
    if (!dialed_) apply_peer_options();
    Peer& peer = owner_.add_peer(peer_);
    if (Connection* replaced = std::exchange(peer.connection, nullptr)) {
      replaced->close();
      owner_.node_->handle_disconnect(peer_, now_);
    }
    peer.connection = this;
    if (receives_fragments()) peer.round_trip = read_min_round_trip(socket_.get());
    if (dialed_) {
      set_delayed_acknowledgements(socket_.get(), false);  // The last Hello has no answer.
      owner_.get_dial_queue(peer_.role).handle_connect(peer_.index);
    }
    if (!dialed_ && owner_.has_datagrams(peer_)) offer_datagrams();
    owner_.node_->handle_connect(peer_, now_);
  }

  TcpTransport& owner_;
  FileDescriptor socket_;
  FrameReader reader_;
  FrameWriter writer_;
  SendQueueLimit queue_limit_;
  size_t queued_size_ = 0;  // This connection's part of the owner's.
  bool has_waiting_sender_ = false;
  bool is_sending_payload_ = false;
  Time payload_time_;
  std::unique_ptr<Handshake> handshake_;  // Null once the connection is established.
  IoThread* thread_ = nullptr;            // Once set, it alone uses the socket.
  IoThread::ConnectionId id_;
  NodeId peer_;
  bool dialed_;
  bool connecting_;
  bool deferred_ = false;
  bool unflushed_ = false;
  bool closing_ = false;
  bool is_cancelled_ = false;
  int handshake_check_count_ = 0;
  uint32_t watched_events_;
  Time now_;
};

TcpTransport::TcpTransport(const Config& config, const Config& members, NodeId self,
                           EventLoop& loop)
    : config_(config),
      self_(self),
      loop_(loop),
      local_address_(resolve_endpoint(config.nodes.at(self).endpoint)),
      scratch_(kScratchSize) {
  // Debian's installer maps a machine's own name to 127.0.1.1 in /etc/hosts.
  const std::string& host = config.nodes.at(self).endpoint.host;
  if (is_loopback_address(ntohl(local_address_.sin_addr.s_addr)) && !is_loopback_host(host)) {
    spdlog::warn("host={} resolves to a loopback address, which other machines cannot reach", host);
  }
  if (local_address_.sin_port != 0) {
    listener_ = open_listener(config.nodes.at(self).endpoint, config.tcp);
  }
  if ((self.role == Role::kFilter || self.role == Role::kReadout) &&
      config.pull.max_datagram_response > 0) {
    open_datagram_socket();
  }
  while (dial_queues_.size() < kRoleCount) dial_queues_.emplace_back(draw_system_random());
  set_members(members);
}

void TcpTransport::limit_to_managers() {
  listener_ = FileDescriptor();
  get_dial_queue(Role::kStorage) = DialQueue(draw_system_random());
}

void TcpTransport::set_members(const Config& members) {
  admission_.set_members(members.nodes);
  const Time now = get_monotonic_time();
  for (const auto& [id, node] : members.nodes) {
    if (find_peer(id) == nullptr && should_dial(self_, id) &&
        (id.role != Role::kAggregator || id == get_aggregator(config_.cluster, self_.index)))
      get_dial_queue(id.role).add_peer(id.index, now);
    add_peer(id);
  }
  for (DialQueue& queue : dial_queues_) queue.set_dialer_count(count_nodes(self_.role));
}

TcpTransport::~TcpTransport() = default;

void TcpTransport::attach(Node& node) {
  node_ = &node;
  // The last thread is the readouts', so that releases never queue behind the filters' reports.
  if (self_.role == Role::kManager && config_.tcp.manager_io_threads > 0) {
    while (io_threads_.size() <= config_.tcp.manager_io_threads) start_io_thread();
  }
  if (listener_) {
    loop_.watch(listener_.get(), EPOLLIN, [this](uint32_t, Time now) { accept_connections(now); });
  }
  loop_.add_poller([this](Time now) { return poll(now); });
}

void TcpTransport::send_frame(NodeId peer, MessageType type, ByteView body,
                              std::span<const ByteView> payload) {
  if (Connection* connection = find_connection(peer)) connection->send(type, body, payload);
}

void TcpTransport::disconnect(NodeId peer) {
  if (Connection* connection = find_connection(peer)) connection->close();
}

void TcpTransport::disconnect_with_warning(NodeId peer, std::string_view cause) {
  if (Connection* connection = find_connection(peer)) connection->close_with_warning(cause);
}

void TcpTransport::probe_listener(NodeId peer, Time now) {
  listener_probes_.erase(peer);
  const auto address = resolver_.find_address(admission_.get_members().at(peer).endpoint, now);
  if (!address) return;
  listener_probes_.try_emplace(peer, loop_, start_connection(local_address_, *address, config_.tcp),
                               [this, peer] { disconnect(peer); });
}

void TcpTransport::resume_receive(NodeId peer) {
  if (Connection* connection = find_connection(peer)) resumed_.push_back(connection);
}

void TcpTransport::send_frame_by_reference(NodeId peer, MessageType type, ByteView body,
                                           std::span<const ByteView> payload) {
  if (Connection* connection = find_connection(peer))
    connection->send(type, body, payload, Delivery::kReference);
}

void TcpTransport::send_borrowed_frame(NodeId peer, MessageType type, ByteView body,
                                       std::span<const ByteView> payload) {
  if (Connection* connection = find_connection(peer))
    connection->send(type, body, payload, Delivery::kBorrow);
}

void TcpTransport::release_payload(NodeId peer, std::span<const ByteView> payload) {
  if (Connection* connection = find_connection(peer)) connection->release_payload(payload);
}

size_t TcpTransport::get_retained_size(NodeId peer) {
  const Connection* connection = find_connection(peer);
  return connection != nullptr ? connection->get_retained_size() : 0;
}

bool TcpTransport::is_congested(NodeId peer) {
  Connection* connection = find_connection(peer);
  return connection != nullptr && connection->is_congested();
}

Time TcpTransport::get_payload_progress_time(NodeId peer, Time now) {
  Connection* connection = find_connection(peer);
  return connection != nullptr ? connection->get_payload_progress_time(now) : Time{};
}

bool TcpTransport::check_datagram_path(NodeId peer, Time now) {
  return has_datagrams(peer) && datagrams_->check_path(peer.index, now);
}

void TcpTransport::reset_datagram_path(NodeId peer) {
  if (has_datagrams(peer)) datagrams_->reset_path(peer.index);
}

Time TcpTransport::get_stale_datagram_time(NodeId peer) const {
  return has_datagrams(peer) ? datagrams_->get_stale_time(peer.index) : Time{};
}

DatagramFaults TcpTransport::get_datagram_faults() const {
  return datagrams_ ? datagrams_->get_faults()
                    : DatagramFaults{.is_port_unavailable = is_udp_port_unavailable_};
}

std::optional<Duration> TcpTransport::get_network_round_trip(NodeId peer) const {
  return peers_.at(static_cast<size_t>(peer.role)).at(peer.index).round_trip;
}

void TcpTransport::send_datagrams(NodeId peer, MessageType type, ByteView body,
                                  std::span<const ByteView> payload) {
  if (has_datagrams(peer)) datagrams_->send_message(peer.index, type, body, payload);
}

uint64_t TcpTransport::get_malformed_frame_count() const {
  return malformed_frame_count_ + (datagrams_ ? datagrams_->get_malformed_count() : 0);
}

Duration TcpTransport::get_message_cost() const {
  if (io_threads_.empty()) return operation_timer_.get_mean_time();
  const auto threads = std::span(io_threads_).first(io_threads_.size() - 1);
  Duration sum{};
  for (const auto& thread : threads) sum += thread->get_message_cost();
  return sum / std::ssize(threads);
}

void TcpTransport::read_load_counters(LoadCounters& counters) const {
  counters.loops.push_back(loop_.get_times());
  for (const auto& thread : io_threads_) counters.loops.push_back(thread->get_times());
  link_meter_.read_link_times(counters);
}

IoThread& TcpTransport::get_io_thread(NodeId peer) {
  const size_t last_index = io_threads_.size() - 1;
  return *io_threads_[peer.role == Role::kReadout ? last_index : peer.index % last_index];
}

void TcpTransport::start_io_thread() {
  io_threads_.push_back(std::make_unique<IoThread>(
      loop_, kMaxQueuedSize, [this](IoThread::ConnectionId id, auto... arguments) {
        const auto entry = connections_.find(id.socket);
        if (entry != connections_.end()) entry->second->handle_thread_frame(id, arguments...);
      }));
}

void TcpTransport::open_datagram_socket() {
  try {
    datagrams_.emplace(self_, local_address_, loop_,
                       std::bind_front(&TcpTransport::handle_datagram, this));
  } catch (const std::system_error& error) {
    // Another program may have drawn the port for an outgoing socket.
    is_udp_port_unavailable_ = true;
    spdlog::warn("all fragments use TCP, because UDP port={} is unavailable: {}",
                 ntohs(local_address_.sin_port), error.what());
  }
}

bool TcpTransport::has_datagrams(NodeId peer) const {
  return datagrams_ && peer.role == datagrams_->get_peer_role();
}

void TcpTransport::handle_datagram(const Frame& frame, ByteView payload, Time now) {
  find_peer(frame.peer)->message_time = now;
  // An echo that overtakes a frame means a stalled connection, so it must not overtake one that a
  // busy node has merely not read yet.
  if (frame.type == MessageType::kPullProbe || frame.type == MessageType::kPullEcho) {
    if (Connection* connection = find_connection(frame.peer))
      connection->handle_events(EPOLLIN, now);
  }
  const PayloadTarget target = payload.empty() ? PayloadTarget{PayloadTarget::kDiscard}
                                               : node_->get_payload_target(frame, now);
  // GCC 12 compiles std::ranges::copy of constant bytes to a loop over single bytes.
  if (target.action == PayloadTarget::kReceive)
    std::memcpy(target.buffer, payload.data(), payload.size());
  if (target.action == PayloadTarget::kReject || !node_->handle_message(frame, now)) {
    if (Connection* connection = find_connection(frame.peer))
      connection->reject("a malformed datagram");
  }
}

TcpTransport::Peer& TcpTransport::add_peer(NodeId peer) {
  std::vector<Peer>& peers = peers_.at(static_cast<size_t>(peer.role));
  if (peer.index >= peers.size()) peers.resize(peer.index + 1);
  return peers[peer.index];
}

TcpTransport::Peer* TcpTransport::find_peer(NodeId peer) {
  std::vector<Peer>& peers = peers_.at(static_cast<size_t>(peer.role));
  return peer.index < peers.size() ? &peers[peer.index] : nullptr;
}

TcpTransport::Connection* TcpTransport::find_connection(NodeId peer) {
  const Peer* entry = find_peer(peer);
  Connection* connection = entry != nullptr ? entry->connection : nullptr;
  return connection != nullptr && !connection->is_closing() ? connection : nullptr;
}

Time TcpTransport::poll(Time now) {
  poll_time_ = now;
  if (now >= accept_retry_time_) {
    accept_retry_time_ = kNever;
    loop_.modify(listener_.get(), EPOLLIN);
  }
  if (handshake_count_ > 0 && now >= handshake_check_time_) expire_handshakes(now);
  for (Connection* connection : std::exchange(resumed_, {})) connection->resume(now);
  remove_closed_connections(now);
  if (std::exchange(has_lost_manager_, false)) check_manager_connections();

  Time deadline =
      std::min({dial_due_peers(now), send_keepalive(now), node_->advance(now), accept_retry_time_});
  flush_connections();
  if (datagrams_) datagrams_->flush();
  for (const auto& thread : io_threads_) thread->flush();
  if (!closing_.empty() || !resumed_.empty()) return now;
  return handshake_count_ > 0 ? std::min(deadline, handshake_check_time_) : deadline;
}

void TcpTransport::accept_connections(Time now) {
  while (FileDescriptor socket{
      accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    add_connection(std::move(socket), std::nullopt, now);
    if (unauthenticated_.size() > config_.nodes.size() + kSpareHandshakeCount) {
      unauthenticated_.front()->close();
      return;  // The next poll releases its descriptor.
    }
  }
  const int error = errno;
  if (error != EMFILE && error != ENFILE && error != ENOBUFS && error != ENOMEM) return;
  // The connection stays in the backlog, so the level-triggered listener would stay ready.
  loop_.modify(listener_.get(), 0);
  accept_retry_time_ = now + kAcceptRetryDelay;
  if (std::has_single_bit(++accept_failure_count_)) {
    spdlog::warn("accept failed: {} (count={})", std::strerror(error), accept_failure_count_);
  }
}

// A readout's machine may restart without closing its connections, and an idle filter would stay
// ready. TCP's own probes would close a healthy connection after a single loss.
Time TcpTransport::send_keepalive(Time now) {
  const size_t readout_count = count_nodes(Role::kReadout);
  if (self_.role != Role::kFilter || readout_count == 0) return kNever;
  if (now < keepalive_time_) return keepalive_time_;
  const NodeId readout{Role::kReadout, static_cast<uint16_t>(++keepalive_turn_ % readout_count)};
  const Duration period =
      std::max<Duration>(kMinKeepalivePeriod, kKeepaliveSpacing * count_nodes(Role::kFilter));
  Peer& peer = *find_peer(readout);
  if (peer.connection != nullptr)
    peer.round_trip = read_min_round_trip(peer.connection->get_socket());
  // A recent response proves as much, and a busy readout is spared the wake-up.
  if (now >= peer.message_time + period / 8)
    send_frame(readout, MessageType::kKeepalive, encode(Keepalive{}), {});
  return keepalive_time_ = now + period / static_cast<int64_t>(readout_count);
}

// All control machines may have lost power together. Nothing else is sent to a standby, so its dead
// connection would otherwise last until TCP's next keepalive probe, for up to 8 s.
void TcpTransport::check_manager_connections() {
  for (NodeId id{Role::kManager}; id.index < count_nodes(id.role); ++id.index) {
    send_frame(id, MessageType::kKeepalive, {}, {});
  }
}

Time TcpTransport::dial_due_peers(Time now) {
  Time deadline = kNever;
  for (const Role role :
       {Role::kManager, Role::kTrigger, Role::kStorage, Role::kAggregator, Role::kReadout}) {
    DialQueue& queue = get_dial_queue(role);
    while (const auto index = queue.take_due_peer(now)) dial_peer({role, *index}, now);
    deadline = std::min(deadline, queue.get_deadline());
  }
  return deadline;
}

void TcpTransport::dial_peer(NodeId peer, Time now) {
  DialQueue& queue = get_dial_queue(peer.role);
  Peer& state = *find_peer(peer);
  for (const Connection* dial : {state.first_dial, state.latest_dial}) {
    // The answer has arrived, but this process has not handled it yet.
    if (dial != nullptr && is_connected(dial->get_socket())) return;
  }
  const Endpoint& endpoint = admission_.get_members().at(peer).endpoint;
  const std::optional<sockaddr_in> address = resolver_.find_address(endpoint, now);
  if (!address) {
    const Duration delay = resolver_.get_next_lookup_time(endpoint.host) - now;
    return queue.postpone_dial(peer.index, std::max(delay, kLookupPollInterval), now);
  }
  FileDescriptor socket = start_connection(local_address_, *address, config_.tcp);
  if (!socket) return queue.handle_failure(peer.index, 0s, now);
  if (state.latest_dial != nullptr) state.latest_dial->cancel_dial();
  (state.first_dial == nullptr ? state.first_dial : state.latest_dial) =
      add_connection(std::move(socket), peer, now);
}

TcpTransport::Connection* TcpTransport::add_connection(FileDescriptor socket,
                                                       std::optional<NodeId> dialed_peer,
                                                       Time now) {
  std::unique_ptr<Connection>& connection = connections_[socket.get()];
  connection = std::make_unique<Connection>(*this, std::move(socket), dialed_peer, now);
  return connection.get();
}

void TcpTransport::expire_handshakes(Time now) {
  handshake_check_time_ = now + kHandshakeCheckInterval;
  for (const auto& [key, connection] : connections_) connection->expire_handshake();
}

void TcpTransport::flush_connections() {
  for (Connection* connection : unflushed_) connection->flush();
  unflushed_.clear();
}

void TcpTransport::remove_closed_connections(Time now) {
  while (!closing_.empty()) {
    Connection* connection = closing_.back();
    closing_.pop_back();
    const int key = connection->detach(now);
    flush_connections();
    std::erase(resumed_, connection);
    connections_.erase(key);
  }
}

}  // namespace talvik
