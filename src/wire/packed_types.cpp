#include "wire/packed_types.h"

namespace talvik {

PackedTypes pack_types(std::span<const TriggerType> types) {
  PackedTypes packed;
  std::vector<TriggerType>& values = packed.values;
  // Most runs have few types, in random order, so a search without branches is the fastest.
  const auto find_index = [&values](TriggerType type) -> size_t {
    constexpr size_t kMaxScannedCount = 16;
    if (values.size() > kMaxScannedCount)
      return std::ranges::lower_bound(values, type) - values.begin();
    size_t index = 0;
    for (const TriggerType value : values) index += value < type ? 1 : 0;
    return index;
  };
  for (const TriggerType type : types) {
    const size_t index = find_index(type);
    if (index == values.size() || values[index] != type)
      values.insert(values.begin() + static_cast<ptrdiff_t>(index), type);
  }
  const size_t width = std::bit_width(values.size() - 1);
  packed.bits.resize((types.size() * width + 7) / 8);
  size_t position = 0;
  for (const TriggerType type : types) {
    const size_t index = find_index(type);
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
