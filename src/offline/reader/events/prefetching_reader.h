#pragma once

#include <deque>
#include <functional>
#include <stdexcept>
#include <variant>

#include "talvik/reader.h"

namespace talvik {

/// An event, or the error that takes the position of the events with no good copy.
using ReadResult = std::variant<StoredEvent, std::runtime_error>;
/// Reads consecutive events, on a thread of its own.
using ReadTask = std::function<std::deque<ReadResult>()>;
/// Returns a task for about the next `size_bytes` of events, or an empty function at the end.
using ReadPlanner = std::function<ReadTask(uint64_t size_bytes)>;

/// What a planner adds to the size of each event, for the memory that describes it.
inline constexpr uint64_t kEventOverheadBytes = 1024;

/// Returns a reader that runs several tasks ahead of its caller. It starts with one small task, so
/// the first event costs the same in any run. Tasks may refer to the captures of `planner`.
std::unique_ptr<EventReader> create_prefetching_reader(ReadPlanner planner);

}  // namespace talvik
