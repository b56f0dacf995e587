#include "format/playback_file.h"

#include <fmt/core.h>

#include "format/record_file.h"

namespace talvik {
namespace {

constexpr RecordFormat kHeaderFormat{0x50564c54, 1};   // "TLVP"
constexpr RecordFormat kPayloadFormat{0x46564c54, 1};  // "TLVF"

}  // namespace

std::filesystem::path get_playback_path(const std::filesystem::path& directory, SourceId source) {
  return directory / fmt::format("source-{:05}.tvp", source);
}

void append_playback_header(Bytes& output, const PlaybackHeader& header) {
  append_record(output, kHeaderFormat, encode(header));
}

void append_playback_payload(Bytes& output, uint32_t luminosity_block, ByteView payload) {
  Bytes body = encode(luminosity_block);
  body.insert(body.end(), payload.begin(), payload.end());
  append_record(output, kPayloadFormat, body);
}

void append_playback_end(Bytes& output) { append_record(output, kPayloadFormat, {}); }

std::optional<PlaybackFileView> parse_playback_file(ByteView input) {
  const auto header =
      decode<PlaybackHeader>(read_record(input, kHeaderFormat).value_or(ByteView()));
  if (!header) return std::nullopt;
  PlaybackFileView file{*header};
  while (const std::optional<ByteView> body = read_record(input, kPayloadFormat)) {
    if (body->empty() && input.empty()) return file;
    Decoder decoder(*body);
    uint32_t luminosity_block = 0;
    if (!decoder.read(luminosity_block)) break;
    file.payloads[luminosity_block].push_back(decoder.get_remaining());
  }
  return std::nullopt;
}

}  // namespace talvik
