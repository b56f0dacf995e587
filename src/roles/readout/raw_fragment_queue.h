#pragma once

#include <deque>

#include "base/types.h"

namespace talvik {

/// Copies of the fragments that enter no event, in the batches in which they are saved.
class RawFragmentQueue {
 public:
  struct Batch {
    Bytes fragments;
    uint32_t fragment_count = 0;
    bool is_closed = false;  ///< No further fragment is added to it.
  };

  /// Drops `fragment` if 64 MiB are waiting.
  void add_fragment(ByteView fragment);
  bool is_empty() const { return batches_.empty(); }
  bool has_closed_batch() const { return !batches_.empty() && batches_.front().is_closed; }
  /// Closes the oldest batch, which must exist, and returns it.
  const Batch& close_oldest_batch();
  void remove_oldest_batch();

 private:
  std::deque<Batch> batches_;
  size_t size_bytes_ = 0;
};

}  // namespace talvik
