#include "roles/manager/retention_commands.h"

#include <fmt/core.h>

namespace talvik {

std::variant<std::vector<LedgerRecord>, std::string> translate_retention_command(
    const Command& command, const LedgerState& ledger) {
  using Records = std::vector<LedgerRecord>;
  const RunNumber run = command.run;
  if (command.kind == Command::kPruneBlocks) {
    BlockPrune prune = command.pruned_blocks;
    prune.run = run;
    if (run == 0 || run > ledger.run) return "the run has not started";
    if (run == ledger.run && (prune.block_count > ledger.luminosity.luminosity_block ||
                              prune.end_event > ledger.luminosity.end_event)) {
      return fmt::format("only {} luminosity blocks, with the events below {}, are closed",
                         ledger.luminosity.luminosity_block, ledger.luminosity.end_event);
    }
    return Records{prune};
  }
  if (run == 0 || run > ledger.run || (run == ledger.run && ledger.is_run_open())) {
    return "it is not a stopped run";
  }
  if (command.kind == Command::kPrune) return Records{RunPrune{run}};
  if (run <= ledger.last_retired_run) return Records{};
  if (run == ledger.run) return "it is the last run";
  if (run > ledger.last_retired_run + 1) {
    return fmt::format("run {} is not retired", ledger.last_retired_run + 1);
  }
  if (!intersects(ledger.pruned_runs, {run, run + uint64_t{1}})) return "it is not pruned";
  return Records{RunRetirement{run}};
}

RunCheckpoint create_run_checkpoint(LedgerState ledger) {
  ledger.recent_requests.clear();
  ledger.menus = {.revision = ledger.menus.revision};  // The entry's MenuRecord replaces the rest.
  return {ledger.run + 1, encode(ledger)};
}

}  // namespace talvik
