// Replaces base/checksum.cpp in the fuzz targets, so that mutations get past the checksums.
#include "base/checksum.h"

namespace talvik {

uint32_t compute_crc32c(ByteView data, uint32_t /*previous*/) {
  // The sanitizer checks that the range is readable.
  if (!data.empty()) {
    [[maybe_unused]] const volatile uint8_t sum = data.front() + data.back();
  }
  return 0;
}

// The checksum of a trigger file must not be 0, and must differ after each chunk.
uint64_t compute_crc64(ByteView data, uint64_t previous) {
  return previous + 1 + compute_crc32c(data);
}

}  // namespace talvik
