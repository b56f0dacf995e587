#pragma once

#include <map>

#include "base/latency_histogram.h"
#include "offline/reader/events/reorder_buffer.h"
#include "offline/reader/ledger.h"
#include "offline/reader/luminosity/trigger_stream.h"
#include "talvik/reader.h"

namespace talvik {

struct CommitTime {
  std::optional<Duration> time;  ///< On the run clock. Unset if no later entry records one.
  bool exact = false;            ///< If false, `time` is only an upper bound.
};

/// A committed outcome, with `outcome.storage_nodes` updated by later relocations.
struct DecidedBlock {
  BlockOutcome outcome;
  uint64_t sequence = 0;
  CommitTime commit;

  EventNumber get_end_event() const { return outcome.first_event + outcome.event_count; }
  /// Returns the ranges of `outcome.missing` that contain event `index`, sorted by source.
  std::vector<MissingRange> get_missing_ranges(uint32_t index) const;
  /// Returns `std::nullopt` if either time is unknown.
  std::optional<Duration> get_latency(const TriggerTime& trigger) const {
    if (!commit.time || trigger.accuracy == TriggerTime::kAbsent) return std::nullopt;
    return std::max(*commit.time - trigger.time, 0ns);
  }
  /// If false, get_latency returns only an upper bound.
  bool is_latency_exact(const TriggerTime& trigger) const {
    return commit.exact && trigger.accuracy == TriggerTime::kExact;
  }
  /// Returns the bits OutcomeColumns::kLatencyBound and kTriggerRecordLost.
  uint8_t get_timing_flags(const TriggerTime& trigger) const {
    const bool is_bound = get_latency(trigger) && !is_latency_exact(trigger);
    return (is_bound ? OutcomeColumns::kLatencyBound : 0) |
           (trigger.is_record_lost() ? OutcomeColumns::kTriggerRecordLost : 0);
  }
};

/// True if `outcome` has a possible size, and all its indices lie in it.
bool has_valid_indices(const BlockOutcome& outcome);

/// Returns the error for `events`, which have no outcome.
std::string describe_gap(RunNumber run, EventInterval events, bool is_stopped);

/// Yields the outcomes of one run in ledger order.
class CommitStream {
 public:
  /// Starts at the entry `first_sequence`. `ledger` must outlive the stream.
  CommitStream(const Ledger& ledger, const RunIndex& run, uint64_t first_sequence);

  /// Returns the outcomes of the next entries, or nothing at the end of the run. It skips a lost
  /// ledger file, and adds it to `errors`.
  std::vector<DecidedBlock> read_blocks(ErrorList& errors);
  /// No later outcome may decide an event below this one: a luminosity block has closed it.
  EventNumber get_closed_below() const { return closed_below_; }
  /// Of the entries so far.
  const LatencyHistogram& get_overhead() const { return overhead_; }

 private:
  LedgerCursor cursor_;
  RunNumber run_;
  BatchLocator locator_;
  uint64_t end_sequence_;
  uint64_t previous_epoch_ = 0;
  EventNumber closed_below_ = 0;
  EventNumber pending_closed_below_ = 0;
  std::vector<DecidedBlock> untimed_blocks_;
  LatencyHistogram overhead_;
};

/// Yields the outcomes of one run in event order, each event at most once. It buffers only the
/// outcomes that were committed ahead of an earlier event.
class OutcomeStream {
 public:
  /// Adds each gap, duplicate or malformed outcome to `errors`. `ledger` and `errors` must outlive
  /// the stream.
  /// It yields the outcomes that overlap `span`. In an open run, an undecided event is a gap only
  /// if `span` has an end.
  OutcomeStream(const Ledger& ledger, const RunIndex& run, ErrorList& errors, EventSpan span = {});

  /// Returns `std::nullopt` at the end of the run.
  std::optional<DecidedBlock> read_block();
  /// The event after the last one that has been returned.
  EventNumber get_next_event() const { return next_event_; }
  const LatencyHistogram& get_overhead() const { return commits_.get_overhead(); }

 private:
  void fill_buffer();
  /// Moves on to `event`, and reports the events before it as a gap.
  void skip_to(EventNumber event);

  CommitStream commits_;
  RunNumber run_;
  bool stopped_;
  ErrorList& errors_;
  EventSpan span_;
  EventNumber next_event_;
  bool exhausted_ = false;
  ReorderBuffer<DecidedBlock> buffer_;
};

/// Returns the outcome that contains `event`, if there is one. It reads O(log n) ledger files.
std::optional<DecidedBlock> find_decided_block(const Ledger& ledger, const RunIndex& run,
                                               EventNumber event);

/// Returns the stages of `event`, whose outcome is in the entry `sequence`, if the ledger has them.
std::optional<LateEvent> find_late_event(const Ledger& ledger, const RunIndex& run,
                                         EventNumber event, uint64_t sequence);

/// Returns the closed luminosity block of `run` that contains `event`, if there is one.
std::optional<uint32_t> find_luminosity_block(const RunIndex& run, EventNumber event);

/// `kept` is null for a rejected event.
OutcomeKind get_outcome_kind(const KeptEvent* kept);
std::string_view get_outcome_name(OutcomeKind kind);
std::string_view get_reason_name(MissingReason reason);
/// Returns null if event `index` of `outcome` is rejected.
const KeptEvent* find_kept_event(const BlockOutcome& outcome, uint32_t index);
std::vector<SourceId> list_sources(const std::vector<MissingRange>& ranges);

/// True if an event with these `missing` ranges was selected: all of its missing sources are
/// masked.
bool was_selection_run(const std::vector<MissingRange>& missing);
/// Assumes that the kept events of `outcome` have its mean size.
uint64_t estimate_batch_size(const BlockOutcome& outcome, uint16_t source_count);

inline int64_t round_up_microseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

/// Calls `function(index, kept)` for each event of `outcome`; `kept` is null for a rejected one.
template <class Function>
void for_each_event(const BlockOutcome& outcome, Function&& function) {
  auto kept = outcome.kept.begin();
  for (uint32_t index = 0; index < outcome.event_count; ++index) {
    const bool is_kept = kept != outcome.kept.end() && kept->index == index;
    function(index, is_kept ? &*kept++ : nullptr);
  }
}

}  // namespace talvik
