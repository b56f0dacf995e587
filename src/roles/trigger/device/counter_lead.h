#pragma once

#include <deque>

#include "talvik/trigger.h"
#include "wire/evidence_messages.h"

namespace talvik {

/// Measures by how many events the hardware's trigger counter is ahead of the front ends'. While
/// triggers go on, each wrong count is soon reached by fragments, and only their stamps show that
/// the counter had counted them before they fired.
class CounterLead {
 public:
  explicit CounterLead(uint64_t event_count) : event_count_(event_count) {}

  /// `counters` are uncorrected, and follow those of the last call.
  void add_reading(const talvik_trigger_counters& counters);
  /// Most front ends must agree on `fragment`.
  void add_fragment(FragmentStamp fragment);
  void clear_lead() {
    event_count_ = 0;
    counts_.clear();
  }
  /// A lower bound.
  uint64_t get_event_count() const { return event_count_; }

 private:
  struct Count {
    int64_t time_ns = 0;  // Of the first reading with `next_event`.
    EventNumber next_event = 0;
  };

  uint64_t event_count_;
  std::deque<Count> counts_;
};

}  // namespace talvik
