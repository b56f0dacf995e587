#pragma once

#include <deque>
#include <map>

#include "base/types.h"

namespace talvik {

/// Maps event numbers to fragments. Its size follows the number of fragments, and not the distance
/// between the oldest and the newest.
class FragmentIndex {
 public:
  explicit FragmentIndex(EventNumber first_event)
      : window_start_(first_event), window_end_(first_event) {}

  /// With `count` fragments, those that lie further back than this leave the window.
  static uint64_t get_max_distance(size_t count) { return 4 * count + 1024; }

  size_t get_count() const { return count_; }
  /// No fragment has this or a higher event number.
  EventNumber get_end_event() const { return window_end_; }
  /// Returns an empty view if `event` has no fragment.
  MutableByteView find_fragment(EventNumber event) const {
    if (window_start_ <= event && event < window_end_) return window_[event - window_start_];
    const auto entry = old_fragments_.find(event);
    return entry != old_fragments_.end() ? entry->second : MutableByteView{};
  }

  /// No event from `event` to before the result has a fragment.
  EventNumber skip_gap(EventNumber event) const {
    const auto entry = old_fragments_.lower_bound(event);
    return entry != old_fragments_.end() ? entry->first : std::max(event, window_start_);
  }

  /// Adds or replaces the fragment of `event`.
  void set_fragment(EventNumber event, MutableByteView fragment);
  /// Removes the fragments from `first` to before `end`, and calls `handler(event, fragment)`.
  template <class Handler>
  void remove_fragments(EventNumber first, EventNumber end, Handler&& handler) {
    auto entry = old_fragments_.lower_bound(first);
    for (; entry != old_fragments_.end() && entry->first < end; --count_) {
      handler(entry->first, entry->second);
      entry = old_fragments_.erase(entry);
    }
    end = std::min(end, get_end_event());
    for (EventNumber event = std::max(first, window_start_); event < end; ++event) {
      MutableByteView& fragment = window_[event - window_start_];
      if (fragment.empty()) continue;
      handler(event, fragment);
      fragment = {};
      --count_;
    }
  }
  /// Frees the unused entries below `event`, below which no fragment will be added.
  void shrink_below(EventNumber event);

 private:
  EventNumber window_start_;
  EventNumber window_end_;                                // The size of a deque is slow to compute.
  std::deque<MutableByteView> window_;                    // From `window_start_` on.
  std::map<EventNumber, MutableByteView> old_fragments_;  // Below `window_start_`.
  size_t count_ = 0;
};

}  // namespace talvik
