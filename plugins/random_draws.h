// The seeded draws that both built-in plug-ins use.
#pragma once

#include <bit>

#include "common/random.h"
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
  FactorDistribution(Distribution distribution, double sigma)
      : distribution_(distribution == Distribution::kLognormal && sigma <= 0 ? Distribution::kFixed
                                                                             : distribution),
        scale_(sigma / std::sqrt(kBinomialBitCount / 4.0 + 1 / 12.0)),
        log_mean_(scale_ > 0 ? kBinomialBitCount * std::log((1 + std::exp(scale_)) / 2) +
                                   std::log(std::expm1(scale_) / scale_)
                             : 0) {}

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
    // A binomial plus a uniform variate is normal enough (it ends at 7 sigma), for one draw.
    const uint64_t bits = random.draw_bits();
    const double variate =
        std::popcount(bits >> (64 - kBinomialBitCount)) + static_cast<uint16_t>(bits) * 0x1p-16;
    return std::exp(scale_ * variate - log_mean_);
  }

 private:
  static constexpr int kBinomialBitCount = 48;

  Distribution distribution_;
  double scale_;
  double log_mean_;  // The logarithm of the mean of exp(scale_ * variate).
};

}  // namespace talvik
