// The contents of histograms: the fills of one event, and the sums of many
// (docs/internals/formats.md).
#pragma once

#include "format/histogram_layout.h"

namespace talvik {

/// Of the encoded fills of one event.
inline constexpr size_t kMaxFillsSize = 4 << 20;
/// So that no sum of squares overflows.
inline constexpr double kMaxFillWeight = 1e100;

/// A fill is the u32 index of a cell in its layout. With kWeightFlag, an f64 weight follows.
inline constexpr uint32_t kWeightFlag = 1U << 31;
inline constexpr size_t kMaxFillSize = sizeof(uint32_t) + sizeof(double);

/// `output` must have room for kMaxFillSize bytes. Returns the number that it has used.
inline size_t write_fill(uint8_t* output, uint32_t cell, double weight) {
  if (weight != 1) cell |= kWeightFlag;
  std::memcpy(output, &cell, sizeof cell);
  std::memcpy(output + sizeof cell, &weight, sizeof weight);
  return weight != 1 ? kMaxFillSize : sizeof cell;
}

struct HistogramCell {
  double weight_sum = 0;
  double square_sum = 0;
  bool operator==(const HistogramCell&) const = default;
};

/// The events that went into some sums.
struct HistogramCoverage {
  uint64_t event_count = 0;  ///< They have a verdict of the selection, and all their fills count.
  uint64_t unselected_count = 0;  ///< They are incomplete or have a selection error, so no fill.
  TALVIK_FIELDS(event_count, unselected_count)
  bool operator==(const HistogramCoverage&) const = default;

  uint64_t get_total() const { return event_count + unselected_count; }
  void add_coverage(const HistogramCoverage& other) {
    event_count += other.event_count;
    unselected_count += other.unselected_count;
  }
};

/// Sums without their empty cells.
struct PackedHistograms {
  HistogramCoverage coverage;
  std::vector<Bytes> sections;  ///< See HistogramLayout.
  TALVIK_FIELDS(coverage, sections)
};

/// Adds the packed `section` to `cells`. Returns false if it is malformed, after adding a part.
[[nodiscard]] bool add_section(std::span<HistogramCell> cells, ByteView section);

/// The cells of one layout, in memory.
class HistogramSums {
 public:
  /// `layout` must be well-formed.
  explicit HistogramSums(const HistogramLayout& layout);

  /// Adds one event. Returns false, and changes nothing, if `fills` are malformed.
  bool add_event(ByteView fills);
  void add_unselected_event() { ++coverage_.unselected_count; }
  /// Returns false, and changes nothing, if `packed` is malformed.
  bool add_packed(const PackedHistograms& packed);

  const HistogramCoverage& get_coverage() const { return coverage_; }
  std::span<const HistogramCell> get_section(size_t index) const {
    return {cells_.data() + offsets_[index], cells_.data() + offsets_[index + 1]};
  }
  PackedHistograms pack_sums() const;

 private:
  std::vector<size_t> offsets_;  // The first cell of each section, and the end of the last one.
  std::vector<HistogramCell> cells_;
  HistogramCoverage coverage_;
};

}  // namespace talvik
