#pragma once

#include "base/codec.h"

namespace talvik {

/// Describes consecutive raw fragments; see format/raw_fragments.h.
struct RawContents {
  RunNumber run = 0;
  SourceId source = 0;
  uint32_t fragment_count = 0;
  uint32_t size_bytes = 0;
  uint64_t hash = 0;  ///< compute_crc64 of their bytes.
  TALVIK_FIELDS(run, source, fragment_count, size_bytes, hash)
  auto operator<=>(const RawContents&) const = default;
};

/// Two storage nodes have synced the batch. It counts as no event.
/// After a timeout, a further batch may have the same `contents`.
struct RawBatch {
  RawContents contents;
  EventNumber first_event = 0;  ///< At least kFirstRawEvent. See get_raw_batch_block.
  uint64_t batch_id = 0;
  std::array<uint16_t, 2> storage_nodes{};
  TALVIK_FIELDS(contents, first_event, batch_id, storage_nodes)
};

}  // namespace talvik
