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
/// kFragmentLost placeholder for each of `events`.
struct FragmentResponse {
  static constexpr MessageType kType = MessageType::kFragmentResponse;
  enum Status : uint8_t { kData, kNotYet, kReleased };
  RunNumber run = 0;
  EventRange events;
  Status status = kData;
  EventNumber gap_end = 0;         ///< With kData: see ReadoutStatus.
  uint32_t lost_packet_count = 0;  ///< If requested: the readout's LossCounts::confirmed.
  TALVIK_FIELDS(run, events, status, gap_end, lost_packet_count)
};

/// The largest payload of a RelayResponse that is delivered.
inline constexpr uint32_t kMaxRelayedBytes = 2 << 20;

/// Filter to a standby manager, which forwards it to a readout: a second path for a request that
/// is not answered. The response may be lost or reordered.
struct RelayRequest {
  static constexpr MessageType kType = MessageType::kRelayRequest;
  uint16_t node = 0;  ///< The index of the readout; once forwarded, that of the filter.
  uint64_t tag = 0;   ///< Random; the response repeats it.
  FragmentRequest request;
  TALVIK_FIELDS(node, tag, request)
};

/// Readout to that manager, at once. The manager forwards it only if it has a payload.
struct RelayResponse {
  static constexpr MessageType kType = MessageType::kRelayResponse;
  uint16_t node = 0;  ///< The index of the filter; once forwarded, that of the readout.
  uint64_t tag = 0;
  FragmentResponse response;
  TALVIK_FIELDS(node, tag, response)
};

}  // namespace talvik
