#include "wire/packed_times.h"

#include <cmath>
#include <numeric>

namespace talvik {
namespace {

// So many bits fit in one 8-byte word at any bit offset.
constexpr int kMaxLowBitCount = 56;

// Returns at least kMaxLowBitCount bits from `position` on. Those beyond the end are 0.
uint64_t read_bits(ByteView bits, size_t position) {
  uint64_t word = 0;
  if (const size_t offset = position / 8; offset + sizeof word <= bits.size()) {
    std::memcpy(&word, &bits[offset], sizeof word);
  } else if (offset < bits.size()) {
    std::memcpy(&word, &bits[offset], bits.size() - offset);
  }
  return word >> position % 8;
}

}  // namespace

PackedTimes pack_times(std::span<const Duration> times) {
  if (times.empty()) return {};
  PackedTimes packed{static_cast<uint32_t>(times.size()), times.front().count()};
  std::vector<uint64_t> values(times.size() - 1);
  double sum_ns = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const uint64_t difference =
        static_cast<uint64_t>(times[index + 1].count()) - times[index].count();
    if (packed.unit_ns == 0 || (packed.unit_ns > 1 && difference % packed.unit_ns != 0))
      packed.unit_ns = std::gcd(packed.unit_ns, difference);
    values[index] = difference;
    sum_ns += static_cast<double>(difference);
  }
  packed.unit_ns = std::max<uint64_t>(packed.unit_ns, 1);
  const double mean = sum_ns / static_cast<double>(packed.unit_ns) /
                      static_cast<double>(std::max<size_t>(values.size(), 1));
  const int low_bit_count = packed.low_bit_count =
      static_cast<uint8_t>(std::min(std::ilogb(std::max(mean, 1.0)), kMaxLowBitCount));
  size_t bit_count = 0;
  for (uint64_t& value : values) {
    if (packed.unit_ns > 1) value /= packed.unit_ns;
    bit_count += (value >> low_bit_count) + low_bit_count + 1;
  }
  // Each value is stored as a whole word, which starts with the used bits of its first byte.
  packed.bits.resize(bit_count / 8 + sizeof(uint64_t));
  size_t position = 0;
  for (const uint64_t value : values) {
    position += value >> low_bit_count;
    const uint64_t low_bits = value & ((uint64_t{1} << low_bit_count) - 1);
    const uint64_t word = packed.bits[position / 8] | (2 * low_bits + 1) << position % 8;
    std::memcpy(&packed.bits[position / 8], &word, sizeof word);
    position += low_bit_count + 1;
  }
  packed.bits.resize((bit_count + 7) / 8);
  return packed;
}

std::optional<std::vector<Duration>> unpack_times(const PackedTimes& packed) {
  if (packed.low_bit_count > kMaxLowBitCount) return std::nullopt;
  const size_t bit_count = 8 * packed.bits.size();
  const uint64_t low_mask = (uint64_t{1} << packed.low_bit_count) - 1;
  std::vector<Duration> times;
  times.reserve(std::min<size_t>(packed.count, bit_count + 1));
  if (packed.count > 0) times.emplace_back(packed.first_ns);
  for (size_t position = 0; times.size() < packed.count;) {
    uint64_t high_bits = 0;
    for (int zero_count = kMaxLowBitCount; zero_count == kMaxLowBitCount && position < bit_count;) {
      zero_count =
          std::countr_zero(read_bits(packed.bits, position) | uint64_t{1} << kMaxLowBitCount);
      high_bits += zero_count;
      position += zero_count;
    }
    const uint64_t value =
        high_bits << packed.low_bit_count | (read_bits(packed.bits, position + 1) & low_mask);
    position += packed.low_bit_count + 1;
    if (position > bit_count) return std::nullopt;
    times.emplace_back(static_cast<int64_t>(times.back().count() + value * packed.unit_ns));
  }
  return times;
}

}  // namespace talvik
