#include "roles/manager/storage/retention_commands.h"

#include <fmt/core.h>

namespace talvik {
namespace {

using Records = std::vector<LedgerRecord>;
using Translation = std::variant<Records, std::string>;

bool is_pruned(const LedgerState& ledger, RunNumber run) {
  return intersects(ledger.pruned_runs, {run, run + uint64_t{1}});
}

Translation translate_destination(const Command& command, const LedgerState& ledger) {
  for (const std::string& path : command.destination.paths) {
    const DestinationTable::Destination* known = ledger.destinations.find_by_path(path);
    if (known != nullptr && known->id != command.destination.id && !command.force) {
      return fmt::format("{} is the destination {}; check that it is mounted", path,
                         format_destination_id(known->id));
    }
  }
  return Records{command.destination};
}

void append_loss(Records& records, const Command& command) {
  if (!command.lost_blocks.empty())
    records.emplace_back(EventLoss{command.run, create_block_set(command.lost_blocks)});
}

Records translate_transfer_report(const Command& command) {
  Records records{TransferProgress{command.run, command.pruned_blocks.block_count}};
  if (!command.recovered_blocks.empty())
    records.emplace_back(EventRecovery{command.run, create_block_set(command.recovered_blocks)});
  append_loss(records, command);
  return records;
}

Translation translate_block_prune(const Command& command) {
  const RecordedLuminosityBlocks& recorded = command.recorded_blocks;
  LuminosityBlockPrune prune = command.pruned_blocks;
  if (prune.block_count > recorded.block_count) {
    return fmt::format("only {} luminosity blocks are closed", recorded.block_count);
  }
  if (prune.end_event > recorded.end_event) {
    return fmt::format("end_event={} is beyond its first {} luminosity blocks, which end at {}",
                       prune.end_event, prune.block_count, recorded.end_event);
  }
  prune.run = command.run;
  prune.end_event = std::min(prune.end_event, recorded.prunable_end);
  for (const uint64_t block : command.lost_blocks) {
    if (block >= prune.block_count) {
      return fmt::format("lost_blocks has {}, which is not below block_count={}", block,
                         prune.block_count);
    }
  }
  return Records{prune};
}

Translation translate_deletion(const Command& command, const LedgerState& ledger) {
  const RunNumber run = command.run;
  if (command.kind == Command::kPruneBlocks) return translate_block_prune(command);
  if (run == ledger.run && ledger.is_run_open()) return "it is not a stopped run";
  if (command.kind == Command::kPrune) return Records{RunPrune{run}};
  if (run <= ledger.last_retired_run) return Records{};
  if (run == ledger.run) return "it is the last run";
  if (run > ledger.last_retired_run + 1) {
    return fmt::format("run {} is not retired", ledger.last_retired_run + 1);
  }
  if (is_pruned(ledger, run)) return Records{RunRetirement{run}};
  // A checkpoint before version 3 does not list the pruned runs.
  const RecordedLuminosityBlocks& recorded = command.recorded_blocks;
  if (!command.receipt || recorded.pruned_count < recorded.block_count) return "it is not pruned";
  return Records{RunPrune{run}, RunRetirement{run}};
}

/// Returns why `receipt` does not justify `command`, or an empty string.
std::string find_receipt_defect(const DeletionReceipt& receipt, const Command& command,
                                const LedgerState& ledger) {
  const RecordedLuminosityBlocks& recorded = command.recorded_blocks;
  if (receipt.run_id != recorded.run_id) {
    return fmt::format("has run_id={}; expected {}", receipt.run_id, recorded.run_id);
  }
  if (receipt.destinations.empty()) return "names no destination";
  for (const DestinationId id : receipt.destinations) {
    if (ledger.destinations.find_by_id(id) != nullptr) continue;
    return fmt::format("names the destination {}, which is not in the ledger",
                       format_destination_id(id));
  }
  // The archive may lack the latest prunes, and `ledger` those of an earlier release.
  const uint32_t pruned_count =
      is_pruned(ledger, command.run)
          ? recorded.block_count
          : std::max(recorded.pruned_count,
                     get_block_prune(ledger.block_prunes, command.run).block_count);
  const uint32_t end_block = command.kind == Command::kPruneBlocks
                                 ? command.pruned_blocks.block_count
                                 : recorded.block_count;
  if (receipt.first_block > pruned_count || receipt.end_block != end_block) {
    return fmt::format("has first_block={} end_block={}; expected {} and {}", receipt.first_block,
                       receipt.end_block, pruned_count, end_block);
  }
  if (receipt.event_count == recorded.event_count) return {};
  return fmt::format("has event_count={}, but those luminosity blocks have {} kept events",
                     receipt.event_count, recorded.event_count);
}

}  // namespace

Translation translate_retention_command(const Command& command, const LedgerState& ledger) {
  if (command.kind == Command::kAddDestination) return translate_destination(command, ledger);
  if (command.run == 0 || command.run > ledger.run) return "the run has not started";
  if (command.kind == Command::kRecordTransfer) return translate_transfer_report(command);
  Translation translation = translate_deletion(command, ledger);
  auto* records = std::get_if<Records>(&translation);
  if (records == nullptr || records->empty()) return translation;
  if (command.receipt) {
    const std::string defect = find_receipt_defect(*command.receipt, command, ledger);
    if (!defect.empty()) return "the receipt " + defect;
    records->emplace_back(*command.receipt);
  } else if (!command.force) {
    return "it has no receipt of a verified copy. Use `talvik transfer --prune`, or set force to "
           "delete the only copies";
  }
  append_loss(*records, command);  // After the receipt, which revokes the earlier losses.
  return translation;
}

TransferReport create_transfer_report(const LedgerState& ledger) {
  const TransferBacklog& backlog = ledger.transfer_backlog;
  const auto is_followed = [&](RunNumber run) {
    return backlog.is_followed(run) ||
           intersects(ledger.earlier_followed_runs, {run, run + uint64_t{1}});
  };
  // A run that no transfer follows must not hide the backlog of one that has a follower.
  const bool has_followed_span =
      std::ranges::any_of(backlog.spans, is_followed, &TransferBacklog::Span::run);
  TransferReport report{.is_followed = is_followed(std::max<RunNumber>(ledger.run, 1)),
                        .spans = backlog.spans};
  for (const TransferBacklog::Span& span : backlog.spans) {
    if (has_followed_span ? !is_followed(span.run) : span.run < backlog.followed_runs.first)
      continue;
    if (report.run == 0) {
      report.run = span.run;
      report.is_followed = has_followed_span;
      report.start_unix_time = Duration(span.unix_time_ns);
    }
    report.backlog_bytes += span.size_bytes;
  }
  return report;
}

RunCheckpoint create_run_checkpoint(LedgerState ledger) {
  ledger.menus = {.revision = ledger.menus.revision};  // The entry's MenuRecord replaces the rest.
  return {ledger.run + 1, encode_checkpoint(ledger)};
}

}  // namespace talvik
