#pragma once

#include <map>

#include "wire/storage_messages.h"

namespace talvik {

/// Counts the events of which the storage nodes can still take two copies, however the filters pair
/// the nodes (docs/reference/transfer.md).
class StorageBudget {
 public:
  /// `event_bytes` is the expected size of a whole event. `large_fragment_bytes` may be in flight
  /// besides, in events that are too rare to show in that size.
  StorageBudget(uint64_t event_bytes, uint64_t large_fragment_bytes, uint64_t reserved_space);

  /// Returns the events of which one node can take a copy.
  uint64_t count_copies(const StorageStatus& node) const;
  uint64_t get_copy_bytes() const { return copy_bytes_; }
  void add_node(const StorageStatus& node, uint16_t failure_domain) {
    copies_by_domain_[failure_domain] += count_copies(node);
  }
  /// Returns `std::nullopt` unless the nodes are in two or more failure domains.
  std::optional<uint64_t> count_events() const;

 private:
  uint64_t copy_bytes_;
  uint64_t large_fragment_bytes_;
  uint64_t reserved_space_;
  std::map<uint16_t, uint64_t> copies_by_domain_;
};

}  // namespace talvik
