#pragma once

#include "ledger/ledger_state.h"
#include "wire/manager_messages.h"
#include "wire/readout_messages.h"

namespace talvik {

/// Names in each release the events whose outcome lacks the readout's source, until that readout
/// has acknowledged them. It saves their fragments raw. See journal/raw-credit.md.
class MissingEventTracker {
 public:
  /// `ledger` must outlive it.
  explicit MissingEventTracker(const LedgerState& ledger)
      : ledger_(ledger), unacknowledged_(ledger.missing_events.value) {}

  /// Call it before any status reflects `entry`.
  void handle_commit(const LedgerEntry& entry);
  void handle_status(SourceId source, const ReadoutStatus& status);
  bool has_unacknowledged_events(SourceId source) const {
    return !unacknowledged_.get_events(source).empty();
  }
  /// False if fill_status would not change `status`.
  bool affects_status(SourceId source, const ManagerStatus& status) const;
  /// Sets `missing_events` and `missing_end`. If those events are too many, it releases fewer.
  void fill_status(SourceId source, ManagerStatus& status) const;

 private:
  const LedgerState& ledger_;
  MissingEventTable unacknowledged_;
};

}  // namespace talvik
