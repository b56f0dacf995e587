#pragma once

#include "offline/reader/run_directory.h"

namespace talvik {

/// Writes the same stream file at several paths. Throws std::system_error if a write fails.
class StreamWriter {
 public:
  /// `paths` must not exist.
  StreamWriter(const std::vector<std::filesystem::path>& paths, const StreamFileHeader& header);

  /// Events must be added in order. Each payload must follow its FragmentHeader in memory, as it
  /// does in a batch.
  void add_event(const StoredEvent& event);
  /// Completes and syncs the files.
  ManifestFile finish_file(std::vector<EventNumber> lost_events);

 private:
  struct Output {
    FileDescriptor file;
    std::string operation;  ///< For error messages.
  };

  /// Adds `bytes` and their padding.
  void append_padded(ByteView bytes);
  void append_bytes(ByteView bytes);
  void write_bytes(ByteView bytes);

  std::vector<Output> outputs_;
  std::vector<bool> kept_sources_;
  ManifestFile totals_;  ///< Of all appended bytes.
  StreamFileIndex index_;
  Bytes buffer_;
  uint64_t written_size_ = 0;
  uint64_t submitted_size_ = 0;  ///< The kernel has been told to write this much to the disk.
};

}  // namespace talvik
