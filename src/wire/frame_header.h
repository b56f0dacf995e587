// The framing of a TCP connection: FrameHeader, body, payload.
#pragma once

#include "base/checksum.h"
#include "wire/message_types.h"

namespace talvik {

/// Of the framing and the handshake, which agrees on the cluster version of all other messages.
inline constexpr uint16_t kWireVersion = 7;

struct FrameHeader {
  uint32_t checksum = 0;  ///< CRC32C of the rest of this header, then the body.
  uint16_t version = kWireVersion;
  MessageType type{};
  uint32_t body_size = 0;
  uint32_t payload_size = 0;  ///< A payload carries its own checksums.
};
static_assert(sizeof(FrameHeader) == 16);

FrameHeader make_frame_header(MessageType type, ByteView body, size_t payload_size);

enum class FrameStatus : uint8_t { kComplete, kIncomplete, kMalformed };

/// Reads the header and checks the body of the frame at the start of `input`. An oversized frame
/// is malformed as soon as its header is present. So is one of another version, except a Hello.
[[nodiscard]] FrameStatus parse_frame(ByteView input, size_t max_body_size, FrameHeader& header);

}  // namespace talvik
