#pragma once

#include "wire/pull_messages.h"

namespace talvik {

/// Ascending ranges that do not overlap.
using PayloadRanges = std::vector<PayloadRange>;

void remove_range(PayloadRanges& ranges, PayloadRange removed);
/// Returns the first `max_bytes` bytes of the first kMaxRequestedRangeCount of `ranges`.
PayloadRanges get_first_ranges(const PayloadRanges& ranges, uint32_t max_bytes);
/// Counts the bytes of `ranges` whose offset is below `end`.
size_t count_bytes(const PayloadRanges& ranges, uint32_t end = UINT32_MAX);

}  // namespace talvik
