// Reads every cell of an event, for several instruction sets with identical results.
#pragma once

#include <span>
#include <vector>

#include "talvik/plugin.h"

namespace talvik {

struct CellKernels {
  const char* name;
  /// Returns the sum of all cells, and appends to `hit_fragments` each fragment that has a cell at
  /// or above kClusterThreshold.
  uint64_t (*sum_cells)(std::span<const talvik_fragment> fragments,
                        std::vector<talvik_fragment>& hit_fragments);
};

/// Returns the variants that this processor supports, the fastest first.
std::vector<CellKernels> list_cell_kernels();

}  // namespace talvik
