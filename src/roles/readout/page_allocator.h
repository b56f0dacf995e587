#pragma once

#include "base/types.h"

namespace talvik {

/// Backs parts of a sparse mapping with the host's memory.
class PageAllocator {
 public:
  /// Returns false if the host cannot spare the memory. `bytes` may be allocated already.
  [[nodiscard]] virtual bool allocate_pages(MutableByteView bytes) = 0;
  /// Returns the whole pages of `bytes` to the host. Their contents are lost.
  virtual void release_pages(MutableByteView bytes) = 0;

 protected:
  ~PageAllocator() = default;
};

}  // namespace talvik
