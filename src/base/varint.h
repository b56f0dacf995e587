// Unsigned LEB128 numbers.
#pragma once

#include "base/types.h"

namespace talvik {

inline void append_varint(Bytes& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back((value & 0x7f) | 0x80);
  output.push_back(value);
}

/// Advances `input` past the number. Returns false if it is truncated or too long.
inline bool read_varint(ByteView& input, uint64_t& value) {
  value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const uint8_t byte = input.front();
    input = input.subspan(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return true;
  }
  return false;
}

}  // namespace talvik
