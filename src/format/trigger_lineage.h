// Tells a trigger record from one on a disk that was replaced, whose unsent triggers may have
// numbers that a later process used again. See journal/trigger-lineage.md.
#pragma once

#include "base/codec.h"
#include "base/node_id.h"

namespace talvik {

/// Stored beside the record of one run.
struct TriggerLineage {
  /// In `incarnations`, it shows that the list also has the run's `run_id`.
  static constexpr uint64_t kRunIdMarker = UINT64_MAX;

  /// The trigger processes whose record this one does not contradict.
  std::vector<uint64_t> incarnations;
  /// The lower luminosity blocks were committed under one of those processes.
  uint32_t confirmed_block_count = 0;
  TALVIK_FIELDS(incarnations, confirmed_block_count)

  /// True if only the confirmed blocks are valid, because the ledger's last process, `incarnation`,
  /// ran on another disk. 0 stands for a ledger that names none, and an empty lineage for a record
  /// of an earlier release.
  bool is_superseded_by(uint64_t incarnation) const;
};

/// Returns a path such as "run-000001/lineage", relative to the trigger's directory.
std::string get_trigger_lineage_path(RunNumber run);
Bytes encode_lineage_file(const TriggerLineage& lineage);
/// Returns an empty lineage if `contents` has no intact copy.
TriggerLineage parse_lineage_file(ByteView contents);

}  // namespace talvik
