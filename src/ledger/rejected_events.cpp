#include "ledger/rejected_events.h"

#include "base/assert.h"

namespace talvik {
namespace {

constexpr unsigned kMaxGapBits = 32;
constexpr unsigned kMaxFilterBits = 16;

// Bits fill each byte from its least significant bit.
class BitWriter {
 public:
  explicit BitWriter(Bytes& output) : output_(output) {}

  void write_bits(uint64_t value, unsigned bit_count) {
    while (bit_count > 0) {
      if (used_bits_ == 0) output_.push_back(0);
      const unsigned step = std::min(bit_count, 8 - used_bits_);
      output_.back() |= (value & ((1U << step) - 1)) << used_bits_;
      used_bits_ = (used_bits_ + step) % 8;
      value >>= step;
      bit_count -= step;
    }
  }

  // The Elias gamma code of `value`, which must be at least 1.
  void write_gamma(uint64_t value) {
    const unsigned exponent = std::bit_width(value) - 1;
    write_bits(uint64_t{1} << exponent, exponent + 1);
    write_bits(value, exponent);
  }

 private:
  Bytes& output_;
  unsigned used_bits_ = 0;
};

class BitReader {
 public:
  explicit BitReader(ByteView input) : input_(input) {}

  bool has_failed() const { return has_failed_; }

  uint64_t read_bits(unsigned bit_count) {
    has_failed_ |= position_ + bit_count > 8 * input_.size();
    uint64_t value = 0;
    for (unsigned read_count = 0; !has_failed_ && read_count < bit_count;) {
      const unsigned step = std::min<unsigned>(bit_count - read_count, 8 - position_ % 8);
      value |= uint64_t{(input_[position_ / 8] >> position_ % 8) & ((1U << step) - 1)}
               << read_count;
      position_ += step;
      read_count += step;
    }
    return value;
  }

  uint64_t read_gamma(unsigned max_bits) {
    for (unsigned exponent = 0; exponent < max_bits; ++exponent) {
      if (read_bits(1) == 1) return uint64_t{1} << exponent | read_bits(exponent);
    }
    has_failed_ = true;
    return 1;
  }

 private:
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
}

std::vector<RejectedRange> RejectedEvents::unpack_ranges() const {
  if (gap_bits > kMaxGapBits || filter_bits > kMaxFilterBits) return {};
  std::vector<RejectedRange> ranges;
  ranges.reserve(std::min<size_t>(range_count, packed_ranges.size()));
  BitReader reader(packed_ranges);
  for (EventNumber end = first_event; ranges.size() < range_count;) {
    uint64_t gap = (reader.read_gamma(64 - gap_bits) - 1) << gap_bits;
    gap |= reader.read_bits(gap_bits);
    EventNumber first = 0;
    if (__builtin_add_overflow(end, gap, &first) ||
        __builtin_add_overflow(first, reader.read_gamma(32), &end)) {
      return {};
    }
    ranges.push_back({{first, end},
                      static_cast<uint16_t>(reader.read_bits(filter_bits)),
                      static_cast<uint16_t>(reader.read_gamma(16))});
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
