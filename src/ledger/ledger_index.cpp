#include "ledger/ledger_index.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "format/time_accounting.h"
#include "ledger/ledger_state.h"
#include "ledger/recorded_fraction.h"

namespace talvik {
namespace {

RunNumber get_run_number(const RunIndex& run) { return run.start.run; }

uint64_t count_common_events(EventInterval events, const TriggerInterval& block) {
  const EventNumber first = std::max(events.first, block.first_event);
  return std::max(std::min(events.end, block.end_event), first) - first;
}

/// Counts the events of `intervals` in `block`, and erases the intervals that end in it or before.
uint64_t close_intervals(std::vector<EventInterval>& intervals, const TriggerInterval& block) {
  uint64_t count = 0;
  std::erase_if(intervals, [&](EventInterval events) {
    count += count_common_events(events, block);
    return events.end <= block.end_event;
  });
  return count;
}

/// For a block without a TriggerProgress. Before ledger version 4, a trigger that had lost its
/// record put the lost events in the earliest possible block, and counted their time as dead.
Uncertainty estimate_uncertainty(const RunIndex& run, const TriggerInterval& block) {
  Uncertainty uncertainty;
  for (const TriggerRestart& loss : run.trigger_restarts) {
    if (loss.is_record_lost && loss.recorded_end <= block.end_event &&
        block.first_event <= loss.possible_end) {
      uncertainty.live_time = sum_dead_times(block.dead_times);
      uncertainty.event_count += loss.possible_end - loss.recorded_end;
    }
  }
  return uncertainty;
}

std::vector<MissingCount> list_missing_counts(const std::map<SourceId, uint64_t>& event_counts) {
  std::vector<MissingCount> counts;
  for (const auto& [source, event_count] : event_counts) {
    if (event_count > 0) counts.push_back({source, event_count});
  }
  return counts;
}

/// For a run summary of version 1, whose sources all answered every trigger.
std::vector<MissingCount> count_masked_events(const RunIndex& run, const TriggerInterval& block) {
  std::map<SourceId, uint64_t> event_counts;
  for (const SourceOutage& outage : run.outages) {
    if (outage.kind != SourceChange::kMask) continue;
    event_counts[outage.source] +=
        count_common_events({outage.first_event, outage.end_event}, block);
  }
  return list_missing_counts(event_counts);
}

/// Returns the types whose dead time in `totals` exceeds that in `previous`, with the difference.
std::vector<TypeDeadTime> subtract_dead_times(std::vector<TypeDeadTime> totals,
                                              const std::vector<TypeDeadTime>& previous) {
  for (TypeDeadTime& total : totals) {
    const auto found = std::ranges::find(previous, total.type, &TypeDeadTime::type);
    if (found != previous.end()) total.duration -= found->duration;
  }
  std::erase_if(totals, [](const TypeDeadTime& total) { return total.duration <= 0ns; });
  return totals;
}

void apply_source_change(const SourceChange& change, std::vector<SourceOutage>& outages) {
  if (change.kind == SourceChange::kGap) {
    outages.push_back({change.source, change.kind, 0, change.event});
  } else if (change.kind == SourceChange::kDown || change.kind == SourceChange::kMask) {
    outages.push_back({change.source, change.kind, change.event});
  } else if (change.kind != SourceChange::kScheduledUnmask) {
    const auto kind = change.kind == SourceChange::kUp ? SourceChange::kDown : SourceChange::kMask;
    for (SourceOutage& outage : outages) {
      if (outage.source != change.source || outage.kind != kind) continue;
      if (kind == SourceChange::kMask) {
        // An unmask also moves an end that was scheduled, and empties a mask that has not begun.
        outage.end_event = std::min(outage.end_event, std::max(outage.first_event, change.event));
      } else if (outage.end_event == SourceOutage::kOpenEnd) {
        outage.end_event = change.event;
      }
    }
  }
}

/// Leaves the InitialOutages of the closed blocks as they are, because their files may be written.
void apply_source_change(const SourceChange& change, RunIndex& run) {
  const size_t block_count = run.luminosity_blocks.size();
  std::vector<InitialOutages>& replaced = run.trigger_details.replaced_outages;
  if (change.event > run.start.first_event ||
      block_count == (replaced.empty() ? 0 : replaced.back().block_count)) {
    return apply_source_change(change, run.outages);
  }
  InitialOutages previous = run.get_initial_outages(block_count);
  apply_source_change(change, run.outages);
  if (encode(previous) != encode(run.get_initial_outages(block_count)))
    replaced.push_back(std::move(previous));
}

}  // namespace

InitialOutages RunIndex::get_initial_outages(size_t index) const {
  for (const InitialOutages& replaced : trigger_details.replaced_outages) {
    if (index < replaced.block_count) return replaced;
  }
  std::set<SourceId> masked_sources;
  std::set<SourceId> down_sources;
  for (const SourceOutage& outage : outages) {
    if (start.first_event < outage.first_event) continue;
    if (start.first_event >= outage.end_event && !lacks_replaced_outages) continue;
    if (outage.kind == SourceChange::kMask) masked_sources.insert(outage.source);
    if (outage.kind == SourceChange::kDown) down_sources.insert(outage.source);
  }
  if (!lacks_replaced_outages) {
    for (const SourceId source : masked_sources) down_sources.erase(source);
  }
  return {static_cast<uint32_t>(luminosity_blocks.size()),
          {masked_sources.begin(), masked_sources.end()},
          {down_sources.begin(), down_sources.end()}};
}

void RunIndex::erase_removed_source_outages() {
  std::erase_if(outages,
                [this](const SourceOutage& outage) { return outage.source >= start.source_count; });
}

bool RunIndex::needs_replaced_outages() const {
  const auto is_initial = [this](const SourceOutage& outage) {
    return outage.kind != SourceChange::kGap && outage.first_event <= start.first_event;
  };
  return !luminosity_blocks.empty() &&
         luminosity_blocks.front().interval.end_event <= start.first_event &&
         std::ranges::any_of(outages, is_initial);
}

LedgerEntry decode_entry(ByteView encoded_entry) {
  std::optional<LedgerEntry> entry = decode<LedgerEntry>(encoded_entry);
  if (!entry) {
    throw std::runtime_error(
        fmt::format("a ledger entry with size={} is malformed", encoded_entry.size()));
  }
  return std::move(*entry);
}

LuminosityBlockVetoes TriggerDetails::get_block_vetoes(uint32_t luminosity_block) const {
  const auto found = std::ranges::lower_bound(block_vetoes, luminosity_block, {},
                                              &LuminosityBlockVetoes::luminosity_block);
  const bool is_found = found != block_vetoes.end() && found->luminosity_block == luminosity_block;
  return is_found ? *found : LuminosityBlockVetoes{luminosity_block};
}

TriggerInterval RunIndex::sum_intervals() const {
  const std::vector<TriggerProgress> pending = pending_blocks.list_blocks();
  const CounterCorrections& latest = pending_blocks.open.corrections;
  TriggerInterval totals =
      pending.empty()
          ? create_start_interval(trigger_details.start_delay, trigger_details.start_paused_time)
          : create_start_interval(latest.start_delay, latest.start_paused_time);
  for (const LuminositySummary& block : luminosity_blocks) totals.extend(block.interval);
  for (const TriggerProgress& block : pending) totals.extend(block.interval);
  return totals;
}

LuminosityBlockQuality RunIndex::get_block_quality(size_t index) const {
  if (index < block_qualities.size()) return block_qualities[index];
  const TriggerInterval& block = luminosity_blocks.at(index).interval;
  return {0, estimate_uncertainty(*this, block), count_masked_events(*this, block)};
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

void LedgerIndexBuilder::add_entry(const LedgerEntry& entry, LedgerPosition position) {
  index_.position = position;
  has_first_entry_ |= position.sequence == 1;
  bool prunes_blocks = false;
  bool has_receipt = false;
  bool has_progress = false;
  for (const LedgerRecord& record : entry.records) {
    if (const auto* checkpoint = std::get_if<RunCheckpoint>(&record)) inherit_outages(*checkpoint);
    prunes_blocks |= std::holds_alternative<LuminosityBlockPrune>(record);
    has_receipt |= std::holds_alternative<DeletionReceipt>(record);
    has_progress |= std::holds_alternative<TransferProgress>(record);
  }
  if (!index_.runs.empty()) index_.runs.back().end_sequence = index_.position.sequence;
  for (const LedgerRecord& record : entry.records) {
    if (std::holds_alternative<OperatorAction>(record)) continue;
    std::visit([this](const auto& alternative) { this->add_record(alternative); }, record);
  }
  // A deletion replaces the action that has announced it.
  if (const auto* action =
          entry.records.empty() ? nullptr : std::get_if<OperatorAction>(entry.records.data())) {
    RunIndex* run = find_history(action->run);
    if (run != nullptr && !run->actions.empty() &&
        run->actions.back().command == kPreparationPrefix + action->command) {
      run->actions.pop_back();
      run->action_positions.pop_back();
    }
  }
  // A transfer's action for each luminosity block would hide the operators'. Before version 4, a
  // transfer had no receipt.
  if (has_progress || (prunes_blocks && (has_receipt || entry.version < 4))) return;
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
  if (has_first_entry_ || !index_.runs.empty()) ++index_.misplaced_record_count;
  return nullptr;
}

void LedgerIndexBuilder::add_record(const BlockOutcome& outcome) {
  RunIndex* run = update_current_run(outcome.run);
  if (run == nullptr) return;
  run->counts.add_outcome(outcome);
  run->masked_rejected_count += count_masked_rejections(outcome);
  for (const KeptEvent& kept : outcome.kept) {
    if (kept.index >= outcome.event_count) continue;
    const EventNumber event = outcome.first_event + kept.index;
    const bool is_incomplete = (kept.flags & kEventIncomplete) != 0;
    auto& whole_events = is_incomplete ? unclosed_incomplete_ : unclosed_accepted_;
    (kept.is_reduced() ? unclosed_reduced_ : whole_events).push_back({event, event + 1});
    if ((kept.flags & kEventSelectionError) != 0) unclosed_errors_.push_back({event, event + 1});
  }
  unclosed_events_.push_back(outcome.get_events());
  std::vector<SourceId> masked_sources;
  for (const MissingRange& range : outcome.missing) {
    if (range.reason == MissingReason::kMasked) {
      masked_sources.push_back(range.source);
      continue;
    }
    const EventNumber first = outcome.first_event + range.first_index;
    unclosed_missing_[range.source].push_back({first, first + range.count});
  }
  if (!masked_sources.empty()) unclosed_masked_[masked_sources].push_back(outcome.get_events());
}

void LedgerIndexBuilder::add_record(const KeptEvents& kept) {
  for_each_outcome(kept, [this](const BlockOutcome& outcome) { add_record(outcome); });
}

void LedgerIndexBuilder::add_record(const RejectedEvents& rejected) {
  RunIndex* run = update_current_run(rejected.run);
  if (run == nullptr) return;
  for (const RejectedRange& range : rejected.unpack_ranges()) {
    const uint64_t event_count = range.events.end - range.events.first;
    run->counts.rejected += event_count;
    if (!rejected.masked_sources.empty()) {
      run->masked_rejected_count += event_count;
      unclosed_masked_[rejected.masked_sources].push_back(range.events);
    }
    run->counts.reassigned += range.assignment_count > 1 ? event_count : 0;
    unclosed_events_.push_back(range.events);
  }
  run->counts.payload_bytes += rejected.payload_bytes;
}

void LedgerIndexBuilder::inherit_outages(const RunCheckpoint& checkpoint) {
  const std::optional<LedgerState> state = decode_checkpoint(checkpoint.state);
  if (!state) {
    ++index_.misplaced_record_count;
    return;
  }
  inherited_outages_.clear();
  for (const SourceId source : state->down_sources) {
    inherited_outages_.push_back({source, SourceChange::kDown});
  }
  for (const SourceMask& mask : state->masks) {
    if (mask.events.end != SourceMask::kOpen) continue;
    inherited_outages_.push_back({mask.source, SourceChange::kMask});
  }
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
  index_.runs.back().erase_removed_source_outages();
  inherited_outages_ = index_.runs.back().outages;
  unclosed_events_.clear();
  unclosed_accepted_.clear();
  unclosed_incomplete_.clear();
  unclosed_reduced_.clear();
  unclosed_errors_.clear();
  unclosed_uncertainties_.clear();
  paused_vetoed_count_ = 0;
  unclosed_path_counts_.clear();
  unclosed_unknown_type_counts_.clear();
  unclosed_conditions_.clear();
  unclosed_missing_.clear();
  unclosed_masked_.clear();
  if (start.run != 1) return;
  index_.runs.back().actions = initial_index_.actions;
  index_.runs.back().notices = initial_index_.notices;
  index_.runs.back().action_positions = initial_index_.action_positions;
}

void LedgerIndexBuilder::add_record(const RunStateChange& change) {
  if (RunIndex* run = update_current_run(change.run)) run->state = change.state;
}

void LedgerIndexBuilder::add_record(const LuminosityBlock& block) {
  RunIndex* run = update_current_run(block.run);
  if (run == nullptr) return;
  LuminositySummary& summary = run->luminosity_blocks.emplace_back();
  summary.interval = block.interval;
  run->pending_blocks.release_below(block.interval.luminosity_block + 1);
  summary.path_counts = pack_path_counts(unclosed_path_counts_[block.interval.luminosity_block]);
  unclosed_path_counts_.erase(block.interval.luminosity_block);
  summary.accepted = close_intervals(unclosed_accepted_, block.interval);
  summary.incomplete = close_intervals(unclosed_incomplete_, block.interval);
  summary.reduced = close_intervals(unclosed_reduced_, block.interval);
  summary.rejected =
      close_intervals(unclosed_events_, block.interval) - summary.accepted - summary.incomplete;
  for (auto& [source, intervals] : unclosed_missing_) {
    const uint64_t event_count = close_intervals(intervals, block.interval);
    if (event_count > 0) summary.missing_sources.push_back({source, event_count});
  }
  const auto recorded = unclosed_uncertainties_.extract(block.interval.luminosity_block);
  run->block_qualities.push_back(
      {close_intervals(unclosed_errors_, block.interval),
       recorded ? recorded.mapped() : estimate_uncertainty(*run, block.interval),
       close_masked_events(block.interval), !recorded.empty(),
       std::move(unclosed_conditions_[block.interval.luminosity_block])});
  unclosed_conditions_.erase(block.interval.luminosity_block);
  if (const auto count = unclosed_unknown_type_counts_.extract(block.interval.luminosity_block))
    run->block_qualities.back().uncertainty.event_count += count.mapped();
}

std::vector<MissingCount> LedgerIndexBuilder::close_masked_events(const TriggerInterval& block) {
  std::map<SourceId, uint64_t> event_counts;
  for (auto& [sources, intervals] : unclosed_masked_) {
    const uint64_t event_count = close_intervals(intervals, block);
    for (const SourceId source : sources) event_counts[source] += event_count;
  }
  std::erase_if(unclosed_masked_, [](const auto& entry) { return entry.second.empty(); });
  return list_missing_counts(event_counts);
}

void LedgerIndexBuilder::add_record(const TriggerProgress& progress) {
  RunIndex* run = update_current_run(progress.run);
  if (run == nullptr) return;
  const uint32_t block = progress.interval.luminosity_block;
  unclosed_uncertainties_[block] = progress.uncertainty;
  run->pending_blocks.add_progress(progress);
  TriggerDetails& details = run->trigger_details;
  // Blocks have progress in order, which bounds `block` in any valid ledger.
  if (progress.checksum != 0 &&
      block < run->luminosity_blocks.size() + unclosed_uncertainties_.size()) {
    details.checksums.resize(std::max<size_t>(details.checksums.size(), block + 1));
    details.checksums[block] = progress.checksum;
  }
  // A closed block is repeated after a loss of its file, and its corrections count only once.
  if (!progress.ends_luminosity_block || block < unclosed_uncertainties_.rbegin()->first ||
      (!details.block_vetoes.empty() && details.block_vetoes.back().luminosity_block >= block)) {
    return;
  }
  details.start_delay = progress.corrections.start_delay;
  details.uncounted_time = progress.corrections.uncounted_time;
  details.start_paused_time = progress.corrections.start_paused_time;
  const uint64_t total = std::max(progress.corrections.paused_vetoed_count, paused_vetoed_count_);
  const LuminosityBlockVetoes vetoes{
      block, total - std::exchange(paused_vetoed_count_, total), progress.uncertainty.vetoed_count,
      subtract_dead_times(progress.corrections.type_dead_times, details.type_dead_times)};
  details.type_dead_times = progress.corrections.type_dead_times;
  if (!vetoes.is_empty()) details.block_vetoes.push_back(vetoes);
}

void LedgerIndexBuilder::add_record(const MenuRecord& record) {
  if (record.run == 0) return;
  if (RunIndex* run = update_current_run(record.run)) run->menus = {record.menu};
}

void LedgerIndexBuilder::add_record(const PrescaleChange& change) {
  if (RunIndex* run = update_current_run(change.run)) run->menus.changes.push_back(change);
}

void LedgerIndexBuilder::add_record(const PrescaleDelay& delay) {
  if (RunIndex* run = update_current_run(delay.run))
    run->menus.delay_last_change(delay.luminosity_block);
}

void LedgerIndexBuilder::add_record(const PrescaleStart& start) {
  if (RunIndex* run = update_current_run(start.run)) run->menus.start_change(start.first_event);
}

void LedgerIndexBuilder::add_record(const PathCounts& record) {
  if (update_current_run(record.run) == nullptr) return;
  add_path_counts(unclosed_path_counts_[record.luminosity_block], record.packed_counts);
}

void LedgerIndexBuilder::add_record(const UnknownTypeCount& record) {
  if (update_current_run(record.run) == nullptr) return;
  unclosed_unknown_type_counts_[record.luminosity_block] += record.event_count;
}

void LedgerIndexBuilder::add_record(const ConditionsRecord& record) {
  if (update_current_run(record.run) == nullptr) return;
  std::vector<std::string>& versions = unclosed_conditions_[record.luminosity_block];
  if (std::ranges::count(versions, record.version) == 0) versions.push_back(record.version);
}

void LedgerIndexBuilder::add_record(const SourceChange& change) {
  if (!index_.runs.empty() && index_.runs.back().state != RunState::kStopped) {
    apply_source_change(change, index_.runs.back());
  }
  apply_source_change({.source = change.source, .kind = change.kind}, inherited_outages_);
  std::erase_if(inherited_outages_,
                [](const SourceOutage& outage) { return outage.end_event == 0; });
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

RunIndex* LedgerIndexBuilder::find_history(RunNumber run) {
  if (run == 0) return &initial_index_;
  const auto found = std::ranges::find(index_.runs, run, get_run_number);
  return found == index_.runs.end() ? nullptr : &*found;
}

void LedgerIndexBuilder::add_record(const OperatorAction& action) {
  RunIndex* run = find_history(action.run);
  if (run == nullptr) return;
  run->actions.push_back(action);
  run->action_positions.push_back(run->notices.size());
}

void LedgerIndexBuilder::add_record(const Notice& notice) {
  if (RunIndex* run = find_history(notice.run)) run->notices.push_back(notice);
}

void LedgerIndexBuilder::add_record(const TriggerRestart& restart) {
  RunIndex* run = update_current_run(restart.run);
  // A restarted trigger declares all losses in its uncommitted record, also those declared before.
  const auto is_repeated = [&](const TriggerRestart& earlier) {
    return earlier.is_record_lost && earlier.recorded_end <= restart.recorded_end &&
           restart.recorded_end < restart.known_end && restart.possible_end <= earlier.known_end;
  };
  if (run != nullptr && std::ranges::none_of(run->trigger_restarts, is_repeated)) {
    run->trigger_restarts.push_back(restart);
  }
}

BatchLocator::BatchLocator(const RunIndex& run) : moves_(run.moves) {
  std::ranges::stable_sort(moves_, {}, &BatchMove::first_event);
}

std::array<uint16_t, 2> BatchLocator::get_holders(const BlockOutcome& outcome) const {
  std::array<uint16_t, 2> holders = outcome.storage_nodes;
  auto move = std::ranges::lower_bound(moves_, outcome.get_batch_events().first, {},
                                       &BatchMove::first_event);
  for (; move != moves_.end() && move->first_event == outcome.get_batch_events().first; ++move) {
    if (move->batch_id == outcome.batch_id) {
      std::ranges::replace(holders, move->old_node, move->new_node);
    }
  }
  return holders;
}

}  // namespace talvik
