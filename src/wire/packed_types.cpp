#include "wire/packed_types.h"

#include <set>

namespace talvik {

PackedTypes pack_types(std::span<const TriggerType> types) {
  const std::set<TriggerType> values(types.begin(), types.end());
  const size_t width = std::bit_width(values.size() - 1);
  PackedTypes packed{{values.begin(), values.end()}, Bytes((types.size() * width + 7) / 8)};
  size_t position = 0;
  for (const TriggerType type : types) {
    const size_t index = std::ranges::lower_bound(packed.values, type) - packed.values.begin();
    for (size_t bit = 0; bit < width; ++bit, ++position) {
      packed.bits[position / 8] |= (index >> bit & 1) << position % 8;
    }
  }
  return packed;
}

std::optional<std::vector<TriggerType>> unpack_types(const PackedTypes& packed, size_t count) {
  if (packed.values.empty()) return std::nullopt;
  const size_t width = std::bit_width(packed.values.size() - 1);
  if (packed.bits.size() != (count * width + 7) / 8) return std::nullopt;
  std::vector<TriggerType> types(count);
  size_t position = 0;
  for (TriggerType& type : types) {
    size_t index = 0;
    for (size_t bit = 0; bit < width; ++bit, ++position) {
      index |= (size_t{packed.bits[position / 8]} >> position % 8 & 1) << bit;
    }
    if (index >= packed.values.size()) return std::nullopt;
    type = packed.values[index];
  }
  return types;
}

}  // namespace talvik
