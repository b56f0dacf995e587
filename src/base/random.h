#pragma once

#include <cmath>
#include <cstdint>

namespace talvik {

/// The SplitMix64 finalizer: a bijection with full avalanche.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31);
}

constexpr uint64_t combine_seeds(uint64_t first, uint64_t second) {
  return mix_bits(mix_bits(first + 0x9e3779b97f4a7c15ULL) + second);
}

/// SplitMix64. Unlike the standard distributions, its draws are the same in every C++ library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}
  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15ULL); }
  uint64_t draw_below(uint64_t bound) { return draw_bits() % bound; }
  /// Uniform in [0, 1).
  double draw_uniform() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  double draw_exponential(double mean) { return -mean * std::log1p(-draw_uniform()); }

 private:
  uint64_t state_;
};

}  // namespace talvik
