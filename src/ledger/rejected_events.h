// The compact ledger record of rejected events, which are 99 in 100 (docs/internals/formats.md).
#pragma once

#include "ledger/event_intervals.h"

namespace talvik {

/// Consecutive events that one filter has rejected.
struct RejectedRange {
  EventInterval events;
  uint16_t filter = 0;
  uint16_t assignment_count = 1;  ///< At least 1.
  bool operator==(const RejectedRange&) const = default;
};

/// The final outcome of any set of rejected events that have the same masked sources.
struct RejectedEvents {
  RunNumber run = 0;
  EventNumber first_event = 0;
  uint64_t payload_bytes = 0;            ///< Of all their fragments, without headers.
  std::vector<SourceId> masked_sources;  ///< Sorted.
  uint32_t range_count = 0;
  uint8_t gap_bits = 0;
  uint8_t filter_bits = 0;
  Bytes packed_ranges;
  TALVIK_FIELDS(run, first_event, payload_bytes, masked_sources, range_count, gap_bits, filter_bits,
                packed_ranges)

  /// `ranges` must be sorted, disjoint and not empty, and each must have under 2^32 events.
  void pack_ranges(std::span<const RejectedRange> ranges);
  /// Returns the ranges in event order, or none if the record is malformed.
  std::vector<RejectedRange> unpack_ranges() const;
  /// Returns the events of `unpack_ranges`.
  std::vector<EventInterval> unpack_intervals() const;
};

}  // namespace talvik
