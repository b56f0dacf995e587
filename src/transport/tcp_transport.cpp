#include "transport/tcp_transport.h"

#include <sys/epoll.h>
#include "base/log.h"

#include <cstring>

#include "config/syntax/ipv4.h"
#include "transport/socket_options.h"
#include "transport/tcp_connection.h"
#include "wire/pool_messages.h"
#include "wire/previous_version.h"

namespace talvik {
namespace {

constexpr Duration kHandshakeCheckInterval = 1s;
constexpr Duration kLookupPollInterval = 10ms;
constexpr Duration kUnlistedPollInterval = 50ms;
// A filter checks each readout's connection at most this often. A readout gets at most one check
// per kKeepaliveSpacing from all filters together.
constexpr Duration kMinKeepalivePeriod = 4s;
constexpr Duration kKeepaliveSpacing = 80ms;
constexpr Duration kAcceptRetryDelay = 50ms;
// Accepted connections in their handshake are limited to this many plus one per node.
constexpr size_t kSpareHandshakeCount = 256;
constexpr size_t kScratchSize = 64 << 10;

}  // namespace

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
  listener_ = open_listener(config.nodes.at(self).endpoint, config.tcp);
  if (self.role == Role::kFilter) {
    listen_address_ = {ntohl(local_address_.sin_addr.s_addr), read_local_port(listener_.get())};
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
    // The first source of a readout process answers for all.
    const bool is_hosted = id.role == Role::kReadout && node.first_source != id.index;
    if (find_peer(id) == nullptr && should_dial(self_, id) && !is_hosted)
      get_dial_queue(id.role).add_peer(id.index, now);
    add_peer(id);
  }
  for (DialQueue& queue : dial_queues_) queue.set_dialer_count(count_nodes(self_.role));
  get_dial_queue(Role::kFilter).set_dialer_count(kMaxPoolSize);
}

void TcpTransport::set_dialed_filters(std::span<const FilterAddress> filters) {
  for (Peer& peer : peers_.at(static_cast<size_t>(Role::kFilter))) peer.is_listed = false;
  for (const auto& [index, address] : filters) {
    if (index >= self_.index) continue;
    Peer& peer = add_peer({Role::kFilter, index});
    peer.is_listed = true;
    const std::optional<ListenAddress> previous = std::exchange(peer.address, address);
    if (!previous) get_dial_queue(Role::kFilter).add_peer(index, get_monotonic_time());
    if (previous != address) disconnect({Role::kFilter, index});
  }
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
  const Peer* entry = find_peer(peer);
  if (entry == nullptr || !has_datagrams(peer)) return;
  Bytes buffer;
  if (const auto converted =
          convert_message(type, body, kNewestClusterVersion, entry->version, buffer))
    datagrams_->send_message(peer.index, type, *converted, payload);
}

const Build* TcpTransport::find_build(NodeId node) const {
  if (node == self_) return &build_;
  const std::vector<Peer>& peers = peers_.at(static_cast<size_t>(node.role));
  const Connection* connection = node.index < peers.size() ? peers[node.index].connection : nullptr;
  return connection != nullptr ? &connection->get_peer_build() : nullptr;
}

void TcpTransport::require_version(uint16_t version) {
  if (version <= admission_.get_profile(self_.role).build.oldest_version) return;
  admission_.require_version(version);
  for (const std::vector<Peer>& peers : peers_) {
    for (const Peer& peer : peers) {
      if (peer.connection != nullptr && peer.version < version) peer.connection->close();
    }
  }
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

void TcpTransport::handle_datagram(Frame frame, ByteView payload, Time now) {
  find_peer(frame.peer)->message_time = now;
  // An echo that overtakes a frame means a stalled connection, so it must not overtake one that a
  // busy node has merely not read yet.
  if (frame.type == MessageType::kPullProbe || frame.type == MessageType::kPullEcho) {
    if (Connection* connection = find_connection(frame.peer))
      connection->handle_events(EPOLLIN, now);
  }
  Bytes buffer;
  PayloadTarget target;
  if (const auto body = convert_message(frame.type, frame.body, find_peer(frame.peer)->version,
                                        kNewestClusterVersion, buffer)) {
    frame.body = *body;
    target = payload.empty() ? PayloadTarget{PayloadTarget::kDiscard}
                             : node_->get_payload_target(frame, now);
  }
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
  if (now >= stall_check_time_) check_stalls(now);
  remove_closed_connections(now);
  if (std::exchange(has_lost_manager_, false)) check_manager_connections();

  Time deadline =
      std::min({dial_due_peers(now), send_keepalive(now), node_->advance(now), accept_retry_time_});
  deadline = std::min(deadline, stall_check_time_);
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

void TcpTransport::schedule_stall_check() {
  stall_check_time_ = std::min(stall_check_time_, poll_time_ + StallDetector::kCheckInterval);
}

void TcpTransport::check_stalls(Time now) {
  stall_check_time_ = kNever;
  for (NodeId id{Role::kReadout}; id.index < count_nodes(id.role); ++id.index) {
    Connection* connection = find_connection(id);
    if (connection != nullptr && connection->check_stall(now)) schedule_stall_check();
  }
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
       {Role::kManager, Role::kTrigger, Role::kStorage, Role::kReadout, Role::kFilter}) {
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
  const std::optional<sockaddr_in> address = find_address(peer, now);
  if (!address) return;
  FileDescriptor socket = start_connection(local_address_, *address, config_.tcp);
  if (!socket) return queue.handle_failure(peer.index, 0s, now);
  if (state.latest_dial != nullptr) state.latest_dial->cancel_dial();
  (state.first_dial == nullptr ? state.first_dial : state.latest_dial) =
      add_connection(std::move(socket), peer, now);
}

// Postpones the dial if `peer` has no address now.
std::optional<sockaddr_in> TcpTransport::find_address(NodeId peer, Time now) {
  Duration delay = kUnlistedPollInterval;
  if (peer.role != Role::kFilter) {
    const Endpoint& endpoint = admission_.get_members().at(peer).endpoint;
    if (const auto address = resolver_.find_address(endpoint, now)) return address;
    delay = std::max(resolver_.get_next_lookup_time(endpoint.host) - now, kLookupPollInterval);
  } else if (const Peer& filter = *find_peer(peer); filter.is_listed && filter.address) {
    return sockaddr_in{AF_INET, htons(filter.address->port), {htonl(filter.address->ipv4)}};
  }
  get_dial_queue(peer.role).postpone_dial(peer.index, delay, now);
  return std::nullopt;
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
