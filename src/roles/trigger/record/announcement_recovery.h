#pragma once

#include <deque>
#include <map>

#include "format/trigger_type.h"
#include "ledger/event_intervals.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Gives the undecided events whose records a restarted trigger lacks the stamps and types that its
/// predecessor announced to the readouts. Without them, a source that needs its triggers would miss
/// those events. The trigger record stays as it is. See journal/bugs/06-04-empty-trigger-disk.md.
class AnnouncementRecovery {
 public:
  AnnouncementRecovery() = default;
  /// The first span begins at `first_event`. Only a process that follows another one
  /// `awaits_readouts`.
  AnnouncementRecovery(EventNumber first_event, bool awaits_readouts)
      : awaits_readouts_(awaits_readouts), taken_end_(first_event) {}

  /// `span` must follow the previous one.
  void add_span(TriggerSpan span) { spans_.push_back(std::move(span)); }
  /// Returns the next spans. Until `finish_waiting`, they end before the first lost record that
  /// accept_known_events has not accepted. `released` has the events that need no stamp.
  std::vector<TriggerSpan> take_spans(const ReleaseState& released);
  bool has_pending_spans() const { return !spans_.empty(); }
  /// After the last event that has been added.
  EventNumber get_end_event() const {
    return spans_.empty() ? taken_end_ : spans_.back().events.end;
  }

  /// Returns the first event whose announcement is needed, or `std::nullopt` if none is.
  std::optional<EventNumber> get_first_needed_event() const;
  /// Notes a readout's answer. Returns false if it is malformed.
  [[nodiscard]] bool add_announcement(const TriggerBatch& batch);
  /// Call it while only readouts that are down have not answered. Returns the first unreleased
  /// event from `first_requested_event` on whose trigger is unknown, or UINT64_MAX. The earlier
  /// events no longer wait for those readouts.
  EventNumber accept_known_events(EventNumber first_requested_event, const ReleaseState& released);
  /// Call it once no further answer of a readout is awaited. From `first_substitute`
  /// on, a trigger that none of them knows gets a new stamp, unless a later event is decided.
  void finish_waiting(EventNumber first_substitute) {
    awaits_readouts_ = false;
    first_substitute_ = first_substitute;
  }

 private:
  struct Announcement {
    Duration time{};
    TriggerType type = kUnknownTriggerType;
  };

  void substitute_stamps(const TriggerSpan& lost, const ReleaseState& released);
  void restore_span(const TriggerSpan& lost, std::vector<TriggerSpan>& spans);

  bool awaits_readouts_ = false;
  EventNumber first_substitute_ = UINT64_MAX;
  std::deque<TriggerSpan> spans_;
  EventNumber taken_end_ = 0;
  EventNumber accepted_end_ = 0;
  std::map<EventNumber, Announcement> announcements_;
  std::vector<EventInterval> announced_events_;  // The set of those keys that readouts have sent.
};

}  // namespace talvik
