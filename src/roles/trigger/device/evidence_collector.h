#pragma once

#include "roles/trigger/device/fragment_vote.h"
#include "wire/manager_messages.h"

namespace talvik {

/// What the readouts' fragments say about a count of the trigger hardware.
struct CountEvidence {
  EventNumber supported_end = 0;  ///< A fragment or an earlier trigger process confirms it.
  /// Every required readout has answered a request of this time or later.
  std::optional<Time> request_time;
  /// Most of the required readouts that get a fragment of each trigger, and at least two, have room
  /// for more and agree on their last one. One alone may have missed triggers.
  bool can_contradict = false;
  FragmentStamp last_fragment;  ///< The one that most of those readouts agree on.
  /// Set if only that agreement is missing: the last time at which it held, or else `Time{}`. Their
  /// answers may lie on either side of a trigger.
  std::optional<Time> agreement_time;
};

/// Asks the readouts for their fragments' event numbers and stamps, during one run. A readout is
/// required unless it is down or masked. See journal/bugs/06-01-power-loss.md.
class EvidenceCollector {
 public:
  /// `transport` must outlive it.
  EvidenceCollector(uint16_t source_count, Transport& transport);

  /// Forgets all answers.
  void open_run(RunNumber run);
  void exclude_sources(const ManagerStatus& status);
  void handle_connect(SourceId source);
  void handle_disconnect(SourceId source);
  void handle_evidence(SourceId source, FragmentEvidence evidence);

  // Each of the next three sends the requests that are due, so repeat the call until it answers.

  /// Checks the count `events.end`, which follows `events.first`. Only a fragment with a stamp from
  /// `min_stamp_ns` on supports it: an earlier one comes from a counter that is ahead.
  CountEvidence check_count(EventInterval events, int64_t min_stamp_ns, Time now);
  /// Like check_count, for any event from `first_event` on.
  CountEvidence check_start(EventNumber first_event, Time now);
  /// Returns the end of the highest event from `first_event` on that find_majority_end gives for
  /// `records`, or that a trigger process has counted. The lower events have stamps below
  /// `min_stamp_ns`. Uses only answers to requests from `min_time` on.
  std::optional<ProvenEnd> find_proven_end(EventNumber first_event, int64_t min_stamp_ns,
                                           std::span<const talvik_trigger_record> records,
                                           Time min_time, Time now);

  /// Notes that every trigger up to `stamp_ns` is counted, so such a fragment proves no further
  /// one.
  void mark_counted(int64_t stamp_ns) { proven_stamp_ns_ = std::max(proven_stamp_ns_, stamp_ns); }

  /// Adds the readouts whose answer is overdue to the sorted `sources`.
  void add_silent_sources(std::vector<SourceId>& sources, Time now) const;

 private:
  struct Request {
    EvidenceRequest message;
    Time time;
  };
  struct Link {
    bool is_connected = false;
    bool is_required = true;
    std::optional<Request> pending_request;
    std::optional<Time> wait_start_time;  // Since then it owes an answer.
    std::optional<Request> answered_request;
    FragmentEvidence evidence;
  };

  void send_requests(const EvidenceRequest& request, Time now);

  Transport& transport_;
  std::vector<Link> links_;
  RunNumber run_ = 0;
  std::optional<Time> request_time_;
  Time agreement_time_;
  EventNumber search_end_ = UINT64_MAX;  // The higher fragments have been compared.
  int64_t proven_stamp_ns_ = -1;         // Every further event has a later one.
  ProvenEnd search_result_;              // What those prove.
};

}  // namespace talvik
