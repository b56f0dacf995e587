#include "ledger/entry_validation.h"

#include <utility>

#include <fmt/core.h>

namespace talvik {
namespace {

/// Checks each record against the committed state and the earlier records of its entry.
class EntryValidator {
 public:
  explicit EntryValidator(const LedgerState& state)
      : state_(state),
        is_run_open_(state.is_run_open()),
        issued_end_(state.reservation.issued_end),
        open_block_(state.pending_blocks.open),
        started_change_count_(state.menus.run_menu.first_events.size()) {}

  std::string find_defect(const LedgerEntry& entry) {
    for (const LedgerRecord& record : entry.records) {
      std::visit([this](const auto& alternative) { this->check_record(alternative); }, record);
    }
    check_decided_events(list_decided_intervals(entry.records, state_.run));
    return defect_;
  }

 private:
  template <class... Argument>
  void require(bool condition, fmt::format_string<Argument...> format, Argument&&... arguments) {
    if (!condition && defect_.empty())
      defect_ = fmt::format(format, std::forward<Argument>(arguments)...);
  }

  void require_open_run(RunNumber run) {
    require(run == state_.run && is_run_open_, "wrong run: run={} is not open", run);
  }

  void check_record(const auto& /*record*/) {}
  void check_record(const TriggerRestart& restart) { require_open_run(restart.run); }
  void check_record(const RawBatch& batch) { require_open_run(batch.contents.run); }
  void check_record(const Resync& resync) { require_open_run(resync.run); }

  void check_record(const LedgerIdentity& identity) {
    require(identity.id != 0 && state_.ledger_id == 0,
            "wrong identity: ledger_id={:016x} follows ledger_id={:016x}", identity.id,
            state_.ledger_id);
  }

  void check_record(const BlockOutcome& outcome) {
    require_open_run(outcome.run);
    require(is_well_formed(outcome, state_.source_count), "malformed outcome: first_event={}",
            outcome.first_event);
  }

  void check_record(const KeptEvents& kept) {
    require(is_well_formed(kept) && is_well_formed(kept.batch, state_.source_count),
            "malformed outcome: first_event={}", kept.batch.first_event);
    for_each_outcome(kept, [this](const BlockOutcome& outcome) { check_record(outcome); });
  }

  void check_record(const RejectedEvents& rejected) {
    require_open_run(rejected.run);
    require(!rejected.unpack_ranges().empty(), "malformed outcome: first_event={}",
            rejected.first_event);
  }

  void check_record(const RunStart& start) {
    require(!state_.is_run_open() && start.run == state_.run + 1,
            "wrong run: run={} starts while run={} is {}", start.run, state_.run,
            get_run_state_name(state_.state));
  }

  void check_record(const RunStateChange& change) {
    require_open_run(change.run);
    const RunState lowest = state_.state == RunState::kDraining ? state_.state : RunState::kRunning;
    require(lowest <= change.state && change.state <= RunState::kStopped,
            "wrong state: run={} goes from {} to {}", change.run, get_run_state_name(state_.state),
            get_run_state_name(change.state));
    if (change.state != RunState::kStopped) return;
    is_run_open_ = false;
    require(state_.luminosity.end_event >= issued_end_ &&
                open_block_.get_end() == get_end_position(state_.luminosity, false),
            "unbalanced: run={} stops before luminosity_block={} is committed", change.run,
            state_.luminosity.luminosity_block);
  }

  void check_record(const TriggerReservation& reservation) {
    require_open_run(reservation.run);
    require(reservation.issued_end >= issued_end_,
            "reused number: issued_end={} follows issued_end={}", reservation.issued_end,
            issued_end_);
    issued_end_ = reservation.issued_end;
  }

  void check_record(const TriggerProgress& progress) {
    require_open_run(progress.run);
    const auto differs_only_by_loss = [&](TriggerProgress pending) {
      const Bytes original = encode(pending);
      pending.checksum = progress.checksum;
      pending.uncertainty.flags |= progress.uncertainty.flags & Uncertainty::kTimesLost;
      return encode(progress) != original && encode(progress) == encode(pending);
    };
    if (!progress.extends(open_block_) &&
        open_block_.get_end() == state_.pending_blocks.open.get_end() &&
        std::ranges::any_of(state_.pending_blocks.list_blocks(), differs_only_by_loss)) {
      return;
    }
    require(progress.extends(open_block_),
            "wrong luminosity block: the progress of luminosity_block={} does not continue the "
            "ledger's",
            progress.interval.luminosity_block);
    open_block_ = progress.ends_luminosity_block ? progress.start_next_block() : progress;
  }

  void check_record(const LuminosityBlock& block) {
    require_open_run(block.run);
    const std::vector<TriggerProgress>& closed = state_.pending_blocks.closed;
    const size_t index = closed_block_count_++;
    require(index < closed.size() && encode(closed[index].interval) == encode(block.interval) &&
                block.interval.end_event <= state_.decided_below,
            "wrong luminosity block: luminosity_block={} is not the next one that is closed and "
            "decided",
            block.interval.luminosity_block);
  }

  void check_record(const SourceChange& change) {
    require(change.kind <= SourceChange::kScheduledUnmask,
            "malformed record: source={} has a change of kind={}", change.source, int{change.kind});
  }

  void check_record(const SourceFailure& failure) {
    if (failure.response != SourceFailure::kNone) require_open_run(failure.run);
  }

  void check_record(const PrescaleChange& change) {
    require_open_run(change.run);
    require(change.luminosity_block > open_block_.interval.luminosity_block,
            "wrong boundary: the prescales of luminosity_block={} change after it began",
            change.luminosity_block);
    for (const PathPrescale& path : change.prescales) {
      require(
          path.path < state_.menus.run_menu.menu.paths.size() && is_valid_prescale(path.prescale),
          "malformed record: path={} gets prescale={}", path.path, path.prescale);
    }
  }

  void check_record(const PrescaleRequest& request) {
    check_record(PrescaleChange{request.run, UINT32_MAX, request.prescales});
    require(!state_.pending_prescales, "wrong boundary: an earlier prescale request has no block");
  }

  void check_record(const PrescaleDelay& delay) {
    check_record(PrescaleChange{delay.run, delay.luminosity_block});
    const std::vector<PrescaleChange>& changes = state_.menus.run_menu.changes;
    require(started_change_count_ < changes.size() &&
                changes.back().luminosity_block < delay.luminosity_block,
            "wrong boundary: no prescale change can move to luminosity_block={}",
            delay.luminosity_block);
  }

  void check_record(const PrescaleStart& start) {
    require_open_run(start.run);
    require(started_change_count_++ < state_.menus.run_menu.changes.size() &&
                start.first_event >= state_.get_decided_end(),
            "wrong boundary: no prescale change can start at first_event={}", start.first_event);
  }

  void check_record(const PathCounts& counts) {
    require_open_run(counts.run);
    require(counts.luminosity_block >= state_.luminosity.luminosity_block,
            "wrong path counts: luminosity_block={} is committed", counts.luminosity_block);
  }

  void check_record(const UnknownTypeCount& count) {
    require_open_run(count.run);
    require(count.luminosity_block >= state_.luminosity.luminosity_block,
            "wrong count of unknown types: luminosity_block={} is committed",
            count.luminosity_block);
  }

  void check_record(const ConditionsRecord& conditions) {
    require_open_run(conditions.run);
    require(conditions.luminosity_block >= state_.luminosity.luminosity_block,
            "wrong conditions: luminosity_block={} is committed", conditions.luminosity_block);
  }

  void check_decided_events(const std::vector<EventInterval>& intervals) {
    EventNumber previous_end = state_.decided_below;
    auto decided = state_.decided_above.begin();
    for (const EventInterval events : intervals) {
      while (decided != state_.decided_above.end() && decided->end <= events.first) ++decided;
      const bool is_decided = decided != state_.decided_above.end() && decided->first < events.end;
      require(events.first < events.end && events.end <= issued_end_,
              "unrecorded outcome: events {} to {} are not below issued_end={}", events.first,
              events.end - 1, issued_end_);
      require(events.first >= previous_end && !is_decided,
              "second outcome: an event from {} to {} is decided", events.first, events.end - 1);
      previous_end = events.end;
    }
  }

  const LedgerState& state_;
  bool is_run_open_;
  EventNumber issued_end_;
  TriggerProgress open_block_;
  size_t started_change_count_;
  size_t closed_block_count_ = 0;
  std::string defect_;
};

}  // namespace

std::string find_entry_defect(const LedgerState& state, ByteView encoded_entry) {
  const std::optional<LedgerEntry> entry = decode<LedgerEntry>(encoded_entry);
  if (!entry)
    return fmt::format("malformed record: an entry of size={} does not decode",
                       encoded_entry.size());
  return EntryValidator(state).find_defect(*entry);
}

}  // namespace talvik
