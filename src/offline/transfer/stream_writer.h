#pragma once

#include <list>

#include "offline/reader/transferred/run_directory.h"
#include "offline/transfer/output_file.h"

namespace talvik {

/// Writes the same stream file at several paths. Throws std::system_error if a write fails.
class StreamWriter {
 public:
  /// `paths` must not exist.
  StreamWriter(const std::vector<std::filesystem::path>& paths, const StreamFileHeader& header);

  /// Events must be added in order. Each payload must follow its FragmentHeader in memory, as it
  /// does in a batch.
  void add_event(const StoredEvent& event);
  /// Completes, syncs and closes the files.
  ManifestFile finish_file(std::vector<EventNumber> lost_events);

 private:
  /// Adds `bytes` and their padding.
  void append_padded(ByteView bytes);
  void append_bytes(ByteView bytes);
  void write_bytes(ByteView bytes);

  std::list<OutputFile> outputs_;
  std::vector<bool> kept_sources_;
  ManifestFile totals_;  ///< Of all appended bytes.
  StreamFileIndex index_;
  TimingFlagTable timing_flags_;
  Bytes buffer_;
};

}  // namespace talvik
