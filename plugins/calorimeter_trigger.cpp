#include "calorimeter_trigger.h"

#include <cmath>
#include <cstring>
#include <numbers>

#include "calorimeter_model.h"

namespace talvik {
namespace {

constexpr uint64_t kJetPath = 1;
constexpr uint64_t kDijetPath = 2;
constexpr uint64_t kTotalEnergyPath = 4;

/// Returns the first cell at or above kClusterThreshold, or `end`.
const uint8_t* find_hit(const uint8_t* cell, const uint8_t* end) {
  constexpr uint64_t kHitBits = ~(0x0101010101010101U * kNoiseMask);
  std::array<uint64_t, 4> words{};
  for (; end - cell >= static_cast<ptrdiff_t>(sizeof words); cell += sizeof words) {
    std::memcpy(words.data(), cell, sizeof words);
    if (((words[0] | words[1] | words[2] | words[3]) & kHitBits) != 0) break;
  }
  return std::find_if(cell, end, [](uint8_t count) { return count >= kClusterThreshold; });
}

/// Moves the clusters of `fragment` out of the unclustered totals.
void extract_clusters(const talvik_fragment& fragment, CalorimeterSummary& summary) {
  const auto* cell = static_cast<const uint8_t*>(fragment.payload);
  const uint8_t* end = cell + fragment.payload_size;
  while ((cell = find_hit(cell, end)) != end) {
    int64_t energy = 0;
    for (; cell != end && *cell >= kClusterThreshold; ++cell) {
      energy += *cell - kClusterThreshold;
      summary.unclustered_energy -= *cell;
      --summary.unclustered_cell_count;
    }
    for (int64_t& leading_energy : summary.leading_cluster_energies) {
      if (energy > leading_energy) std::swap(energy, leading_energy);
    }
  }
}

struct JetThreshold {
  int64_t energy = INT64_MAX;
  double pass_probability = 0;
};

/// Returns the lowest threshold that the leading jet passes with at most `probability`.
JetThreshold compute_jet_threshold(uint32_t region_count, double jet_probability,
                                   double probability) {
  if (region_count == 0) return {};
  const double region_probability = -std::expm1(std::log1p(-probability) / region_count);
  const double energy =
      std::max(0.0, std::ceil(-kMeanJetEnergy * std::log(region_probability / jet_probability)));
  if (energy > kMaxJetEnergy) return {};
  const double tail = jet_probability * std::exp(-energy / kMeanJetEnergy);
  return {static_cast<int64_t>(energy), -std::expm1(region_count * std::log1p(-tail))};
}

/// Returns the probability that `cell_count` cells of noise sum to more than `energy`, from the
/// normal approximation with the Cornish-Fisher term for the kurtosis of uniform noise.
double compute_noise_tail(double energy, double cell_count) {
  constexpr double kMean = kNoiseMask / 2.0;
  constexpr double kVariance = (kClusterThreshold * kClusterThreshold - 1) / 12.0;
  constexpr double kExcessKurtosis = -1.2;
  if (cell_count == 0) return 1;
  const double score = (energy - kMean * cell_count) / std::sqrt(kVariance * cell_count);
  const double correction = kExcessKurtosis / (24 * cell_count) * score * (score * score - 3);
  return std::erfc((score - correction) / std::numbers::sqrt2) / 2;
}

}  // namespace

CalorimeterSummary CalorimeterTrigger::summarize_event(std::span<const talvik_fragment> fragments) {
  CalorimeterSummary summary;
  for (const talvik_fragment& fragment : fragments) {
    summary.cell_count += fragment.payload_size;
    summary.jet_region_count += fragment.payload_size >= kJetCellCount ? 1 : 0;
  }
  hit_fragments_.clear();
  summary.unclustered_cell_count = summary.cell_count;
  summary.unclustered_energy = kernels_.sum_cells(fragments, hit_fragments_);
  for (const talvik_fragment& fragment : hit_fragments_) extract_clusters(fragment, summary);
  return summary;
}

// The jet path gets up to half of the rate. Its threshold is an integer and events without a jet
// cannot pass it, so the independent total_energy path supplies exactly the remainder.
uint64_t apply_thresholds(const CalorimeterSummary& summary, uint32_t source_count,
                          double accept_fraction) {
  if (accept_fraction <= 0) return 0;
  const JetThreshold threshold = compute_jet_threshold(
      summary.jet_region_count, get_jet_probability(source_count), accept_fraction / 2);
  const auto [first_energy, second_energy] = summary.leading_cluster_energies;
  uint64_t paths = 0;
  if (first_energy >= threshold.energy) {
    paths = second_energy >= threshold.energy / 2 ? kJetPath | kDijetPath : kJetPath;
  }
  const double remainder = 1 - (1 - accept_fraction) / (1 - threshold.pass_probability);
  const double tail = compute_noise_tail(static_cast<double>(summary.unclustered_energy),
                                         static_cast<double>(summary.unclustered_cell_count));
  return tail <= remainder ? paths | kTotalEnergyPath : paths;
}

}  // namespace talvik
