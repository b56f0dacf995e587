#pragma once

#include <fmt/core.h>

#include "format/segment_file.h"

namespace talvik {

/// Parses the header and index of a whole `file`, and reads no batch. Returns the index or a
/// description of the defect.
inline std::variant<SegmentIndex, std::string> parse_segment(ByteView file) {
  const std::optional<SegmentHeader> header = parse_segment_header(file);
  if (!header) return "the segment header is damaged or has an unsupported version";
  if (header->index_offset > file.size()) {
    return fmt::format("index_offset={} exceeds file_size={}", header->index_offset, file.size());
  }
  std::optional<SegmentIndex> index =
      parse_segment_index(*header, file.subspan(header->index_offset));
  if (!index) return fmt::format("the index at offset={} is damaged", header->index_offset);
  return std::move(*index);
}

}  // namespace talvik
