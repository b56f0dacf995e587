#pragma once

#include "wire/trigger_control.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// The totals of the part of a run's trigger record that is synced and not yet committed.
class SyncedRecord {
 public:
  SyncedRecord() = default;
  /// Starts after the luminosity blocks that `control` states as committed.
  explicit SyncedRecord(const TriggerControl& control);

  /// Returns false, and ignores `chunk`, unless it starts at the end of the record.
  bool add_chunk(const TriggerChunk& chunk);
  /// Takes what chunks do not restore from the ledger's open block, if the record ends there.
  void adopt_progress(const TriggerProgress& committed);
  /// Forgets what `control` states as committed. It must name this process.
  void release_committed(const TriggerControl& control);
  /// Sets the fields of `status` that describe the record.
  void fill_status(TriggerStatus& status) const;

  const TriggerInterval& get_open_block() const { return blocks_.open.interval; }
  const CounterCorrections& get_corrections() const { return blocks_.open.corrections; }
  bool ends_in_pause() const { return blocks_.open.ends_in_pause; }

 private:
  PendingLuminosityBlocks blocks_;
  std::vector<EventInterval> lost_records_;
  std::vector<EventInterval> unreadable_records_;
};

}  // namespace talvik
