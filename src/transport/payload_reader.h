#pragma once

#include "transport/socket_progress.h"
#include "wire/node.h"

namespace talvik {

/// Receives one payload, and verifies each part while it is in the processor's cache.
class PayloadReader {
 public:
  PayloadReader() = default;
  /// `target.action` is kReceive or kDiscard. `start` is the part that has already been read.
  PayloadReader(const PayloadTarget& target, size_t size, ByteView start);

  [[nodiscard]] SocketProgress read_part(int socket);
  size_t get_remaining_size() const { return size_ - received_size_; }
  /// See Frame::verified_size.
  size_t get_verified_size() const { return verified_size_; }

 private:
  void add_received_bytes(size_t size);

  uint8_t* buffer_ = nullptr;  // Null if the payload is discarded.
  PayloadVerifier verify_ = nullptr;
  uint32_t size_ = 0;
  uint32_t received_size_ = 0;
  uint32_t verified_size_ = 0;
};

}  // namespace talvik
