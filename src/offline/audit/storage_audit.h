#pragma once

#include "ledger/reduction.h"
#include "offline/audit/archive_audit.h"
#include "offline/reader/outcomes/outcome_stream.h"

namespace talvik {

/// Compares the kept events of one run with the manifests of the storage nodes. It works through
/// the run in windows of consecutive events, so its memory does not depend on the run's length.
class StorageAudit {
 public:
  /// It skips the batches that are pruned, also meanwhile. The arguments must outlive it.
  StorageAudit(const DataSource& source, const ArchiveAudit& archives, const LedgerSummary& ledger,
               const RunIndex& run, Findings& findings);

  /// Blocks must be added in event order. `times` has one element for each event of `block`.
  void add_block(const DecidedBlock& block, std::span<const TriggerTime> times);
  /// Checks `raw_batches` and the last window, which extends to the highest event number.
  void finish_audit(std::vector<RawBatch> raw_batches);

 private:
  struct Copy {
    uint16_t node = 0;
    BatchManifest manifest;
  };
  struct ExpectedBatch {
    DecidedBlock block;
    std::vector<TriggerTime> kept_times;
    std::vector<Copy> copies;
  };

  void check_window(EventNumber last_event);
  void scan_window(EventNumber last_event);
  void add_copies(uint16_t node, ScanManifest manifest);
  void check_batch(const ExpectedBatch& batch);
  void check_event(const ExpectedBatch& batch, size_t kept_index, const EventManifest& stored);
  /// Returns an empty string if `record` holds what its streams keep.
  std::string find_record_defect(const KeptEvent& kept, const std::vector<SourceId>& masked_sources,
                                 const RecordManifest& record) const;

  const DataSource& source_;
  const ArchiveAudit& archives_;
  const LedgerSummary& ledger_;
  RunNumber run_;
  uint16_t source_count_;
  BatchLocator locator_;
  RunMenu menus_;
  Reduction reduction_;
  Findings& findings_;
  EventNumber window_first_event_ = 0;
  EventNumber batch_end_ = 0;  // Of the batches in `window_`.
  uint64_t window_event_count_ = 0;
  uint64_t window_bytes_ = 0;
  std::map<EventNumber, ExpectedBatch> window_;
};

}  // namespace talvik
