#pragma once

#include <optional>

#include "format/fragment.h"

namespace talvik {

/// A PayloadVerifier for the checksums of fragments that follow one another without gaps.
inline std::optional<size_t> verify_fragments(ByteView received, size_t verified_size) {
  while (received.size() - verified_size >= sizeof(FragmentHeader)) {
    const auto& header = *reinterpret_cast<const FragmentHeader*>(&received[verified_size]);
    const size_t size = get_fragment_size(header.payload_size);
    if (size > received.size() - verified_size) break;
    if (header.checksum != compute_fragment_checksum(header)) return std::nullopt;
    verified_size += size;
  }
  return verified_size;
}

}  // namespace talvik
