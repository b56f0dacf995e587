#pragma once

#include "roles/manager/sources/source_monitor.h"
#include "wire/raw_messages.h"

namespace talvik {

/// True if the open run's trigger count is committed for good, and all its events are decided.
inline bool is_count_final(const LedgerState& ledger) {
  return ledger.is_run_open() && ledger.pending_blocks.open.ends_run &&
         ledger.decided_below >= ledger.reservation.issued_end;
}

/// Commits the batches with the readouts' raw fragments, and keeps a run open until it has them.
class RawBatchRecorder {
 public:
  /// The references must outlive it.
  RawBatchRecorder(const ManagerSettings& settings, const LedgerState& ledger,
                   const SourceMonitor& sources, const MissingEventTracker& missing_events,
                   Transport& transport, Time now)
      : settings_(settings),
        ledger_(ledger),
        sources_(sources),
        missing_events_(missing_events),
        transport_(transport),
        progress_time_(now) {}

  /// Returns false if `report` is malformed.
  [[nodiscard]] bool handle_report(const RawReport& report);
  /// Adds the reported batches.
  void collect_records(std::vector<LedgerRecord>& records);
  void handle_commit(const LedgerEntry& entry, Time now);
  /// The raw fragments that the connected readouts have yet to save.
  uint64_t count_unsaved_bytes() const;
  /// True once no readout is awaited.
  bool may_stop_run(Time now) const;

 private:
  const ManagerSettings& settings_;
  const LedgerState& ledger_;
  const SourceMonitor& sources_;
  const MissingEventTracker& missing_events_;
  Transport& transport_;
  std::vector<RawReport> reports_;
  bool was_count_final_ = false;
  Time progress_time_;  // Of the commit that made the count final, or of a later RawBatch.
};

}  // namespace talvik
