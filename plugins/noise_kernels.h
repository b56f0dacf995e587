// Writes the noise of a fragment, for several instruction sets with identical results.
#pragma once

#include <vector>

#include "talvik/plugin.h"

namespace talvik {

using ChecksumSetter = void (*)(talvik_fragment_header*);

struct NoiseKernel {
  const char* name;
  /// Writes exactly `payload_size` cells after `header`, which must be 8-byte aligned and otherwise
  /// complete, and sets its checksum. May use non-temporal stores: see finish_noise_stores.
  void (*write_noise)(talvik_fragment_header* header, uint64_t seed, ChecksumSetter set_checksum);
};

/// Replaces the 8 cells at `offset` of the payload, and corrects the checksum. It reads nothing
/// else of a large payload, which is in no cache.
void replace_cells(talvik_fragment_header* header, size_t offset, uint64_t cells,
                   ChecksumSetter set_checksum);

/// Orders the stores of earlier write_noise calls before later stores, as seen by other cores.
void finish_noise_stores();

/// Returns the variants that this processor supports, the fastest first.
std::vector<NoiseKernel> list_noise_kernels();

}  // namespace talvik
