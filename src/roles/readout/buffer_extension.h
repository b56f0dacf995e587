#pragma once

#include "roles/readout/page_allocator.h"
#include "roles/readout/readout_settings.h"

namespace talvik {

/// Lets the fragments that arrive during an outage wait in spare memory (journal/outages.md). The
/// buffer may hold that many further fragments, the *allowance*, which only shrinks afterwards. So
/// an overload meets the same limit as without an outage.
class BufferExtension {
 public:
  /// `memory` has `settings.layout`. Without `allocator`, the buffer is never extended. The
  /// referenced objects must outlive it.
  BufferExtension(const ReadoutSettings& settings, MutableByteView memory, ChunkPool& pool,
                  PageAllocator* allocator);

  uint64_t get_allowance_bytes() const { return allowance_bytes_; }

  /// Call it after a release that is not within an outage.
  void handle_release(const FragmentBuffer& buffer);
  /// Updates the limits of `buffer`, and allocates or returns a few megabytes. Returns the time of
  /// the next step.
  Time advance(FragmentBuffer& buffer, bool is_outage, Time now);

 private:
  /// It is in the buffer's memory, so that it survives a restart as the fragments do.
  struct State {
    uint64_t allowance = 0;
    uint64_t usual_count = 0;  // The other fragments, after the last release before an outage.
  };

  void update_allowance(FragmentBuffer& buffer, bool is_outage);
  Time allocate_chunk(FragmentBuffer& buffer, Time now);
  Time release_chunks(Time now);

  BufferLayout layout_;
  uint64_t max_held_events_;
  uint64_t capacity_bytes_;  // Of the base, without its reserve.
  MutableByteView memory_;
  ChunkPool& pool_;
  PageAllocator* allocator_;
  State& state_;
  uint64_t allowance_bytes_ = 0;
  uint64_t min_free_slot_count_ = 0;  // With fewer free slots, a chunk is allocated.
  size_t allocated_size_;             // No later byte of the extension is allocated.
  Time step_time_;
};

}  // namespace talvik
