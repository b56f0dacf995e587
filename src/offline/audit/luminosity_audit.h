#pragma once

#include "offline/audit/archive_audit.h"

namespace talvik {

/// Checks the luminosity blocks of one stopped run against its prescales and path counts.
class LuminosityAudit {
 public:
  /// `run` and `findings` must outlive it.
  LuminosityAudit(const RunIndex& run, Findings& findings);

  /// Call it in event order.
  void add_outcome(const BlockOutcome& outcome);
  void finish_audit();

 private:
  /// Checks the blocks that end by `event`.
  void close_blocks(EventNumber event);
  void load_prescales();
  void check_block(const LuminositySummary& block);
  void check_prescale_starts();

  const RunIndex& run_;
  Findings& findings_;
  ErrorList& contradictions_;
  size_t block_index_ = 0;
  std::vector<double> prescales_;      // Of that block, by path.
  std::vector<uint64_t> kept_counts_;  // Likewise, from the outcomes.
};

}  // namespace talvik
