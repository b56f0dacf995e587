// Changes to the buffer that a stopped readout has left.
#pragma once

#include "base/random.h"
#include "roles/readout/buffer_layout.h"

namespace talvik::simulation {

/// Makes it the buffer of another ledger, run, source or layout. Its fragments keep their numbers
/// and stamps, and get other payloads with valid checksums.
void make_buffer_stale(MutableByteView memory, const BufferLayout& layout, Random& random);

struct BufferDamage {
  std::vector<EventNumber> events;  ///< Of the damaged fragments that wait for their outcomes.
  /// Of the raw fragments that have lost their source, stamp or size, and so their identity.
  std::vector<int64_t> raw_stamps_ns;
};

/// Flips bits in some fragments. With `damages_directories` it also
/// flips some in the directories, which can make any fragment unreachable.
BufferDamage damage_buffer(MutableByteView memory, const BufferLayout& layout,
                           bool damages_directories, Random& random);

}  // namespace talvik::simulation
