#include "wire/frame_header.h"

#include "format/event_batch.h"

namespace talvik {
namespace {

uint32_t compute_frame_checksum(const FrameHeader& header, ByteView body) {
  return compute_crc32c(body, compute_header_checksum(header));
}

}  // namespace

FrameHeader make_frame_header(MessageType type, ByteView body, size_t payload_size) {
  FrameHeader header{.type = type,
                     .body_size = static_cast<uint32_t>(body.size()),
                     .payload_size = static_cast<uint32_t>(payload_size)};
  header.checksum = compute_frame_checksum(header, body);
  return header;
}

FrameStatus parse_frame(ByteView input, size_t max_body_size, FrameHeader& header) {
  if (input.size() < sizeof header) return FrameStatus::kIncomplete;
  std::memcpy(&header, input.data(), sizeof header);
  if ((header.version != kWireVersion && header.type != MessageType::kHello) ||
      header.body_size > max_body_size || header.payload_size > kMaxPayloadSize) {
    return FrameStatus::kMalformed;
  }
  if (input.size() < sizeof header + header.body_size) return FrameStatus::kIncomplete;
  const ByteView body = input.subspan(sizeof header, header.body_size);
  return header.checksum == compute_frame_checksum(header, body) ? FrameStatus::kComplete
                                                                 : FrameStatus::kMalformed;
}

}  // namespace talvik
