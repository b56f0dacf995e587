#pragma once

#include <utility>

#include "roles/trigger/device/counter_comparison.h"
#include "roles/trigger/device/fragment_agreement.h"
#include "wire/manager_messages.h"

namespace talvik {

/// What the readouts' fragments say about a count of the trigger hardware.
struct CountEvidence {
  EventNumber supported_end = 0;  ///< A fragment or an earlier trigger process confirms it.
  /// Every required readout has answered a request of this time or later.
  std::optional<Time> request_time;
  /// A required readout gets a fragment of each trigger, and has room for more.
  bool can_contradict = false;
  bool has_full_readout = false;  ///< Further fragments may wait in a required one's front end.
};

/// A reading of the hardware whose last event has no record.
struct UnrecordedCount {
  EventNumber end_event = 0;
  int64_t time_ns = 0;  ///< The hardware's.
  /// A fragment with an earlier stamp supports no new event: its front end's counter is ahead.
  int64_t min_stamp_ns = 0;
  FragmentStamp fired_event;  ///< See EvidenceRequest. It may be of a much later reading.
};

/// What the readouts know of the triggers that follow the last reading.
struct TailEvidence {
  CountedTriggers agreed;
  EventNumber known_end = 0;      ///< A trigger process has counted the lower events.
  CountedTriggers stamped;        ///< The most of those whose last one has a known stamp.
  bool has_full_readout = false;  ///< Further fragments may wait in its front end.
};

/// How many of the required readouts show something. kAll omits those that may miss triggers.
/// It needs two, and is kSole if there is only one.
enum class Agreement : uint8_t { kNone, kSome, kSole, kAll };

/// Asks the readouts for their fragments' event numbers and stamps, during one run. A readout is
/// required unless it is down or masked. See journal/raw-tail.md.
class EvidenceCollector {
 public:
  /// `transport` must outlive it.
  EvidenceCollector(uint16_t source_count, Transport& transport);

  /// Forgets all answers.
  void open_run(RunNumber run);
  void exclude_sources(const ManagerStatus& status);
  /// Forgets the mismatches of the counters that a new resync in `state` has reset.
  void update_resync(const TriggerState& state);
  void handle_connect(SourceId source);
  void handle_disconnect(SourceId source);
  void handle_evidence(SourceId source, FragmentEvidence evidence);

  // Each of the next three sends the requests that are due, so repeat the call until it answers.

  CountEvidence check_count(const UnrecordedCount& count, Time now);
  /// Like check_count, for any event from `first_event` on.
  CountEvidence check_start(EventNumber first_event, Time now);
  /// Applies find_agreed_end to the next events, so it must be repeated while it extends `counted`.
  /// Uses only answers to requests from `min_time` on.
  std::optional<TailEvidence> check_tail(CountedTriggers counted, int64_t max_stamp_ns,
                                         Time min_time, Time now);

  /// Searches the latest answers for a fragment that follows `counted` in both its number and its
  /// stamp, which must not exceed `max_stamp_ns`.
  Agreement find_uncounted_triggers(CountedTriggers counted, int64_t max_stamp_ns) const;
  /// True if, since the last call, a fragment's stamp has shown that a checked count was too high
  /// or too low for its time.
  bool take_contradiction() { return std::exchange(has_contradiction_, false); }
  /// True if the counter of the only witness has been off by one trigger since some time after the
  /// last resync. A larger offset, or one of several sources, may as well be a jump of the
  /// hardware's counter, whose count a resync would adopt.
  bool needs_resync() const;

  /// Adds the readouts whose answer is overdue to the sorted `sources`.
  void add_silent_sources(std::vector<SourceId>& sources, Time now) const;

 private:
  struct Request {
    EventRange events;
    Time time;
    std::optional<UnrecordedCount> count;  // The reading that the stamps are compared with.
  };
  struct Link {
    bool is_connected = false;
    bool is_required = true;
    bool is_witness = false;  // An answer in this run has had `receives_every_trigger`.
    std::optional<Request> pending_request;
    std::optional<Time> wait_start_time;  // Since then it owes an answer.
    std::optional<Request> answered_request;
    FragmentEvidence evidence;
    CounterComparison comparison;  // Since the last resync.
  };

  void compare_counters(Link& link, const UnrecordedCount& count);
  bool has_second_witness() const;
  bool has_counter_mismatch() const;
  void send_requests(const Request& request);
  CountEvidence combine_answers(int64_t min_stamp_ns, Time now) const;

  Transport& transport_;
  std::vector<Link> links_;
  RunNumber run_ = 0;
  TriggerState trigger_state_;
  std::optional<Time> request_time_;
  bool has_contradiction_ = false;
};

}  // namespace talvik
