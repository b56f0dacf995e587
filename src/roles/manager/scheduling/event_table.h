#pragma once

#include <map>

#include "ledger/ledger_state.h"
#include "wire/filter_messages.h"

namespace talvik {

/// The scheduler's state of each event of the current run that the ledger has not released.
class EventTable {
 public:
  struct Event {
    uint16_t assignment_count = 0;
    uint16_t last_filter = 0;
    uint16_t active_attempt_count = 0;  ///< The attempts that hold it and are not stalled.
    bool has_outcome = false;           ///< Committed, or waiting for its commit.
    bool has_kept_verdict = false;      ///< Only then may KeptVerdicts have one.
    CompactDuration selection_time;     ///< Of a rejection that waits for its commit.

    bool needs_attempt() const { return !has_outcome && active_attempt_count == 0; }
  };

  explicit EventTable(const LedgerState& ledger) : ledger_(ledger) {}

  /// The reference is valid until the next call. Changes to an event below the ledger's
  /// `decided_below` have no effect.
  Event& get_event(EventNumber event) {
    if (event < ledger_.decided_below) return decided_event_ = {1, 0, 1, true};
    if (cached_page_ == nullptr || event / kPageSize != cached_index_) load_page(event / kPageSize);
    return (*cached_page_)[event % kPageSize];
  }

  /// Starts to load the rejected events of `progress` into the cache. Their state was last used one
  /// selection time ago, and loading each on demand takes a tenth of the manager's time at 1 MHz.
  void prefetch_events(const AttemptProgress& progress) const;

  /// Returns the first event from `event` on that needs an attempt.
  EventNumber find_unassigned(EventNumber event);

  void erase_below(EventNumber event);
  /// Frees the state of decided events that have overtaken a backlog.
  void erase_decided_pages();

 private:
  static constexpr size_t kPageSize = 2048;
  using Page = std::array<Event, kPageSize>;

  void load_page(uint64_t index);

  const LedgerState& ledger_;
  std::map<uint64_t, Page> pages_;
  Page* cached_page_ = nullptr;
  uint64_t cached_index_ = 0;
  Event decided_event_;
};

}  // namespace talvik
