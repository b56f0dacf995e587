#pragma once

#include "protocol/frame_header.h"

namespace talvik {

/// The sending half of a non-blocking socket. Methods return false if the socket has failed.
class FrameWriter {
 public:
  explicit FrameWriter(int socket) : socket_(socket) {}

  /// Queues a frame without payload, so that several share one system call. Writes a frame with
  /// a payload at once, and copies only what the socket does not take.
  [[nodiscard]] bool write_frame(MessageType type, ByteView body,
                                 std::span<const ByteView> payload);
  [[nodiscard]] bool flush();
  size_t get_queued_size() const { return queue_.size() - sent_size_; }

 private:
  int socket_;
  Bytes queue_;
  size_t sent_size_ = 0;
};

}  // namespace talvik
