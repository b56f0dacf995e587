#pragma once

#include <utility>
#include <vector>

#include "wire/pull_messages.h"

namespace talvik {

/// Holds the requests that arrived before their events, and those behind them: each filter gets
/// its responses in the order of its requests.
class RequestQueue {
 public:
  struct Entry {
    NodeId filter;
    FragmentRequest request;
    Time deadline;
  };

  /// The deadlines of successive calls must not decrease.
  void add_entry(const Entry& entry) { entries_.push_back(entry); }
  void remove_filter(NodeId filter);
  bool contains_filter(NodeId filter) const;
  bool is_full() const;
  /// The earliest deadline, or kNever.
  Time get_deadline() const { return entries_.empty() ? kNever : entries_.front().deadline; }

  /// Calls `answer` with each entry that no other entry of its filter precedes, and removes the
  /// entry if that returns true.
  template <class Function>
  void answer_entries(Function&& answer) {
    for (const Entry& entry : std::exchange(entries_, {})) {
      if (contains_filter(entry.filter) || !answer(entry)) entries_.push_back(entry);
    }
  }

 private:
  std::vector<Entry> entries_;
};

}  // namespace talvik
