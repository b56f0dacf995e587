#pragma once

#include "base/codec.h"

namespace talvik {

/// A sequence of times as a Rice code of their differences. Poisson triggers at 100 kHz take 1.3
/// bytes each on a 25 ns clock, and 1.9 bytes on a 1 ns clock.
struct PackedTimes {
  uint32_t count = 0;
  int64_t first_ns = 0;
  uint64_t unit_ns = 0;  ///< Divides every difference, which is taken modulo 2^64.
  uint8_t low_bit_count = 0;
  /// For each difference in units: its value without the low bits as that many 0 bits, a 1 bit, and
  /// the low bits. Bytes and values start with their least significant bit.
  Bytes bits;
  TALVIK_FIELDS(count, first_ns, unit_ns, low_bit_count, bits)
};

PackedTimes pack_times(std::span<const Duration> times);
/// Returns `std::nullopt` if `packed` is malformed.
std::optional<std::vector<Duration>> unpack_times(const PackedTimes& packed);

}  // namespace talvik
