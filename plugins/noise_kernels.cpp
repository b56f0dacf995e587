#include "noise_kernels.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <array>
#include <bit>
#include <cstring>
#include <new>

#include "calorimeter_model.h"

namespace talvik {
namespace {

constexpr size_t kPrefetchDistance = 2048;
constexpr uint32_t kPolynomial = 0x82f63b78;  // Of CRC32C. All polynomials are bit-reflected.
// Below this payload size, a new checksum costs less than the correction of the old one.
constexpr size_t kMinCorrectedSize = 4096;

constexpr uint32_t multiply_polynomials(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (; left != 0; left <<= 1, right = right >> 1 ^ (right & 1) * kPolynomial)
    product ^= (left >> 31) * right;
  return product;
}

/// Returns the CRC register `state` after `size` further zero bytes.
uint32_t append_zeros(uint32_t state, size_t size) {
  static constexpr auto kFactors = [] {
    std::array<uint32_t, 33> factors{1U << 23};  // x^8, and then its repeated squares.
    for (size_t index = 1; index < factors.size(); ++index)
      factors[index] = multiply_polynomials(factors[index - 1], factors[index - 1]);
    return factors;
  }();
  for (; size != 0; size &= size - 1)
    state = multiply_polynomials(state, kFactors[std::countr_zero(size)]);
  return state;
}

/// Noise is a hash of each 32-bit word's index, so no lane depends on another and no state needs
/// seeding. `Words` is a vector of uint32_t.
template <class Words>
class NoiseSequence {
 public:
  [[gnu::always_inline]] NoiseSequence(uint64_t seed, uint32_t first_word) : key_(seed >> 32) {
#pragma GCC unroll 16
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) counters_[lane] = lane * kStep;
    counters_ += static_cast<uint32_t>(seed) + first_word * kStep;
  }

  [[gnu::always_inline]] void draw_cells(Words& cells) {
    cells = (counters_ ^ (counters_ >> 16) ^ key_) * 0x21f0aaadU;
    cells = (cells ^ (cells >> 15)) * 0x735a2d97U;
    cells = (cells ^ (cells >> 15)) & (0x01010101U * kNoiseMask);
    counters_ += kLaneCount * kStep;
  }

 private:
  static constexpr uint32_t kLaneCount = sizeof(Words) / sizeof(uint32_t);
  static constexpr uint32_t kStep = 0x9e3779b9;

  Words counters_{};
  uint32_t key_;
};

using Words1 [[gnu::vector_size(4)]] = uint32_t;
using Words8 [[gnu::vector_size(32)]] = uint32_t;
using Words16 [[gnu::vector_size(64)]] = uint32_t;

template <class Words>
[[gnu::always_inline]] inline void write_noise(talvik_fragment_header* header, uint64_t seed,
                                               ChecksumSetter set_checksum) {
  NoiseSequence<Words> noise(seed, 0);
  auto* output = reinterpret_cast<uint8_t*>(header + 1);
  size_t remaining = header->payload_size;
  for (; remaining >= sizeof(Words); remaining -= sizeof(Words), output += sizeof(Words)) {
    Words cells;
    noise.draw_cells(cells);
    __builtin_prefetch(output + kPrefetchDistance);
    std::memcpy(output, &cells, sizeof cells);
  }
  Words last_cells;
  noise.draw_cells(last_cells);
  std::memcpy(output, &last_cells, remaining);
  set_checksum(header);
}

void write_noise_portable(talvik_fragment_header* header, uint64_t seed,
                          ChecksumSetter set_checksum) {
  write_noise<Words1>(header, seed, set_checksum);
}

#if defined(__x86_64__)
#define TALVIK_AVX512 gnu::target("avx512f,avx512bw,vpclmulqdq,pclmul,bmi2")

constexpr size_t kLineSize = 64;
/// Smaller payloads have too few whole lines to gain from non-temporal stores.
constexpr size_t kMinStreamingSize = 1024;
constexpr size_t kStagingSize = 64 << 10;

// An ordinary store first reads its line from DRAM. A fragment that is generated and checksummed in
// the cache, then copied with non-temporal stores, causes half the memory traffic.
[[gnu::target("avx2")]] void write_noise_avx2(talvik_fragment_header* header, uint64_t seed,
                                              ChecksumSetter set_checksum) {
  const size_t size = sizeof *header + header->payload_size;
  if (size < kMinStreamingSize || size > kStagingSize) {
    return write_noise<Words8>(header, seed, set_checksum);
  }
  alignas(kLineSize) std::array<uint8_t, kStagingSize> staging;  // NOLINT(*-member-init)
  write_noise<Words8>(new (staging.data()) talvik_fragment_header(*header), seed, set_checksum);

  auto* output = reinterpret_cast<uint8_t*>(header);
  const auto address = reinterpret_cast<uintptr_t>(output);
  const size_t lines_start =
      (address + sizeof *header + kLineSize - 1) / kLineSize * kLineSize - address;
  const size_t lines_end = size - (address + size) % kLineSize;
  std::memcpy(output, staging.data(), lines_start);
  for (size_t offset = lines_start; offset < lines_end; offset += sizeof(__m256i)) {
    _mm256_stream_si256(reinterpret_cast<__m256i*>(output + offset),
                        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&staging[offset])));
  }
  std::memcpy(output + lines_end, staging.data() + lines_end, size - lines_end);
}

/// Returns x^exponent modulo the CRC32C polynomial, bit-reflected.
constexpr int64_t compute_power(int exponent) {
  uint32_t power = 1U << 31;
  for (; exponent > 0; --exponent) power = power >> 1 ^ (power & 1) * kPolynomial;
  for (; exponent < 0; ++exponent)
    power = power >> 31 ? (power ^ kPolynomial) << 1 | 1 : power << 1;
  return power;
}

/// CRC32C of cache lines that are in registers, by carry-less multiplication. Even and odd lines
/// have separate remainders, which hides the latency of the multiplication.
class LineChecksum {
 public:
  [[TALVIK_AVX512]] void add_line(__m512i line) {
    const __m512i sum = shift_remainder<2 * kLineSize>(older_) ^ line;
    older_ = newer_;
    newer_ = sum;
  }

  /// Returns the checksum without the last `padding_size` bytes (at most 64), which must be zero.
  [[TALVIK_AVX512]] uint32_t finish_checksum(size_t padding_size) const {
    static constexpr auto kInverseShifts = [] {
      std::array<uint32_t, kLineSize + 1> shifts{};
      for (int size = 0; size < std::ssize(shifts); ++size)
        shifts[size] = compute_power(-8 * size - 33);
      return shifts;
    }();
    const __m512i sum = shift_remainder<kLineSize>(older_) ^ newer_;
    uint64_t checksum = 0;
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLineSize / 8; ++lane)
      checksum = _mm_crc32_u64(checksum, sum[lane]);
    const __m128i product = _mm_clmulepi64_si128(
        _mm_cvtsi64_si128(checksum), _mm_cvtsi32_si128(kInverseShifts[padding_size]), 0);
    return ~_mm_crc32_u64(0, product[0]);
  }

 private:
  /// Returns a value that has the checksum of `remainder` followed by `kSize` zero bytes.
  template <int kSize>
  [[TALVIK_AVX512]] static __m512i shift_remainder(__m512i remainder) {
    constexpr int64_t kLow = compute_power(8 * kSize + 31);
    constexpr int64_t kHigh = compute_power(8 * kSize - 33);
    const __m512i factors{kLow, kHigh, kLow, kHigh, kLow, kHigh, kLow, kHigh};
    return _mm512_clmulepi64_epi128(remainder, factors, 0x00) ^
           _mm512_clmulepi64_epi128(remainder, factors, 0x11);
  }

  __m512i older_{};
  __m512i newer_{};
};

/// Returns the CRC register after the header, before the final inversion.
[[TALVIK_AVX512]] uint32_t compute_header_state(const talvik_fragment_header& header) {
  uint64_t state = _mm_crc32_u32(UINT32_MAX, header.payload_size);
  state = _mm_crc32_u64(_mm_crc32_u64(state, header.event), header.trigger_time_ns);
  return _mm_crc32_u16(_mm_crc32_u16(_mm_crc32_u32(state, header.run), header.source),
                       header.flags);
}

/// Stores the bytes of `cells` that `mask` selects, and returns `cells` with the others zeroed.
[[TALVIK_AVX512]] inline __m512i store_partial_line(uint8_t* line, uint64_t mask, __m512i cells) {
  _mm512_mask_storeu_epi8(line, mask, cells);
  return _mm512_maskz_mov_epi8(mask, cells);
}

// Computes the checksum from the registers, so the payload is never read and can bypass the cache
// (journal/synthetic-source.md). It works on the aligned lines that overlap the payload, with zeros
// for the bytes outside it; leading zeros do not change a CRC register of zero.
[[TALVIK_AVX512]] void write_noise_avx512(talvik_fragment_header* header, uint64_t seed,
                                          ChecksumSetter /*set_checksum*/) {
  const uint32_t skipped_size = reinterpret_cast<uintptr_t>(header + 1) % kLineSize;
  uint8_t* line = reinterpret_cast<uint8_t*>(header + 1) - skipped_size;
  size_t remaining = size_t{skipped_size} + header->payload_size;
  const bool streaming = header->payload_size >= kMinStreamingSize;
  if (streaming) {
    // The lines shared with the next header and payload take ordinary stores.
    __builtin_prefetch(line + remaining);
    __builtin_prefetch(line + remaining + sizeof *header + 7);
  }
  NoiseSequence<Words16> noise(seed, -(skipped_size / 4));
  LineChecksum checksum;
  Words16 cells;
  const auto& line_cells = reinterpret_cast<const __m512i&>(cells);
  __m512i header_state =
      _mm512_maskz_set1_epi32(1U << (skipped_size / 4), compute_header_state(*header));
  uint64_t mask = UINT64_MAX << skipped_size;
  if (remaining > kLineSize) {
    noise.draw_cells(cells);
    checksum.add_line(store_partial_line(line, mask, line_cells) ^ header_state);
    mask = UINT64_MAX;
    header_state = __m512i{};
    for (line += kLineSize, remaining -= kLineSize; remaining > kLineSize;
         line += kLineSize, remaining -= kLineSize) {
      noise.draw_cells(cells);
      checksum.add_line(line_cells);
      if (streaming) {
        _mm512_stream_si512(reinterpret_cast<__m512i*>(line), line_cells);
      } else {
        __builtin_prefetch(line + kPrefetchDistance);
        _mm512_store_si512(line, line_cells);
      }
    }
  }
  noise.draw_cells(cells);
  checksum.add_line(store_partial_line(line, _bzhi_u64(mask, remaining), line_cells) ^
                    header_state);
  header->checksum = checksum.finish_checksum(kLineSize - remaining);
}
#endif

}  // namespace

void replace_cells(talvik_fragment_header* header, size_t offset, uint64_t cells,
                   ChecksumSetter set_checksum) {
  uint8_t* address = reinterpret_cast<uint8_t*>(header + 1) + offset;
  uint64_t difference = 0;
  std::memcpy(&difference, address, sizeof cells);
  std::memcpy(address, &cells, sizeof cells);
  if (header->payload_size < kMinCorrectedSize) return set_checksum(header);
  // A CRC is linear, so it changes by the CRC of the difference.
  difference ^= cells;
  const uint32_t state = append_zeros(static_cast<uint32_t>(difference), 4) ^ difference >> 32;
  header->checksum ^= append_zeros(state, header->payload_size - offset - 4);
}

void finish_noise_stores() {
#if defined(__x86_64__)
  _mm_sfence();
#endif
}

std::vector<NoiseKernel> list_noise_kernels() {
  std::vector<NoiseKernel> kernels;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("vpclmulqdq")) {
    kernels.push_back({"avx512", write_noise_avx512});
  }
  if (__builtin_cpu_supports("avx2")) kernels.push_back({"avx2", write_noise_avx2});
#endif
  kernels.push_back({"portable", write_noise_portable});
  return kernels;
}

}  // namespace talvik
