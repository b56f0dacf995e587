// Raw fragments are those of one source that are in no event, as its front end sent them, each
// padded to 8 bytes. They are the payload of the only fragment of the only event of a batch, so
// storage nodes treat that batch like any other.
#pragma once

#include "format/event_batch.h"

namespace talvik {

inline constexpr size_t kRawBatchHeaderSize =
    sizeof(BatchHeader) + sizeof(StoredEventHeader) + sizeof(FragmentHeader);

/// Writes the first kRawBatchHeaderSize bytes of `batch`, which the raw fragments follow.
void write_raw_batch_headers(const BatchKey& key, MutableByteView batch);

/// Returns the raw fragments in the 8-byte aligned `input`, or none if one is truncated.
std::vector<const FragmentHeader*> split_raw_fragments(ByteView input);

}  // namespace talvik
