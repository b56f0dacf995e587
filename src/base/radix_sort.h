#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <numeric>
#include <vector>

namespace talvik {

/// Sorts `values` by the `uint64_t` that `get_key` returns. It takes one pass for every 10 bits in
/// the difference between the highest and the lowest key.
template <class T>
void sort_by_integer_key(std::vector<T>& values, auto get_key) {
  constexpr int kDigitBits = 10;
  constexpr size_t kDigitCount = size_t{1} << kDigitBits;
  constexpr size_t kMinRadixSortSize = 64;
  if (values.size() < kMinRadixSortSize) {
    std::ranges::sort(values, {}, get_key);
    return;
  }
  uint64_t min_key = UINT64_MAX;
  uint64_t max_key = 0;
  for (const T& value : values) {
    min_key = std::min(min_key, get_key(value));
    max_key = std::max(max_key, get_key(value));
  }
  const int key_bits = std::bit_width(max_key - min_key);
  std::vector<T> sorted(values.size());
  for (int shift = 0; shift < key_bits; shift += kDigitBits) {
    const auto get_digit = [&](const T& value) {
      return ((get_key(value) - min_key) >> shift) % kDigitCount;
    };
    std::array<size_t, kDigitCount> offsets{};
    for (const T& value : values) ++offsets[get_digit(value)];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), size_t{0});
    for (T& value : values) sorted[offsets[get_digit(value)]++] = std::move(value);
    values.swap(sorted);
  }
}

}  // namespace talvik
