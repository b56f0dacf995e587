#include "transport/tcp_connection.h"

#include <sys/epoll.h>

#include "base/log.h"
#include "transport/socket_options.h"
#include "wire/previous_version.h"

namespace talvik {
namespace {

// A handshake times out after this many checks, so a pause of this process counts as one.
constexpr int kMaxHandshakeCheckCount = 20;
constexpr Duration kRefusalRedialDelay = 1s;
// A short first read keeps the copy of payload bytes out of the scratch buffer small.
constexpr size_t kResponseHeadSize = 256;
// See Transport::is_congested: for one connection, and for the process.
constexpr size_t kCongestedSize = 16 << 20;
constexpr size_t kCongestedTotalSize = 256 << 20;
// See SendQueueLimit.
constexpr size_t kMaxQueuedBatchSize = 2 * kMaxPayloadSize;
constexpr std::string_view kSlowReaderCause =
    "its send queue exceeds the limit, and does not drain";

}  // namespace

// A read or write, which may count for Transport::get_message_cost.
void TcpTransport::Connection::run_operation(const auto& operation) {
  const bool is_measured =
      !handshake_ && owner_.self_.role == Role::kManager && peer_.role == Role::kFilter;
  is_measured ? owner_.operation_timer_.run_operation(operation) : operation();
}

TcpTransport::Connection::Connection(TcpTransport& owner, FileDescriptor socket,
                                     std::optional<NodeId> dialed_peer, Time now)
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

TcpTransport::Connection::~Connection() {
  thread_ != nullptr ? thread_->remove_connection(std::move(socket_))
                     : owner_.loop_.unwatch(socket_.get());
}

void TcpTransport::Connection::handle_events(uint32_t events, Time now) {
  now_ = now;
  if (closing_) return;
  if (connecting_) {
    finish_dial();
    if ((events & (EPOLLERR | EPOLLHUP)) != 0) return close();
    if (!replace_stalled_connection(now)) return cancel_dial();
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
      (peer_.role == Role::kFilter || peer_.role == Role::kReadout)) {
    move_to_thread(owner_.get_io_thread(peer_));
  }
}

void TcpTransport::Connection::handle_thread_frame(IoThread::ConnectionId id,
                                                   FrameReader::Result result, MessageType type,
                                                   ByteView body, Time now) {
  now_ = now;
  if (closing_ || id != id_) return;
  if (result == FrameReader::kClosed) return close();
  if (result == FrameReader::kSendQueueFull) return close_with_warning(kSlowReaderCause);
  if (result != FrameReader::kOpen || !handle_frame({.type = type}, body))
    reject("a malformed frame");
}

void TcpTransport::Connection::send(MessageType type, ByteView body,
                                    std::span<const ByteView> payload, Delivery delivery) {
  Bytes buffer;
  const auto converted = convert_message(type, body, kNewestClusterVersion, version_, buffer);
  if (!converted) return;  // The peer's version has no such message.
  body = *converted;
  if (body.size() > kMaxBodySize) {
    return close_with_warning(
        fmt::format("this node's message of type={} has body_size={}, but the limit is {}",
                    static_cast<int>(type), body.size(), kMaxBodySize));
  }
  if (thread_ != nullptr) return thread_->send_frame(id_, type, body);
  const size_t limit = peer_.role == Role::kStorage ? kMaxQueuedBatchSize : kMaxQueuedSize;
  if (queue_limit_.is_exceeded(writer_.get_queued_size(), limit, owner_.poll_time_))
    return close_with_warning(kSlowReaderCause);
  if (receives_fragments() && !handshake_) {
    stall_detector_.handle_send(type != MessageType::kKeepalive);
    owner_.schedule_stall_check();
  }
  size_t payload_size = 0;
  for (const ByteView part : payload) payload_size += part.size();
  is_sending_payload_ |= payload_size > 0;
  PayloadThreads& threads = owner_.payload_threads_;
  threads.record_payload(payload_size, owner_.poll_time_);
  if (!writer_.write_frame(
          type, body, payload,
          {delivery, owner_.zero_copy_memory_, threads.should_delegate(payload_size)})) {
    close();
  }
  count_queued_size(writer_.get_queued_size());
  schedule_flush();
}

bool TcpTransport::Connection::is_congested() {
  count_queued_size(writer_.get_queued_size());
  const bool is_full = queued_size_ >= kCongestedSize ||
                       (queued_size_ > 0 && owner_.queued_size_ >= kCongestedTotalSize);
  has_waiting_sender_ |= is_full;
  return is_full;
}

Time TcpTransport::Connection::get_payload_progress_time(Time now) {
  if (is_sending_payload_) {
    const SendState state = read_send_state(socket_.get());
    send_time_ = std::max(send_time_, now - state.idle_time);
    is_sending_payload_ = writer_.get_queued_size() + state.unsent_size > 0;
  }
  return std::max(send_time_, receive_time_.load());
}

void TcpTransport::Connection::flush() {
  unflushed_ = false;
  if (closing_) return;
  // After an idle period Linux would acknowledge each segment of the response by itself.
  if (receives_fragments() && !handshake_ && writer_.get_queued_size() > 0)
    set_delayed_acknowledgements(socket_.get(), true);
  delegate_backlog();
  run_operation([this] {
    if (!writer_.flush()) close();
  });
  count_queued_size(writer_.get_queued_size());
  if (queued_size_ == 0 && std::exchange(has_waiting_sender_, false))
    owner_.loop_.request_poll(Time{});
  const bool is_blocked = queued_size_ > 0 && !writer_.is_delegated();
  const uint32_t events = (deferred_ ? 0U : EPOLLIN) | (is_blocked ? EPOLLOUT : 0U);
  if (events != watched_events_) owner_.loop_.modify(socket_.get(), events);
  watched_events_ = events;
}

void TcpTransport::Connection::resume(Time now) {
  if (is_payload_delegated_ || !std::exchange(deferred_, false)) return;
  schedule_flush();
  handle_events(EPOLLIN, now);
}

void TcpTransport::Connection::close() {
  if (std::exchange(closing_, true)) return;
  receive_channel_.reset();
  send_channel_.reset();
  owner_.closing_.push_back(this);
  count_queued_size(0);
  if (!handshake_ && owner_.has_datagrams(peer_)) owner_.datagrams_->close_session(peer_.index);
}

void TcpTransport::Connection::close_with_warning(std::string_view cause) {
  spdlog::warn("closed the connection to {}: {}", format_node_id(peer_), cause);
  close();
}

void TcpTransport::Connection::reject(std::string_view cause) {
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

void TcpTransport::Connection::expire_handshake() {
  if (!handshake_ || closing_ || ++handshake_check_count_ <= kMaxHandshakeCheckCount) return;
  if (connecting_) finish_dial();
  close();
}

void TcpTransport::Connection::cancel_dial() {
  is_cancelled_ = true;
  close();
}

bool TcpTransport::Connection::check_stall(Time now) {
  const bool is_stalled =
      stall_detector_.needs_check() && stall_detector_.check_socket(socket_.get(), now);
  if (is_stalled && !is_stalled_ && !stall_detector_.awaits_answer()) {
    close();  // No response would be lost, and an idle filter has no other way to notice.
  } else if (std::exchange(is_stalled_, is_stalled) != is_stalled) {
    DialQueue& queue = owner_.get_dial_queue(peer_.role);
    is_stalled ? queue.handle_failure(peer_.index, 0s, now) : queue.handle_connect(peer_.index);
    if (!is_stalled) finish_dial();
  }
  return stall_detector_.needs_check();
}

// On a slow link, the old connection's acknowledgements precede the answer to this dial. After a
// partition they follow it, because of TCP's backoff. Returns false if that connection works.
bool TcpTransport::Connection::replace_stalled_connection(Time now) {
  Connection* previous = receives_fragments() ? owner_.find_connection(peer_) : nullptr;
  if (previous == nullptr) return true;
  previous->check_stall(now);
  previous->is_stalled_ ? previous->close()
                        : owner_.get_dial_queue(peer_.role).handle_connect(peer_.index);
  return previous->is_stalled_;
}

int TcpTransport::Connection::detach(Time now) {
  const bool is_refused = handshake_ && handshake_->is_refused();
  if (handshake_) {
    finish_handshake();
  } else if (Peer& peer = *owner_.find_peer(peer_); peer.connection == this) {
    peer.connection = nullptr;
    owner_.node_->handle_disconnect(peer_, now);
    owner_.has_lost_manager_ |= peer_.role == Role::kManager;
  }
  if (dialed_ && !is_cancelled_ && !is_stalled_) {
    owner_.get_dial_queue(peer_.role)
        .handle_failure(peer_.index, is_refused ? kRefusalRedialDelay : 0s, now);
  }
  return socket_.get();
}

PayloadTarget TcpTransport::Connection::get_payload_target(const FrameHeader& header,
                                                           ByteView body) {
  Bytes buffer;
  const auto converted =
      convert_message(header.type, body, version_, kNewestClusterVersion, buffer);
  if (handshake_ || !converted) return {};
  receive_time_ = now_;
  return owner_.node_->get_payload_target({peer_, header.type, *converted, header.payload_size},
                                          now_);
}

bool TcpTransport::Connection::delegate_payload(PayloadReader& payload) {
  PayloadThreads& threads = owner_.payload_threads_;
  if (!threads.should_delegate(payload.get_remaining_size())) return false;
  if (!receive_channel_) {
    const auto read_part = [this, &payload] {
      receive_time_ = get_monotonic_time();
      return payload.read_part(socket_.get());
    };
    receive_channel_ = threads.open_channel(
        socket_.get(), EPOLLIN, read_part, [this](SocketProgress progress, Time now) {
          is_payload_delegated_ = false;
          progress == SocketProgress::kFailed ? close() : resume(now);
        });
  }
  if (receive_channel_) receive_channel_->start_transfer();
  return is_payload_delegated_ = receive_channel_ != nullptr;
}

bool TcpTransport::Connection::handle_frame(const FrameHeader& header, ByteView body) {
  if (!handshake_) {
    stall_detector_.handle_frame();
    if (header.type == MessageType::kKeepalive) return decode<Keepalive>(body).has_value();
    if (header.type == MessageType::kDatagramOffer) return accept_datagram_offer(body);
    // The process may have stalled before its read. With the time from before that, a run time in
    // the message would put this node's run clock ahead. An I/O thread has read it earlier.
    if (thread_ == nullptr) now_ = get_monotonic_time();
    owner_.find_peer(peer_)->message_time = now_;
    owner_.payload_threads_.record_payload(header.payload_size, now_);
    Bytes buffer;
    const auto converted =
        convert_message(header.type, body, version_, kNewestClusterVersion, buffer);
    return converted && owner_.node_->handle_message({peer_,
                                                      header.type,
                                                      *converted,
                                                      header.payload_size,
                                                      {},
                                                      reader_.get_verified_size()},
                                                     now_);
  }
  if (header.version != kWireVersion) {
    handshake_->refuse_wire_version(header.version, body, now_);
    return false;
  }
  Bytes reply;
  if (header.type != MessageType::kHello || !handshake_->handle_hello(body, reply, now_))
    return false;
  if (!reply.empty()) send(MessageType::kHello, reply, {});
  if (dialed_ && handshake_->is_refused()) close();
  if (handshake_->is_complete()) establish();
  return true;
}

void TcpTransport::Connection::count_queued_size(size_t size) {
  if (closing_) size = 0;
  owner_.queued_size_ += size - std::exchange(queued_size_, size);
}

void TcpTransport::Connection::delegate_backlog() {
  PayloadThreads& threads = owner_.payload_threads_;
  if (writer_.is_delegated() || !threads.should_delegate(writer_.get_backlog_size())) return;
  SendBacklog& backlog = writer_.get_backlog();
  if (!send_channel_) {
    send_channel_ = threads.open_channel(
        socket_.get(), EPOLLOUT, [this, &backlog] { return backlog.send_segment(socket_.get()); },
        [this](SocketProgress progress, Time) {
          progress == SocketProgress::kFailed ? close() : schedule_flush();
        });
  }
  if (!send_channel_) return;
  backlog.delegate();
  send_channel_->start_transfer();
}

void TcpTransport::Connection::apply_peer_options() {
  const Role local = owner_.self_.role;
  set_peer_options(socket_.get(), local, peer_.role,
                   owner_.count_nodes(dialed_ ? local : peer_.role));
}

// The first dial that ends decides for both of its peer.
void TcpTransport::Connection::finish_dial() {
  connecting_ = false;
  Peer& peer = *owner_.find_peer(peer_);
  for (Connection* dial : {peer.first_dial, peer.latest_dial}) {
    if (dial != nullptr && dial != this) dial->cancel_dial();
  }
  peer.first_dial = peer.latest_dial = nullptr;
}

void TcpTransport::Connection::schedule_flush() {
  if (!std::exchange(unflushed_, true)) owner_.unflushed_.push_back(this);
}

void TcpTransport::Connection::receive() {
  const MutableByteView scratch(owner_.scratch_.data(),
                                receives_fragments() ? kResponseHeadSize : owner_.scratch_.size());
  if (reader_.is_in_payload()) receive_time_ = now_;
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

void TcpTransport::Connection::move_to_thread(IoThread& thread) {
  owner_.loop_.unwatch(socket_.get());
  thread_ = &thread;
  count_queued_size(0);
  id_ = {socket_.get(), ++owner_.last_serial_};
  thread.add_connection(id_, reader_, writer_);
}

void TcpTransport::Connection::offer_datagrams() {
  const DatagramOffer offer{draw_system_random()};
  owner_.datagrams_->open_session(peer_.index, socket_.get(), offer.token, now_);
  send(MessageType::kDatagramOffer, encode(offer), {});
}

bool TcpTransport::Connection::accept_datagram_offer(ByteView body) {
  const std::optional<DatagramOffer> offer = decode<DatagramOffer>(body);
  if (offer && dialed_ && owner_.has_datagrams(peer_)) {
    owner_.datagrams_->open_session(peer_.index, socket_.get(), offer->token, now_);
  }
  return offer && dialed_;
}

void TcpTransport::Connection::finish_handshake() {
  handshake_.reset();
  --owner_.handshake_count_;
  if (!dialed_) std::erase(owner_.unauthenticated_, this);
}

void TcpTransport::Connection::establish() {
  peer_ = handshake_->get_peer();
  peer_build_ = handshake_->get_peer_build();
  version_ = std::min(kNewestClusterVersion, peer_build_.newest_version);
  finish_handshake();
  if (!dialed_) apply_peer_options();
  Peer& peer = owner_.add_peer(peer_);
  if (Connection* replaced = std::exchange(peer.connection, nullptr)) {
    replaced->close();
    owner_.node_->handle_disconnect(peer_, now_);
  }
  peer.connection = this;
  peer.version = version_;
  if (receives_fragments()) {
    peer.round_trip = read_min_round_trip(socket_.get());
    extend_user_timeout(socket_.get());
  }
  if (dialed_) {
    set_delayed_acknowledgements(socket_.get(), false);  // The last Hello has no answer.
    owner_.get_dial_queue(peer_.role).handle_connect(peer_.index);
  }
  if (!dialed_ && owner_.has_datagrams(peer_)) offer_datagrams();
  owner_.node_->handle_connect(peer_, now_);
}

}  // namespace talvik
