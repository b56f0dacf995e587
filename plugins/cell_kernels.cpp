#include "cell_kernels.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <utility>

#include "calorimeter_model.h"

namespace talvik {
namespace {

constexpr size_t kCellBlockSize = 64;

/// Walks the cache lines of an event ahead of the reader. The hardware prefetcher cannot: each
/// fragment is short and on another page (journal/builtin-selection.md).
class EventPrefetcher {
 public:
  explicit EventPrefetcher(std::span<const talvik_fragment> fragments)
      : next_fragment_(fragments.begin()), end_fragment_(fragments.end()) {
    for (size_t line = 0; line < kLeadLineCount; ++line) prefetch_line();
  }

  void prefetch_line() {
    if (line_ >= payload_end_) {
      if (next_fragment_ == end_fragment_) return;
      const auto payload = reinterpret_cast<uintptr_t>(next_fragment_->payload);
      line_ = payload - payload % kCellBlockSize;
      payload_end_ = payload + next_fragment_++->payload_size;
    }
    __builtin_prefetch(reinterpret_cast<const void*>(line_));
    line_ += kCellBlockSize;
  }

  /// Covers the lines that `fragment` overlaps beyond its whole blocks, to keep the lead constant.
  void prefetch_partial_lines(const talvik_fragment& fragment) {
    const size_t partial_size = reinterpret_cast<uintptr_t>(fragment.payload) % kCellBlockSize +
                                fragment.payload_size % kCellBlockSize;
    prefetch_line();
    if (partial_size > kCellBlockSize) prefetch_line();
  }

 private:
  static constexpr size_t kLeadLineCount = 128;

  std::span<const talvik_fragment>::iterator next_fragment_;
  std::span<const talvik_fragment>::iterator end_fragment_;
  uintptr_t line_ = 0;
  uintptr_t payload_end_ = 0;
};

/// `Summer` accumulates cells: add_block takes kCellBlockSize of them and add_tail fewer.
template <class Summer>
[[gnu::always_inline]] inline uint64_t sum_cells(std::span<const talvik_fragment> fragments,
                                                 std::vector<talvik_fragment>& hit_fragments) {
  Summer summer;
  EventPrefetcher prefetcher(fragments);
  for (const talvik_fragment& fragment : fragments) {
    prefetcher.prefetch_partial_lines(fragment);
    const auto* cells = static_cast<const uint8_t*>(fragment.payload);
    size_t remaining = fragment.payload_size;
    for (; remaining >= kCellBlockSize; remaining -= kCellBlockSize, cells += kCellBlockSize) {
      prefetcher.prefetch_line();
      summer.add_block(cells);
    }
    summer.add_tail(cells, remaining);
    if (summer.take_hit()) hit_fragments.push_back(fragment);
  }
  return summer.get_sum();
}

class PortableSummer {
 public:
  void add_block(const uint8_t* cells) { add_tail(cells, kCellBlockSize); }
  void add_tail(const uint8_t* cells, size_t count) {
    uint16_t sum = 0;
    uint8_t bits = 0;
    for (size_t index = 0; index < count; ++index) {
      sum += cells[index];
      bits |= cells[index];
    }
    sum_ += sum;
    bits_ |= bits;
  }
  bool take_hit() { return std::exchange(bits_, 0) >= kClusterThreshold; }
  uint64_t get_sum() const { return sum_; }

 private:
  uint64_t sum_ = 0;
  uint8_t bits_ = 0;
};

uint64_t sum_cells_portable(std::span<const talvik_fragment> fragments,
                            std::vector<talvik_fragment>& hit_fragments) {
  return sum_cells<PortableSummer>(fragments, hit_fragments);
}

#if defined(__x86_64__)
#define TALVIK_AVX2 gnu::target("avx2")
#define TALVIK_AVX512 gnu::target("avx512f,avx512bw,bmi2")

class Avx2Summer {
 public:
  [[TALVIK_AVX2]] void add_block(const uint8_t* cells) {
    for (size_t offset = 0; offset < kCellBlockSize; offset += sizeof(__m256i)) {
      const __m256i block = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(cells + offset));
      sums_ += _mm256_sad_epu8(block, __m256i{});
      bits_ |= block;
    }
  }
  [[TALVIK_AVX2]] void add_tail(const uint8_t* cells, size_t count) {
    std::array<uint8_t, kCellBlockSize> block{};
    std::copy_n(cells, count, block.data());
    add_block(block.data());
  }
  [[TALVIK_AVX2]] bool take_hit() {
    const bool hit = _mm256_testz_si256(bits_, _mm256_set1_epi8(~kNoiseMask)) == 0;
    bits_ = __m256i{};
    return hit;
  }
  [[TALVIK_AVX2]] uint64_t get_sum() const { return sums_[0] + sums_[1] + sums_[2] + sums_[3]; }

 private:
  __m256i sums_{};
  __m256i bits_{};
};

class Avx512Summer {
 public:
  [[TALVIK_AVX512]] void add_block(const uint8_t* cells) { add_vector(_mm512_loadu_si512(cells)); }
  [[TALVIK_AVX512]] void add_tail(const uint8_t* cells, size_t count) {
    add_vector(_mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, count), cells));
  }
  [[TALVIK_AVX512]] bool take_hit() {
    const bool hit = _mm512_test_epi8_mask(bits_, _mm512_set1_epi8(~kNoiseMask)) != 0;
    bits_ = __m512i{};
    return hit;
  }
  [[TALVIK_AVX512]] uint64_t get_sum() const {
    uint64_t sum = 0;
    for (size_t lane = 0; lane < sizeof sums_ / sizeof sum; ++lane) sum += sums_[lane];
    return sum;
  }

 private:
  [[TALVIK_AVX512]] void add_vector(__m512i block) {
    sums_ += _mm512_sad_epu8(block, __m512i{});
    bits_ |= block;
  }

  __m512i sums_{};
  __m512i bits_{};
};

[[TALVIK_AVX2, gnu::flatten]] uint64_t sum_cells_avx2(std::span<const talvik_fragment> fragments,
                                                      std::vector<talvik_fragment>& hit_fragments) {
  return sum_cells<Avx2Summer>(fragments, hit_fragments);
}

[[TALVIK_AVX512, gnu::flatten]] uint64_t sum_cells_avx512(
    std::span<const talvik_fragment> fragments, std::vector<talvik_fragment>& hit_fragments) {
  return sum_cells<Avx512Summer>(fragments, hit_fragments);
}
#endif

}  // namespace

std::vector<CellKernels> list_cell_kernels() {
  std::vector<CellKernels> kernels;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("bmi2")) {
    kernels.push_back({"avx512", sum_cells_avx512});
  }
  if (__builtin_cpu_supports("avx2")) kernels.push_back({"avx2", sum_cells_avx2});
#endif
  kernels.push_back({"portable", sum_cells_portable});
  return kernels;
}

}  // namespace talvik
