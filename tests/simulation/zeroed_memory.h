#pragma once

#include <cstdlib>
#include <memory>

#include "base/types.h"

namespace talvik::simulation {

/// Zero-filled heap memory. The pages of a large one become resident only when they are used.
class ZeroedMemory {
 public:
  ZeroedMemory() = default;
  explicit ZeroedMemory(size_t size)
      : data_(static_cast<uint8_t*>(std::calloc(size, 1)), std::free), size_(size) {
    if (!data_) throw std::bad_alloc();
  }

  MutableByteView get_bytes() const { return {data_.get(), size_}; }

 private:
  std::unique_ptr<uint8_t, void (*)(void*)> data_{nullptr, std::free};
  size_t size_ = 0;
};

}  // namespace talvik::simulation
