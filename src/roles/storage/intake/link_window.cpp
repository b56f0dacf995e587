#include "roles/storage/intake/link_window.h"

#include <utility>

namespace talvik::storage {
namespace {

constexpr Duration kQueueTime = 50ms;
// The second batch keeps the link busy during the round trip of a grant.
constexpr uint64_t kMinBatchCount = 2;
constexpr uint64_t kMinMeasuredCount = 12;
// A step changes the number of batches by half, and counts if it changes the rate by this factor.
constexpr double kMinGain = 1.2;

}  // namespace

void LinkWindow::add_grant(uint64_t size_bytes) {
  unreceived_bytes_ += size_bytes;
  ++unreceived_count_;
}

void LinkWindow::remove_grant(uint64_t size_bytes) {
  unreceived_bytes_ -= size_bytes;
  --unreceived_count_;
}

bool LinkWindow::is_full() const {
  const double max_bytes = rate_.predict_bytes(kQueueTime);
  return max_bytes > 0 && unreceived_count_ >= batch_count_ &&
         static_cast<double>(unreceived_bytes_) >= max_bytes;
}

// The first batches of a round were granted before its step.
void LinkWindow::add_arrival(uint64_t size_bytes, Time now) {
  round_.full_count += is_full() ? 1 : 0;
  if (++round_.arrival_count <= batch_count_) {
    round_.start_time = now;
    return;
  }
  round_.byte_count += size_bytes;
  if (round_.arrival_count >= batch_count_ + std::max(2 * batch_count_, kMinMeasuredCount) &&
      now > round_.start_time) {
    end_round(now);
  }
}

void LinkWindow::end_round(Time now) {
  const Round round = std::exchange(round_, {});
  if (2 * round.full_count < round.arrival_count) return previous_.reset();
  const Measurement current{
      batch_count_, static_cast<double>(round.byte_count) / to_seconds(now - round.start_time)};
  bool is_larger_faster = true;
  if (previous_ && previous_->batch_count != batch_count_) {
    const auto [smaller, larger] =
        std::ranges::minmax(*previous_, current, {}, &Measurement::batch_count);
    is_larger_faster = larger.rate > kMinGain * smaller.rate;
  }
  previous_ = current;
  batch_count_ = is_larger_faster ? batch_count_ + batch_count_ / 2
                                  : std::max(2 * batch_count_ / 3, kMinBatchCount);
}

}  // namespace talvik::storage
