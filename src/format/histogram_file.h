// The file with the histograms of one luminosity block (docs/internals/formats.md).
#pragma once

#include "format/histogram_cells.h"

namespace talvik {

/// In a storage node's directory, where it has one subdirectory for each run, and in the directory
/// of a transferred run.
inline constexpr const char* kHistogramDirectory = "histograms";

struct HistogramFileHeader {
  RunNumber run = 0;
  uint32_t luminosity_block = 0;
  uint64_t layout_id = 0;
  HistogramCoverage coverage;
  TALVIK_FIELDS(run, luminosity_block, layout_id, coverage)
  bool operator==(const HistogramFileHeader&) const = default;
};

/// With its record header.
inline constexpr size_t kHistogramFileHeaderSize = 46;

/// Views into the bytes of a file, whose checksums are right.
struct HistogramFileView {
  HistogramFileHeader header;
  ByteView layout;  ///< See decode_histogram_layout.
  ByteView sums;    ///< An encoded PackedHistograms.
};

/// Returns a name such as "block-000007.tvh".
std::string format_histogram_file_name(uint32_t luminosity_block);
std::optional<uint32_t> parse_histogram_file_name(const std::string& name);
/// Relative to a storage node's directory.
std::string get_histogram_directory(RunNumber run);

Bytes encode_histogram_file(RunNumber run, uint32_t luminosity_block, const HistogramLayout& layout,
                            const PackedHistograms& sums);
/// Each of these returns `std::nullopt` if `input` is damaged or malformed.
[[nodiscard]] std::optional<HistogramFileHeader> parse_histogram_file_header(ByteView input);
[[nodiscard]] std::optional<HistogramFileView> parse_histogram_file(ByteView input);
[[nodiscard]] std::optional<HistogramLayout> decode_histogram_layout(ByteView input);

}  // namespace talvik
