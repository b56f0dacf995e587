#pragma once

#include <list>
#include <memory>

#include "roles/filter/pull/build_trace.h"
#include "roles/filter/pull/payload_ranges.h"

namespace talvik {

/// A response whose byte ranges several pulls request in parallel. The last of them completes it.
struct SplitResponse {
  uint32_t pull_count = 1;
  bool is_discarded = false;  ///< A pull has ended without its bytes.
};

/// What has arrived of a response. Further datagram requests ask for its missing bytes.
struct PartialResponse {
  EventRange events;
  uint32_t size = 0;            ///< 0 until the first byte arrives.
  MutableByteView payload;      ///< In the attempt's memory; empty if the attempt does not take it.
  uint16_t appended_count = 0;  ///< See FragmentResponse.
  PayloadRanges missing_ranges;  ///< With `split`, only those of this pull.
  std::shared_ptr<SplitResponse> split;
  size_t verified_size = 0;  ///< See Frame::verified_size.
};

/// Consecutive fragments of one source that an attempt pulls with one request at a time.
struct SourcePull {
  SourceId source = 0;
  EventRange events;
  /// The pull is also for this many following sources of the same process. `events` is then the
  /// whole block.
  uint16_t appended_count = 0;
  uint8_t loss_count = 0;  ///< Consecutive datagram requests of which nothing arrived.
  bool needs_connection = false;
  bool needs_copy = false;  ///< See FragmentRequest.
  PartialResponse response;
  SourceTrace trace;
};

/// FragmentPuller's state of one attempt. An unresolved fragment belongs to a pull that is
/// outstanding, unsent or deferred, or the rotation has not reached its source.
struct PullProgress {
  /// The slow, pending or disconnected sources. No other is asked until these are resolved.
  std::vector<SourceId> awaited_sources;
  /// The sources that were slow at the start. The rotation omits them and the rest of their
  /// process.
  std::vector<SourceId> early_sources;
  std::vector<SourcePull> unsent_pulls;
  /// The events and sources that did not fit in a response. They follow the rotation.
  std::list<SourcePull> deferred_pulls;
  SourceId next_source = 0;        ///< Of the rotation.
  uint16_t source_stride = 1;      ///< Of the rotation; coprime to the number of sources.
  uint16_t unrequested_count = 0;  ///< The sources that the rotation has not reached.
  Time retry_time;                 ///< Of the unsent pulls of awaited sources.
  /// So many sources were awaited at the start that their time is part of the transfer.
  bool awaits_shared_link = false;
  BuildTrace trace;
};

}  // namespace talvik
