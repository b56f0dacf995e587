#include "roles/readout/conflicting_fragments.h"

namespace talvik {
namespace {

constexpr size_t kMaxSizeBytes = 64 << 20;
constexpr size_t kMaxCountPerEvent = 4;

}  // namespace

bool ConflictingFragments::add_fragment(EventNumber event, Duration stamp, ByteView fragment) {
  if (size_bytes_ >= kMaxSizeBytes || fragments_.count(event) >= kMaxCountPerEvent ||
      !find_fragment(event, stamp).empty()) {
    return false;
  }
  fragments_.emplace(event, std::pair(stamp, Bytes(fragment.begin(), fragment.end())));
  size_bytes_ += fragment.size();
  return true;
}

ByteView ConflictingFragments::find_fragment(EventNumber event, Duration stamp) const {
  for (auto [entry, end] = fragments_.equal_range(event); entry != end; ++entry) {
    if (entry->second.first == stamp) return entry->second.second;
  }
  return {};
}

void ConflictingFragments::remove_fragments(EventNumber first, EventNumber end) {
  auto entry = fragments_.lower_bound(first);
  while (entry != fragments_.end() && entry->first < end) {
    size_bytes_ -= entry->second.second.size();
    entry = fragments_.erase(entry);
  }
}

}  // namespace talvik
