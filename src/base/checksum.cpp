#include "base/checksum.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

namespace talvik {
namespace {

// The AVX-512 checksums of ISA-L 2.30 leave the upper halves of the vector registers in use, which
// slows all later SSE instructions (journal/io-threads.md).
void clear_upper_vector_state() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

}  // namespace

uint32_t compute_crc32c(ByteView data, uint32_t previous) {
  const uint32_t checksum =
      ~crc32_iscsi(const_cast<uint8_t*>(data.data()), static_cast<int>(data.size()), ~previous);
  clear_upper_vector_state();
  return checksum;
}

uint64_t compute_crc64(ByteView data, uint64_t previous) {
  const uint64_t checksum = crc64_ecma_refl(previous, data.data(), data.size());
  clear_upper_vector_state();
  return checksum;
}

}  // namespace talvik
