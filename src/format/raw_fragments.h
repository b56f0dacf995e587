// Raw fragments are those of one source that are in no event, as its front end sent them, each
// padded to 8 bytes. They are the payload of the only fragment of the only event of a batch, so
// storage nodes treat that batch like any other.
#pragma once

#include "format/event_batch.h"

namespace talvik {

inline constexpr size_t kRawBatchHeaderSize =
    sizeof(BatchHeader) + sizeof(StoredEventHeader) + sizeof(FragmentHeader);

/// A raw batch from this `first_event` on belongs to a luminosity block. It can be committed only
/// until that block is, and is transferred and pruned with it. Releases up to cluster version 6
/// used the lower numbers, which belong to the whole run.
inline constexpr EventNumber kFirstBlockRawEvent = uint64_t{3} << 62;
/// The bits of `first_event` that distinguish the raw batches of one block.
inline constexpr int kRawBatchIndexBitCount = 40;

/// Returns the lowest `first_event` of a raw batch of `block`. The blocks from 2^22 - 2 on share
/// one range, which therefore ends only with the run.
constexpr EventNumber get_first_raw_event(uint64_t block) {
  return kFirstBlockRawEvent + (std::min<uint64_t>(block, (1 << 22) - 2) << kRawBatchIndexBitCount);
}

/// True if a new raw batch may have `first_event`.
constexpr bool is_valid_raw_event(EventNumber first_event) {
  constexpr EventNumber kEndEvent =
      get_first_raw_event(UINT32_MAX) + (uint64_t{1} << kRawBatchIndexBitCount);
  return first_event >= kFirstBlockRawEvent && first_event < kEndEvent;
}

/// Returns UINT32_MAX for a raw batch that belongs to the whole run.
constexpr uint32_t get_raw_batch_block(EventNumber first_event) {
  if (first_event < kFirstBlockRawEvent || first_event >= get_first_raw_event(UINT32_MAX))
    return UINT32_MAX;
  return static_cast<uint32_t>((first_event - kFirstBlockRawEvent) >> kRawBatchIndexBitCount);
}

/// Writes the first kRawBatchHeaderSize bytes of `batch`, which the raw fragments follow.
void write_raw_batch_headers(const BatchKey& key, MutableByteView batch);

/// Returns the raw fragments in the 8-byte aligned `input`, or none if one is truncated.
std::vector<const FragmentHeader*> split_raw_fragments(ByteView input);

}  // namespace talvik
