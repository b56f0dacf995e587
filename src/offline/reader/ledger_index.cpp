#include "offline/reader/ledger_index.h"

#include <fmt/core.h>

#include <algorithm>

namespace talvik {
namespace {

RunNumber get_run_number(const RunIndex& run) { return run.start.run; }

void count_outcomes(const BlockOutcome& outcome, LuminositySummary& summary) {
  const EventNumber first = std::max(outcome.first_event, summary.interval.first_event);
  const EventNumber end =
      std::min(outcome.first_event + outcome.event_count, summary.interval.end_event);
  if (first >= end) return;
  summary.rejected += end - first;
  for (const KeptEvent& kept : outcome.kept) {
    const EventNumber event = outcome.first_event + kept.index;
    if (event < first || event >= end) continue;
    --summary.rejected;
    ++((kept.flags & kEventIncomplete) != 0 ? summary.incomplete : summary.accepted);
  }
}

void apply_source_change(const SourceChange& change, std::vector<SourceOutage>& outages) {
  if (change.kind == SourceChange::kGap) {
    outages.push_back({change.source, change.kind, 0, change.event});
  } else if (change.kind == SourceChange::kDown || change.kind == SourceChange::kMask) {
    outages.push_back({change.source, change.kind, change.event});
  } else {
    const auto kind = change.kind == SourceChange::kUp ? SourceChange::kDown : SourceChange::kMask;
    for (SourceOutage& outage : outages) {
      if (outage.source == change.source && outage.kind == kind &&
          outage.end_event == SourceOutage::kOpenEnd) {
        outage.end_event = change.event;
      }
    }
  }
}

}  // namespace

LedgerEntry decode_entry(ByteView encoded_entry) {
  std::optional<LedgerEntry> entry = decode<LedgerEntry>(encoded_entry);
  if (!entry) {
    throw std::runtime_error(
        fmt::format("a ledger entry with size={} is malformed", encoded_entry.size()));
  }
  return std::move(*entry);
}

const RunIndex* LedgerIndex::find_run(RunNumber run) const {
  const auto found = std::ranges::find(runs, run, get_run_number);
  return found == runs.end() ? nullptr : &*found;
}

const RunIndex& LedgerIndex::get_run(RunNumber run) const {
  if (const RunIndex* found = find_run(run)) return *found;
  if (runs.empty()) throw InputError(fmt::format("run={} is unknown: the ledger has no run", run));
  throw InputError(fmt::format("run={} is unknown: the ledger has runs {} to {}", run,
                               runs.front().start.run, runs.back().start.run));
}

bool LedgerIndex::is_storage_down(uint16_t node) const {
  return std::ranges::count(down_storage_nodes, node) != 0;
}

void LedgerIndexBuilder::add_entry(const LedgerEntry& entry, LedgerPosition position) {
  index_.position = position;
  if (!index_.runs.empty()) index_.runs.back().end_sequence = index_.position.sequence;
  for (const LedgerRecord& record : entry.records) {
    if (std::holds_alternative<OperatorAction>(record)) continue;
    std::visit([this](const auto& alternative) { this->add_record(alternative); }, record);
  }
  // The action that starts a run may precede its RunStart in the entry.
  for (const LedgerRecord& record : entry.records) {
    if (const auto* action = std::get_if<OperatorAction>(&record)) add_record(*action);
  }
}

RunIndex* LedgerIndexBuilder::update_run(RunNumber run) {
  const auto found =
      std::ranges::find(index_.runs.rbegin(), index_.runs.rend(), run, get_run_number);
  if (found == index_.runs.rend()) return nullptr;
  found->last_sequence = index_.position.sequence;
  return &*found;
}

RunIndex* LedgerIndexBuilder::update_current_run(RunNumber run) {
  if (!index_.runs.empty() && index_.runs.back().start.run == run &&
      index_.runs.back().state != RunState::kStopped) {
    return update_run(run);
  }
  ++index_.misplaced_record_count;
  return nullptr;
}

void LedgerIndexBuilder::add_record(const BlockOutcome& outcome) {
  RunIndex* run = update_current_run(outcome.run);
  if (run == nullptr) return;
  LuminositySummary block{.interval = {.end_event = UINT64_MAX}};
  count_outcomes(outcome, block);
  run->counts.accepted += block.accepted;
  run->counts.rejected += block.rejected;
  run->counts.incomplete += block.incomplete;
  run->counts.reassigned += outcome.assignment_count > 1 ? outcome.event_count : 0;
  run->counts.payload_bytes += outcome.payload_bytes;
  unclosed_outcomes_.push_back({.first_event = outcome.first_event,
                                .event_count = outcome.event_count,
                                .kept = outcome.kept});
}

void LedgerIndexBuilder::add_record(const RejectedEvents& rejected) {
  for_each_outcome(rejected, [this](const BlockOutcome& outcome) { add_record(outcome); });
}

void LedgerIndexBuilder::add_record(const RunStart& start) {
  const uint64_t sequence = index_.position.sequence;
  if (!index_.runs.empty()) {
    RunIndex& previous = index_.runs.back();
    previous.end_sequence = std::max(sequence - 1, previous.last_sequence);
    if (start.run <= previous.start.run) ++index_.misplaced_record_count;
  }
  index_.runs.push_back({.start = start,
                         .start_sequence = sequence,
                         .end_sequence = sequence,
                         .last_sequence = sequence,
                         .outages = inherited_outages_});
  unclosed_outcomes_.clear();
}

void LedgerIndexBuilder::add_record(const RunStateChange& change) {
  if (RunIndex* run = update_current_run(change.run)) run->state = change.state;
}

void LedgerIndexBuilder::add_record(const LuminosityBlock& block) {
  RunIndex* run = update_current_run(block.run);
  if (run == nullptr) return;
  LuminositySummary& summary = run->luminosity_blocks.emplace_back();
  summary.interval = block.interval;
  for (const BlockOutcome& outcome : unclosed_outcomes_) count_outcomes(outcome, summary);
  std::erase_if(unclosed_outcomes_, [&](const BlockOutcome& outcome) {
    return outcome.first_event + outcome.event_count <= block.interval.end_event;
  });
}

void LedgerIndexBuilder::add_record(const SourceChange& change) {
  if (!index_.runs.empty() && index_.runs.back().state != RunState::kStopped) {
    apply_source_change(change, index_.runs.back().outages);
  }
  apply_source_change({.source = change.source, .kind = change.kind}, inherited_outages_);
  std::erase_if(inherited_outages_,
                [](const SourceOutage& outage) { return outage.end_event == 0; });
}

void LedgerIndexBuilder::add_record(const StorageChange& change) {
  std::erase(index_.down_storage_nodes, change.node);
  if (!change.up) index_.down_storage_nodes.push_back(change.node);
}

void LedgerIndexBuilder::add_record(const Relocation& relocation) {
  for (const BatchKey& key : relocation.batches) {
    if (RunIndex* run = update_run(key.run)) run->moves.push_back(create_move(relocation, key));
  }
}

void LedgerIndexBuilder::add_record(const RunPrune& prune) {
  if (RunIndex* run = update_run(prune.run)) {
    run->pruned = true;
    run->moves = {};
  }
}

void LedgerIndexBuilder::add_record(const OperatorAction& action) {
  const auto run = std::ranges::find(index_.runs, action.run, get_run_number);
  if (run != index_.runs.end()) run->actions.push_back(action);
}

void LedgerIndexBuilder::add_record(const TriggerRestart& restart) {
  if (RunIndex* run = update_current_run(restart.run)) run->trigger_restarts.push_back(restart);
}

BatchLocator::BatchLocator(const RunIndex& run) : moves_(run.moves) {
  std::ranges::stable_sort(moves_, {}, &BatchMove::first_event);
}

std::array<uint16_t, 2> BatchLocator::get_holders(const BlockOutcome& outcome) const {
  std::array<uint16_t, 2> holders = outcome.storage_nodes;
  auto move = std::ranges::lower_bound(moves_, outcome.first_event, {}, &BatchMove::first_event);
  for (; move != moves_.end() && move->first_event == outcome.first_event; ++move) {
    if (move->batch_id == outcome.batch_id) {
      std::ranges::replace(holders, move->old_node, move->new_node);
    }
  }
  return holders;
}

}  // namespace talvik
