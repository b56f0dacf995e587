#pragma once

#include "base/shared_memory.h"
#include "wire/frame_header.h"

namespace talvik {

/// The sending half of a non-blocking socket. Methods return false if the socket has failed.
class FrameWriter {
 public:
  /// See TcpTransport::enable_zero_copy for `zero_copy_memory`, which may be null.
  FrameWriter(int socket, const SharedMemory* zero_copy_memory)
      : socket_(socket), zero_copy_memory_(zero_copy_memory) {}

  /// Queues a frame without payload, so that several share one system call. Writes a frame with
  /// a payload at once, and copies only what the socket does not take.
  [[nodiscard]] bool write_frame(MessageType type, ByteView body,
                                 std::span<const ByteView> payload);
  [[nodiscard]] bool flush();
  size_t get_queued_size() const { return queue_.size() - sent_size_; }

 private:
  bool can_splice(std::span<const ByteView> payload, size_t payload_size) const;
  // These send the queue and then the payload, and return the bytes sent or -1.
  ssize_t splice_parts(std::span<const ByteView> payload);
  ssize_t copy_parts(std::span<const ByteView> payload);

  int socket_;
  const SharedMemory* zero_copy_memory_;
  Bytes queue_;
  size_t sent_size_ = 0;
};

}  // namespace talvik
