#include "offline/reader/transferred/adler32_sum.h"

#include <isa-l/igzip_lib.h>

namespace talvik {
namespace {

constexpr uint64_t kModulus = 65521;

}  // namespace

void Adler32Sum::add_bytes(uint64_t offset, ByteView bytes) {
  // With an initial value of 0, the two halves are the two sums of `bytes` alone.
  const uint32_t sums = isal_adler32(0, bytes.data(), bytes.size());
  const uint64_t byte_sum = sums & 0xffff;
  const uint64_t remaining_size = file_size_ - offset - bytes.size();
  byte_sum_ += byte_sum;
  weighted_sum_ += ((sums >> 16) + byte_sum * (remaining_size % kModulus)) % kModulus;
}

uint32_t Adler32Sum::get_checksum() const {
  return static_cast<uint32_t>((file_size_ + weighted_sum_) % kModulus << 16 |
                               (1 + byte_sum_) % kModulus);
}

}  // namespace talvik
