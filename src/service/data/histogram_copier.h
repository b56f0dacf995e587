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
  bool update_copies(const Config& config, const LedgerSummary& summary,
                     std::vector<RunNumber> runs);

 private:
  NodeId node_;
  std::stop_token stop_token_;
  std::optional<uint64_t> copied_sequence_;
  Time retry_time_;
  std::string last_error_;
  std::future<uint64_t> pass_;
};

}  // namespace talvik
