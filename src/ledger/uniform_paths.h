#pragma once

#include "ledger/records.h"

namespace talvik {

/// True if the same paths keep each of `events`. The sum of their payloads then gives each path's
/// data rate, so they need no KeptEvent::whole_size unless they have products.
inline bool has_uniform_paths(std::span<const KeptEvent> events) {
  return std::ranges::all_of(events, [&](const KeptEvent& event) {
    return event.paths == events[0].paths && event.high_paths == events[0].high_paths;
  });
}

}  // namespace talvik
