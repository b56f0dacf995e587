// The framing of a datagram: DatagramHeader, body, a part of the payload. Each datagram of a
// message repeats the body, so each can be used by itself.
#pragma once

#include "wire/message_types.h"

namespace talvik {

struct DatagramHeader {
  uint32_t checksum = 0;  ///< CRC32C of the rest of this header, then the body.
  MessageType type{};
  uint16_t sender_index = 0;
  uint64_t token = 0;  ///< The secret of the session; see DatagramOffer.
  uint16_t body_size = 0;
  uint16_t payload_offset = 0;
  uint32_t total_payload_size = 0;
};
static_assert(sizeof(DatagramHeader) == 24);

struct Datagram {
  DatagramHeader header;
  ByteView body;
  ByteView payload;
};

uint32_t compute_datagram_checksum(const DatagramHeader& header, ByteView body);

/// Returns `std::nullopt` unless the checksum is right and the part lies within its payload.
std::optional<Datagram> parse_datagram(ByteView input);

/// Readout to filter, on their authenticated connection. The session lasts as long as that does.
struct DatagramOffer {
  uint64_t token = 0;
  TALVIK_FIELDS(token)
};

/// Filter to readout, on their connection. It has no answer but TCP's acknowledgement.
struct Keepalive {
  TALVIK_FIELDS()
};

/// A datagram of a filter, which the readout returns with a payload of more than one datagram.
struct PathTest {
  uint16_t max_datagram_size = 0;      ///< That the sender's route carries.
  uint16_t padding_size = UINT16_MAX;  ///< The limit of the returned payload.
  TALVIK_FIELDS(max_datagram_size, padding_size)
};

}  // namespace talvik
