// The seeded draws that both built-in plug-ins use.
#pragma once

#include <array>
#include <bit>

#include "base/random.h"
#include "plugin/builtin_parameters.h"

namespace talvik {

/// Returns the generator for the properties of a trigger that all nodes share. Its first draw
/// selects the event class, which stands for the trigger type of a hardware trigger.
inline Random make_trigger_random(uint64_t seed, uint32_t run, int64_t time_ns) {
  return Random(combine_seeds(seed + run * 0x9e3779b97f4a7c15ULL, time_ns));
}

/// Returns the value of a component drawn by its fraction, or `default_value` for the remainder.
inline double draw_mixture(Random& random, const std::vector<MixtureComponent>& components,
                           double default_value) {
  double draw = random.draw_uniform();
  for (const auto& [fraction, value] : components) {
    if (draw < fraction) return value;
    draw -= fraction;
  }
  return default_value;
}

/// Draws non-negative factors with mean 1.
class FactorDistribution {
 public:
  FactorDistribution(Distribution distribution, double sigma) : distribution_(distribution) {
    const double ratio = std::exp(sigma / std::sqrt(kBinomialBitCount / 4.0 + 1 / 12.0));
    const double mean = std::pow((1 + ratio) / 2, kBinomialBitCount + 1);
    for (int count = 0; count < std::ssize(lognormal_factors_); ++count) {
      lognormal_factors_[count] = static_cast<float>(std::pow(ratio, count) / mean);
    }
  }

  double draw_factor(Random& random) const {
    switch (distribution_) {
      case Distribution::kFixed:
        return 1;
      case Distribution::kUniform:
        return 2 * random.draw_uniform();
      case Distribution::kExponential:
        return random.draw_exponential(1);
      case Distribution::kLognormal:
        break;
    }
    // An interpolated binomial variate is close to normal (it ends at 7 sigma) and needs no exp.
    const uint64_t bits = random.draw_bits();
    const float* factor = &lognormal_factors_[std::popcount(bits >> (64 - kBinomialBitCount))];
    return factor[0] + (factor[1] - factor[0]) * (static_cast<uint16_t>(bits) * 0x1p-16);
  }

 private:
  static constexpr int kBinomialBitCount = 48;

  Distribution distribution_;
  std::array<float, kBinomialBitCount + 2> lognormal_factors_{};  // By binomial variate.
};

}  // namespace talvik
