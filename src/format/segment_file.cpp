#include "format/segment_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace talvik {
namespace {

/// Reads a number and the separator after it, and removes both from `text`.
template <class Number>
bool consume_number(std::string_view& text, Number& number, int base = 10) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  text.remove_prefix(std::min(text.size(), static_cast<size_t>(end - text.data()) + 1));
  return error == std::errc{};
}

}  // namespace

std::string get_event_directory(RunNumber run) {
  return fmt::format("{}/{}", kEventDirectory, get_run_directory_name(run));
}

std::optional<RunNumber> parse_run_directory_name(std::string_view name) {
  std::string_view digits = name.substr(name.find('-') + 1);
  RunNumber run = 0;
  if (!consume_number(digits, run) || get_run_directory_name(run) != name) return std::nullopt;
  return run;
}

std::string format_segment_name(const SegmentName& name) {
  return fmt::format("{:012}-{:012}-{:016x}.tve", name.lowest_event, name.highest_event,
                     name.segment_id);
}

std::optional<SegmentName> parse_segment_name(std::string_view name) {
  SegmentName result;
  std::string_view text = name;
  if (consume_number(text, result.lowest_event) && consume_number(text, result.highest_event) &&
      consume_number(text, result.segment_id, 16) && format_segment_name(result) == name) {
    return result;
  }
  return std::nullopt;
}

std::string get_staging_path(uint64_t segment_id) {
  return fmt::format("{}/{:016x}.tvs", kStagingDirectory, segment_id);
}

std::optional<uint64_t> parse_staging_name(std::string_view name) {
  uint64_t segment_id = 0;
  std::from_chars(name.data(), name.data() + name.size(), segment_id, 16);
  if (fmt::format("{:016x}.tvs", segment_id) != name) return std::nullopt;
  return segment_id;
}

Bytes encode_segment_header(const SegmentHeader& header) {
  Bytes output;
  append_record(output, kSegmentHeaderFormat, encode(header));
  output.resize(kSegmentAlignment);
  return output;
}

Bytes encode_segment_index(const std::vector<SegmentEntry>& entries) {
  Bytes output;
  append_record(output, kSegmentIndexFormat, encode(entries));
  return output;
}

std::optional<SegmentHeader> parse_segment_header(ByteView input) {
  if (input.size() < kSegmentAlignment) return std::nullopt;
  input = input.first(kSegmentAlignment);
  const std::optional<ByteView> body = read_record(input, kSegmentHeaderFormat);
  if (!body || !is_all_zero(input)) return std::nullopt;
  const auto header = decode<SegmentHeader>(*body);
  if (!header || header->index_offset < kSegmentAlignment) return std::nullopt;
  return header;
}

std::optional<SegmentIndex> parse_segment_index(const SegmentHeader& header, ByteView input) {
  const std::optional<ByteView> body = read_record(input, kSegmentIndexFormat);
  if (!body || !input.empty()) return std::nullopt;
  auto entries = decode<std::vector<SegmentEntry>>(*body);
  if (!entries) return std::nullopt;
  uint64_t end = kSegmentAlignment;
  for (const SegmentEntry& entry : *entries) {
    if (entry.offset < end || entry.offset % kSegmentAlignment != 0 ||
        entry.offset > header.index_offset || entry.size > header.index_offset - entry.offset) {
      return std::nullopt;
    }
    end = entry.offset + entry.size;
  }
  return SegmentIndex{header, std::move(*entries)};
}

std::variant<BatchView, std::string> parse_segment_batch(ByteView input, RunNumber run,
                                                         const SegmentEntry& entry,
                                                         size_t verified_size) {
  auto result = parse_batch(input, verified_size);
  const auto* batch = std::get_if<BatchView>(&result);
  if (batch != nullptr &&
      (batch->header.run != run || batch->header.first_event != entry.first_event ||
       batch->header.batch_id != entry.batch_id || batch->header.size != entry.size)) {
    return fmt::format("expected the batch with run={} first_event={} batch_id={} size={}", run,
                       entry.first_event, entry.batch_id, entry.size);
  }
  return result;
}

std::vector<ByteRange> get_segment_gaps(const SegmentIndex& index) {
  std::vector<ByteRange> gaps;
  uint64_t end = kSegmentAlignment;
  for (const SegmentEntry& entry : index.entries) {
    if (entry.offset > end) gaps.push_back({end, entry.offset - end});
    end = entry.offset + entry.size;
  }
  if (index.header.index_offset > end) gaps.push_back({end, index.header.index_offset - end});
  return gaps;
}

bool is_all_zero(ByteView bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace talvik
