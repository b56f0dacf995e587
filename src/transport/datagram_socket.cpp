#include "transport/datagram_socket.h"

#include <netinet/udp.h>
#include <sys/epoll.h>

#include <climits>
#include <cstring>

#include "base/log.h"
#include "transport/socket_options.h"

namespace talvik {
namespace {

constexpr size_t kSmallSlotSize = 512;
constexpr size_t kLargeSlotSize = 64 << 10;
constexpr int kReceiveBufferSize = 16 << 20;
// A smaller buffer overflows within a millisecond at 25 Gbit/s, or with one request of each filter.
constexpr int kMinReceiveBufferSize = 2 << 20;
constexpr int kSendBufferSize = 1 << 20;
constexpr size_t kMaxQueuedSize = 64 << 20;
// Bounds the time between two runs of the loop's pollers.
constexpr int kMaxBatchesPerEvent = 8;

// Returns the granted size. The first option needs CAP_NET_ADMIN; net.core.rmem_max or wmem_max
// caps the second.
uint32_t set_buffer_size(int socket, int forcing_option, int option, int size) {
  if (!set_option(socket, SOL_SOCKET, forcing_option, size)) {
    set_option(socket, SOL_SOCKET, option, size);
  }
  socklen_t length = sizeof size;
  getsockopt(socket, SOL_SOCKET, option, &size, &length);
  return size / 2;  // Linux doubles it, for its own overhead.
}

// Returns the size of the datagrams that the kernel has merged into `message`.
size_t get_segment_size(const mmsghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr);
  int size = 0;
  if (control != nullptr && control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
    std::memcpy(&size, CMSG_DATA(control), sizeof size);
  }
  return size > 0 ? static_cast<size_t>(size) : message.msg_len;
}

}  // namespace

DatagramSocket::DatagramSocket(const sockaddr_in& address, bool receives_payloads, EventLoop& loop,
                               Handler handler)
    : loop_(loop),
      handler_(std::move(handler)),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  check_system_call(socket_ && bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address),
                                    sizeof address) == 0,
                    "bind a UDP socket");
  const uint32_t receive_size =
      set_buffer_size(socket_.get(), SO_RCVBUFFORCE, SO_RCVBUF, kReceiveBufferSize);
  const uint32_t send_size =
      set_buffer_size(socket_.get(), SO_SNDBUFFORCE, SO_SNDBUF, kSendBufferSize);
  if (send_size < kSendBufferSize) small_buffer_size_ = send_size;
  if (receive_size < kMinReceiveBufferSize) small_buffer_size_ = receive_size;
  set_option(socket_.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (receives_payloads) set_option(socket_.get(), SOL_UDP, UDP_GRO, 1);
  const size_t slot_size = receives_payloads ? kLargeSlotSize : kSmallSlotSize;
  // NOLINTNEXTLINE(*-c-arrays)
  receive_memory_ = std::make_unique_for_overwrite<uint8_t[]>(kBatchSize * slot_size);
  for (size_t index = 0; index < kBatchSize; ++index) {
    received_.vectors[index] = {&receive_memory_[index * slot_size], slot_size};
    received_.messages[index].msg_hdr = {&received_.addresses[index], sizeof(sockaddr_in),
                                         &received_.vectors[index],   1,
                                         &received_.controls[index],  sizeof(Control)};
  }
  loop_.watch(socket_.get(), EPOLLIN, [this](uint32_t events, Time) { handle_events(events); });
}

msghdr DatagramSocket::make_message(const sockaddr_in& address, std::span<iovec> parts,
                                    uint16_t segment_size, Control& control) {
  msghdr message{const_cast<sockaddr_in*>(&address), sizeof address, parts.data(), parts.size()};
  if (segment_size == 0) return message;
  const cmsghdr header{CMSG_LEN(sizeof segment_size), SOL_UDP, UDP_SEGMENT};
  std::memcpy(control.bytes.data(), &header, sizeof header);
  std::memcpy(&control.bytes[CMSG_LEN(0)], &segment_size, sizeof segment_size);
  message.msg_control = &control;
  message.msg_controllen = sizeof control;
  return message;
}

void DatagramSocket::send_segments(const sockaddr_in& address, std::span<iovec> parts,
                                   uint16_t segment_size) {
  flush();
  if (!is_full_ && parts.size() <= IOV_MAX && (has_segmentation_ || segment_size == 0)) {
    Control control;
    const msghdr message = make_message(address, parts, segment_size, control);
    if (sendmsg(socket_.get(), &message, 0) >= 0 || (errno != EAGAIN && errno != EIO)) return;
    if (errno == EAGAIN) set_full(true);
  }
  queue_segments(address, parts, segment_size);
  flush();
}

void DatagramSocket::queue_segments(const sockaddr_in& address, std::span<const iovec> parts,
                                    uint16_t segment_size) {
  const size_t start = queued_bytes_.size();
  if (start - sent_size_ > kMaxQueuedSize) return;
  for (const iovec& part : parts) {
    Encoder(queued_bytes_).write_bytes({static_cast<const uint8_t*>(part.iov_base), part.iov_len});
  }
  queue_send({address, queued_bytes_.size() - start, segment_size});
}

void DatagramSocket::queue_send(QueuedSend send) {
  if (has_segmentation_ || send.segment_size == 0) return queue_.push_back(send);
  for (size_t offset = 0; offset < send.size; offset += send.segment_size)
    queue_.push_back({send.address, std::min<size_t>(send.segment_size, send.size - offset), 0});
}

// Linux 6.1 refuses UDP_SEGMENT on a device without checksum offload, and on an IPsec route.
void DatagramSocket::disable_segmentation() {
  spdlog::warn(
      "UDP_SEGMENT failed with EIO, so each datagram is now sent by itself, which takes more "
      "CPU time; enable the device's transmit checksum offload and restart this node");
  has_segmentation_ = false;
  for (const QueuedSend& send : std::exchange(queue_, {})) queue_send(send);
}

void DatagramSocket::flush() {
  while (!queue_.empty() && !is_full_) {
    const size_t count = std::min(queue_.size(), kBatchSize);
    for (size_t index = 0, offset = sent_size_; index < count; offset += queue_[index++].size) {
      const QueuedSend& send = queue_[index];
      sent_.vectors[index] = {&queued_bytes_[offset], send.size};
      sent_.messages[index].msg_hdr = make_message(send.address, {&sent_.vectors[index], 1},
                                                   send.segment_size, sent_.controls[index]);
    }
    const int sent_count = sendmmsg(socket_.get(), sent_.messages.data(), count, 0);
    if (sent_count < 0 && errno == EAGAIN) return set_full(true);
    if (sent_count < 0 && errno == EIO && queue_.front().segment_size > 0) {
      disable_segmentation();
      continue;
    }
    // Any other error concerns the first message alone.
    for (int index = 0; index < std::max(sent_count, 1); ++index) {
      sent_size_ += queue_.front().size;
      queue_.pop_front();
    }
    if (2 * sent_size_ >= queued_bytes_.size()) {
      queued_bytes_.erase(
          queued_bytes_.begin(),
          queued_bytes_.begin() + static_cast<ptrdiff_t>(std::exchange(sent_size_, 0)));
    }
  }
}

void DatagramSocket::set_full(bool is_full) {
  is_full_ = is_full;
  loop_.modify(socket_.get(), is_full ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void DatagramSocket::handle_events(uint32_t events) {
  if ((events & EPOLLOUT) != 0) set_full(false);
  for (int count = 0; count < kMaxBatchesPerEvent && receive_batch() == kBatchSize;) ++count;
  flush();
}

size_t DatagramSocket::receive_batch() {
  const size_t count =
      std::max(recvmmsg(socket_.get(), received_.messages.data(), kBatchSize, 0, nullptr), 0);
  for (size_t index = 0; index < count; ++index) {
    const Time now = get_monotonic_time();
    mmsghdr& message = received_.messages[index];
    const size_t segment_size = get_segment_size(message);
    message.msg_hdr.msg_controllen = sizeof(Control);
    ByteView rest(static_cast<uint8_t*>(received_.vectors[index].iov_base), message.msg_len);
    while (!rest.empty()) {
      const ByteView datagram = rest.first(std::min(rest.size(), segment_size));
      handler_(received_.addresses[index], datagram, now);
      rest = rest.subspan(datagram.size());
    }
  }
  return count;
}

}  // namespace talvik
