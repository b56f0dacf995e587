#include "offline/reader/outcomes/outcome_stream.h"
#include "offline/reader/run_state.h"

namespace talvik {
namespace {

class LedgerOutcomeReader final : public OutcomeReader {
 public:
  LedgerOutcomeReader(RunStatePointer run, EventSpan span)
      : run_(std::move(run)),
        span_(span),
        outcomes_(run_->ledger, run_->header, errors_, span),
        triggers_(run_->dataset, run_->ledger, run_->info.run, errors_) {}

  OutcomeColumns read_rows(size_t max_row_count) override {
    while (rows_.event.size() < max_row_count && span_.first_event < span_.end_event) {
      if (!block_ || span_.first_event >= block_->get_end_event()) {
        if (!read_block()) break;
      } else {
        append_row(rows_, span_.first_event++);
      }
    }
    return std::exchange(rows_, {});
  }

 private:
  bool read_block() {
    block_ = outcomes_.read_block();
    if (block_) {
      span_.first_event = std::max(span_.first_event, block_->outcome.first_event);
      times_.assign(block_->outcome.event_count, {});  // Valid also if the next call throws.
      times_ = triggers_.get_times(block_->outcome.first_event, block_->outcome.event_count);
    }
    errors_.throw_first_error();
    return block_.has_value();
  }

  void append_row(OutcomeColumns& columns, EventNumber event) {
    const auto index = static_cast<uint32_t>(event - block_->outcome.first_event);
    const KeptEvent* kept = find_kept_event(block_->outcome, index);
    const TriggerTime& time = times_[index];
    const std::optional<Duration> latency = block_->get_latency(time);
    const bool error = kept != nullptr && (kept->flags & kEventSelectionError) != 0;
    const bool is_reduced = kept != nullptr && kept->is_reduced();
    columns.event.push_back(event);
    columns.outcome.push_back(static_cast<uint8_t>(get_outcome_kind(kept)));
    columns.flags.push_back((error ? OutcomeColumns::kSelectionError : 0) |
                            (is_reduced ? OutcomeColumns::kReduced : 0) |
                            block_->get_timing_flags(time));
    columns.trigger_type.push_back(time.type);
    columns.paths.push_back(kept != nullptr ? kept->paths : 0);
    columns.trigger_time_ns.push_back(time.accuracy == TriggerTime::kExact ? time.time.count()
                                                                           : -1);
    columns.latency_us.push_back(latency ? round_up_microseconds(*latency) : -1);
    columns.luminosity_block.push_back(time.accuracy == TriggerTime::kAbsent
                                           ? read_luminosity_block(event)
                                           : static_cast<int32_t>(time.luminosity_block));
  }

  // Returns -1 while the ledger has not closed the block. The first call may read the whole run.
  int32_t read_luminosity_block(EventNumber event) {
    if (!index_) index_ = run_->ledger.read_run_index(run_->info.run);
    const std::optional<uint32_t> block = find_luminosity_block(*index_, event);
    return block ? static_cast<int32_t>(*block) : -1;
  }

  RunStatePointer run_;
  EventSpan span_;       ///< The rows that remain.
  OutcomeColumns rows_;  ///< Not yet returned, so that an exception loses none.
  ErrorList errors_;
  OutcomeStream outcomes_;
  TriggerStream triggers_;
  std::optional<DecidedBlock> block_;
  std::vector<TriggerTime> times_;
  std::optional<RunIndex> index_;
};

}  // namespace

std::unique_ptr<OutcomeReader> StoredRun::open_outcomes(EventSpan span) const {
  return std::make_unique<LedgerOutcomeReader>(shared_from_this(), limit_span(span));
}

}  // namespace talvik
