#pragma once

#include <atomic>

#include "base/types.h"

namespace talvik {

/// The Adler-32 of a file whose parts are read in any order. Thread-safe.
class Adler32Sum {
 public:
  explicit Adler32Sum(uint64_t file_size) : file_size_(file_size) {}

  /// Adds the `bytes` that the file has at `offset`. Each byte must be added exactly once.
  void add_bytes(uint64_t offset, ByteView bytes);
  uint32_t get_checksum() const;

 private:
  uint64_t file_size_;
  std::atomic<uint64_t> byte_sum_ = 0;
  /// Of each byte, multiplied by its distance from the end of the file.
  std::atomic<uint64_t> weighted_sum_ = 0;
};

}  // namespace talvik
