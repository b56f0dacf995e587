#include "format/histogram_file.h"

#include <fmt/core.h>

#include <charconv>

#include "format/record_file.h"
#include "format/trigger_record.h"

namespace talvik {
namespace {

constexpr RecordFormat kHeaderFormat{0x4d564c54, 1};  // "TLVM"
constexpr RecordFormat kLayoutFormat{0x4e564c54, 1};  // "TLVN"
constexpr RecordFormat kSumsFormat{0x4f564c54, 1};    // "TLVO"

}  // namespace

std::string format_histogram_file_name(uint32_t luminosity_block) {
  return fmt::format("block-{:06}.tvh", luminosity_block);
}

std::optional<uint32_t> parse_histogram_file_name(const std::string& name) {
  uint32_t block = 0;
  std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), block);
  return name == format_histogram_file_name(block) ? std::optional(block) : std::nullopt;
}

std::string get_histogram_directory(RunNumber run) {
  return fmt::format("{}/{}", kHistogramDirectory, get_run_directory_name(run));
}

Bytes encode_histogram_file(RunNumber run, uint32_t luminosity_block, const HistogramLayout& layout,
                            const PackedHistograms& sums) {
  Bytes file;
  append_record(
      file, kHeaderFormat,
      encode(HistogramFileHeader{run, luminosity_block, layout.compute_id(), sums.coverage}));
  append_record(file, kLayoutFormat, encode(layout));
  append_record(file, kSumsFormat, encode(sums));
  return file;
}

std::optional<HistogramFileHeader> parse_histogram_file_header(ByteView input) {
  const std::optional<ByteView> body = read_record(input, kHeaderFormat);
  return body ? decode<HistogramFileHeader>(*body) : std::nullopt;
}

std::optional<HistogramFileView> parse_histogram_file(ByteView input) {
  const std::optional<HistogramFileHeader> header = parse_histogram_file_header(input);
  if (!header) return std::nullopt;
  input = input.subspan(kHistogramFileHeaderSize);
  const std::optional<ByteView> layout = read_record(input, kLayoutFormat);
  const std::optional<ByteView> sums = read_record(input, kSumsFormat);
  if (!layout || !sums || !input.empty()) return std::nullopt;
  return HistogramFileView{*header, *layout, *sums};
}

std::optional<HistogramLayout> decode_histogram_layout(ByteView input) {
  std::optional<HistogramLayout> layout = decode<HistogramLayout>(input);
  if (layout && !is_well_formed(*layout)) layout.reset();
  return layout;
}

}  // namespace talvik
