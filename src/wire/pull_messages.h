// The messages between a filter and a readout. Each is a datagram or a frame of the connection, and
// its answer returns the same way. A filter has one connection to a process with several sources,
// that of the first one. `source_offset` is the distance from it to the source of a message.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// A filter numbers its requests and probes consecutively, from a random start.
using RequestId = uint64_t;

/// The bytes of a response's payload from offset `begin` up to `end`.
struct PayloadRange {
  uint32_t begin = 0;
  uint32_t end = 0;
  bool operator==(const PayloadRange&) const = default;
  TALVIK_FIELDS(begin, end)
};

/// Keeps a request within kMaxDatagramBodySize.
inline constexpr size_t kMaxRequestedRangeCount = 8;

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
  /// Of a datagram request: the parts of the payload to send, in ascending order. Empty means all.
  std::vector<PayloadRange> ranges;
  uint16_t source_offset = 0;
  /// The response may append the fragments of up to this many following sources of the process.
  uint16_t appended_count = 0;
  /// The ledger has the source as down, which a readout that the manager misses does not know. Its
  /// pending fragments then count as lost.
  bool is_source_down = false;
  TALVIK_FIELDS(run, events, max_bytes, id, may_wait, needs_copy, trigger_times, ranges,
                source_offset, appended_count, is_source_down)
};

/// Readout to filter. On the connection, one message answers a request. As datagrams, there is one
/// for each requested range, or for each kMaxDatagramPayloadSize bytes of it.
struct FragmentResponse {
  static constexpr MessageType kType = MessageType::kFragmentResponse;
  enum Status : uint8_t {
    /// The payload is a fragment, or a kFragmentLost or kFragmentReleased placeholder, for each of
    /// `events`.
    kData,
    kNotYet,  ///< An event is pending. There is no payload.
  };
  RunNumber run = 0;
  EventRange events;
  Status status = kData;
  EventNumber gap_end = 0;  ///< With kData: see ReadoutStatus.
  RequestId id = 0;
  bool has_waited = false;
  uint32_t total_size = 0;  ///< Of the whole payload.
  uint32_t offset = 0;      ///< Of this message's part of it.
  /// The source is down, which is the reason for each kFragmentLost placeholder.
  bool is_source_down = false;
  uint16_t source_offset = 0;
  /// The payload continues with all `events` of this many following sources, one after another.
  /// None of them is down, or has a gap in `events`.
  uint16_t appended_count = 0;
  TALVIK_FIELDS(run, events, status, gap_end, id, has_waited, total_size, offset, is_source_down,
                source_offset, appended_count)
};

/// Filter to readout, when a response is late. The echo follows the responses to all earlier
/// requests to its source that do not wait, so it tells a lost response from a slow one.
struct PullProbe {
  static constexpr MessageType kType = MessageType::kPullProbe;
  RequestId id = 0;
  uint16_t source_offset = 0;
  bool is_source_down = false;  ///< As in FragmentRequest, for the filter's requests that wait.
  TALVIK_FIELDS(id, source_offset, is_source_down)
};

struct PullEcho {
  static constexpr MessageType kType = MessageType::kPullEcho;
  RequestId id = 0;
  /// The lowest pending event for which a request of this filter waits. The defaults mean none.
  RunNumber awaited_run = UINT32_MAX;
  EventNumber awaited_event = UINT64_MAX;
  uint16_t source_offset = 0;
  TALVIK_FIELDS(id, awaited_run, awaited_event, source_offset)
};

}  // namespace talvik
