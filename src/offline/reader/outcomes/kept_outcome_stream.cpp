#include "offline/reader/outcomes/kept_outcome_stream.h"

namespace talvik {

KeptOutcomeStream::KeptOutcomeStream(const Ledger& ledger, const RunIndex& run, EventSpan span,
                                     ErrorList& errors)
    : cursor_(ledger, ledger.find_first_entry(run, {span.first_event, UINT64_MAX})),
      run_(run.start.run),
      is_stopped_(run.state == RunState::kStopped),
      locator_(run),
      end_sequence_(run.end_sequence),
      span_(span),
      errors_(errors),
      decided_{{0, std::max(span.first_event, run.start.first_event)}} {}

std::optional<DecidedBlock> KeptOutcomeStream::read_block() {
  while (true) {
    while ((buffer_.empty() || buffer_.begin()->first >= get_first_undecided()) &&
           get_first_undecided() < span_.end_event &&
           cursor_.get_next_sequence() <= end_sequence_) {
      read_entry();
    }
    if (cursor_.get_next_sequence() > end_sequence_) {
      close_events(is_stopped_ || span_.end_event == UINT64_MAX ? decided_.back().end
                                                                : span_.end_event);
    }
    if (buffer_.empty()) {
      report_gaps(UINT64_MAX);
      return std::nullopt;
    }
    DecidedBlock block = std::move(buffer_.extract(buffer_.begin()).mapped());
    if (block.outcome.first_event >= next_event_) {
      report_gaps(block.outcome.first_event);
      next_event_ = block.get_end_event();
      return block;
    }
    errors_.add_error("run={} event={} has a duplicate outcome at sequence={}", run_,
                      block.outcome.first_event, block.sequence);
  }
}

void KeptOutcomeStream::read_entry() {
  ErrorList read_errors;
  std::optional<LedgerEntry> next = cursor_.read_entry_or_skip(read_errors);
  if (!next) {
    gaps_.emplace(get_first_undecided(), read_errors.messages.front());
    return;
  }
  LedgerEntry& entry = *next;
  const Overloaded add_record{[&](BlockOutcome& outcome) {
                                if (outcome.run == run_)
                                  add_outcome(std::move(outcome), entry.previous.sequence + 1);
                              },
                              [&](KeptEvents& kept) {
                                if (kept.batch.run != run_) return;
                                for_each_outcome(kept, [&](const BlockOutcome& part) {
                                  add_outcome(part, entry.previous.sequence + 1);
                                });
                              },
                              [&](RejectedEvents& rejected) {
                                if (rejected.run == run_)
                                  add_intervals(decided_, rejected.unpack_intervals());
                              },
                              [&](LuminosityBlock& block) {
                                if (block.run == run_) close_events(block.interval.end_event);
                              },
                              [&](RunStart& start) {
                                if (start.run > run_) end_sequence_ = 0;
                              },
                              [](auto& /*record*/) {}};
  for (LedgerRecord& record : entry.records) std::visit(add_record, record);
}

void KeptOutcomeStream::add_outcome(BlockOutcome outcome, uint64_t sequence) {
  if (!has_valid_indices(outcome)) {
    return errors_.add_error("run={}: the outcome at first_event={} is malformed", run_,
                             outcome.first_event);
  }
  const EventInterval events = outcome.get_events();
  add_intervals(decided_, std::array{events});
  if (outcome.kept.empty() || events.end <= span_.first_event || events.first >= span_.end_event) {
    return;
  }
  outcome.storage_nodes = locator_.get_holders(outcome);
  buffer_.emplace(events.first, DecidedBlock{std::move(outcome), sequence});
}

void KeptOutcomeStream::close_events(EventNumber end_event) {
  end_event = std::min(end_event, span_.end_event);
  if (get_first_undecided() >= end_event) return;
  for (auto next = decided_.begin(); next != decided_.end() && next->end < end_event;) {
    const EventNumber first = next++->end;
    const EventNumber end = next == decided_.end() ? end_event : std::min(next->first, end_event);
    gaps_.emplace(first, describe_gap(run_, {first, end}, is_stopped_));
  }
  add_intervals(decided_, std::array{EventInterval{0, end_event}});
}

void KeptOutcomeStream::report_gaps(EventNumber event) {
  while (!gaps_.empty() && gaps_.begin()->first <= event) {
    errors_.add_error("{}", gaps_.extract(gaps_.begin()).mapped());
  }
}

}  // namespace talvik
