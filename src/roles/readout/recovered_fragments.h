#pragma once

#include "format/fragment.h"
#include "ledger/event_intervals.h"

namespace talvik {

/// Checks the fragments of a previous process. Each is read only when it is first needed, so that a
/// restart takes no time in proportion to the bytes of the buffer.
class RecoveredFragments {
 public:
  RecoveredFragments() = default;
  /// The fragments of `events` are unchecked.
  RecoveredFragments(RunNumber run, SourceId source, EventInterval events = {})
      : run_(run),
        source_(source),
        first_event_(events.first),
        end_event_(events.end),
        is_checked_(events.end - events.first) {}

  /// Checks the header and the checksum of `fragment`, which has at least the size of a header.
  bool is_intact(EventNumber event, ByteView fragment) const {
    const auto& header = *reinterpret_cast<const FragmentHeader*>(fragment.data());
    return header.event == event && header.run == run_ && header.source == source_ &&
           header.flags == 0 && get_fragment_size(header.payload_size) == fragment.size() &&
           header.checksum == compute_fragment_checksum(header);
  }

  /// True if `fragment`, which is held for `event`, is from a previous process and fails its check.
  bool is_damaged(EventNumber event, ByteView fragment) const {
    return event < end_event_ && event >= first_event_ && !check_once(event, fragment);
  }

  /// Notes that no unchecked fragment is left from `event` on.
  void mark_checked_from(EventNumber event) { end_event_ = std::min(end_event_, event); }

 private:
  [[gnu::noinline]] bool check_once(EventNumber event, ByteView fragment) const {
    auto is_checked = is_checked_[event - first_event_];
    if (!is_checked) is_checked = is_intact(event, fragment);
    return is_checked;
  }

  RunNumber run_ = 0;
  SourceId source_ = 0;
  EventNumber first_event_ = 0;
  EventNumber end_event_ = 0;
  mutable std::vector<bool> is_checked_;
};

}  // namespace talvik
