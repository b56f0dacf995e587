#pragma once

#include "wire/node.h"

namespace talvik {

/// After this many consecutive datagram requests of which nothing arrived, although their echoes
/// did, the filter tries the connection.
inline constexpr uint8_t kMaxDatagramLossCount = 16;

/// Finds out that the path from one source drops all large datagrams, as after its MTU has fallen.
/// A full queue may drop any number of them in a row too, but it also delays echoes, or stalls
/// the connection.
class BlackHoleDetector {
 public:
  /// The echoes that have found a loss since a payload last arrived, up to kMaxDatagramLossCount.
  uint8_t get_loss_count() const { return loss_count_; }
  void handle_loss() { loss_count_ += loss_count_ < kMaxDatagramLossCount ? 1 : 0; }
  void handle_datagram(const Frame& frame) {
    const bool has_full_size =
        frame.datagram->offset + frame.payload_size < frame.datagram->total_size;
    if (has_full_size || frame.payload_size > blocked_size_) *this = {};
  }
  /// The connection has delivered the `size` bytes that kMaxDatagramLossCount requests did not.
  /// `has_queue` is true if either sign of a queue was seen. Returns true if the path has failed.
  [[nodiscard]] bool handle_fallback(size_t size, bool has_queue) {
    blocked_size_ = fallback_count_ == 0 ? size : std::min(blocked_size_, size);
    loss_count_ = kMaxDatagramLossCount;
    const bool has_failed = !has_queue && ++fallback_count_ == kMaxFallbackCount;
    if (has_failed) *this = {};
    return has_failed;
  }

 private:
  // At any rate of loss, at most a quarter of the requests fail as datagrams and then pass at once.
  static constexpr uint8_t kMaxFallbackCount = 8;

  uint8_t loss_count_ = 0;
  uint8_t fallback_count_ = 0;
  size_t blocked_size_ = 0;  // A datagram with no more payload proves nothing.
};

}  // namespace talvik
