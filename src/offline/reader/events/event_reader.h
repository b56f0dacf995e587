#pragma once

#include "offline/reader/events/batch_finder.h"
#include "offline/reader/events/prefetching_reader.h"
#include "offline/reader/outcomes/outcome_stream.h"

namespace talvik {

/// Yields outcomes that keep events, and `std::nullopt` at the end.
using KeptOutcomeSource = std::function<std::optional<DecidedBlock>()>;

/// Returns the event `kept` of `block`. It refers to the memory of `view`, and does not own it.
StoredEvent create_event(const DecidedBlock& block, const KeptEvent& kept,
                         const StoredEventView& view, uint16_t source_count);

/// Takes outcomes with about `size_bytes` of batches from `outcomes`. Returns a task that reads
/// their events in `span`, or an empty function at the end. `finder` must outlive the task.
ReadTask plan_batch_reads(BatchFinder& finder, const KeptOutcomeSource& outcomes, EventSpan span,
                          uint16_t source_count, uint64_t size_bytes);

/// Adds the errors before the next event to `errors`. Returns `std::nullopt` at the end.
std::optional<StoredEvent> read_next_intact_event(EventReader& reader, ErrorList& errors);

}  // namespace talvik
