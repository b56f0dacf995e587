// Limits that DataServer and its client share. docs/reference/data-access.md lists the routes.
#pragma once

#include <cstddef>

namespace talvik {

/// The most bytes of a segment that one request may read.
inline constexpr size_t kMaxSegmentReadSize = 8 << 20;
/// The most ranges of a segment in one request, which bounds the length of its path.
inline constexpr size_t kMaxSegmentRangeCount = 256;
/// The status of a request for a file that does not exist.
inline constexpr int kNoContentStatus = 204;
/// A thread that scans files has a lower priority than data taking.
inline constexpr int kScanNiceness = 19;

}  // namespace talvik
