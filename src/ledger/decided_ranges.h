#pragma once

#include "ledger/records.h"

namespace talvik {

/// A faster for_each_outcome, which calls `function(run, events, filter)`.
void for_each_range(const LedgerRecord& record, auto&& function) {
  if (const auto* rejected = std::get_if<RejectedEvents>(&record)) {
    for (const RejectedRange& range : rejected->unpack_ranges())
      function(rejected->run, range.events, range.filter);
    return;
  }
  for_each_outcome(record, [&](const BlockOutcome& outcome) {
    function(outcome.run, outcome.get_events(), outcome.filter);
  });
}

}  // namespace talvik
