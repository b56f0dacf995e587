#pragma once

#include "talvik/reader.h"

namespace talvik {

/// Returns a reader that yields each event of `streams` once, in order, with every fragment that
/// any of them has kept.
std::unique_ptr<EventReader> merge_streams(std::vector<std::unique_ptr<EventReader>> streams);

}  // namespace talvik
