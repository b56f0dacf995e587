#include "format/histogram_cells.h"

#include <cmath>
#include <tuple>

#include "base/varint.h"

namespace talvik {
namespace {

constexpr double kMaxExactCount = 0x1p53;

/// Calls `function(cell, weight)` for each fill. Returns false if the last one is truncated.
bool for_each_fill(ByteView fills, const auto& function) {
  const uint8_t* position = fills.data();
  const uint8_t* end = position + fills.size();
  while (end - position >= static_cast<ptrdiff_t>(sizeof(uint32_t))) {
    uint32_t cell = 0;
    std::memcpy(&cell, position, sizeof cell);
    position += sizeof cell;
    double weight = 1;
    if ((cell & kWeightFlag) != 0) {
      if (end - position < static_cast<ptrdiff_t>(sizeof weight)) return false;
      std::memcpy(&weight, position, sizeof weight);
      position += sizeof weight;
    }
    function(cell & ~kWeightFlag, weight);
  }
  return position == end;
}

// Each cell that is not empty has a varint: twice the number of cells skipped before it, plus 1 if
// both sums follow as f64. Otherwise they are one integer, which follows as a varint.
Bytes pack_section(std::span<const HistogramCell> cells) {
  Bytes section;
  uint64_t gap = 0;
  for (const auto& [weight_sum, square_sum] : cells) {
    if (weight_sum == 0 && square_sum == 0) {
      ++gap;
      continue;
    }
    const bool is_count = weight_sum == square_sum && square_sum <= kMaxExactCount &&
                          static_cast<double>(static_cast<int64_t>(square_sum)) == square_sum;
    append_varint(section, 2 * gap + (is_count ? 0 : 1));
    gap = 0;
    if (is_count) {
      append_varint(section, static_cast<int64_t>(square_sum));
    } else {
      Encoder(section).write(std::array{weight_sum, square_sum});
    }
  }
  return section;
}

/// Calls `function(index, cell)` for each cell of `section`, which has `cell_count` of them.
/// Returns false at the first malformed one.
bool for_each_cell(ByteView section, size_t cell_count, const auto& function) {
  for (uint64_t index = 0, header = 0; !section.empty(); ++index) {
    if (!read_varint(section, header) || header / 2 >= cell_count - index) return false;
    index += header / 2;
    HistogramCell cell;
    if (uint64_t count = 0; header % 2 == 0) {
      if (!read_varint(section, count)) return false;
      cell.weight_sum = cell.square_sum = static_cast<double>(count);
    } else {
      Decoder decoder(section);
      if (!decoder.read(cell.weight_sum) || !decoder.read(cell.square_sum) ||
          !std::isfinite(cell.weight_sum + cell.square_sum) || cell.square_sum < 0) {
        return false;
      }
      section = decoder.get_remaining();
    }
    function(index, cell);
  }
  return true;
}

}  // namespace

bool add_section(std::span<HistogramCell> cells, ByteView section) {
  return for_each_cell(section, cells.size(), [cells](size_t index, HistogramCell cell) {
    cells[index].weight_sum += cell.weight_sum;
    cells[index].square_sum += cell.square_sum;
  });
}

HistogramSums::HistogramSums(const HistogramLayout& layout) : offsets_{0} {
  for (const size_t size : layout.list_section_sizes()) offsets_.push_back(offsets_.back() + size);
  cells_.resize(offsets_.back());
}

bool HistogramSums::add_event(ByteView fills) {
  bool is_valid = true;
  const auto check_fill = [&, cell_count = cells_.size()](uint32_t cell, double weight) {
    is_valid &= cell < cell_count && std::abs(weight) <= kMaxFillWeight;
  };
  if (!for_each_fill(fills, check_fill) || !is_valid) return false;
  ++coverage_.event_count;
  return for_each_fill(fills, [cells = cells_.data()](uint32_t cell, double weight) {
    cells[cell].weight_sum += weight;
    cells[cell].square_sum += weight * weight;
  });
}

bool HistogramSums::add_packed(const PackedHistograms& packed) {
  if (packed.sections.size() + 1 != offsets_.size()) return false;
  for (size_t index = 0; index < packed.sections.size(); ++index) {
    if (!for_each_cell(packed.sections[index], get_section(index).size(), [](auto...) {}))
      return false;
  }
  for (size_t index = 0; index < packed.sections.size(); ++index) {
    std::ignore = add_section({cells_.data() + offsets_[index], get_section(index).size()},
                              packed.sections[index]);
  }
  coverage_.add_coverage(packed.coverage);
  return true;
}

PackedHistograms HistogramSums::pack_sums() const {
  PackedHistograms packed{coverage_};
  for (size_t index = 0; index + 1 < offsets_.size(); ++index)
    packed.sections.push_back(pack_section(get_section(index)));
  return packed;
}

}  // namespace talvik
