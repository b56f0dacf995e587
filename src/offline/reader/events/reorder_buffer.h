#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "base/types.h"

namespace talvik {

/// A priority queue by event number, for keys that are dense and mostly just above the last one
/// that was removed. Those take constant time; any other key, or a repeated one, goes to a tree.
template <class T>
class ReorderBuffer {
 public:
  explicit ReorderBuffer(EventNumber first_key) : window_start_(first_key) {}

  bool empty() const { return lowest_offset_ == kNone && others_.empty(); }
  /// The buffer must not be empty.
  EventNumber get_lowest_key() const {
    return is_lowest_in_window() ? window_start_ + lowest_offset_ : others_.begin()->first;
  }

  void add_value(EventNumber key, T&& value) {
    const uint64_t offset = key >= window_start_ ? key - window_start_ : kNone;
    if (offset >= kMaxWindowSize || (offset < window_.size() && window_[offset])) {
      others_.emplace(key, std::move(value));
      return;
    }
    while (offset >= window_.size()) window_.emplace_back();
    window_[offset] = std::move(value);
    lowest_offset_ = std::min<uint64_t>(lowest_offset_, offset);
  }

  /// The buffer must not be empty.
  T remove_lowest() {
    if (!is_lowest_in_window()) {
      auto node = others_.extract(others_.begin());
      if (window_.empty()) window_start_ = node.key();
      return std::move(node.mapped());
    }
    T value = std::move(*window_[lowest_offset_]);
    for (size_t count = 0; count <= lowest_offset_; ++count, ++window_start_) window_.pop_front();
    const auto next = std::ranges::find_if(window_, &std::optional<T>::has_value);
    lowest_offset_ = next == window_.end() ? kNone : next - window_.begin();
    return value;
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr uint64_t kMaxWindowSize = 1 << 19;

  bool is_lowest_in_window() const {
    return lowest_offset_ != kNone &&
           (others_.empty() || window_start_ + lowest_offset_ <= others_.begin()->first);
  }

  EventNumber window_start_;
  std::deque<std::optional<T>> window_;  ///< By key minus `window_start_`.
  uint32_t lowest_offset_ = kNone;
  std::multimap<EventNumber, T> others_;
};

}  // namespace talvik
