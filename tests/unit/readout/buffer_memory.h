#pragma once

#include "base/shared_memory.h"
#include "roles/readout/buffer_layout.h"

namespace talvik {

/// The zero-filled memory of one source.
struct BufferMemory {
  BufferMemory(size_t base_size, size_t max_fragment_size, size_t extension_size = 0)
      : layout(base_size, extension_size, max_fragment_size) {}

  BufferLayout layout;
  SharedMemory mapping = SharedMemory::create_memory("test", layout.get_size());
  MutableByteView bytes = mapping.get_bytes();
};

}  // namespace talvik
