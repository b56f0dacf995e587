#include "wire/datagram_header.h"

#include "base/checksum.h"

namespace talvik {

uint32_t compute_datagram_checksum(const DatagramHeader& header, ByteView body) {
  return compute_crc32c(body, compute_crc32c(view_object(header).subspan(sizeof header.checksum)));
}

std::optional<Datagram> parse_datagram(ByteView input) {
  DatagramHeader header;
  if (input.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, input.data(), sizeof header);
  input = input.subspan(sizeof header);
  if (header.body_size > input.size()) return std::nullopt;
  const Datagram datagram{header, input.first(header.body_size), input.subspan(header.body_size)};
  if (header.total_payload_size > kMaxDatagramPayloadSize ||
      header.payload_offset + datagram.payload.size() > header.total_payload_size ||
      datagram.payload.empty() != (header.total_payload_size == 0) ||
      header.checksum != compute_datagram_checksum(header, datagram.body)) {
    return std::nullopt;
  }
  return datagram;
}

}  // namespace talvik
