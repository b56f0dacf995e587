#include "offline/reader/outcomes/outcome_stream.h"

#include <algorithm>
#include <utility>
#include "wire/message_types.h"

namespace talvik {

bool has_valid_indices(const BlockOutcome& outcome) {
  uint32_t next_index = 0;
  for (const KeptEvent& kept : outcome.kept) {
    if (kept.index < next_index || kept.index >= outcome.event_count) return false;
    next_index = kept.index + 1;
  }
  const auto is_in_block = [&](const MissingRange& range) {
    return uint64_t{range.first_index} + range.count <= outcome.event_count &&
           range.reason <= MissingReason::kDesynchronized;
  };
  return outcome.event_count > 0 && outcome.get_batch_events().count_events() <= kMaxBlockEvents &&
         std::ranges::all_of(outcome.missing, is_in_block);
}

std::vector<MissingRange> DecidedBlock::get_missing_ranges(uint32_t index) const {
  std::vector<MissingRange> ranges;
  for (const MissingRange& range : outcome.missing) {
    if (index >= range.first_index && index - range.first_index < range.count) {
      ranges.push_back(range);
    }
  }
  std::ranges::sort(ranges, {}, &MissingRange::source);
  return ranges;
}

std::string describe_gap(RunNumber run, EventInterval events, bool is_stopped) {
  return fmt::format("run={}: events {} to {} have no outcome{}", run, events.first, events.end - 1,
                     is_stopped ? "" : " yet; the run is not stopped");
}

CommitStream::CommitStream(const Ledger& ledger, const RunIndex& run, uint64_t first_sequence)
    : cursor_(ledger, first_sequence),
      run_(run.start.run),
      locator_(run),
      end_sequence_(run.end_sequence) {}

std::vector<DecidedBlock> CommitStream::read_blocks(ErrorList& errors) {
  std::vector<DecidedBlock> blocks;
  while (blocks.empty() && cursor_.get_next_sequence() <= end_sequence_) {
    const std::optional<LedgerEntry> next = cursor_.read_entry_or_skip(errors);
    if (!next) continue;
    const LedgerEntry& entry = *next;
    const auto starts_later_run = [this](const LedgerRecord& record) {
      const auto* start = std::get_if<RunStart>(&record);
      return start != nullptr && start->run > run_;
    };
    if (std::ranges::any_of(entry.records, starts_later_run)) end_sequence_ = 0;
    if (entry.previous_commit_time) {
      blocks = std::exchange(untimed_blocks_, {});
      untimed_blocks_.reserve(blocks.size());
      closed_below_ = pending_closed_below_;
    }
    for (DecidedBlock& block : blocks) {
      block.commit = {entry.previous_commit_time,
                      block.sequence == entry.previous.sequence && entry.epoch == previous_epoch_};
    }
    previous_epoch_ = entry.epoch;
    for (const LedgerRecord& record : entry.records) {
      for_each_outcome(record, [&](const BlockOutcome& outcome) {
        if (outcome.run != run_) return;
        untimed_blocks_.push_back({outcome, entry.previous.sequence + 1});
        untimed_blocks_.back().outcome.storage_nodes = locator_.get_holders(outcome);
      });
      if (const auto* block = std::get_if<LuminosityBlock>(&record); block && block->run == run_) {
        pending_closed_below_ = block->interval.end_event;
      }
      if (const auto* timings = std::get_if<EventTimings>(&record);
          timings && timings->run == run_) {
        for (const auto [upper_bound, count] : timings->overheads)
          overhead_.add_sample(1us * upper_bound, count);
      }
    }
  }
  return blocks.empty() ? std::exchange(untimed_blocks_, {}) : std::move(blocks);
}

OutcomeStream::OutcomeStream(const Ledger& ledger, const RunIndex& run, ErrorList& errors,
                             EventSpan span)
    : commits_(ledger, run, ledger.find_first_entry(run, {span.first_event, UINT64_MAX})),
      run_(run.start.run),
      stopped_(run.state == RunState::kStopped),
      errors_(errors),
      span_(span),
      next_event_(std::max(span.first_event, run.start.first_event)),
      buffer_(next_event_) {}

void OutcomeStream::fill_buffer() {
  const auto is_ready = [this] {
    return !buffer_.empty() &&
           buffer_.get_lowest_key() <= std::max(next_event_, commits_.get_closed_below());
  };
  while (!exhausted_ && !is_ready()) {
    std::vector<DecidedBlock> blocks = commits_.read_blocks(errors_);
    exhausted_ = blocks.empty();
    for (DecidedBlock& block : blocks) {
      const EventNumber first_event = block.outcome.first_event;
      if (has_valid_indices(block.outcome)) {
        if (block.get_end_event() > span_.first_event)
          buffer_.add_value(first_event, std::move(block));
      } else {
        errors_.add_error("run={}: the outcome at first_event={} is malformed", run_, first_event);
      }
    }
  }
}

void OutcomeStream::skip_to(EventNumber event) {
  if (event <= next_event_) return;
  if (stopped_ || span_.end_event != UINT64_MAX)
    errors_.add_error("{}", describe_gap(run_, {next_event_, event}, stopped_));
  next_event_ = event;
}

std::optional<DecidedBlock> OutcomeStream::read_block() {
  if (next_event_ >= span_.end_event) return std::nullopt;
  for (fill_buffer(); !buffer_.empty(); fill_buffer()) {
    DecidedBlock block = buffer_.remove_lowest();
    const EventNumber first_event = block.outcome.first_event;
    if (std::max(first_event, span_.first_event) < next_event_) {
      errors_.add_error("run={}: events {} to {} have a duplicate outcome at sequence={}", run_,
                        first_event, std::min(block.get_end_event(), next_event_) - 1,
                        block.sequence);
      continue;
    }
    skip_to(std::min(first_event, span_.end_event));
    if (first_event >= span_.end_event) return std::nullopt;
    next_event_ = block.get_end_event();
    return block;
  }
  if (!stopped_ && span_.end_event != UINT64_MAX) skip_to(span_.end_event);
  return std::nullopt;
}

std::optional<DecidedBlock> find_decided_block(const Ledger& ledger, const RunIndex& run,
                                               EventNumber event) {
  const EventInterval events{event, event + 1};
  if (!ledger.get_summary().is_decided(run.start.run, events)) return std::nullopt;
  CommitStream commits(ledger, run, ledger.find_first_entry(run, events));
  ErrorList errors;
  for (auto blocks = commits.read_blocks(errors); !blocks.empty();
       blocks = commits.read_blocks(errors)) {
    for (DecidedBlock& block : blocks) {
      if (block.outcome.first_event <= event && event < block.get_end_event() &&
          has_valid_indices(block.outcome)) {
        return std::move(block);
      }
    }
    if (errors.count > 0) break;
  }
  errors.throw_first_error();
  return std::nullopt;
}

std::optional<LateEvent> find_late_event(const Ledger& ledger, const RunIndex& run,
                                         EventNumber event, uint64_t sequence) {
  ErrorList errors;
  for (LedgerCursor cursor(ledger, sequence + 1); cursor.get_next_sequence() <= run.end_sequence;) {
    const std::optional<LedgerEntry> entry = cursor.read_entry_or_skip(errors);
    // An earlier release wrote no timings, and the search would read the whole run.
    if (!entry || entry->version < EventTimings::kFirstLedgerVersion) break;
    for (const LedgerRecord& record : entry->records) {
      const auto* timings = std::get_if<EventTimings>(&record);
      if (timings == nullptr) continue;
      const auto late = std::ranges::find(timings->late_events, event, &LateEvent::event);
      if (timings->run != run.start.run || late == timings->late_events.end()) return std::nullopt;
      return *late;
    }
  }
  return std::nullopt;
}

std::optional<uint32_t> find_luminosity_block(const RunIndex& run, EventNumber event) {
  const auto block = std::ranges::partition_point(
      run.luminosity_blocks,
      [event](const LuminositySummary& summary) { return summary.interval.end_event <= event; });
  if (block == run.luminosity_blocks.end()) return std::nullopt;
  return block->interval.luminosity_block;
}

OutcomeKind get_outcome_kind(const KeptEvent* kept) {
  if (kept == nullptr || kept->is_reduced()) return OutcomeKind::kRejected;
  return (kept->flags & kEventIncomplete) != 0 ? OutcomeKind::kIncomplete : OutcomeKind::kAccepted;
}

std::string_view get_outcome_name(OutcomeKind kind) {
  constexpr std::array<std::string_view, 3> kNames = {"rejected", "accepted", "incomplete"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string_view get_reason_name(MissingReason reason) {
  constexpr std::array<std::string_view, 5> kNames = {"lost", "corrupt", "down", "masked",
                                                      "desynchronized"};
  return kNames.at(static_cast<size_t>(reason));
}

const KeptEvent* find_kept_event(const BlockOutcome& outcome, uint32_t index) {
  const auto kept = std::ranges::lower_bound(outcome.kept, index, {}, &KeptEvent::index);
  return kept != outcome.kept.end() && kept->index == index ? &*kept : nullptr;
}

std::vector<SourceId> list_sources(const std::vector<MissingRange>& ranges) {
  std::vector<SourceId> sources(ranges.size());
  std::ranges::transform(ranges, sources.begin(), &MissingRange::source);
  return sources;
}

bool was_selection_run(const std::vector<MissingRange>& missing) {
  return std::ranges::all_of(
      missing, [](const MissingRange& range) { return range.reason == MissingReason::kMasked; });
}

uint64_t estimate_batch_size(const BlockOutcome& outcome, uint16_t source_count) {
  return estimate_kept_bytes(outcome, source_count * sizeof(FragmentHeader));
}

}  // namespace talvik
