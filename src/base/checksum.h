#pragma once

#include "base/types.h"

namespace talvik {

/// Standard CRC32C (Castagnoli). Pass the result for a prefix as `previous` to continue it.
uint32_t compute_crc32c(ByteView data, uint32_t previous = 0);

/// CRC-64/XZ. Pass the result for a prefix as `previous` to continue it.
uint64_t compute_crc64(ByteView data, uint64_t previous = 0);

}  // namespace talvik
