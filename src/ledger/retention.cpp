#include "ledger/retention.h"

namespace talvik {

void Retention::add_prune(const BlockPrune& prune) {
  const auto sum = std::ranges::find(block_prunes, prune.run, &BlockPrune::run);
  if (sum == block_prunes.end()) return block_prunes.push_back(prune);
  sum->block_count = std::max(sum->block_count, prune.block_count);
  sum->end_event = std::max(sum->end_event, prune.end_event);
  sum->drops_raw_data |= prune.drops_raw_data;
}

BlockPrune Retention::get_prune(RunNumber run) const {
  const auto sum = std::ranges::find(block_prunes, run, &BlockPrune::run);
  return sum == block_prunes.end() ? BlockPrune{run} : *sum;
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
