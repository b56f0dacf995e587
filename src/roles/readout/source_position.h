#pragma once

#include <array>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "format/fragment.h"
#include "wire/evidence_messages.h"

namespace talvik {

/// Tells from the stamps of its fragments which event a source has reached. Their event numbers
/// cannot show that: a narrow counter wraps during an outage, and a front end may miss a trigger.
class SourcePosition {
 public:
  using StampedEvent = FragmentStamp;

  /// Notes that `event` has fired with `stamp_ns`, and forgets the events below `resolved_below`.
  void add_trigger(EventNumber event, int64_t stamp_ns, EventNumber resolved_below);
  /// Like add_trigger, for an event without a record, which has fired by `fired.stamp_ns`.
  void add_fired_event(StampedEvent fired, EventNumber resolved_below);
  /// Returns the `reference_event` of the next read, which is at least `resolved_below`.
  EventNumber begin_read(EventNumber resolved_below);
  /// Returns the `run_time_ns` of the next read: `run_time`, unless fragments may have waited since
  /// the last read that found none.
  Duration estimate_next_stamp(Duration run_time) const;
  /// Returns how many waiting fragments can share one such estimate.
  size_t count_close_fragments() const;
  /// Notes that a read at `run_time` has found no fragment.
  void mark_drained(std::optional<Duration> run_time) { drained_time_ = run_time; }
  /// Notes a fragment of that read. Returns false, and keeps a copy, if the reference was so far
  /// behind that the fragment's number lacks some periods of the front end's counter.
  bool add_fragment(const FragmentHeader& header) {
    recent_[next_index_++ % recent_.size()] = {header.event, header.trigger_time_ns};
    return header.trigger_time_ns < distant_stamp_ns_ || !withhold_fragment(header);
  }

  bool has_withheld_fragments() const { return !withheld_.empty(); }
  /// Returns the event after the last kept copy, if that has the stamp of a known trigger.
  std::optional<EventNumber> find_withheld_end() const;
  /// Returns the kept copies, with the periods added that make them precede `next_event`.
  std::vector<Bytes> take_withheld_fragments(EventNumber next_event);
  /// Returns the kept copies as the source has numbered them.
  std::vector<Bytes> take_withheld_fragments() { return std::exchange(withheld_, {}); }

  /// Returns the number that the source gave to the fragment of `event`, if that is the latest
  /// trigger and its fragment is among the latest.
  std::optional<EventNumber> find_delivered_number(EventNumber event) const;

  const std::array<StampedEvent, 4>& get_latest_fragments() const { return recent_; }

 private:
  EventNumber find_lowest_event(int64_t stamp_ns) const;
  bool withhold_fragment(const FragmentHeader& header);

  std::deque<StampedEvent> triggers_;      // About one for each ManagerStatus, ascending.
  std::deque<StampedEvent> fired_events_;  // Ascending. Each stamp is an upper bound.
  // The latest fragments. One wild stamp or number does not raise their minimum.
  std::array<StampedEvent, 4> recent_{};
  size_t next_index_ = 0;
  int64_t distant_stamp_ns_ = INT64_MAX;  // The lowest that may be far beyond the reference.
  std::vector<Bytes> withheld_;
  std::optional<Duration> drained_time_;
};

}  // namespace talvik
