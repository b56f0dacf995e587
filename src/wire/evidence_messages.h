// The messages in which the trigger asks the readouts what they know of a run's events.
#pragma once

#include "ledger/event_intervals.h"
#include "wire/message_types.h"

namespace talvik {

/// Trigger to readout, before the query of a restarted process. The readout answers with
/// TriggerBatch messages: the undecided triggers from `first_event` on that it has been announced.
struct AnnouncementRequest {
  static constexpr MessageType kType = MessageType::kAnnouncementRequest;
  RunNumber run = 0;
  EventNumber first_event = 0;
  TALVIK_FIELDS(run, first_event)
};

inline constexpr uint32_t kMaxEvidenceFragmentCount = 1024;

/// Trigger to readout, while no trigger record supports the hardware's count.
struct EvidenceRequest {
  static constexpr MessageType kType = MessageType::kEvidenceRequest;
  RunNumber run = 0;
  EventInterval events;
  uint32_t max_fragment_count = 0;      ///< At most kMaxEvidenceFragmentCount.
  std::optional<int64_t> min_stamp_ns;  ///< If set, it requests `counted_fragment_count`.
  TALVIK_FIELDS(run, events, max_fragment_count, min_stamp_ns)
};

struct FragmentStamp {
  EventNumber event = 0;
  int64_t stamp_ns = INT64_MIN;
  TALVIK_FIELDS(event, stamp_ns)
};

/// Readout to trigger: the answer to one EvidenceRequest.
struct FragmentEvidence {
  static constexpr MessageType kType = MessageType::kFragmentEvidence;
  RunNumber run = 0;
  EventNumber known_end = 0;  ///< A trigger process has counted the lower events.
  /// Its front end pushes a fragment for each trigger, and the readout has missed no recent one.
  bool receives_every_trigger = false;
  bool is_full = false;  ///< Further fragments may wait in the front end.
  /// The highest fragments of the requested events that it holds within its credit, descending.
  std::vector<FragmentStamp> held_fragments;
  /// The last `max_fragment_count`, or at least 4, in their order of arrival, held or not.
  std::vector<FragmentStamp> latest_fragments;
  /// The held fragments of the requested events, listed or not, with a stamp from `min_stamp_ns`.
  uint64_t counted_fragment_count = 0;
  TALVIK_FIELDS(run, known_end, receives_every_trigger, is_full, held_fragments, latest_fragments,
                counted_fragment_count)
};

}  // namespace talvik
