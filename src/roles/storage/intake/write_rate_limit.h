#pragma once

#include "roles/storage/context.h"

namespace talvik::storage {

/// The token bucket of `storage.max_write_rate`. Its tokens are time at that rate. It holds several
/// batches, so that accepted events, which arrive at random, do not wait for each other while the
/// mean rate is within the limit.
class WriteRateLimit {
 public:
  struct State {
    Duration capacity{};
    Duration deficit{};  ///< It exceeds `capacity` while writes wait.

    Duration get_balance() const { return std::max(capacity - deficit, 0ns); }
    Duration get_wait_time() const { return std::max(deficit - capacity, 0ns); }
  };

  explicit WriteRateLimit(const StorageConfig& config) : config_(config) {}

  State get_state(Time now) const { return {capacity_, std::max(full_time_ - now, 0ns)}; }

  void charge_batch(uint64_t size_bytes, Time now) {
    const Duration time = get_transfer_time(size_bytes, config_.max_write_rate);
    const Duration max_capacity = std::min(
        get_transfer_time(config_.max_unsynced_size, config_.max_write_rate), kMaxCapacity);
    const Duration capacity = std::max({std::min(kBatchCount * time, max_capacity),
                                        capacity_ - time / kDecayDivisor, kRateLimitBurst});
    // Only time adds tokens, and a change of the capacity does not.
    full_time_ = std::max(full_time_, now) + time + (capacity - capacity_);
    capacity_ = capacity;
  }

 private:
  static constexpr int kBatchCount = 8;
  static constexpr int kDecayDivisor = 8;
  static constexpr Duration kMaxCapacity = 2s;

  const StorageConfig& config_;
  Duration capacity_ = kRateLimitBurst;
  Time full_time_;
};

}  // namespace talvik::storage
