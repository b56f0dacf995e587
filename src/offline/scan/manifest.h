// What a storage node reports about its own files. The audit compares manifests, so the event data
// stays on its host.
#pragma once

#include "ledger/ledger_index.h"
#include "offline/reader/error_list.h"

namespace talvik {

/// The ledger files from `first` to `last` inclusive, as far as an archive has them.
struct LedgerFileRange {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
  bool operator==(const LedgerFileRange&) const = default;
};

struct ArchiveManifest {
  LedgerIndex index;  ///< Of the longest prefix with an intact hash chain.
  ErrorList errors;
  TALVIK_FIELDS(index, errors)
};

/// Selects the batches of `run` whose first event is from `first_event` to `last_event` inclusive.
struct ScanRequest {
  RunNumber run = 0;
  EventNumber first_event = 0;
  EventNumber last_event = UINT64_MAX;
};

struct RecomputedVerdict {
  uint64_t paths = 0;  ///< Before prescales.
  bool error = false;
  TALVIK_FIELDS(paths, error)
};

struct RecordManifest {
  uint64_t size = 0;
  std::vector<SourceId> sources;
  std::vector<std::string> product_names;
  TALVIK_FIELDS(size, sources, product_names)
};

struct EventManifest {
  EventNumber event = 0;
  uint16_t flags = 0;
  PathList paths;
  std::optional<Duration> trigger_time;      ///< Unset if the event had no fragment.
  std::vector<SourceId> missing_sources;     ///< Empty for a record.
  std::optional<RecordManifest> record;      ///< Set with kEventReduced.
  std::optional<RecomputedVerdict> verdict;  ///< Set if the run used the built-in selection.
  TALVIK_FIELDS(event, flags, paths, trigger_time, missing_sources, record, verdict)
};

struct BatchManifest {
  EventNumber first_event = 0;
  uint64_t batch_id = 0;
  uint64_t size = 0;
  std::string defect;  ///< If not empty, the members below are unset.
  uint64_t content_hash = 0;
  uint32_t event_count = 0;
  std::vector<EventManifest> events;
  TALVIK_FIELDS(first_event, batch_id, size, defect, content_hash, event_count, events)
};

struct ScanManifest {
  std::vector<BatchManifest> batches;
  ErrorList errors;  ///< Of segment files.
  TALVIK_FIELDS(batches, errors)
};

/// Every method throws std::runtime_error if the node is unreachable.
class NodeScanner {
 public:
  virtual ~NodeScanner() = default;
  /// Verifies the checksums, the hash chain and the file summaries of `files`.
  virtual ArchiveManifest scan_archive(LedgerFileRange files) const = 0;
  /// Verifies every published byte of the selected batches. Recomputes the fragments of the
  /// synthetic source and the verdicts of the built-in selection.
  virtual ScanManifest scan_events(const ScanRequest& request) const = 0;
};

}  // namespace talvik
