// An event batch holds kept events of one attempt at one block. The filter sends the same
// bytes to each storage node, and event files store them unchanged:
//
//   BatchHeader, then for each stored event in event order:
//     StoredEventHeader, then its fragments in source order, each padded to 8 bytes, then
//     a trailer with its products and the paths beyond the header's mask (since version 2), and
//     its EventContext (since version 3).
//
// The missing sources of an event are the ids below `source_count` that have no fragment. An event
// with kEventReduced (since version 4) is a record, which has only some sources and products.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/codec.h"
#include "format/fragment.h"
#include "format/selection_output.h"

namespace talvik {

inline constexpr uint32_t kBatchMagic = 0x42564c54;  // "TLVB"
inline constexpr uint16_t kBatchVersion = 4;

/// Bits of StoredEventHeader::flags and KeptEvent::flags.
inline constexpr uint16_t kEventIncomplete = 1;
inline constexpr uint16_t kEventSelectionError = 2;
/// The event is rejected, but reduced streams keep a record of it. It excludes the other flags.
inline constexpr uint16_t kEventReduced = 4;

struct BatchHeader {
  uint32_t checksum = 0;  ///< CRC32C of the rest of this header.
  uint32_t magic = kBatchMagic;
  uint16_t version = kBatchVersion;
  uint16_t source_count = 0;
  RunNumber run = 0;
  uint64_t batch_id = 0;        ///< Random; distinguishes the attempts at one block.
  uint64_t size = 0;            ///< Of the whole batch, with this header.
  EventNumber first_event = 0;  ///< Of the range that holds the stored events.
  uint32_t event_count = 0;     ///< Of that range.
  uint32_t stored_count = 0;
};
static_assert(sizeof(BatchHeader) == 48);

/// A batch from this `first_event` on holds raw fragments and no event; see format/raw_fragments.h.
inline constexpr EventNumber kFirstRawEvent = uint64_t{1} << 63;
constexpr bool is_raw_batch(EventNumber first_event) { return first_event >= kFirstRawEvent; }

struct BatchKey {
  RunNumber run = 0;
  EventNumber first_event = 0;
  uint64_t batch_id = 0;
  TALVIK_FIELDS(run, first_event, batch_id)
  auto operator<=>(const BatchKey&) const = default;
};

struct StoredEventHeader {
  uint32_t checksum = 0;  ///< CRC32C of the rest of this header.
  uint16_t flags = 0;
  uint16_t fragment_count = 0;
  EventNumber event = 0;
  uint64_t size = 0;   ///< Of the whole event, with this header.
  uint64_t paths = 0;  ///< Bit i is set if trigger path i kept the event, after prescales.
};
static_assert(sizeof(StoredEventHeader) == 32);

/// Returns the checksum of a BatchHeader or StoredEventHeader.
template <class Header>
uint32_t compute_header_checksum(const Header& header) {
  return compute_crc32c(view_object(header).subspan(sizeof header.checksum));
}

struct StoredEventView {
  StoredEventHeader header;
  std::vector<const FragmentHeader*> fragments;  ///< In source order; each payload follows.
  EventTrailerView trailer;

  PathList get_paths() const { return join_paths(header.paths, trailer.high_paths); }
  bool is_reduced() const { return (header.flags & kEventReduced) != 0; }
  /// Unset if the event had no fragment.
  std::optional<Duration> get_trigger_time() const {
    return fragments.empty() ? trailer.trigger_time : Duration(fragments.front()->trigger_time_ns);
  }
};

struct BatchView {
  BatchHeader header;
  std::vector<StoredEventView> events;
};

/// Parses the batch at the start of `input`, which must be 8-byte aligned, and verifies every
/// checksum and stamp. Returns views into `input`, or a description of the first defect. It skips
/// the fragments' checksums in the first `verified_size` bytes, a result of verify_batch_fragments.
[[nodiscard]] std::variant<BatchView, std::string> parse_batch(ByteView input,
                                                               size_t verified_size = 0);

/// A PayloadVerifier for the checksums of the fragments in a batch. Its records are the events.
std::optional<size_t> verify_batch_fragments(ByteView received, size_t verified_size);

}  // namespace talvik
