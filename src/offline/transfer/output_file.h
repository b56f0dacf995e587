// Writes to a file system that may report an error only at fsync or close. Each function throws
// std::system_error on failure.
#pragma once

#include <filesystem>

#include "base/types.h"
#include "base/write_back.h"

namespace talvik {

/// A new file that is written sequentially. Once the output files of this process hold a quarter of
/// its descriptor limit, a further one is open only during each write.
class OutputFile {
 public:
  /// The first write creates `path`, which must not exist.
  explicit OutputFile(std::filesystem::path path) : path_(std::move(path)) {}
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile() { close_descriptor(); }

  void append_bytes(ByteView bytes);
  /// Syncs and closes the file.
  void finish_file();

 private:
  void open_descriptor();
  /// Returns false, and sets `errno`, if `close` fails.
  bool close_descriptor();
  void check_call(bool succeeded, const char* name) const;

  std::filesystem::path path_;
  int descriptor_ = -1;
  bool is_created_ = false;
  uint64_t size_ = 0;
  WriteBack write_back_;
};

/// Creates `path` with `contents`, and syncs and closes it.
void write_new_file(const std::filesystem::path& path, ByteView contents);

}  // namespace talvik
