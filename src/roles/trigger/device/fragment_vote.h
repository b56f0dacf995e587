#pragma once

#include <span>

#include "talvik/trigger.h"
#include "wire/evidence_messages.h"

namespace talvik {

/// The highest event that the readouts prove without the trigger hardware.
struct ProvenEnd {
  EventNumber end_event = 0;
  int64_t last_stamp_ns = 0;      ///< Of the highest event with a known stamp, or 0.
  bool has_full_readout = false;  ///< Further fragments may wait in its front end.
};

/// The triggers that need no proof by a fragment.
struct CountedTriggers {
  EventNumber end_event = 0;
  int64_t end_stamp_ns = 0;  ///< The events below `end_event` have lower stamps.
  int64_t stamp_ns = -1;     ///< Every further trigger has a later one.
  std::span<const talvik_trigger_record> records;  ///< The latest ones, ascending.
};

/// Returns the end of the highest event for which most of `answers` have a fragment. A front end's
/// counter gives only the distance from its last fragment with the stamp of a record, and each
/// later stamp is a further event. See journal/bugs/new-counter-jump-before-power-loss.md.
ProvenEnd find_majority_end(std::span<const FragmentEvidence* const> answers,
                            const CountedTriggers& counted);

}  // namespace talvik
