// The loops over every payload byte, for several instruction sets with identical results.
#pragma once

#include <span>
#include <vector>

#include "talvik/plugin.h"

namespace talvik {

inline constexpr size_t kCellBlockSize = 64;

struct CellKernels {
  const char* name;
  /// Writes `block_count` * kCellBlockSize cells of noise: the blocks from `first_block` on of the
  /// sequence that `seed` selects.
  void (*fill_noise)(uint8_t* cells, size_t first_block, size_t block_count, uint64_t seed);
  /// Returns the sum of all cells, and appends to `hit_fragments` each fragment that has a cell at
  /// or above kClusterThreshold.
  uint64_t (*sum_cells)(std::span<const talvik_fragment> fragments,
                        std::vector<talvik_fragment>& hit_fragments);
};

/// Returns the variants that this processor supports, the fastest first.
std::vector<CellKernels> list_cell_kernels();

}  // namespace talvik
