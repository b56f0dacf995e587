// Reads the events that are intact in a batch that parse_batch refuses.
#pragma once

#include "format/event_batch.h"

namespace talvik {

struct IntactEvent {
  ByteView bytes;  ///< From its StoredEventHeader on.
  StoredEventView view;
};

/// Returns each event in `input`, which is 8-byte aligned, whose checksums and stamps are valid.
/// `input` may hold any other bytes. Only the `run`, `source_count` and event range of `batch`
/// count.
std::vector<IntactEvent> find_intact_events(ByteView input, const BatchHeader& batch);

}  // namespace talvik
