#include "transport/datagram_sessions.h"

#include <utility>

#include "base/assert.h"
#include "base/log.h"

namespace talvik {
namespace {

constexpr int kIpAndUdpHeaderSize = 28;
constexpr uint16_t kMinDatagramSize = 576 - kIpAndUdpHeaderSize;
constexpr uint16_t kMaxDatagramSize =
    sizeof(DatagramHeader) + kMaxDatagramBodySize + kMaxDatagramPayloadSize;
// Exceeds any Ethernet frame. A tunnel's larger MTU is tested in full only after losses, because
// each pair of a filter and a readout makes a test.
constexpr uint16_t kFirstPaddingSize = 10'000;
// The interval between the tests of a path doubles from 50 ms to 12.8 s.
constexpr Duration kMinTestInterval = 50ms;
constexpr uint16_t kMaxTestBackoffCount = 8;
// A path has failed when this test starts, at least 750 ms after the first.
constexpr uint16_t kFailureTestCount = 5;

static_assert(sizeof(DatagramHeader) + kMaxDatagramBodySize + kMinPayloadPartSize <=
              kMinDatagramSize);

uint16_t read_max_datagram_size(int connection) {
  int mtu = 0;
  socklen_t size = sizeof mtu;
  getsockopt(connection, IPPROTO_IP, IP_MTU, &mtu, &size);
  return std::clamp<int>(mtu - kIpAndUdpHeaderSize, kMinDatagramSize, kMaxDatagramSize);
}

}  // namespace

DatagramSessions::DatagramSessions(NodeId self, const sockaddr_in& address, EventLoop& loop,
                                   Handler handler)
    : self_(self),
      handler_(std::move(handler)),
      socket_(address, is_filter(), loop,
              std::bind_front(&DatagramSessions::handle_datagram, this)) {
  heads_.reserve(DatagramSocket::kMaxSegmentCount *
                 (sizeof(DatagramHeader) + kMaxDatagramBodySize));
  if (const uint32_t size = get_faults().small_buffer_bytes) {
    spdlog::warn(
        "a UDP buffer is limited to {} bytes, so bursts of datagrams are dropped or delayed; set "
        "net.core.rmem_max and net.core.wmem_max to 16777216",
        size);
  }
}

DatagramFaults DatagramSessions::get_faults() const {
  return {.small_buffer_bytes = socket_.get_small_buffer_size(),
          .failed_path_count = static_cast<uint16_t>(failed_peers_.size()),
          .first_failed_source = failed_peers_.empty() ? SourceId{} : *failed_peers_.begin()};
}

void DatagramSessions::open_session(uint16_t peer, int connection, uint64_t token, Time now) {
  if (peer >= sessions_.size()) sessions_.resize(peer + 1);
  Session& session = sessions_[peer] = {.connection = connection, .token = token};
  socklen_t size = sizeof session.address;
  if (getpeername(connection, reinterpret_cast<sockaddr*>(&session.address), &size) != 0) {
    return close_session(peer);
  }
  if (is_filter()) check_path(peer, now);
}

void DatagramSessions::close_session(uint16_t peer) {
  if (Session* session = find_session(peer))
    closed_sessions_[peer].token = std::exchange(*session, {}).token;
  failed_peers_.erase(peer);
}

Time DatagramSessions::get_stale_time(uint16_t peer) const {
  const auto closed = closed_sessions_.find(peer);
  return closed != closed_sessions_.end() ? closed->second.datagram_time : Time{};
}

DatagramSessions::Session* DatagramSessions::find_session(uint16_t peer) {
  return peer < sessions_.size() && sessions_[peer].connection >= 0 ? &sessions_[peer] : nullptr;
}

bool DatagramSessions::check_path(uint16_t peer, Time now) {
  Session* session = find_session(peer);
  if (session == nullptr) return false;
  if (session->max_datagram_size > 0) return true;
  if (now < session->test_time) return false;
  session->test_time = now + kMinTestInterval * (1 << session->test_count);
  if (session->test_count < kMaxTestBackoffCount && ++session->test_count == kFailureTestCount &&
      failed_peers_.insert(peer).second && std::has_single_bit(++failed_path_count_)) {
    spdlog::warn(
        "no datagram of the full MTU arrives from readout:{} at UDP port={}; all its "
        "fragments use TCP, which takes more CPU time and hides congestion (count={})",
        peer, ntohs(session->address.sin_port), failed_path_count_);
  }
  send_message(peer, MessageType::kPathTest,
               encode(PathTest{read_max_datagram_size(session->connection),
                               session->has_failed ? kMaxDatagramSize : kFirstPaddingSize}),
               {});
  return false;
}

void DatagramSessions::reset_path(uint16_t peer) {
  if (Session* session = find_session(peer)) {
    session->max_datagram_size = 0;
    session->has_failed = true;
  }
}

void DatagramSessions::send_message(uint16_t peer, MessageType type, ByteView body,
                                    std::span<const ByteView> payload) {
  const Session* session = find_session(peer);
  if (session == nullptr) return;
  size_t payload_size = 0;
  for (const ByteView part : payload) payload_size += part.size();
  TALVIK_ASSERT(body.size() <= kMaxDatagramBodySize && payload_size <= kMaxDatagramPayloadSize,
                "body_size={} payload_size={}", body.size(), payload_size);
  const DatagramHeader header{.type = type,
                              .sender_index = self_.index,
                              .token = session->token,
                              .body_size = static_cast<uint16_t>(body.size()),
                              .total_payload_size = static_cast<uint32_t>(payload_size)};
  if (payload_size > 0) return send_payload(*session, header, body, payload);
  add_head(header, body);
  socket_.queue_datagram(session->address, vectors_);
  vectors_.clear();
}

void DatagramSessions::add_head(DatagramHeader header, ByteView body) {
  if (vectors_.empty()) heads_.clear();
  header.checksum = compute_datagram_checksum(header, body);
  vectors_.push_back({heads_.data() + heads_.size(), sizeof header + body.size()});
  Encoder(heads_).write_bytes(view_object(header));
  Encoder(heads_).write_bytes(body);
}

void DatagramSessions::send_payload(const Session& session, DatagramHeader header, ByteView body,
                                    std::span<const ByteView> payload) {
  const uint16_t datagram_size = std::max(session.max_datagram_size, kMinDatagramSize);
  const size_t part_size = datagram_size - sizeof header - body.size();
  const size_t max_count =
      std::min(DatagramSocket::kMaxSegmentCount, DatagramSocket::kMaxSendSize / datagram_size);
  auto next_view = payload.begin();
  ByteView view;
  for (size_t offset = 0, count = 0; offset < header.total_payload_size;) {
    header.payload_offset = static_cast<uint16_t>(offset);
    add_head(header, body);
    for (const size_t end = std::min<size_t>(offset + part_size, header.total_payload_size);
         offset < end;) {
      if (view.empty()) view = *next_view++;
      const size_t size = std::min(view.size(), end - offset);
      vectors_.push_back({const_cast<uint8_t*>(view.data()), size});
      view = view.subspan(size);
      offset += size;
    }
    if (++count < max_count && offset < header.total_payload_size) continue;
    socket_.send_segments(session.address, vectors_,
                          std::exchange(count, 0) > 1 ? datagram_size : 0);
    vectors_.clear();
  }
}

void DatagramSessions::handle_datagram(const sockaddr_in& sender, ByteView bytes, Time now) {
  const std::optional<Datagram> datagram = parse_datagram(bytes);
  if (!datagram) {
    ++malformed_count_;
    return;
  }
  const DatagramHeader& header = datagram->header;
  Session* session = find_session(header.sender_index);
  // The datagrams of a closed session may still arrive, so this is no error.
  if (session == nullptr || header.token != session->token ||
      sender.sin_addr.s_addr != session->address.sin_addr.s_addr) {
    const auto closed = closed_sessions_.find(header.sender_index);
    if (closed != closed_sessions_.end() && closed->second.token == header.token)
      closed->second.datagram_time = now;
    return;
  }
  if (header.type == MessageType::kPathTest) {
    if (!is_filter()) session->address.sin_port = sender.sin_port;
    if (!handle_path_test(*session, *datagram, bytes.size())) ++malformed_count_;
    return;
  }
  handler_({{get_peer_role(), header.sender_index},
            header.type,
            datagram->body,
            datagram->payload.size(),
            DatagramPart{header.payload_offset, header.total_payload_size}},
           datagram->payload, now);
}

bool DatagramSessions::handle_path_test(Session& session, const Datagram& datagram, size_t size) {
  static constexpr std::array<uint8_t, kMaxDatagramPayloadSize> kPadding{};
  const std::optional<PathTest> test = decode<PathTest>(datagram.body);
  if (!test || test->max_datagram_size < kMinDatagramSize) return false;
  if (!is_filter()) {
    session.max_datagram_size =
        std::min(test->max_datagram_size, read_max_datagram_size(session.connection));
    const ByteView padding(
        kPadding.data(),
        std::min<size_t>({session.max_datagram_size, test->padding_size, kPadding.size()}));
    send_message(datagram.header.sender_index, MessageType::kPathTest,
                 encode(PathTest{session.max_datagram_size}), {&padding, 1});
  } else if (size == test->max_datagram_size ||
             datagram.payload.size() == datagram.header.total_payload_size) {
    session.max_datagram_size = test->max_datagram_size;
    failed_peers_.erase(datagram.header.sender_index);
    session.test_count = 0;
    session.test_time = {};
  }
  return true;
}

}  // namespace talvik
