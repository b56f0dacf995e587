// The detector that the synthetic source simulates and for which the built-in selection is
// calibrated. Each payload byte is the ADC count of one cell.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace talvik {

/// Noise is uniform in [0, kClusterThreshold). Only the cells of a jet reach the threshold.
inline constexpr uint8_t kClusterThreshold = 64;
inline constexpr uint8_t kNoiseMask = kClusterThreshold - 1;

/// A jet covers this many adjacent cells. A shorter fragment has no jet.
inline constexpr uint32_t kJetCellCount = 8;
/// The energy of a jet, in counts above kClusterThreshold, is exponential with this mean, rounded
/// down and capped.
inline constexpr double kMeanJetEnergy = 60;
inline constexpr uint32_t kMaxJetEnergy = 1000;

/// The probability that a fragment has a jet: two jets an event on average.
constexpr double get_jet_probability(uint32_t source_count) {
  return std::min(0.5, 2.0 / source_count);
}

}  // namespace talvik
