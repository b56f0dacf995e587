#pragma once

#include <netinet/in.h>

#include <deque>

#include "runtime/event_loop.h"

namespace talvik {

/// A non-blocking UDP socket that sends in order and in few system calls, with segmentation and
/// receive offload where the device allows it. A datagram that cannot be sent is dropped.
class DatagramSocket {
 public:
  using Handler = std::function<void(const sockaddr_in& sender, ByteView datagram, Time now)>;

  /// The limits of one call of `send_segments`.
  static constexpr size_t kMaxSendSize = 65'000;
  static constexpr size_t kMaxSegmentCount = 64;

  /// Throws std::system_error if `address` cannot be bound. Unless `receives_payloads`, only
  /// datagrams of up to 512 bytes are received.
  DatagramSocket(const sockaddr_in& address, bool receives_payloads, EventLoop& loop,
                 Handler handler);
  DatagramSocket(const DatagramSocket&) = delete;
  DatagramSocket& operator=(const DatagramSocket&) = delete;
  ~DatagramSocket() { loop_.unwatch(socket_.get()); }

  /// Copies one datagram, which the next `flush` sends.
  void queue_datagram(const sockaddr_in& address, std::span<const iovec> parts) {
    queue_segments(address, parts, 0);
  }
  /// Sends the concatenation of `parts` as datagrams of `segment_size` bytes, or as one datagram if
  /// that is 0. It copies them only if the socket is full.
  void send_segments(const sockaddr_in& address, std::span<iovec> parts, uint16_t segment_size);
  void flush();
  /// The size of the receive or send buffer if net.core.rmem_max or wmem_max makes it too small, or
  /// 0.
  uint32_t get_small_buffer_size() const { return small_buffer_size_; }

 private:
  static constexpr size_t kBatchSize = 32;
  struct Control {
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> bytes{};
  };
  struct QueuedSend {
    sockaddr_in address;
    size_t size;
    uint16_t segment_size;
  };
  /// The arguments of one sendmmsg or recvmmsg.
  struct Batch {
    std::array<mmsghdr, kBatchSize> messages{};
    std::array<iovec, kBatchSize> vectors{};
    std::array<sockaddr_in, kBatchSize> addresses{};
    std::array<Control, kBatchSize> controls{};
  };

  static msghdr make_message(const sockaddr_in& address, std::span<iovec> parts,
                             uint16_t segment_size, Control& control);
  void queue_segments(const sockaddr_in& address, std::span<const iovec> parts,
                      uint16_t segment_size);
  void queue_send(QueuedSend send);
  void disable_segmentation();
  void set_full(bool is_full);
  void handle_events(uint32_t events);
  size_t receive_batch();

  EventLoop& loop_;
  Handler handler_;
  FileDescriptor socket_;
  std::unique_ptr<uint8_t[]> receive_memory_;  // NOLINT(*-c-arrays): its pages stay untouched.
  Batch received_;
  Batch sent_;
  std::deque<QueuedSend> queue_;
  Bytes queued_bytes_;
  size_t sent_size_ = 0;  // Of queued_bytes_.
  uint32_t small_buffer_size_ = 0;
  bool is_full_ = false;
  bool has_segmentation_ = true;
};

}  // namespace talvik
