#pragma once

#include <map>
#include <set>

#include "ledger/ledger_state.h"
#include "roles/manager/scheduling/filter_table.h"

namespace talvik {

/// Counts missing fragments and selection errors by node, and excludes a filter whose selection
/// fails while others succeed. Its state is soft, and restarts with each run.
///
/// A failing filter is often the fastest, and then gets all events. So a filter with many errors is
/// first suspended, to see whether others can decide the following events. Only if they can, and it
/// then fails again, is it excluded: until it restarts, is undrained, or is the last one left.
/// The filter keeps that verdict for the next manager.
class QualityMonitor {
 public:
  /// `filters` must outlive the monitor.
  explicit QualityMonitor(FilterTable& filters) : filters_(filters) {}

  void handle_commit(const LedgerEntry& entry);
  /// Call periodically. The next assignments start at `next_event`.
  void update_exclusions(EventNumber next_event, Time now);
  /// `filter` has reported `exclusion`. If `ledger` has a later undrain, that is stale, and
  /// `send_exclusions` revokes it.
  void restore_exclusion(uint16_t filter, const FilterExclusion& exclusion,
                         const LedgerState& ledger);
  /// Tells the filters whose exclusion has begun or ended since the last call.
  void send_exclusions(const FilterExclusion& exclusion, Transport& transport);
  /// Returns a source that is missing from most of the recently stored events, if there is one.
  std::optional<SourceId> get_flooding_source() const;
  /// Adds its counts to the node reports of `status`, and sets `status.selected_events`.
  void fill_reports(ClusterStatus& status) const;

 private:
  struct Suspect {
    enum Phase : uint8_t { kWatched, kSuspended, kRetried, kExcluded };
    Phase phase = kWatched;
    int64_t error_excess = 0;     ///< Errors minus successes.
    EventNumber first_event = 0;  ///< Earlier events were assigned before this phase.
    uint64_t control_count = 0;   ///< kSuspended: `control_count_` before `first_event`.
    Time deadline;                ///< The end of the phase; for kWatched, the earliest suspension.

    bool is_excluded() const { return phase == kSuspended || phase == kExcluded; }
  };

  void add_outcome(const BlockOutcome& outcome);
  void add_verdicts(uint16_t filter, EventNumber event, int64_t error_count, int64_t success_count);
  /// Returns false if the filter is no longer suspected.
  bool advance_phase(Suspect& suspect, bool may_exclude, EventNumber next_event, Time now) const;
  std::set<uint16_t> list_failing_filters() const;
  void clear_suspect(uint16_t filter);
  void clear_suspects();

  FilterTable& filters_;
  std::map<SourceId, MissingFragments> missing_fragments_;
  std::map<uint16_t, uint64_t> selection_errors_;
  std::map<uint16_t, Suspect> suspects_;
  std::set<uint16_t> notified_filters_;  // They know that they are excluded.
  MovingAverage unselected_share_{256};  // Of the stored events.
  SourceId last_missing_source_ = 0;
  uint64_t masked_accepted_count_ = 0;
  uint64_t control_count_ = 0;  // The events that unsuspected filters have selected without error.
  EventNumber control_event_ = 0;  // The highest of them.
};

}  // namespace talvik
