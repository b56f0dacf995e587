#pragma once

#include <functional>
#include <map>

#include "config/syntax/node_selector.h"
#include "ledger/ledger_state.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Finds the desynchronized sources in the committed outcomes, and limits the rate of
/// their resyncs (journal/automatic-resync.md). Its state is soft: a new manager assumes that the
/// run's last resync has just ended.
class ResyncMonitor {
 public:
  /// `ledger` must outlive the monitor. Complete events clear a source only if `is_verified`.
  ResyncMonitor(const LedgerState& ledger, std::function<bool(SourceId)> is_verified, Time now)
      : ledger_(ledger), is_verified_(std::move(is_verified)), reset_time_(now) {}

  /// Notes the substitutes of lost triggers. A healthy source may have received the originals.
  void handle_triggers(const TriggerSpan& span);
  /// Call it after `entry` has been applied to the ledger.
  void handle_commit(const LedgerEntry& entry, Time now);
  /// Leaves out the sources that are down, or masked for `next_trigger`.
  IndexList find_desynchronized_sources(EventNumber next_trigger) const;
  /// Returns true if any of `sources` is due for a resync, which then counts for all of them.
  bool admit_resync(const IndexList& sources, Time now);
  /// Likewise for events without a trigger record, which blame no source: their stamps differ from
  /// each other, or from the hardware's count if `has_counter_mismatch`.
  bool admit_unattributed_resync(Time now, bool has_counter_mismatch = false);

 private:
  struct Suspect {
    /// Of the events since the last reset that no valid fragment is known to follow.
    uint64_t desynchronized_count = 0;
    EventNumber first_event = 0;  ///< Of the first range in `desynchronized_count`.
    EventNumber end_event =
        0;  ///< Without trigger records: of the ranges that suffice for a resync.
    uint32_t resync_count = 0;  ///< The consecutive resyncs at which it was desynchronized.
  };

  EventNumber get_first_relevant_event() const;
  void add_outcome(const BlockOutcome& outcome, Time now);
  void add_unrecorded_outcome(const BlockOutcome& outcome);

  const LedgerState& ledger_;
  std::function<bool(SourceId)> is_verified_;
  std::map<SourceId, Suspect> suspects_;
  Time reset_time_;
  bool has_counter_mismatch_ = false;  // Complete events then show no recovery.
  EventNumber unknown_type_end_ = 0;   // Follows the last trigger with a stamp and without a type.
};

}  // namespace talvik
