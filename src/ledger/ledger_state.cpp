#include "ledger/ledger_state.h"

#include <algorithm>
#include <utility>

#include "base/disk_id.h"
#include "ledger/recorded_fraction.h"
#include "ledger/released_checkpoint.h"
#include "ledger/restoration.h"

namespace talvik {
namespace {

// Later checkpoints differ only in Since fields.
constexpr uint16_t kLastConvertedVersion = 5;
// Exceeds the length of the command queue, in which a repetition may wait behind other commands.
constexpr size_t kRecentRequestCount = 2048;
// Every readout gets the release state. Beyond the minimum, it has an exception only if that
// releases an interval of this length.
constexpr uint64_t kMinReleasedEventCount = 32;
constexpr size_t kMinReleaseExceptions = 16;
// Adds at most 32 KiB to a checkpoint.
constexpr size_t kMaxMissingIntervalCount = 2048;

/// Returns the first event to which a mask or unmask command applies, the id of a restart, or 0
/// for another `record`.
EventNumber find_affected_event(const LedgerRecord& record, const std::vector<SourceMask>& masks) {
  if (const auto* restart = std::get_if<NodeRestart>(&record)) return restart->id;
  if (const auto* change = std::get_if<SourceChange>(&record)) return change->event;
  const auto* failure = std::get_if<SourceFailure>(&record);
  const auto mask = std::find_if(masks.rbegin(), masks.rend(), [&](const SourceMask& other) {
    return failure != nullptr && other.source == failure->source;
  });
  return mask != masks.rend() ? mask->events.first : 0;
}

/// The mask of a source that has left the cluster file ends with the start of the next run.
void remove_failures_without_mask(LedgerState& state) {
  std::erase_if(state.source_failures, [&](const SourceFailure& failure) {
    return failure.response != SourceFailure::kHold &&
           !state.is_masked(failure.source, SourceMask::kOpen - 1);
  });
}

/// Before version 5, only the trigger's progress shows when a pause or a stop was committed.
void estimate_state_changes(LedgerState& state) {
  state.state_changes.clear();
  if (state.state != RunState::kPaused && state.state != RunState::kDraining) return;
  state.state_changes.push_back({0, state.state, state.pending_blocks.open.interval.end_time});
}

uint64_t compute_next_token(const TriggerState& trigger, int64_t unix_time_ns) {
  return std::max<uint64_t>(trigger.fencing_token + 1, std::max<int64_t>(unix_time_ns, 0));
}

}  // namespace

bool is_automatic_mask(const LedgerEntry& entry, const LedgerRecord& record) {
  const auto* failure =
      &record != &entry.records.back() ? std::get_if<SourceFailure>(&record + 1) : nullptr;
  return failure != nullptr && failure->response == SourceFailure::kMask &&
         std::holds_alternative<SourceChange>(record);
}

Bytes encode_checkpoint(const LedgerState& state) { return encode(state); }

std::optional<LedgerState> decode_checkpoint(ByteView checkpoint) {
  uint16_t version = 0;
  if (!Decoder(checkpoint).read(version) || !is_known_ledger_version(version)) return std::nullopt;
  if (version > kLastConvertedVersion) {
    std::optional<LedgerState> state = decode<LedgerState>(checkpoint);
    if (state) state->version = std::max(version, kLedgerVersion);
    return state;
  }
  std::optional<LedgerState> state = decode_released_checkpoint(checkpoint, version);
  if (state && version < 5) {
    remove_failures_without_mask(*state);
    estimate_state_changes(*state);
  }
  return state;
}

void LedgerState::apply_entry(const LedgerEntry& entry, LedgerPosition next_position) {
  position = next_position;
  version = std::max(version, entry.version);
  for (const LedgerRecord& record : entry.records) {
    std::visit([this](const auto& alternative) { this->apply(alternative); }, record);
    // The record that carries out a command follows its OperatorAction.
    if (&record != entry.records.data() && std::holds_alternative<OperatorAction>(*(&record - 1)))
      recent_requests.back().event = find_affected_event(record, masks);
    // A command may end masks before its own change, and restore an automatic one after it.
    if (const auto* change = std::get_if<SourceChange>(&record);
        change != nullptr && change->kind >= SourceChange::kMask &&
        std::holds_alternative<OperatorAction>(entry.records.front()) &&
        !is_automatic_mask(entry, record)) {
      recent_requests.back().event = change->event;
    }
    // The hardware may have seen the tokens of lost commits.
    if (const auto* action = std::get_if<OperatorAction>(&record);
        action != nullptr && action->command == kRestorationCommand && entry.version >= 5) {
      trigger.fencing_token = compute_next_token(trigger, action->unix_time_ns);
    }
    if (entry.version < 6) convert_released_menu_record(*this, record);
  }
  add_decided(list_decided_intervals(entry.records, run));
  std::erase_if(masks, [this](const SourceMask& mask) {
    return mask.events.end <= std::max(decided_below, mask.events.first);
  });
  menus.merge_changes(decided_below);
  if (entry.version < 5) estimate_state_changes(*this);
}

EventNumber LedgerState::get_decided_end() const {
  return decided_above.empty() ? decided_below : decided_above.back().end;
}

EventInterval LedgerState::find_undecided(EventNumber event) const {
  event = std::max(event, decided_below);
  auto next = std::ranges::upper_bound(decided_above, event, {}, &EventInterval::end);
  if (next != decided_above.end() && next->first <= event) event = (next++)->end;
  return {event, next == decided_above.end() ? UINT64_MAX : next->first};
}

uint64_t LedgerState::count_undecided_below(EventNumber end_event) const {
  uint64_t count = EventInterval{decided_below, end_event}.count_events();
  for (const EventInterval decided : decided_above)
    count -= EventInterval{decided.first, std::min(decided.end, end_event)}.count_events();
  return count;
}

EventNumber LedgerState::skip_undecided_events(uint64_t count) const {
  EventNumber event = decided_below;
  for (const EventInterval decided : decided_above) {
    if (count < decided.first - event) break;
    count -= decided.first - event;
    event = decided.end;
  }
  return event + std::min(count, UINT64_MAX - event);
}

ReleaseState LedgerState::get_release_state() const {
  const size_t long_count = std::ranges::count_if(decided_above, [](EventInterval decided) {
    return decided.count_events() >= kMinReleasedEventCount;
  });
  // As ReleaseState::limit_gaps, but without a copy of the many thousand short intervals.
  std::vector<EventInterval> longest(
      std::clamp(long_count, kMinReleaseExceptions, ReleaseState::kMaxGapCount));
  const auto is_longer = [](EventInterval left, EventInterval right) {
    return std::pair(left.end - left.first, right.first) >
           std::pair(right.end - right.first, left.first);
  };
  longest.erase(std::ranges::partial_sort_copy(decided_above, longest, is_longer).out,
                longest.end());
  std::ranges::sort(longest, {}, &EventInterval::first);
  return create_release_state(decided_below, longest);
}

ReleaseState LedgerState::get_latest_release_state() const {
  const size_t count = std::min(decided_above.size(), ReleaseState::kMaxGapCount);
  return create_release_state(decided_below, std::span(decided_above).last(count));
}

bool LedgerState::is_down(SourceId source) const {
  return std::ranges::binary_search(down_sources, source);
}

bool LedgerState::is_masked(SourceId source, EventNumber event) const {
  return std::ranges::any_of(masks, [&](const SourceMask& mask) {
    return mask.source == source && mask.events.first <= event && event < mask.events.end;
  });
}

std::vector<SourceId> LedgerState::get_masked_sources(EventNumber event) const {
  std::vector<SourceId> sources;
  for (const SourceMask& mask : masks) {
    if (mask.events.first <= event && event < mask.events.end) sources.push_back(mask.source);
  }
  std::ranges::sort(sources);
  sources.erase(std::unique(sources.begin(), sources.end()), sources.end());
  return sources;
}

// The ends of one source's masks do not decrease in `masks`, so one pass joins them.
EventNumber LedgerState::find_mask_end(SourceId source, EventNumber event) const {
  for (const SourceMask& mask : masks) {
    if (mask.source == source && mask.events.first <= event)
      event = std::max(event, mask.events.end);
  }
  return event;
}

EventNumber LedgerState::find_mask_boundary(EventNumber event) const {
  EventNumber boundary = UINT64_MAX;
  for (const SourceMask& mask : masks) {
    for (const EventNumber edge : {mask.events.first, mask.events.end}) {
      if (edge > event) boundary = std::min(boundary, edge);
    }
  }
  return boundary;
}

SourceFailure LedgerState::get_source_failure(SourceId source) const {
  const auto failure = std::ranges::find(source_failures, source, &SourceFailure::source);
  return failure != source_failures.end() ? *failure : SourceFailure{run, source};
}

StorageState LedgerState::get_storage(uint16_t node) const {
  return node < storage.size() ? storage[node] : StorageState{};
}

void LedgerState::apply(const BlockOutcome& outcome) {
  counts.add_outcome(outcome);
  missing_events.value.add_outcome(outcome, kMaxMissingIntervalCount);
  masked_rejected_count += count_masked_rejections(outcome);
  transfer_backlog.open_bytes += estimate_kept_bytes(outcome);
}

void LedgerState::apply(const KeptEvents& kept) {
  for_each_outcome(kept, [this](const BlockOutcome& outcome) { apply(outcome); });
}

void LedgerState::apply(const RejectedEvents& rejected) {
  for (const RejectedRange& range : rejected.unpack_ranges()) {
    const uint64_t event_count = range.events.end - range.events.first;
    counts.rejected += event_count;
    if (!rejected.masked_sources.empty()) masked_rejected_count += event_count;
    counts.reassigned += range.assignment_count > 1 ? event_count : 0;
  }
  counts.payload_bytes += rejected.payload_bytes;
}

void LedgerState::add_decided(std::span<const EventInterval> intervals) {
  add_intervals(decided_above, intervals);
  auto next = decided_above.begin();
  for (; next != decided_above.end() && next->first <= decided_below; ++next)
    decided_below = std::max(decided_below, next->end);
  decided_above.erase(decided_above.begin(), next);
}

void LedgerState::apply(const RunStart& start) {
  run = start.run;
  state = RunState::kRunning;
  first_event = decided_below = start.first_event;
  source_count = start.source_count;
  run_duration = start.duration;
  decided_above.clear();
  counts = {};
  masked_rejected_count = 0;
  missing_events = {};
  filter_changes.clear();
  luminosity = {.first_event = first_event, .end_event = first_event};
  pending_blocks = {.open = {run, luminosity}};
  reservation = {run, 0, first_event, first_event};
  const uint64_t token = compute_next_token(trigger, start.unix_time_ns);
  trigger = {.run_id = token, .fencing_token = token, .counter_origin = first_event};
  gap_ends.assign(source_count, first_event);
  std::erase_if(down_sources, [this](SourceId source) { return source >= source_count; });
  std::erase_if(masks, [this](const SourceMask& mask) {
    return mask.events.end != SourceMask::kOpen || mask.source >= source_count;
  });
  for (SourceMask& mask : masks) {
    mask.events.first = first_event;
    if (mask.scheduled_end != SourceMask::kOpen) mask.scheduled_end = first_event;
  }
  remove_failures_without_mask(*this);
}

void LedgerState::apply(const RunStateChange& change) {
  state = change.state;
  if (state != RunState::kStopped) return state_changes.push_back({position.sequence, state});
  state_changes.clear();
  run_stop_sequence = position.sequence;
  std::erase_if(source_failures,
                [](auto failure) { return failure.response == SourceFailure::kHold; });
}

void LedgerState::apply(const StateChangeTime& time) {
  for (CommittedStateChange& change : state_changes) {
    if (change.sequence == time.sequence) change.run_time = time.run_time;
  }
}

void LedgerState::apply(const StateChangeAge& age) {
  if (!state_changes.empty() && state_changes.back().sequence == position.sequence)
    state_changes.back().start_age = age.start_age;
}

void LedgerState::apply(const TriggerProgress& progress) {
  pending_blocks.add_progress(progress);
  const auto resume =
      std::find_if(state_changes.rbegin(), state_changes.rend(), [&](const auto& change) {
        return change.state == RunState::kRunning && change.run_time &&
               *change.run_time <= progress.interval.end_time;
      });
  state_changes.erase(state_changes.begin(), resume.base());
}

void LedgerState::apply(const TriggerReservation& next) {
  if (next.incarnation != reservation.incarnation) ++trigger.fencing_token;
  reservation = next;
}

void LedgerState::apply(const TriggerRestart& restart) {
  trigger.lost_record_end = std::max(trigger.lost_record_end, restart.known_end);
}

void LedgerState::apply(const Resync& resync) {
  trigger.is_resync_requested = !resync.counter_origin;
  if (!resync.counter_origin) return;
  trigger.counter_origin = *resync.counter_origin;
  ++trigger.resync_count;
  std::erase_if(source_failures, std::mem_fn(&SourceFailure::is_held_until_resync));
}

void LedgerState::apply(const LuminosityBlock& block) {
  transfer_backlog.add_block(
      run, luminosity.luminosity_block,
      static_cast<int64_t>(trigger.run_id + block.interval.end_time.count()));
  std::erase_if(conditions, [this](const ConditionsRecord& record) {
    return record.luminosity_block < luminosity.luminosity_block;
  });
  luminosity.extend(block.interval);
  pending_blocks.release_below(++luminosity.luminosity_block);
  // Before version 4, a block has no TriggerProgress.
  if (pending_blocks.open.interval.luminosity_block < luminosity.luminosity_block) {
    pending_blocks.open = {run, luminosity.start_next(false)};
  }
}

void LedgerState::apply(const SourceChange& change) {
  if (change.kind >= SourceChange::kMask) apply(SourceFailure{run, change.source});
  switch (change.kind) {
    case SourceChange::kDown:
      down_sources.insert(std::ranges::lower_bound(down_sources, change.source), change.source);
      break;
    case SourceChange::kUp:
      std::erase(down_sources, change.source);
      break;
    case SourceChange::kGap:
      if (change.source < gap_ends.size()) gap_ends[change.source] = change.event;
      break;
    case SourceChange::kMask:
      masks.push_back({change.source, {change.event, SourceMask::kOpen}});
      break;
    case SourceChange::kUnmask:
    case SourceChange::kScheduledUnmask:
      for (SourceMask& mask : masks) {
        if (mask.source != change.source) continue;
        mask.scheduled_end = std::min(mask.scheduled_end, change.event);
        if (change.kind == SourceChange::kUnmask)
          mask.events.end = std::min(mask.events.end, change.event);
      }
  }
}

void LedgerState::apply(const SourceFailure& failure) {
  std::erase_if(source_failures, [&](auto other) { return other.source == failure.source; });
  const auto next =
      std::ranges::lower_bound(source_failures, failure.source, {}, &SourceFailure::source);
  if (failure.response != SourceFailure::kNone || failure.cause == SourceFailure::kSilent)
    source_failures.insert(next, failure);
}

void LedgerState::apply(const StorageChange& change) {
  storage.resize(std::max<size_t>(storage.size(), change.node + 1));
  storage[change.node] = {change.up, true, change.incarnation};
  storage_change_sequence = position.sequence;
  std::erase(retired_storage_nodes, change.node);
}

void LedgerState::apply(const Relocation& relocation) {
  if (relocation.kept_node >= storage.size()) return;
  storage[relocation.kept_node].relocation_sequence = position.sequence;
}

void LedgerState::apply(const RunPrune& prune) {
  add_intervals(pruned_runs, std::array{EventInterval{prune.run, prune.run + uint64_t{1}}});
  std::erase_if(block_prunes,
                [&](const LuminosityBlockPrune& blocks) { return blocks.run == prune.run; });
  transfer_backlog.remove_blocks(prune.run);
}

void LedgerState::apply(const LuminosityBlockPrune& prune) {
  add_block_prune(block_prunes, prune);
  transfer_backlog.remove_blocks(prune.run, prune.block_count);
}

uint64_t LedgerState::get_disk_id(NodeId node) const {
  const auto disk =
      std::ranges::find(node_disks.rbegin(), node_disks.rend(), node, &NodeDisk::node);
  return disk == node_disks.rend() ? 0 : disk->disk_id;
}

bool LedgerState::is_replaced_disk(const NodeDisk& disk) const {
  const uint64_t current_id = get_disk_id(disk.node);
  return std::ranges::any_of(node_disks, [&](const NodeDisk& earlier) {
    return earlier.node == disk.node && is_replaced_id(disk.disk_id, current_id, earlier.disk_id);
  });
}

void LedgerState::apply(const DestinationRecord& record) {
  destinations.apply(record);
  if (record.followed_runs == EventInterval{}) return;
  if (transfer_backlog.followed_runs.count_events() > 0)
    add_intervals(earlier_followed_runs, std::array{transfer_backlog.followed_runs});
  transfer_backlog.followed_runs = record.followed_runs;
}

void LedgerState::apply(const TransferProgress& progress) {
  transfer_backlog.remove_blocks(progress.run, progress.block_count);
}

void LedgerState::apply(const MenuRecord& record) {
  menus.apply(record);
  if (record.run == 0) return;
  pending_prescales.reset();
  conditions.clear();
}

void LedgerState::apply(const PrescaleChange& change) {
  menus.apply(change);
  const auto pending = std::exchange(pending_prescales, std::nullopt);
  // Before version 6, the change was in the entry of its command.
  const auto request =
      std::find_if(recent_requests.rbegin(), recent_requests.rend(),
                   [&](auto next) { return !pending || next.request_id == pending->request_id; });
  if (request != recent_requests.rend()) request->event = change.luminosity_block;
}

void LedgerState::apply(const ConditionsRecord& record) {
  const auto get_block = &ConditionsRecord::luminosity_block;
  const auto first = std::ranges::lower_bound(conditions, record.luminosity_block, {}, get_block);
  const auto end = std::ranges::upper_bound(conditions, record.luminosity_block, {}, get_block);
  if (first == end || (end - first == 1 && first->version != record.version))
    conditions.insert(end, record);
}

void LedgerState::apply(const PrescaleDelay& delay) {
  menus.run_menu.delay_last_change(delay.luminosity_block);
  if (!recent_requests.empty()) recent_requests.back().event = delay.luminosity_block;
}

void LedgerState::apply(const MenuGeneration& record) {
  latest_menu_generation = record.generation;
  if (record.run != 0) run_menu_generation = record.generation;
}

void LedgerState::apply(const FilterChange& change) {
  std::erase(draining_filters, change.filter);
  if (change.draining) draining_filters.push_back(change.filter);
  std::erase_if(filter_changes, [&](const auto& other) { return other.filter == change.filter; });
  filter_changes.push_back({position.sequence, change.filter});
}

void LedgerState::apply(const OperatorAction& action) {
  if (recent_requests.size() >= kRecentRequestCount) recent_requests.erase(recent_requests.begin());
  recent_requests.push_back({action.request_id, action.run});
}

}  // namespace talvik
