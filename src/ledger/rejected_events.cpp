#include "ledger/rejected_events.h"

#include <cstring>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr unsigned kMaxGapBits = 32;
constexpr unsigned kMaxFilterBits = 16;

// Bits fill each byte from its least significant bit.
class BitWriter {
 public:
  explicit BitWriter(Bytes& output) : output_(output) {}

  // `bit_count` is at most 63.
  void write_bits(uint64_t value, unsigned bit_count) {
    value &= (uint64_t{1} << bit_count) - 1;
    word_ |= value << used_bits_;
    used_bits_ += bit_count;
    if (used_bits_ < 64) return;
    Encoder(output_).write(word_);
    used_bits_ -= 64;
    word_ = value >> (bit_count - used_bits_);
  }

  // The Elias gamma code of `value`, which must be at least 1.
  void write_gamma(uint64_t value) {
    const unsigned exponent = std::bit_width(value) - 1;
    write_bits(0, exponent);
    write_bits(1, 1);
    write_bits(value, exponent);
  }

  // Call it once, after the last value.
  void flush_bits() {
    Encoder(output_).write_bytes(view_object(word_).first((used_bits_ + 7) / 8));
  }

 private:
  Bytes& output_;
  uint64_t word_ = 0;  // The `used_bits_` that are not yet in `output_`.
  unsigned used_bits_ = 0;
};

class BitReader {
 public:
  explicit BitReader(ByteView input) : input_(input) {}

  bool has_failed() const { return has_failed_ || position_ > 8 * input_.size(); }

  // `bit_count` is at most kMaxGapBits.
  uint64_t read_bits(unsigned bit_count) {
    const uint64_t value = peek_bits() & ((uint64_t{1} << bit_count) - 1);
    position_ += bit_count;
    return value;
  }

  // `max_bits` is at least kMinGammaBits.
  [[gnu::always_inline]] uint64_t read_gamma(unsigned max_bits) {
    const uint64_t word = peek_bits();
    const unsigned exponent = std::countr_zero(word);
    if (exponent >= kMinGammaBits) [[unlikely]]
      return read_long_gamma(max_bits);
    position_ += 2 * exponent + 1;
    const uint64_t top_bit = uint64_t{1} << exponent;
    return top_bit | (word >> (exponent + 1) & (top_bit - 1));
  }

 private:
  static constexpr unsigned kMinGammaBits = 16;

  uint64_t read_long_gamma(unsigned max_bits) {
    for (unsigned exponent = 0; exponent < max_bits; ++exponent) {
      if (read_bits(1) == 0) continue;
      const uint64_t low_bits = read_bits(exponent / 2);
      return uint64_t{1} << exponent | read_bits(exponent - exponent / 2) << exponent / 2 |
             low_bits;
    }
    has_failed_ = true;
    return 1;
  }

  // Returns at least the next 57 bits. Those beyond the input are 0.
  uint64_t peek_bits() const {
    const size_t offset = position_ / 8;
    uint64_t word = 0;
    if (offset + sizeof word <= input_.size()) [[likely]] {
      std::memcpy(&word, &input_[offset], sizeof word);
    } else if (offset < input_.size()) {
      std::memcpy(&word, &input_[offset], input_.size() - offset);
    }
    return word >> position_ % 8;
  }

  ByteView input_;
  size_t position_ = 0;
  bool has_failed_ = false;
};

}  // namespace

void RejectedEvents::pack_ranges(std::span<const RejectedRange> ranges) {
  first_event = ranges.front().events.first;
  range_count = ranges.size();
  uint64_t gap_sum = ranges.back().events.end - first_event;
  uint16_t max_filter = 0;
  for (const RejectedRange& range : ranges) {
    gap_sum -= range.events.end - range.events.first;
    max_filter = std::max(max_filter, range.filter);
  }
  gap_bits = std::min<unsigned>(std::bit_width(gap_sum / ranges.size() / 2), kMaxGapBits);
  filter_bits = std::bit_width(max_filter);

  packed_ranges.clear();
  BitWriter writer(packed_ranges);
  EventNumber previous_end = first_event;
  for (const auto& [events, filter, assignment_count] : ranges) {
    TALVIK_ASSERT(previous_end <= events.first && events.first < events.end && assignment_count > 0,
                  "previous_end={} first={} end={}", previous_end, events.first, events.end);
    const uint64_t gap = events.first - previous_end;
    writer.write_gamma((gap >> gap_bits) + 1);
    writer.write_bits(gap, gap_bits);
    writer.write_gamma(events.end - events.first);
    writer.write_bits(filter, filter_bits);
    writer.write_gamma(assignment_count);
    previous_end = events.end;
  }
  writer.flush_bits();
}

std::vector<RejectedRange> RejectedEvents::unpack_ranges() const {
  if (gap_bits > kMaxGapBits || filter_bits > kMaxFilterBits) return {};
  std::vector<RejectedRange> ranges;
  ranges.reserve(std::min<size_t>(range_count, 3 * packed_ranges.size()));
  BitReader reader(packed_ranges);
  for (EventNumber end = first_event; ranges.size() < range_count;) {
    uint64_t gap = (reader.read_gamma(64 - gap_bits) - 1) << gap_bits;
    gap |= reader.read_bits(gap_bits);
    EventNumber first = 0;
    if (__builtin_add_overflow(end, gap, &first) ||
        __builtin_add_overflow(first, reader.read_gamma(32), &end)) {
      return {};
    }
    // Copying a temporary would stall on the narrow stores to it.
    RejectedRange& range = ranges.emplace_back();
    range.events = {first, end};
    range.filter = reader.read_bits(filter_bits);
    range.assignment_count = reader.read_gamma(16);
    if (reader.has_failed()) return {};
  }
  return ranges;
}

std::vector<EventInterval> RejectedEvents::unpack_intervals() const {
  const std::vector<RejectedRange> ranges = unpack_ranges();
  std::vector<EventInterval> intervals(ranges.size());
  std::ranges::transform(ranges, intervals.begin(), &RejectedRange::events);
  return intervals;
}

}  // namespace talvik
