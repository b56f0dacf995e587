// A stream file holds the events of one stream and luminosity block (docs/internals/formats.md):
//
//   a record with a StreamFileHeader; the events in order; a record with a StreamFileIndex;
//   a record with a TimingFlagTable, unless that is empty; a record with the offset of the index.
//
// An event is an encoded EventDescription with, since version 2, an optional EventContext; its
// fragments as the readouts sent them; and its products. The header and each part of an event are
// padded to a multiple of 8 bytes. In a compressed file, each run of events with the same
// `end_offset` is one zstd frame, which is padded too.
#pragma once

#include "offline/reader/luminosity/luminosity_block_quality.h"
#include "offline/reader/trigger_paths.h"

namespace talvik {

inline constexpr RecordFormat kStreamHeaderFormat{0x58564c54, 2};  // "TLVX"
/// Its header is followed by a LuminosityBlockExtension. A block that needs none has version 2.
inline constexpr RecordFormat kExtendedHeaderFormat{kStreamHeaderFormat.magic, 3};
inline constexpr RecordFormat kStreamIndexFormat{0x59564c54, 1};  // "TLVY"
/// Its index is followed by the uncompressed size of each event.
inline constexpr RecordFormat kCompressedIndexFormat{kStreamIndexFormat.magic, 2};
inline constexpr RecordFormat kStreamFlagsFormat{0x57564c54, 1};    // "TLVW"
inline constexpr RecordFormat kStreamTrailerFormat{0x5a564c54, 1};  // "TLVZ"
inline constexpr size_t kStreamTrailerSize = kRecordHeaderSize + sizeof(uint64_t);
inline constexpr size_t kStreamAlignment = 8;
inline constexpr const char* kStreamFileSuffix = ".tvx";

struct LuminosityBlockExtension {
  LuminosityBlockVetoes vetoes;
  std::optional<ReferenceLuminosityBlock> reference;
  TALVIK_FIELDS(vetoes, reference)
};

/// What all stream files of one luminosity block repeat, so that each can be read alone.
struct LuminosityBlockDescription {
  RunStart start;
  RunMenu menus;  ///< Version 0 is that of the event before the block.
  LuminositySummary block;
  std::optional<LuminosityBlockQuality> quality;      ///< Unset in a file of version 1.
  std::optional<LuminosityBlockExtension> extension;  ///< See kExtendedHeaderFormat.
  TALVIK_FIELDS(start, menus, block, quality)

  LuminosityBlockVetoes get_vetoes() const {
    return extension ? extension->vetoes : LuminosityBlockVetoes{block.interval.luminosity_block};
  }

  /// True if it equals `expected`, as far as its version has the fields. It ignores the reference,
  /// which the files of earlier releases lack.
  bool agrees_with(LuminosityBlockDescription expected) const {
    if (!quality) expected.quality.reset();
    return encode(*this) == encode(expected) &&
           encode(get_vetoes()) == encode(expected.get_vetoes());
  }

  std::vector<std::string> list_streams() const { return TriggerPaths(menus.menu).list_streams(); }
};

struct StreamFileHeader {
  std::string stream;
  LuminosityBlockDescription description;
  TALVIK_FIELDS(stream, description)
};

struct EventDescription {
  struct Product {
    std::string name;
    uint32_t size = 0;
    TALVIK_FIELDS(name, size)
  };

  EventNumber event = 0;
  std::optional<int64_t> trigger_time_ns;
  bool selected = true;
  bool selection_error = false;
  PathList path_indices;
  std::vector<SourceId> missing_sources;
  uint16_t fragment_count = 0;
  std::vector<Product> products;
  TALVIK_FIELDS(event, trigger_time_ns, selected, selection_error, path_indices, missing_sources,
                fragment_count, products)
};

struct StreamFileEntry {
  EventNumber event = 0;
  uint64_t end_offset = 0;
  uint32_t checksum = 0;  ///< The CRC32C of the whole file up to `end_offset`.
  TALVIK_FIELDS(event, end_offset, checksum)
};

struct StreamFileIndex {
  std::vector<StreamFileEntry> entries;
  /// The kept events of the block that had no good copy. Their streams are unknown.
  std::vector<EventNumber> lost_events;
  TALVIK_FIELDS(entries, lost_events)
};

struct CompressedFileIndex {
  StreamFileIndex index;
  std::vector<uint64_t> event_sizes;
  TALVIK_FIELDS(index, event_sizes)
};

struct EventTimingFlags {
  EventNumber event = 0;
  uint8_t flags = 0;  ///< See StoredEvent::timing_flags.
  TALVIK_FIELDS(event, flags)
};

/// Sorted by event. It omits the events without a flag.
using TimingFlagTable = std::vector<EventTimingFlags>;

inline uint8_t find_timing_flags(const TimingFlagTable& table, EventNumber event) {
  const auto entry = std::ranges::lower_bound(table, event, {}, &EventTimingFlags::event);
  return entry != table.end() && entry->event == event ? entry->flags : 0;
}

}  // namespace talvik
