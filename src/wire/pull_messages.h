// The messages between a filter and a readout.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// Filter to readout. The response holds as many of `events` as fit in `max_bytes`, at least one.
struct FragmentRequest {
  static constexpr MessageType kType = MessageType::kFragmentRequest;
  RunNumber run = 0;
  EventRange events;
  uint32_t max_bytes = 0;
  bool needs_loss_count = false;
  TALVIK_FIELDS(run, events, max_bytes, needs_loss_count)
};

/// Readout to filter, one for each request, in order. With kData, the payload is one fragment or
/// placeholder (kFragmentLost, kFragmentReleased) for each of `events`.
struct FragmentResponse {
  static constexpr MessageType kType = MessageType::kFragmentResponse;
  enum Status : uint8_t { kData, kNotYet };
  RunNumber run = 0;
  EventRange events;
  Status status = kData;
  EventNumber gap_end = 0;         ///< With kData: see ReadoutStatus.
  uint32_t lost_packet_count = 0;  ///< If requested: the readout's LossCounts::confirmed.
  TALVIK_FIELDS(run, events, status, gap_end, lost_packet_count)
};

}  // namespace talvik
