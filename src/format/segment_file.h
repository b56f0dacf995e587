// Published event files (docs/internals/formats.md). A segment holds committed batches of one run:
//
//   a record with a SegmentHeader; the batches, each at a multiple of kSegmentAlignment;
//   a record with the index, which ends the file. Every other byte is zero.
//
// A published file never changes: it is only replaced by a rename, or removed.
#pragma once

#include "format/event_batch.h"
#include "format/trigger_record.h"

namespace talvik {

inline constexpr RecordFormat kSegmentHeaderFormat{0x53564c54, 1};  // "TLVS"
inline constexpr RecordFormat kSegmentIndexFormat{0x49564c54, 1};   // "TLVI"
inline constexpr size_t kSegmentAlignment = 4096;

/// Directories of a storage node. kStagingDirectory also holds batches that are not committed.
inline constexpr const char* kEventDirectory = "events";
inline constexpr const char* kStagingDirectory = "staging";

struct SegmentHeader {
  RunNumber run = 0;
  uint64_t index_offset = 0;
  TALVIK_FIELDS(run, index_offset)
};

/// The location of one batch. `first_event`, `batch_id` and `size` repeat its BatchHeader.
struct SegmentEntry {
  EventNumber first_event = 0;
  uint64_t batch_id = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  TALVIK_FIELDS(first_event, batch_id, offset, size)
  uint64_t get_padded_end() const { return round_up(offset + size, kSegmentAlignment); }
};

struct SegmentIndex {
  SegmentHeader header;
  std::vector<SegmentEntry> entries;  ///< In file order, which is not event order.
};

/// Every batch of the file has a `first_event` from `lowest_event` to `highest_event` inclusive.
/// The ranges of different files may overlap.
struct SegmentName {
  EventNumber lowest_event = 0;
  EventNumber highest_event = 0;
  uint64_t segment_id = 0;
  bool covers(EventNumber first_event) const {
    return lowest_event <= first_event && first_event <= highest_event;
  }
};

/// Returns a path such as "events/run-000001", relative to the storage node's directory.
std::string get_event_directory(RunNumber run);
/// Returns the run of a name such as "run-000001".
std::optional<RunNumber> parse_run_directory_name(std::string_view name);
/// Returns a name such as "000000000000-000000004032-9e3779b97f4a7c15.tve".
std::string format_segment_name(const SegmentName& name);
/// Returns `std::nullopt` for any other file, which readers ignore.
std::optional<SegmentName> parse_segment_name(std::string_view name);
std::string get_staging_path(uint64_t segment_id);
std::optional<uint64_t> parse_staging_name(std::string_view name);

/// Returns the first kSegmentAlignment bytes of the file.
Bytes encode_segment_header(const SegmentHeader& header);
Bytes encode_segment_index(const std::vector<SegmentEntry>& entries);

/// `input` is the first kSegmentAlignment bytes of the file, or more.
[[nodiscard]] std::optional<SegmentHeader> parse_segment_header(ByteView input);
/// `input` is the file from `header.index_offset` to its end. The returned entries are aligned,
/// disjoint, and lie between the header and the index.
[[nodiscard]] std::optional<SegmentIndex> parse_segment_index(const SegmentHeader& header,
                                                              ByteView input);
/// Like parse_batch, and also compares the batch with `run` and `entry`. `input` is the file from
/// `entry.offset` on.
[[nodiscard]] std::variant<BatchView, std::string> parse_segment_batch(ByteView input,
                                                                       RunNumber run,
                                                                       const SegmentEntry& entry,
                                                                       size_t verified_size = 0);

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};
/// Returns the ranges between the header block, the batches and the index. They must be zero.
std::vector<ByteRange> get_segment_gaps(const SegmentIndex& index);
bool is_all_zero(ByteView bytes);

}  // namespace talvik
