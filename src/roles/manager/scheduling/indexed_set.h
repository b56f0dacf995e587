#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

namespace talvik {

/// Holds at most one key for each node index, and iterates over (key, index) in ascending order.
template <class Key>
class IndexedSet {
 public:
  void assign(uint16_t index, Key key) {
    erase(index);
    if (index >= keys_.size()) keys_.resize(index + 1);
    keys_[index] = key;
    entries_.emplace(key, index);
  }
  void erase(uint16_t index) {
    if (!contains(index)) return;
    entries_.erase({*keys_[index], index});
    keys_[index].reset();
  }

  bool contains(uint16_t index) const { return index < keys_.size() && keys_[index]; }
  bool empty() const { return entries_.empty(); }
  size_t size() const { return entries_.size(); }
  auto begin() const { return entries_.begin(); }
  auto rbegin() const { return entries_.rbegin(); }

 private:
  std::vector<std::optional<Key>> keys_;
  std::set<std::pair<Key, uint16_t>> entries_;
};

}  // namespace talvik
