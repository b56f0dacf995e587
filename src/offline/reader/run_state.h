#pragma once

#include "offline/reader/ledger.h"
#include "offline/reader/trigger_paths.h"
#include "talvik/reader.h"

namespace talvik {

struct RunReader::State {
  State(Dataset source, RunNumber run);

  Dataset dataset;
  Ledger ledger;
  RunIndex header;
  TriggerPaths paths;
  RunInfo info;
};

using RunStatePointer = std::shared_ptr<const RunReader::State>;

/// With `path_mask`, yields only the events that one of those paths kept.
std::unique_ptr<EventReader> create_event_reader(RunStatePointer run, EventSpan span,
                                                 std::optional<uint64_t> path_mask);
std::unique_ptr<OutcomeReader> create_outcome_reader(RunStatePointer run, EventSpan span);

}  // namespace talvik
