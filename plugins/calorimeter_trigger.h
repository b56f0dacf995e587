// The algorithm of the built-in selection.
#pragma once

#include <array>

#include "cell_kernels.h"

namespace talvik {

/// The trigger paths, in bit order.
inline constexpr std::array<const char*, 3> kCalorimeterPathNames{"jet", "dijet", "total_energy"};

/// Energies are ADC counts. A cluster is adjacent cells at or above kClusterThreshold, and its
/// energy is the sum of their excess over it.
struct CalorimeterSummary {
  uint64_t cell_count = 0;
  uint32_t jet_region_count = 0;  ///< The fragments that are long enough for a jet.
  std::array<int64_t, 2> leading_cluster_energies{-1, -1};  ///< Descending; -1 means no cluster.
  uint64_t unclustered_cell_count = 0;
  uint64_t unclustered_energy = 0;
};

class CalorimeterTrigger {
 public:
  /// Reads every cell of every fragment.
  CalorimeterSummary summarize_event(std::span<const talvik_fragment> fragments);

 private:
  CellKernels kernels_ = list_cell_kernels().front();
  std::vector<talvik_fragment> hit_fragments_;
};

/// Returns the paths that an event passes. The thresholds follow from the event's cell and region
/// counts, such that `accept_fraction` of the events of calorimeter_model.h pass at least one.
uint64_t apply_thresholds(const CalorimeterSummary& summary, uint32_t source_count,
                          double accept_fraction);

}  // namespace talvik
