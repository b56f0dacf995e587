#pragma once

#include <list>

#include "offline/reader/transferred/run_directory.h"
#include "offline/transfer/frame_compressor.h"
#include "offline/transfer/output_file.h"

namespace talvik {

/// Writes the same stream file at several paths. Throws std::system_error if a write fails.
class StreamWriter {
 public:
  /// `paths` must not exist.
  StreamWriter(const std::vector<std::filesystem::path>& paths, const StreamFileHeader& header);
  StreamWriter(const StreamWriter&) = delete;
  StreamWriter& operator=(const StreamWriter&) = delete;

  /// Events must be added in order. Each payload must follow its FragmentHeader in memory, as it
  /// does in a batch.
  void add_event(const StoredEvent& event);
  /// Completes, syncs and closes the files.
  ManifestFile finish_file(std::vector<EventNumber> lost_events);

 private:
  /// Gives the next `event_count` entries of the index the current end of the file.
  void end_frame(size_t event_count);
  /// Adds `bytes` and their padding.
  void append_padded(ByteView bytes);
  void append_bytes(ByteView bytes);
  void write_bytes(ByteView bytes);

  std::list<OutputFile> outputs_;
  MenuStream stream_;
  std::vector<SourceId> kept_sources_;
  ManifestFile totals_;  ///< Of all appended bytes.
  StreamFileIndex index_;
  TimingFlagTable timing_flags_;
  size_t written_count_ = 0;           ///< Of the entries of `index_`.
  std::vector<uint64_t> event_sizes_;  ///< Only with `compressor_`.
  Bytes buffer_;
  std::optional<FrameCompressor> compressor_;
};

}  // namespace talvik
