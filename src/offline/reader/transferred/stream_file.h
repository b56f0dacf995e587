#pragma once

#include "ledger/reduction.h"
#include "offline/reader/events/prefetching_reader.h"
#include "offline/reader/local_files.h"
#include "offline/reader/transferred/adler32_sum.h"
#include "offline/reader/transferred/stream_format.h"

namespace talvik {

/// An open stream file whose header and index are verified. Thread-safe.
class StreamFile : public std::enable_shared_from_this<StreamFile> {
 public:
  /// Throws std::runtime_error if the file is missing, truncated or damaged. A std::shared_ptr must
  /// own the object. With `bypass_cache`, the file is read with direct I/O.
  explicit StreamFile(const std::filesystem::path& path, bool bypass_cache = false);

  /// Reads only the header of `path`. Throws std::runtime_error if that is damaged.
  static StreamFileHeader load_header(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return file_.get_path(); }
  const StreamFileHeader& get_header() const { return header_; }
  const StreamFileIndex& get_index() const { return index_; }
  uint64_t get_size() const { return size_; }
  /// The CRC32C that the whole file has if all its events are intact.
  uint32_t get_checksum() const { return checksum_; }

  /// The reader verifies the checksums of the file and those that the readouts computed.
  std::unique_ptr<EventReader> open_events(EventSpan span = {}) const {
    return create_reader(span, nullptr);
  }
  /// Calls `handler` for each event. Throws std::runtime_error if one is damaged, or if the whole
  /// file differs from `expected_adler32`.
  void verify_events(std::optional<uint32_t> expected_adler32,
                     const std::function<void(const StoredEvent&)>& handler) const;

 private:
  struct HeaderOnly {};
  StreamFile(const std::filesystem::path& path, HeaderOnly /*tag*/);

  void read_header();
  void read_index();
  Bytes read_bytes(uint64_t offset, uint64_t size) const;
  void check_index(uint64_t index_offset, std::span<const uint64_t> event_sizes);
  /// Returns the entry that ends where the frame that starts with event `index` begins.
  const StreamFileEntry& get_previous_entry(size_t index) const {
    return index == 0 ? header_entry_ : index_.entries[index - 1];
  }
  /// True unless event `index` shares a frame with the previous one. Without compression, each
  /// event is a frame.
  bool starts_frame(size_t index) const {
    return index == index_.entries.size() ||
           get_previous_entry(index).end_offset != index_.entries[index].end_offset;
  }
  size_t find_frame_end(size_t index) const;
  /// Both add the frames that they read to `sum`, unless it is null.
  std::unique_ptr<EventReader> create_reader(EventSpan span, Adler32Sum* sum) const;
  std::deque<ReadResult> read_events(size_t first, size_t end, Adler32Sum* sum) const;
  /// Returns `std::nullopt` if `bytes` are damaged.
  std::optional<StoredEvent> parse_event(size_t index, ByteView bytes) const;
  [[noreturn]] void throw_defect(std::string_view defect) const;

  InputFile file_;
  uint64_t size_;
  StreamFileHeader header_;
  Reduction reduction_;
  StreamFileEntry header_entry_;
  StreamFileIndex index_;
  bool is_compressed_ = false;
  /// The uncompressed size of all events before each one, and then that of all.
  std::vector<uint64_t> content_offsets_{0};
  TimingFlagTable timing_flags_;
  uint32_t checksum_ = 0;
};

using StreamFilePointer = std::shared_ptr<const StreamFile>;

/// Returns null if the file is missing, or its header or index is damaged.
StreamFilePointer try_open_stream_file(const std::filesystem::path& path);

}  // namespace talvik
