#pragma once

#include "base/checksum.h"
#include "talvik/plugin.h"

namespace talvik {

using FragmentHeader = talvik_fragment_header;
static_assert(sizeof(FragmentHeader) == 32);

/// Marks the empty placeholder that a readout sends for a fragment that it does not hold.
inline constexpr uint16_t kFragmentLost = 1;
/// Marks the empty placeholder of an event whose outcome is committed. It is no missing source.
inline constexpr uint16_t kFragmentReleased = 2;

/// The bytes that a fragment occupies: its header and its payload, padded to a multiple of 8.
constexpr size_t get_fragment_size(size_t payload_size) {
  return sizeof(FragmentHeader) + round_up(payload_size, 8);
}

/// The payload must follow `header` in memory.
inline uint32_t compute_fragment_checksum(const FragmentHeader& header) {
  constexpr size_t kOffset = sizeof header.checksum;
  return compute_crc32c({reinterpret_cast<const uint8_t*>(&header) + kOffset,
                         sizeof header - kOffset + header.payload_size});
}

}  // namespace talvik
