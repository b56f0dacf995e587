#pragma once

#include <set>

#include "ledger/ledger_state.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Creates one ConditionsRecord for each version that the filters report for a luminosity block.
class ConditionsRecorder {
 public:
  /// A selection that reports a new version for each load must not flood the ledger. Each stored
  /// event has its own version in any case.
  static constexpr ptrdiff_t kMaxVersionsPerBlock = 16;

  /// `ledger` must outlive it.
  explicit ConditionsRecorder(const LedgerState& ledger) : ledger_(ledger) {}

  /// Call it for each report that gives an event of the open run its outcome.
  void add_conditions(std::span<const ReportedConditions> reported);
  /// Adds the records of the new versions. They must not follow the outcomes of those reports.
  void collect_records(std::vector<LedgerRecord>& records);
  /// Describes the latest block that has several versions in the ledger, until the next block is
  /// committed. Empty if there is none.
  std::string get_conflict() const;

 private:
  const LedgerState& ledger_;
  RunNumber run_ = 0;
  // The versions of the blocks of `run_` that are not committed.
  std::set<std::pair<uint32_t, std::string>> known_;
  std::vector<ConditionsRecord> uncollected_;
};

}  // namespace talvik
