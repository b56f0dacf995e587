#pragma once

#include "base/codec.h"
#include "format/trigger_type.h"

namespace talvik {

/// A sequence of trigger types, as indices into its distinct values. A single type takes no bits.
struct PackedTypes {
  std::vector<TriggerType> values;
  Bytes bits;  ///< Each index in the fewest bits that hold them all, least significant first.
  TALVIK_FIELDS(values, bits)
};

/// `types` must not be empty.
PackedTypes pack_types(std::span<const TriggerType> types);
/// Returns `std::nullopt` unless `packed` holds `count` types.
std::optional<std::vector<TriggerType>> unpack_types(const PackedTypes& packed, size_t count);

}  // namespace talvik
