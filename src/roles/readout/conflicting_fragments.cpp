#include "roles/readout/conflicting_fragments.h"

namespace talvik {
namespace {

constexpr size_t kMaxCountPerEvent = 4;

Duration get_stamp(ByteView fragment) {
  return Duration(reinterpret_cast<const FragmentHeader*>(fragment.data())->trigger_time_ns);
}

}  // namespace

bool ConflictingFragments::add_fragment(EventNumber event, ByteView fragment) {
  if (!area_->can_add(fragment.size()) || fragments_.count(event) >= kMaxCountPerEvent ||
      !find_fragment(event, get_stamp(fragment)).empty()) {
    return false;
  }
  adopt_copy(event, area_->add_copy(event, fragment));
  return true;
}

ByteView ConflictingFragments::find_fragment(EventNumber event, Duration stamp) const {
  for (auto [entry, end] = fragments_.equal_range(event); entry != end; ++entry) {
    if (get_stamp(entry->second) == stamp) return entry->second;
  }
  return {};
}

void ConflictingFragments::remove_fragments(EventNumber first, EventNumber end) {
  auto entry = fragments_.lower_bound(first);
  while (entry != fragments_.end() && entry->first < end) {
    area_->remove_copy(entry->second);
    entry = fragments_.erase(entry);
  }
}

}  // namespace talvik
