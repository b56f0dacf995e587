#pragma once

#include "base/shared_memory.h"
#include "wire/frame_header.h"

namespace talvik {

/// The sending half of a non-blocking socket. Methods return false if the socket has failed.
class FrameWriter {
 public:
  explicit FrameWriter(int socket) : socket_(socket) {}

  /// Queues a frame without payload, so that several share one system call. Writes a frame with
  /// a payload at once, and copies only what the socket does not take. Large parts that lie in
  /// `memory`, which may be null, are sent by reference.
  [[nodiscard]] bool write_frame(MessageType type, ByteView body, std::span<const ByteView> payload,
                                 const SharedMemory* memory = nullptr);
  [[nodiscard]] bool flush();
  size_t get_queued_size() const { return queue_.size() - sent_size_; }

 private:
  // These send the queue and then the payload, and return the bytes sent or -1.
  ssize_t splice_parts(std::span<const ByteView> payload, const SharedMemory& memory);
  ssize_t copy_parts(std::span<const ByteView> payload);

  int socket_;
  Bytes queue_;
  size_t sent_size_ = 0;
};

}  // namespace talvik
