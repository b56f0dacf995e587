#include "roles/storage/repair/reconciler.h"

#include <algorithm>

namespace talvik::storage {
namespace {

/// The wait before a file with batches that could not be fetched or relocated is checked again.
constexpr Duration kBacklogInterval = 1s;
/// The shortest time between checks for the backlog, which bounds their cost when a long outage
/// of other nodes leaves every file with one.
constexpr Duration kCheckInterval = 20ms;
/// While a loss is reported, a check repairs for only this long, so that the loss is probed again.
constexpr Duration kRepairSlice = 3s;
/// Bounds the size of a StorageStatus.
constexpr size_t kMaxListedLosses = 256;

/// Keeps each loss of `previous` in `current` if the batches without an answer, `unknown`, can
/// account for its decrease.
void keep_unrefuted_losses(const LostEventTable& previous, const LostEventTable& unknown,
                           LostEventTable& current) {
  const auto count_batches = [](const LostEventTable& table, const auto& key) {
    return table.contains(key) ? table.at(key).batch_count : 0;
  };
  for (const auto& [key, loss] : previous) {
    const uint64_t lost_count = count_batches(current, key);
    if (lost_count < loss.batch_count &&
        loss.batch_count <= lost_count + count_batches(unknown, key))
      current[key] = loss;
  }
}

}  // namespace

uint64_t Reconciler::get_reconciled_sequence() const {
  uint64_t sequence = recovery_finished_ ? sweep_sequence_.value_or(UINT64_MAX) : 0;
  if (check_ && check_->limits_sequence) {
    sequence = std::min(sequence, check_->file_index * kLedgerFileEntries);
  }
  for (const auto& [file_index, backlog] : backlogs_) {
    if (backlog.unchecked || backlog.missing_count > 0 || backlog.surplus_count > 0) {
      return std::min(sequence, file_index * kLedgerFileEntries);
    }
  }
  return sequence;
}

uint64_t Reconciler::get_checked_sequence() const {
  const LedgerSummary& ledger = context_.get_pruning_ledger();
  const bool is_unchecked =
      !recovery_finished_ || sweep_sequence_ || (check_ && check_->was_unchecked) ||
      std::ranges::any_of(backlogs_, [](const auto& pair) { return pair.second.unchecked; });
  // The outcomes of other nodes are in the archive alone.
  const bool lacks_outcomes = context_.unarchived_ledger && has_two_down_nodes(ledger);
  return is_unchecked || lacks_outcomes ? 0 : ledger.position.sequence;
}

uint64_t Reconciler::get_missing_count() const {
  uint64_t count = 0;
  for (const auto& [file_index, backlog] : backlogs_) count += backlog.missing_count;
  return std::max<uint64_t>(count, parts_.fetcher.get_missing_count());
}

uint64_t Reconciler::get_single_copy_count() const {
  uint64_t count = 0;
  for (const auto& [file_index, backlog] : backlogs_) count += backlog.single_copy_count;
  return std::max(count, check_ ? check_->result.single_copy_count : 0);
}

uint64_t Reconciler::get_unavailable_count() const {
  uint64_t count = 0;
  for (const auto& [file_index, backlog] : backlogs_) count += backlog.unavailable_count;
  return count;
}

std::vector<LostEvents> Reconciler::list_lost_events() const {
  LostEventTable table;
  for (const auto& [file_index, backlog] : backlogs_) {
    for (const auto& [key, events] : backlog.lost_events) add_lost_events(table, events);
  }
  std::vector<LostEvents> list;
  for (const auto& [key, events] : table) {
    if (list.size() < kMaxListedLosses) list.push_back(events);
  }
  return list;
}

void Reconciler::keep_unarchived_entry(const LedgerEntry& entry) {
  LedgerEntry kept{.previous = entry.previous};
  std::ranges::copy_if(entry.records, std::back_inserter(kept.records), [&](const auto& record) {
    bool is_needed =
        std::holds_alternative<Relocation>(record) || std::holds_alternative<RawBatch>(record);
    for_each_batch(record, [&](const BlockOutcome& outcome) {
      is_needed |= std::ranges::count(outcome.storage_nodes, context_.index) > 0;
    });
    return is_needed;
  });
  if (kept.records.empty()) return;
  unarchived_entries_.push_back(std::make_shared<const LedgerEntry>(std::move(kept)));
}

void Reconciler::handle_entry(const LedgerEntry& entry) {
  const uint64_t archived_sequence = context_.ledger.position.sequence;
  while (!unarchived_entries_.empty() &&
         unarchived_entries_.front()->previous.sequence < archived_sequence) {
    unarchived_entries_.pop_front();
  }
  const uint64_t sequence = entry.previous.sequence + 1;
  for (const LedgerRecord& record : entry.records) {
    const auto* block = std::get_if<LuminosityBlock>(&record);
    if (block != nullptr && sequence <= archived_sequence) parts_.staging.close_block(*block);
  }
  if (sequence <= handled_sequence_) return;
  handled_sequence_ = sequence;
  if (sequence > archived_sequence) keep_unarchived_entry(entry);
  const LedgerSummary& ledger = context_.get_pruning_ledger();
  Placements placements;
  add_placements(entry, context_.index, placements);
  for (const auto& [key, placement] : placements) {
    if (check_) check_->superseded.insert(key);
    if (!placement.other_holder || !parts_.staging.place_batch(key, sequence) ||
        context_.must_replace(*placement.other_holder)) {
      schedule_check(get_ledger_file_index(sequence));
    }
  }
  for (const LedgerRecord& record : entry.records) {
    // The node may return with its copies, and the check that shows it ends only with the repair.
    const auto* change = std::get_if<StorageChange>(&record);
    if (change == nullptr || !change->up) continue;
    parts_.fetcher.discard_lost_events(change->node);
    for (auto& [file_index, backlog] : backlogs_)
      erase_lost_events(backlog.lost_events, change->node);
  }
  if (ledger.storage_change_sequence == sequence && started_ &&
      (!backlogs_.empty() || !skipped_files_.empty() ||
       std::ranges::any_of(ledger.storage_nodes, &StorageNodeSummary::down))) {
    start_sweep(sequence - 1);
  }
}

void Reconciler::start_pass() {
  sweep_end_ = get_ledger_file_index(context_.get_pruning_ledger().position.sequence) + 1;
  finder_ = std::make_shared<SegmentFinder>();  // Its listings lack the files that were restored.
}

void Reconciler::start_sweep(uint64_t reconciled_sequence) {
  if (!started_) return;
  start_pass();
  sweep_sequence_ = std::min(reconciled_sequence, sweep_sequence_.value_or(UINT64_MAX));
}

void Reconciler::schedule_check(uint64_t file_index) {
  if (!started_) return;  // The first sweep covers the file.
  backlogs_[file_index].unchecked = true;
  backlogs_[file_index].due_time = backlog_time_ = Time{};
}

void Reconciler::start_check(uint64_t file_index, bool limits_sequence) {
  const auto backlog = backlogs_.find(file_index);
  const bool was_unchecked =
      backlog != backlogs_.end() && std::exchange(backlog->second.unchecked, false);
  check_ = Check{.file_index = file_index,
                 .limits_sequence = limits_sequence || was_unchecked,
                 .was_unchecked = was_unchecked,
                 .is_probe = backlog != backlogs_.end() && backlog->second.needs_probe};
  KnownLedger ledger{context_.get_pruning_ledger(),
                     context_.ledger.position.sequence,
                     {unarchived_entries_.begin(), unarchived_entries_.end()}};
  submit_job(
      parts_.maintenance_queue,
      [ledger = std::move(ledger), file_index, node = context_.index, finder = finder_](
          FileSystem& disk) { return take_inventory(disk, ledger, file_index, node, *finder); },
      [this](std::optional<Inventory>& inventory, Time now) {
        check_->job_running = false;
        check_->repair_end = now + kRepairSlice;
        if (inventory && inventory->damaged_ledger_file) {
          parts_.archive.repair_file(*inventory->damaged_ledger_file);
          // Nothing can be checked, and the later runs must not wait for it.
          if (parts_.archive.is_lost(*inventory->damaged_ledger_file)) {
            skipped_files_.insert(*inventory->damaged_ledger_file);
            if (!recovery_finished_)
              parts_.staging.protect_unplaced_batches(*inventory->damaged_ledger_file + 1);
            return;
          }
        }
        if (!inventory || inventory->damaged_ledger_file) {
          check_->result.unchecked = true;
          return;
        }
        parts_.archive.confirm_file(check_->file_index);
        if (!sweep_sequence_ && !check_->limits_sequence) {
          next_scrub_time_ =
              std::max(next_scrub_time_,
                       now + get_transfer_time(inventory->read_bytes, context_.config.scrub_rate));
        }
        if (inventory->are_earlier_files_pruned && sweep_sequence_ &&
            sweep_end_ == check_->file_index) {
          sweep_end_ = 0;  // The scrub still verifies those files.
        }
        apply_inventory(*inventory);
      });
}

void Reconciler::apply_inventory(Inventory& inventory) {
  check_->result.unavailable_count = inventory.unavailable_count;
  check_->result.unchecked |= inventory.is_incomplete;
  removed_batches_ |= inventory.has_changed_files;
  std::map<uint16_t, std::vector<BatchKey>> single_copies;  // By the holder to replace.
  for (const auto& [key, placement] : inventory.placements) {
    if (check_->superseded.contains(key) || context_.get_pruning_ledger().is_pruned(key)) continue;
    const bool published = inventory.published.contains(key);
    if (!placement.other_holder) {
      if (!parts_.staging.place_batch(key, placement.sequence) && !published) continue;
      parts_.fetcher.add_batch(key, placement, /*is_probe=*/true);
      check_->limits_sequence = true;
    } else if (!parts_.staging.place_batch(key, placement.sequence) && !published) {
      if (!recovery_finished_) parts_.staging.protect_missing_batch(key);
      parts_.fetcher.add_batch(key, placement, check_->is_probe);
      check_->limits_sequence = true;
      // The fetched copy may be the only one; the next check relocates it.
      check_->result.single_copy_count += context_.must_replace(*placement.other_holder) ? 1 : 0;
    } else if (context_.must_replace(*placement.other_holder)) {
      single_copies[*placement.other_holder].push_back(key);
      ++check_->result.single_copy_count;
    }
  }
  if (!single_copies.empty()) {
    // At random, so that batches that cannot be relocated hold up no others.
    const auto group = std::next(single_copies.begin(),
                                 static_cast<ptrdiff_t>(random_.draw_below(single_copies.size())));
    std::vector<BatchKey>& keys = group->second;
    if (keys.size() > Relocator::kMaxGroupBatches) {
      std::rotate(keys.begin(),
                  keys.begin() + static_cast<ptrdiff_t>(random_.draw_below(keys.size())),
                  keys.end());
    }
    parts_.relocator.start_group(group->first, keys);
    check_->term = context_.get_own_term();
  }
}

void Reconciler::remove_batches(std::set<BatchKey> keys) {
  // A copy that is relocated back later is staged anew, and published after this job.
  check_->job_running = true;
  for (const BatchKey& key : keys) check_->result.unchecked |= !parts_.staging.unplace_batch(key);
  submit_job(
      parts_.maintenance_queue,
      [keys = std::move(keys)](FileSystem& disk) { return remove_published_batches(disk, keys); },
      [this](std::optional<bool> found_damage, Time /*now*/) {
        check_->job_running = false;
        check_->result.unchecked |= !found_damage;
        removed_batches_ = true;
        if (found_damage.value_or(false)) start_sweep();
      });
}

bool Reconciler::advance_check(Time now) {
  if (check_->job_running) return false;
  if (!parts_.fetcher.has_surplus_probes()) {
    std::set<BatchKey> keys = parts_.fetcher.take_removable_keys();
    std::erase_if(keys, [this](const BatchKey& key) { return check_->superseded.contains(key); });
    if (!keys.empty()) remove_batches(std::move(keys));
  }
  if (parts_.fetcher.get_pending_count() == 0 && !parts_.relocator.is_active())
    return !check_->job_running;
  const auto has_loss = [](const auto& pair) { return !pair.second.lost_events.empty(); };
  if (now >= check_->repair_end && !check_->has_yielded &&
      std::ranges::any_of(backlogs_, has_loss)) {
    check_->has_yielded = check_->is_probe = true;
    parts_.fetcher.stop_fetching();
    parts_.relocator.shorten_group();
  }
  return false;
}

void Reconciler::finish_check(Time now) {
  Backlog result = check_->result;
  BatchFetcher::Failures failures = parts_.fetcher.take_failures();
  result.missing_count += failures.batch_count;
  result.surplus_count = failures.kept_surplus_count;
  result.lost_events = std::move(failures.lost_events);
  result.due_time = now + (result.unchecked ? kRetryInterval : kBacklogInterval);
  const auto previous = backlogs_.extract(check_->file_index);
  if (previous)
    keep_unrefuted_losses(previous.mapped().lost_events, failures.unknown_events,
                          result.lost_events);
  // The other ledger files with losses are then probed before a repair begins.
  const bool has_found_batches = check_->is_probe && failures.has_present_batch;
  result.needs_probe = !result.lost_events.empty() && !has_found_batches;
  const bool has_new_entries = previous && previous.mapped().unchecked;
  const bool term_ended = check_->term && *check_->term != context_.get_own_term();
  if (has_new_entries || term_ended || (check_->has_yielded && has_found_batches))
    result.due_time = now;
  if (std::exchange(backlog_checked_, false) && !term_ended && !has_found_batches)
    next_check_time_ = now + kCheckInterval;
  result.unchecked |= has_new_entries;
  if (result.unchecked || result.missing_count > 0 || result.single_copy_count > 0 ||
      result.unavailable_count > 0 || result.surplus_count > 0) {
    backlogs_[check_->file_index] = result;
    backlog_time_ = std::min(backlog_time_, result.due_time);
  }
  check_.reset();
}

Time Reconciler::start_next_check(Time now) {
  if (now >= std::max(backlog_time_, next_check_time_)) {
    const auto oldest = std::ranges::min_element(
        backlogs_, {}, [](const auto& pair) { return pair.second.due_time; });
    backlog_time_ = oldest == backlogs_.end() ? kNever : oldest->second.due_time;
    if (now >= backlog_time_) {
      start_check(oldest->first, false);
      backlog_checked_ = true;
      return kNever;
    }
  }
  if (sweep_end_ == 0 && sweep_sequence_) {
    sweep_sequence_.reset();
    next_scrub_time_ = now + context_.config.scrub_interval;
  }
  if (sweep_sequence_ || now >= next_scrub_time_) {
    if (sweep_end_ == 0) start_pass();
    start_check(--sweep_end_, false);
    if (sweep_end_ <= context_.ledger.retention.get_first_kept_file()) sweep_end_ = 0;
    if (sweep_end_ == 0) next_scrub_time_ = now + context_.config.scrub_interval;
    return kNever;
  }
  return std::min(next_scrub_time_, std::max(backlog_time_, next_check_time_));
}

Time Reconciler::advance(Time now) {
  if (!started_) {
    const StorageNodeSummary node = context_.get_pruning_ledger().get_storage_node(context_.index);
    if (node.incarnation != context_.incarnation || !parts_.staging.is_loaded()) return kNever;
    started_ = true;
    start_sweep();
  }
  if (check_) {
    if (!advance_check(now)) return kNever;
    finish_check(now);
  }
  const auto has_returned = [&](uint64_t index) { return !parts_.archive.is_lost(index); };
  if (std::erase_if(skipped_files_, has_returned) > 0) start_sweep();
  if (!recovery_finished_ && sweep_end_ == 0 &&
      std::ranges::none_of(backlogs_, [](const auto& pair) { return pair.second.unchecked; })) {
    recovery_finished_ = true;
    parts_.staging.release_recovered_batches();
  }
  return start_next_check(now);
}

}  // namespace talvik::storage
