#include "roles/manager/storage/storage_budget.h"

#include <numeric>

#include "format/segment_file.h"

namespace talvik {
namespace {

// A node keeps some slack for events above the mean size, hedged copies, indexes and the ledger.
constexpr uint64_t kSlackCopyCount = 256;
constexpr uint64_t kCapacityPerSlack = 8;
// Any node may get a copy of every large fragment. This bound lets an empty node take triggers.
constexpr uint64_t kCapacityPerLargeReserve = 2;

}  // namespace

StorageBudget::StorageBudget(uint64_t event_bytes, uint64_t large_fragment_bytes,
                             uint64_t reserved_space)
    : copy_bytes_(event_bytes + event_bytes / 8 + kSegmentAlignment),
      large_fragment_bytes_(large_fragment_bytes),
      reserved_space_(reserved_space) {}

uint64_t StorageBudget::count_copies(const StorageStatus& node) const {
  const uint64_t free_bytes = node.free_bytes - std::min(node.free_bytes, reserved_space_);
  const uint64_t capacity = free_bytes + node.stored_bytes;
  const uint64_t slack_bytes =
      std::min(kSlackCopyCount * copy_bytes_, capacity / kCapacityPerSlack) +
      std::min(large_fragment_bytes_, capacity / kCapacityPerLargeReserve);
  return (free_bytes - std::min(free_bytes, slack_bytes)) / copy_bytes_;
}

std::optional<uint64_t> StorageBudget::count_events() const {
  if (copies_by_domain_.size() < 2) return std::nullopt;
  std::vector<uint64_t> counts(copies_by_domain_.size());
  std::ranges::transform(copies_by_domain_, counts.begin(),
                         [](const auto& domain) { return domain.second; });
  std::ranges::sort(counts, std::greater());
  // Writes go on until one domain is left. At worst, that is the largest one.
  return std::max(counts[1], std::reduce(counts.begin() + 1, counts.end()) / 2);
}

}  // namespace talvik
