#pragma once

#include <future>

#include "config/config.h"
#include "ledger/ledger_file.h"

namespace talvik {

/// After each change of the storage nodes, gives a storage node a copy of the histogram files that
/// the nodes that are up have in fewer than two failure domains. Use it from one thread.
class HistogramCopier {
 public:
  HistogramCopier(NodeId node, std::stop_token stop_token)
      : node_(node), stop_token_(std::move(stop_token)) {}

  /// Starts or ends the work on `runs`, which another thread does. Returns true once that work is
  /// done for the `storage_change_sequence` of `summary`. It logs its failures.
  /// `closed_block_count` is that of the last run. The blocks that were open at the change are
  /// copied again once they have closed, which does not affect the result.
  bool update_copies(const Config& config, const LedgerSummary& summary,
                     std::vector<RunNumber> runs, uint32_t closed_block_count);

 private:
  /// The luminosity blocks whose sums were still growing at the last change.
  struct OpenBlocks {
    RunNumber run = 0;
    uint32_t first_block = 0;
    uint32_t end_block = 0;
  };

  void track_open_blocks(const LedgerSummary& summary, uint32_t closed_block_count);

  NodeId node_;
  std::stop_token stop_token_;
  std::optional<uint64_t> copied_sequence_;
  uint64_t tracked_sequence_ = 0;
  std::optional<OpenBlocks> open_blocks_;
  std::vector<std::pair<Time, RunNumber>> due_runs_;  // Some of those blocks have closed.
  Time pass_time_;                                    // The start of the last pass.
  Time retry_time_;
  std::string last_error_;
  std::future<uint64_t> pass_;
};

}  // namespace talvik
