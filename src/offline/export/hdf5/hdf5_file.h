// Thin owners of HDF5 objects. Every function throws std::runtime_error if the library fails.
#pragma once

#include <hdf5.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "base/system.h"
#include "base/write_back.h"

namespace talvik {

/// Owns any kind of HDF5 identifier.
class Hdf5Handle {
 public:
  /// Throws if `id` is the error result of `operation`.
  Hdf5Handle(hid_t id, const char* operation);
  Hdf5Handle(const Hdf5Handle&) = delete;
  Hdf5Handle& operator=(const Hdf5Handle&) = delete;
  /// Ignores errors, so an object whose closing writes data needs `close_object`.
  ~Hdf5Handle();
  hid_t get() const { return id_; }
  void close_object(const char* operation);

 private:
  hid_t id_;
};

class Hdf5File {
 public:
  /// Replaces any file at `path`.
  explicit Hdf5File(const std::filesystem::path& path);

  hid_t get() const { return file_.get(); }
  /// Lets the disk write what the file has so far, without waiting.
  void start_write_back();
  void write_attribute(const char* name, int64_t value) const;
  void write_attribute(const char* name, const std::string& text) const;
  void write_attribute(const char* name, const std::vector<std::string>& texts) const;
  /// Call it last, after `finish_column` of every column.
  void finish_file();

 private:
  void write_texts(const char* name, const Hdf5Handle& space, const char* const* texts) const;

  Hdf5Handle file_;
  FileDescriptor descriptor_;  ///< For `write_back_`.
  WriteBack write_back_;
};

/// A dataset that grows along its first dimension.
class Hdf5Column {
 public:
  /// `path` may name new groups. With `width` above 0, each row has that many values.
  Hdf5Column(const Hdf5File& file, const char* path, hid_t type, size_t width = 0);

  /// T must match the column's type.
  template <class T>
  void append_values(const std::vector<T>& values) {
    append_bytes(std::as_bytes(std::span(values)));
  }
  template <class T>
  void append_value(T value) {
    append_bytes(std::as_bytes(std::span(&value, 1)));
  }
  /// Buffers `bytes`, which are whole rows.
  void append_bytes(std::span<const std::byte> bytes);
  /// Writes all rows and closes the dataset. Call it after the last append.
  void finish_column();

 private:
  void flush_rows();
  void write_rows(std::span<const std::byte> bytes);

  hid_t type_;
  hsize_t width_;
  Hdf5Handle dataset_;
  hsize_t row_count_ = 0;
  std::vector<std::byte> buffer_;
};

}  // namespace talvik
