#pragma once

#include <map>

#include "ledger/ledger_state.h"

namespace talvik {

/// Requests a resync when the committed outcomes show that a source stays desynchronized, at a
/// limited rate (journal/automatic-resync.md). Its state is soft: a new manager assumes that the
/// run's last resync has just ended.
class ResyncMonitor {
 public:
  /// `ledger` must outlive the monitor.
  ResyncMonitor(const LedgerState& ledger, Time now) : ledger_(ledger), reset_time_(now) {}

  /// Call it after `entry` has been applied to the ledger.
  void handle_commit(const LedgerEntry& entry, Time now);
  /// Adds a request and its notice to `records`, if a resync is due.
  void collect_request(Duration run_time, std::vector<LedgerRecord>& records, Time now) const;

 private:
  struct Suspect {
    /// Of the events since the last reset that no valid fragment is known to follow.
    uint64_t desynchronized_count = 0;
    EventNumber first_event = 0;  ///< Of the first range in `desynchronized_count`.
    uint32_t resync_count = 0;    ///< The consecutive resyncs at which it was desynchronized.
  };

  void add_outcome(const BlockOutcome& outcome, Time now);

  const LedgerState& ledger_;
  std::map<SourceId, Suspect> suspects_;
  Time reset_time_;
};

}  // namespace talvik
