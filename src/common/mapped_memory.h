#pragma once

#include "common/types.h"

namespace talvik {

/// Private, zero-filled memory on transparent huge pages. A page is allocated on first use.
class MappedMemory {
 public:
  explicit MappedMemory(size_t size);
  MappedMemory(const MappedMemory&) = delete;
  MappedMemory& operator=(const MappedMemory&) = delete;
  ~MappedMemory();

  MutableByteView get_bytes() const { return bytes_; }

 private:
  MutableByteView bytes_;
};

}  // namespace talvik
