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

inline constexpr int64_t kNoStamp = INT64_MIN;

struct FragmentStamp {
  EventNumber event = 0;
  int64_t stamp_ns = kNoStamp;
  TALVIK_FIELDS(event, stamp_ns)
};

/// Trigger to readout, while no trigger record supports the hardware's count.
struct EvidenceRequest {
  static constexpr MessageType kType = MessageType::kEvidenceRequest;
  RunNumber run = 0;
  EventRange events;
  /// By the trigger counter: a recent event, and a time by which it has fired.
  FragmentStamp fired_event;
  TALVIK_FIELDS(run, events, fired_event)
};

/// Readout to trigger: the answer to one EvidenceRequest.
struct FragmentEvidence {
  static constexpr MessageType kType = MessageType::kFragmentEvidence;
  RunNumber run = 0;
  EventNumber known_end = 0;  ///< A trigger process has counted the lower events.
  /// Its front end pushes a fragment for each trigger, and the readout has missed no recent one.
  bool receives_every_trigger = false;
  bool is_full = false;            ///< Further fragments may wait in the front end.
  std::vector<int64_t> stamps_ns;  ///< Of the held fragment of each requested event, or kNoStamp.
  std::array<FragmentStamp, 4> latest_fragments;  ///< The last ones to arrive, held or not.
  FragmentStamp known_trigger;  ///< The last one below `known_end` whose time the readout knows.
  TALVIK_FIELDS(run, known_end, receives_every_trigger, is_full, stamps_ns, latest_fragments,
                known_trigger)

  int64_t get_stamp_ns(size_t index) const {
    return index < stamps_ns.size() ? stamps_ns[index] : kNoStamp;
  }
};

}  // namespace talvik
