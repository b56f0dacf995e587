#include "ledger/retention.h"

namespace talvik {

void add_block_prune(std::vector<LuminosityBlockPrune>& sums, const LuminosityBlockPrune& prune) {
  const auto sum = std::ranges::find(sums, prune.run, &LuminosityBlockPrune::run);
  if (sum == sums.end()) return sums.push_back(prune);
  sum->block_count = std::max(sum->block_count, prune.block_count);
  sum->end_event = std::max(sum->end_event, prune.end_event);
  sum->drops_raw_data |= prune.drops_raw_data;
}

LuminosityBlockPrune get_block_prune(const std::vector<LuminosityBlockPrune>& sums, RunNumber run) {
  const auto sum = std::ranges::find(sums, run, &LuminosityBlockPrune::run);
  return sum == sums.end() ? LuminosityBlockPrune{run} : *sum;
}

std::vector<EventInterval> create_block_set(const std::vector<uint32_t>& blocks) {
  std::vector<EventInterval> intervals;
  for (const uint64_t block : blocks)
    add_intervals(intervals, std::array{EventInterval{block, block + 1}});
  return intervals;
}

uint64_t Retention::get_first_file(RunNumber run) const {
  if (run <= 1) return 0;  // The entries before the first run count as part of it.
  const auto later = std::ranges::upper_bound(checkpoints, run, {}, &CheckpointLocation::run);
  return later == checkpoints.begin() ? 0 : std::prev(later)->file_index;
}

uint64_t Retention::get_last_file(RunNumber run) const {
  const auto later = std::ranges::upper_bound(checkpoints, run, {}, &CheckpointLocation::run);
  return later == checkpoints.end() ? UINT64_MAX : later->file_index;
}

}  // namespace talvik
