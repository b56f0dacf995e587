#include "roles/manager/scheduler.h"

#include "base/log.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

constexpr size_t kMaxOutcomeBytesPerEntry = 256 << 10;
// An attempt that the filter does not list after this time was lost.
constexpr Duration kUnlistedTimeout = 1s;
// A live filter's first attempt is hedged after this multiple of the usual time. A further attempt
// gets this multiple again for each holder.
constexpr int kDeadlineFactor = 4;
constexpr Duration kMinDeadline = 150ms;
// At most this share of the blocks is hedged, so that hedging cannot feed an overload.
constexpr size_t kHedgeShareDivisor = 4;
constexpr size_t kMinHedgeLimit = 4;
// After a stall, thousands of blocks are due. Sending them in one call would delay the next write
// to the log, and could cost the manager its epoch.
constexpr int kMaxAssignmentsPerCall = 64;
// All events of a gap are stored. Assigned at once, they would fill the storage queues and hold
// every filter, so they go out in small blocks, a few at a time (journal/failure-costs.md).
constexpr uint64_t kGapBlockBytes = 8'000'000;
constexpr uint64_t kGapBytesPerStorageNode = 12'000'000;

// The size that cuts `event_count` events into the fewest equal blocks of at most `max_size`.
uint32_t get_even_size(uint64_t event_count, uint32_t max_size) {
  const uint64_t block_count = round_up(event_count, max_size) / max_size;
  return static_cast<uint32_t>(round_up(event_count, block_count) / block_count);
}

}  // namespace

Scheduler::Scheduler(const Config& config, Transport& transport, const LedgerState& ledger,
                     const SourceMonitor& sources, uint64_t epoch)
    : config_(config),
      transport_(transport),
      ledger_(ledger),
      sources_(sources),
      epoch_(epoch),
      filters_(config),
      next_event_(ledger.decided_below) {
  for (const uint16_t filter : ledger.draining_filters) filters_.set_draining(filter, true);
}

void Scheduler::handle_status(uint16_t filter, FilterStatus status, Time now) {
  if (status.run != ledger_.run) status.blocks.clear();
  const FilterPool::Filter& state = filters_.get_filter(filter);
  for (const FilterPool::Attempt& attempt : std::vector(state.attempts)) {
    if (now - attempt.time > kUnlistedTimeout &&
        std::ranges::count(status.blocks, attempt.first_event, &EventRange::first) == 0) {
      remove_holder(*blocks_.find(attempt.first_event), filter, false);
    }
  }
  for (const EventRange events : state.connected ? std::vector<EventRange>() : status.blocks) {
    const auto block = find_or_adopt_block(events);
    if (block == blocks_.end() || block->second.reported) {
      transport_.send({Role::kFilter, filter}, Cancellation{epoch_, ledger_.run, events});
    } else if (std::ranges::count(block->second.holders, filter) == 0) {
      block->second.holders.push_back(filter);
      block->second.may_speculate = false;  // The previous manager may have done so.
      filters_.add_attempt(filter, {events.first, events.count, now});
      waiting_blocks_.erase(events.first);
    }
  }
  filters_.handle_status(filter, std::move(status), now);
}

void Scheduler::handle_report(uint16_t filter, OutcomeReport report, Time now) {
  filters_.handle_report(filter, report, now);
  BlockOutcome& outcome = report.outcome;
  const auto block = find_or_adopt_block({outcome.first_event, outcome.event_count});
  if (block == blocks_.end() || block->second.reported) return;
  block->second.reported = true;
  waiting_blocks_.erase(block->first);
  remove_holder(*block, filter, false);
  cancel_attempts(*block);
  outcome.filter = filter;
  outcome.assignment_count = block->second.assignment_count;
  reports_.push_back(std::move(report));
}

void Scheduler::handle_return(uint16_t filter, const BlockReturn& block_return) {
  const auto block = blocks_.find(block_return.events.first);
  if (block == blocks_.end() || block->second.event_count != block_return.events.count ||
      block->second.reported) {
    return;
  }
  remove_holder(*block, filter, true);
  if (block_return.reason == BlockReturn::kOversized && block->second.event_count > 1) {
    split_block(*block);
  }
}

void Scheduler::handle_disconnect(uint16_t filter, Time now) {
  filters_.handle_disconnect(filter);
  for (const auto& attempt : std::vector(filters_.get_filter(filter).attempts)) {
    auto& block = *blocks_.find(attempt.first_event);
    remove_holder(block, filter, true);
    if (block.second.holders.empty()) block.second.failure_time = now;
  }
}

void Scheduler::handle_commit(const LedgerEntry& entry) {
  for (const LedgerRecord& record : entry.records) {
    if (const auto* outcome = std::get_if<BlockOutcome>(&record)) {
      blocks_.erase(outcome->first_event);
      filters_.add_decided_events(outcome->filter, outcome->event_count);
    } else if (const auto* change = std::get_if<FilterChange>(&record)) {
      filters_.set_draining(change->filter, change->draining);
    } else if (std::holds_alternative<RunStart>(record)) {
      drop_blocks_after(0);
      next_event_ = ledger_.decided_below;
      available_times_.clear();
    } else if (!ledger_.is_run_open()) {
      drop_blocks_after(0);
    }
  }
  for (const LedgerRecord& record : entry.records) {
    const auto* change = std::get_if<SourceChange>(&record);
    if (change != nullptr && change->kind >= SourceChange::kMask) drop_blocks_after(change->event);
  }
}

Time Scheduler::assign_blocks(const SourceMonitor::Progress& progress, bool has_backlog, Time now) {
  cut_gap_blocks(progress);
  assign_waiting_blocks(progress.mean_event_bytes, now);
  if (available_times_.empty() || progress.available_below > available_times_.back().first) {
    available_times_.emplace_back(progress.available_below, now);
  }
  for (int index = 0; index < kMaxAssignmentsPerCall; ++index) {
    const EventInterval unassigned = find_unassigned(next_event_);
    next_event_ = unassigned.first;
    while (available_times_.size() > 1 && available_times_.front().first <= next_event_) {
      available_times_.pop_front();
    }
    if (progress.available_below <= next_event_) return kNever;
    if (now < filters_.get_assignment_time()) return filters_.get_assignment_time();
    const std::optional<uint16_t> filter =
        filters_.choose_filter({}, filters_.get_max_load(has_backlog), now);
    if (!filter) return kNever;

    uint32_t size = filters_.get_block_size(*filter, progress.mean_event_bytes, has_backlog);
    if (config_.manager.flush_timeout == 0s) {
      size = get_even_size(progress.available_below - next_event_, size);
    }
    const EventNumber end = std::min(unassigned.end, next_event_ + size);
    const Time flush_time = available_times_.front().second + config_.manager.flush_timeout;
    if (progress.available_below < end && now < flush_time) return flush_time;
    const auto count = static_cast<uint32_t>(std::min(end, progress.available_below) - next_event_);
    assign_block(*blocks_.emplace(next_event_, Block{count}).first, *filter,
                 progress.mean_event_bytes, now);
  }
  return now;
}

void Scheduler::find_stalled_blocks(bool is_storage_congested, Time now) {
  hedged_block_count_ = 0;
  for (auto& block : blocks_) {
    const std::vector<uint16_t>& holders = block.second.holders;
    if (holders.empty()) continue;
    if (std::ranges::all_of(holders, [&](uint16_t id) {
          return is_stalled(block, id, is_storage_congested, now);
        })) {
      waiting_blocks_.insert(block.first);
      const FilterPool::Filter& holder = filters_.get_filter(holders.back());
      if (holder.suspect) block.second.failure_time = holder.heard_time;
    } else {
      block.second.failure_time.reset();
      waiting_blocks_.erase(block.first);
      hedged_block_count_ += holders.size() > 1 ? 1 : 0;
    }
  }
}

void Scheduler::collect_outcomes(std::vector<LedgerRecord>& records) {
  for (size_t size = 0; !reports_.empty() && size < kMaxOutcomeBytesPerEntry;
       reports_.pop_front()) {
    if (collect_gaps(reports_.front(), records)) return;  // The outcome follows in the next entry.
    BlockOutcome& outcome = reports_.front().outcome;
    if (is_committable(reports_.front())) {
      size += estimate_encoded_size(outcome);
      records.emplace_back(std::move(outcome));
    } else {
      blocks_.at(outcome.first_event).reported = false;
      waiting_blocks_.insert(outcome.first_event);
    }
  }
}

std::optional<uint16_t> Scheduler::find_oldest_holder() const {
  for (const auto& [first_event, block] : blocks_) {
    if (!block.holders.empty()) return block.holders.back();
  }
  return std::nullopt;
}

// Returns the block of exactly `events`. Creates it if the events are undecided and in no block,
// which happens when a previous manager assigned them.
Scheduler::BlockMap::iterator Scheduler::find_or_adopt_block(EventRange events) {
  if (const auto block = blocks_.find(events.first); block != blocks_.end()) {
    return block->second.event_count == events.count ? block : blocks_.end();
  }
  const EventInterval unassigned = find_unassigned(events.first);
  if (!events.is_valid() || !ledger_.is_run_open() || unassigned.first != events.first ||
      unassigned.end < events.get_end()) {
    return blocks_.end();
  }
  return blocks_.emplace(events.first, Block{events.count, 1}).first;
}

// Returns the first interval from `event` on that is undecided, in no block, and masked uniformly.
EventInterval Scheduler::find_unassigned(EventNumber event) const {
  while (true) {
    const EventInterval undecided = ledger_.find_undecided(event);
    const auto next = blocks_.upper_bound(undecided.first);
    event =
        next == blocks_.begin() ? 0 : std::prev(next)->first + std::prev(next)->second.event_count;
    if (event <= undecided.first) {
      return {undecided.first, std::min({undecided.end, ledger_.find_mask_boundary(undecided.first),
                                         next == blocks_.end() ? UINT64_MAX : next->first})};
    }
  }
}

void Scheduler::cut_gap_blocks(const SourceMonitor::Progress& progress) {
  gap_end_ = progress.gap_end;
  if (progress.mean_event_bytes == 0) return;
  gap_block_size_ =
      std::clamp<uint64_t>(kGapBlockBytes / progress.mean_event_bytes, 1, kMaxBlockEvents);
  const EventNumber gap_end = std::min(gap_end_, progress.available_below);
  if (next_event_ >= gap_end) return;
  for (EventInterval events = find_unassigned(next_event_); events.first < gap_end;
       events = find_unassigned(next_event_)) {
    next_event_ = std::min({events.end, gap_end, events.first + gap_block_size_});
    const auto count = static_cast<uint32_t>(next_event_ - events.first);
    blocks_.emplace(events.first, Block{.event_count = count, .is_in_gap = true});
    waiting_blocks_.insert(events.first);
  }
}

uint64_t Scheduler::count_assigned_gap_events() const {
  uint64_t count = 0;
  for (const auto& [first_event, block] : blocks_) {
    if (block.is_in_gap && !block.holders.empty()) count += block.event_count;
  }
  return count;
}

void Scheduler::assign_waiting_blocks(uint64_t event_bytes, Time now) {
  if (waiting_blocks_.empty()) return;
  const uint64_t gap_byte_limit = kGapBytesPerStorageNode * config_.cluster.storage_nodes;
  uint64_t gap_bytes = count_assigned_gap_events() * event_bytes;
  const size_t hedge_limit = std::max(kMinHedgeLimit, blocks_.size() / kHedgeShareDivisor);
  for (auto waiting = waiting_blocks_.begin(); waiting != waiting_blocks_.end();) {
    auto& block = *blocks_.find(*waiting++);
    const bool is_oldest = block.first == blocks_.begin()->first;
    const bool is_hedge = !block.second.holders.empty();
    if (is_hedge && !is_oldest && hedged_block_count_ >= hedge_limit) continue;
    const bool is_paced = block.second.is_in_gap && !is_hedge;
    if (is_paced && !is_oldest && gap_bytes >= gap_byte_limit) continue;

    // A holder that is alive may only be as slow as the rest of an overloaded farm.
    const bool has_live_holder = std::ranges::any_of(
        block.second.holders, [this](uint16_t id) { return !filters_.get_filter(id).suspect; });
    using enum FilterPool::Load;
    const FilterPool::Load max_load = has_live_holder ? kIdle : is_oldest ? kFull : kWithCredit;
    std::vector<uint16_t> avoided = block.second.holders;
    std::ranges::copy(block.second.failed_filters, std::back_inserter(avoided));
    std::optional<uint16_t> filter = filters_.choose_filter(avoided, max_load, now);
    if (!filter) filter = filters_.choose_filter(block.second.holders, max_load, now);
    if (!filter && !is_hedge) return;
    if (!filter) continue;
    hedged_block_count_ += is_hedge ? 1 : 0;
    hedge_count_ += is_hedge ? 1 : 0;
    gap_bytes += is_paced ? block.second.event_count * event_bytes : 0;
    waiting_blocks_.erase(block.first);
    assign_block(block, *filter, event_bytes, now);
  }
}

void Scheduler::assign_block(BlockMap::value_type& block, uint16_t filter, uint64_t event_bytes,
                             Time now) {
  const EventRange events{block.first, block.second.event_count};
  if (const auto failure_time = std::exchange(block.second.failure_time, std::nullopt)) {
    spdlog::info("reassigned first_event={} event_count={} delay_ms={:.1f}", events.first,
                 events.count, 1e3 * to_seconds(now - *failure_time));
  }
  // A holder that is only slow will retry an event on which the selection fails.
  const bool is_speculative = std::ranges::any_of(block.second.holders, [this](uint16_t id) {
    return !filters_.get_filter(id).suspect && !filters_.get_filter(id).status.blocked_on;
  });
  if (is_speculative || block.second.holders.empty()) block.second.may_speculate = !is_speculative;
  block.second.holders.push_back(filter);
  if (block.second.assignment_count < UINT16_MAX) ++block.second.assignment_count;
  filters_.add_attempt(filter, {events.first, events.count, now});
  transport_.send({Role::kFilter, filter},
                  Assignment{epoch_, ledger_.run, events, event_bytes * events.count,
                             ledger_.get_masked_sources(events.first), ledger_.decided_below,
                             ledger_.reservation.incarnation, is_speculative});
}

void Scheduler::remove_holder(BlockMap::value_type& block, uint16_t filter, bool has_failed) {
  Block& state = block.second;
  if (std::erase(state.holders, filter) == 0) return;
  filters_.remove_attempt(filter, block.first);
  if (has_failed && std::ranges::count(state.failed_filters, filter) == 0) {
    state.failed_filters.push_back(filter);
  }
  if (state.holders.empty() && !state.reported) waiting_blocks_.insert(block.first);
}

void Scheduler::cancel_attempts(BlockMap::value_type& block) {
  for (const uint16_t filter : std::vector(block.second.holders)) {
    transport_.send({Role::kFilter, filter},
                    Cancellation{epoch_, ledger_.run, {block.first, block.second.event_count}});
    remove_holder(block, filter, false);
  }
}

// Halves the block, or cuts it into gap blocks if it was assigned before the gap was known.
void Scheduler::split_block(BlockMap::value_type& block) {
  cancel_attempts(block);
  const EventRange events{block.first, block.second.event_count};
  for (EventNumber first = events.first; first < events.get_end();) {
    Block& part = blocks_[first];
    part.assignment_count = block.second.assignment_count;
    part.is_in_gap = first < gap_end_;
    part.event_count = std::min<EventNumber>((events.count + 1) / 2, events.get_end() - first);
    if (part.is_in_gap) part.event_count = std::min(part.event_count, gap_block_size_);
    waiting_blocks_.insert(first);
    first += part.event_count;
  }
}

// Forgets the blocks that reach beyond `event`, so that they are cut again under the new masks.
void Scheduler::drop_blocks_after(EventNumber event) {
  while (!blocks_.empty()) {
    auto& block = *blocks_.rbegin();
    const EventNumber first_event = block.first;
    if (first_event + block.second.event_count <= event) break;
    cancel_attempts(block);
    std::erase_if(reports_,
                  [&](const auto& report) { return report.outcome.first_event == first_event; });
    waiting_blocks_.erase(first_event);
    next_event_ = std::min(next_event_, first_event);
    blocks_.erase(first_event);
  }
}

bool Scheduler::is_stalled(const BlockMap::value_type& block, uint16_t filter,
                           bool is_storage_congested, Time now) {
  const FilterPool::Filter& state = filters_.get_filter(filter);
  const Duration timeout = config_.manager.hedge_timeout;
  if (now - state.heard_time > std::max(timeout, filters_.get_mean_attempt_time() / 2)) {
    if (!state.suspect) filters_.mark_suspect(filter);
    return true;
  }
  const Duration age =
      now - std::ranges::find(state.attempts, block.first, &FilterPool::Attempt::first_event)->time;
  const std::optional<NodeId> peer = state.status.blocked_on;
  // A second attempt would only put two more copies into the same queues.
  if (is_storage_congested && (!peer || peer->role == Role::kStorage)) return false;
  if (peer) {
    // No other filter would do better with a readout that the manager cannot hear either.
    return age > timeout && (peer->role != Role::kReadout || sources_.is_audible(peer->index, now));
  }
  if (!block.second.may_speculate) return false;
  const Duration deadline =
      std::max(kMinDeadline, kDeadlineFactor * filters_.get_mean_attempt_time());
  const int64_t holder_count = std::ssize(block.second.holders);
  return age > deadline * (block.second.assignment_count == 1 ? 1 : kDeadlineFactor * holder_count);
}

// Returns true if the ledger lacks any of the gaps of `report`.
bool Scheduler::collect_gaps(const OutcomeReport& report,
                             std::vector<LedgerRecord>& records) const {
  const size_t initial_count = records.size();
  for (const SourceChange& gap : report.gaps) {
    if (gap.source < ledger_.gap_ends.size() && gap.event > ledger_.gap_ends[gap.source]) {
      records.emplace_back(SourceChange{ledger_.run, gap.source, SourceChange::kGap, gap.event});
    }
  }
  return records.size() > initial_count;
}

bool Scheduler::is_committable(const OutcomeReport& report) const {
  // A trigger that has lost its record may have given these numbers to other events.
  if (report.trigger_incarnation != ledger_.reservation.incarnation) return false;
  const BlockOutcome& outcome = report.outcome;
  for (size_t copy = 0; !outcome.kept.empty() && copy < outcome.storage_nodes.size(); ++copy) {
    const StorageState node = ledger_.get_storage(outcome.storage_nodes[copy]);
    if (!node.up || node.incarnation != report.storage_incarnations[copy]) return false;
  }
  std::vector<SourceId> masked_sources;
  for (const MissingRange& missing : outcome.missing) {
    // The source has returned, so a further attempt may find its fragments.
    if (missing.reason == MissingReason::kDown && !ledger_.is_down(missing.source)) return false;
    if (missing.reason == MissingReason::kMasked) masked_sources.push_back(missing.source);
  }
  return masked_sources == ledger_.get_masked_sources(outcome.first_event);
}

}  // namespace talvik
