#include "roles/readout/fragment_index.h"

namespace talvik {

void FragmentIndex::set_fragment(EventNumber event, MutableByteView fragment) {
  for (; event >= window_end_; ++window_end_) window_.emplace_back();
  MutableByteView& entry =
      event < window_start_ ? old_fragments_[event] : window_[event - window_start_];
  count_ += entry.empty() ? 1 : 0;
  entry = fragment;
}

void FragmentIndex::shrink_below(EventNumber event) {
  // Only the fragments of slow events leave the window, whose lookup is faster.
  const uint64_t max_distance = get_max_distance(count_);
  for (; window_start_ < event && !window_.empty(); ++window_start_, window_.pop_front()) {
    if (window_.front().empty()) continue;
    if (event - window_start_ <= max_distance) return;
    old_fragments_.emplace_hint(old_fragments_.end(), window_start_, window_.front());
  }
  window_start_ = std::max(window_start_, event);
  window_end_ = std::max(window_end_, window_start_);
}

}  // namespace talvik
