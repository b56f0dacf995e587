#pragma once

#include <map>

#include "roles/readout/spill_area.h"

namespace talvik {

/// Copies of the fragments that enter no event, in the batches in which they are saved. They are in
/// the readout's buffer, so a later process sends the same batches.
class RawFragmentQueue {
 public:
  /// `area` must outlive it.
  explicit RawFragmentQueue(SpillArea& area) : area_(area) {}

  /// Takes over the batches that a previous process has left in the area. Call it first.
  void recover_batches();
  /// Never drops `fragment`, so the caller must stop adding soon after is_full.
  void add_fragment(ByteView fragment);
  bool is_empty() const { return batches_.empty(); }
  size_t get_size_bytes() const { return size_bytes_; }
  /// True if a fragment that can wait elsewhere should do so.
  bool is_half_full() const { return size_bytes_ >= SpillArea::kMaxHeldSize / 2; }
  bool is_full() const { return size_bytes_ >= SpillArea::kMaxHeldSize; }
  bool has_closed_batch() const { return !is_empty() && batches_.begin()->second.is_closed; }
  /// Closes the oldest batch, which must exist, and returns its fragments.
  Bytes close_oldest_batch();
  void remove_oldest_batch();
  void discard_batches();

 private:
  struct Batch {
    std::vector<ByteView> copies;  // In the area.
    Bytes overflow;                // The fragments for which the area had no room.
    size_t size_bytes = 0;
    bool is_closed = false;  // No further fragment is added to it.
  };

  SpillArea& area_;
  std::map<uint32_t, Batch> batches_;  // By batch number.
  size_t size_bytes_ = 0;
};

}  // namespace talvik
