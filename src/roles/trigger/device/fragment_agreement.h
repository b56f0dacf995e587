#pragma once

#include <span>

#include "wire/evidence_messages.h"

namespace talvik {

/// The triggers of a run that are counted so far.
struct CountedTriggers {
  EventNumber end_event = 0;
  int64_t stamp_ns = 0;  ///< Every further trigger has a later one.
};

/// Extends `counted` to the last event on whose stamp all sources agree. Each event up to it needs
/// a fragment with a later stamp than the previous one, and at most `max_stamp_ns`, so a front
/// end's counter that jumps adds no event. `answers` list the stamps from `counted.end_event` on.
CountedTriggers find_agreed_end(std::span<const FragmentEvidence* const> answers,
                                CountedTriggers counted, int64_t max_stamp_ns);

}  // namespace talvik
