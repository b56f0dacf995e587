#include "roles/manager/leadership/entry_size_limit.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr double kMinBytes = 1 << 10;
constexpr double kInitialBytes = 16 << 10;
constexpr double kMaxBytes = 256 << 10;
constexpr double kSmallEntryShare = 0.125;  // Of the limit.
constexpr int kEntriesPerProbe = 32;
// The limit falls only if an entry takes this multiple of the target, so noise does not erode it.
constexpr double kTolerance = 1.5;

}  // namespace

EntrySizeLimit::EntrySizeLimit(Duration failover_timeout)
    : target_seconds_(to_seconds(failover_timeout) / 3),
      max_bytes_(kInitialBytes),
      entries_until_probe_(kEntriesPerProbe) {}

size_t EntrySizeLimit::get_max_bytes() const {
  return static_cast<size_t>(max_bytes_ * (entries_until_probe_ == 0 ? kSmallEntryShare : 1));
}

void EntrySizeLimit::add_commit(size_t byte_count, Duration duration) {
  const auto bytes = static_cast<double>(byte_count);
  if (entries_until_probe_-- == 0 || bytes <= kSmallEntryShare * max_bytes_) {
    fixed_time_ = duration;
    entries_until_probe_ = kEntriesPerProbe;
    return;
  }
  const double excess = to_seconds(duration - fixed_time_) / target_seconds_;
  const double target_bytes = std::clamp(bytes / std::max(excess, 0.25), kMinBytes, kMaxBytes);
  if (excess > kTolerance) entries_until_probe_ = 0;
  if (excess > kTolerance || target_bytes > max_bytes_) max_bytes_ = target_bytes;
}

}  // namespace talvik
