// The messages between a filter and a readout. Each is a datagram or a frame of the connection, and
// its answer returns the same way.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// A filter numbers its requests and probes consecutively, from a random start.
using RequestId = uint64_t;

/// Filter to readout. The response holds as many of `events` as fit in `max_bytes`, at least one.
struct FragmentRequest {
  static constexpr MessageType kType = MessageType::kFragmentRequest;
  RunNumber run = 0;
  EventRange events;
  uint32_t max_bytes = 0;
  RequestId id = 0;
  bool may_wait = false;  ///< For a pending event, instead of a kNotYet response.
  /// An earlier response had a bad fragment. This one must not be sent by reference.
  bool needs_copy = false;
  /// Empty, or the trigger stamp of each of `events`; negative if it is unknown. A request with
  /// stamps never waits.
  std::vector<Duration> trigger_times;
  TALVIK_FIELDS(run, events, max_bytes, id, may_wait, needs_copy, trigger_times)
};

/// Of a kTruncated response: enough for the filter to see whether its port drops packets.
inline constexpr size_t kTruncatedPayloadSize = 16'000;

/// Readout to filter, one for each request that arrives.
struct FragmentResponse {
  static constexpr MessageType kType = MessageType::kFragmentResponse;
  enum Status : uint8_t {
    /// The payload is a fragment, or a kFragmentLost or kFragmentReleased placeholder, for each of
    /// `events`.
    kData,
    kNotYet,     ///< An event is pending. There is no payload.
    kTruncated,  ///< The payload is the start of a fragment that exceeds kMaxDatagramPayloadSize.
  };
  RunNumber run = 0;
  EventRange events;
  Status status = kData;
  EventNumber gap_end = 0;  ///< With kData: see ReadoutStatus.
  RequestId id = 0;
  bool has_waited = false;
  TALVIK_FIELDS(run, events, status, gap_end, id, has_waited)
};

/// Filter to readout, when a response is late. The echo follows the responses to all earlier
/// requests that do not wait, so it tells a lost response from a slow one.
struct PullProbe {
  static constexpr MessageType kType = MessageType::kPullProbe;
  RequestId id = 0;
  TALVIK_FIELDS(id)
};

struct PullEcho {
  static constexpr MessageType kType = MessageType::kPullEcho;
  RequestId id = 0;
  /// The lowest pending event for which a request of this filter waits. The defaults mean none.
  RunNumber awaited_run = UINT32_MAX;
  EventNumber awaited_event = UINT64_MAX;
  TALVIK_FIELDS(id, awaited_run, awaited_event)
};

}  // namespace talvik
