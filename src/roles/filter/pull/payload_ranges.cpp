#include "roles/filter/pull/payload_ranges.h"

#include <algorithm>

namespace talvik {

void remove_range(PayloadRanges& ranges, PayloadRange removed) {
  auto range = std::ranges::upper_bound(ranges, removed.begin, {}, &PayloadRange::end);
  if (range != ranges.end() && range->begin < removed.begin) {
    range = ranges.insert(range, {range->begin, removed.begin}) + 1;
  }
  const auto kept =
      std::ranges::upper_bound(range, ranges.end(), removed.end, {}, &PayloadRange::end);
  if (kept != ranges.end()) kept->begin = std::max(kept->begin, removed.end);
  ranges.erase(range, kept);
}

PayloadRanges get_first_ranges(const PayloadRanges& ranges, uint32_t max_bytes) {
  PayloadRanges first_ranges;
  for (const PayloadRange range : ranges) {
    if (max_bytes == 0 || first_ranges.size() == kMaxRequestedRangeCount) break;
    const uint32_t size = std::min(range.end - range.begin, max_bytes);
    first_ranges.push_back({range.begin, range.begin + size});
    max_bytes -= size;
  }
  return first_ranges;
}

size_t count_bytes(const PayloadRanges& ranges, uint32_t end) {
  size_t count = 0;
  for (const PayloadRange range : ranges)
    count += std::min(range.end, end) - std::min(range.begin, end);
  return count;
}

}  // namespace talvik
