// The messages from and to the trigger.
#pragma once

#include "ledger/ledger_file.h"
#include "wire/packed_times.h"
#include "wire/packed_types.h"
#include "wire/readout_messages.h"

namespace talvik {

/// Trigger to readout. Only a readout with TriggerCredit::needs_triggers gets more than the query.
/// It has missed the events between the last one announced to it and `first_event`.
/// Also readout to trigger, in answer to an AnnouncementRequest.
struct TriggerBatch {
  static constexpr MessageType kType = MessageType::kTriggerBatch;
  RunNumber run = 0;
  EventNumber first_event = 0;
  /// The first message of a connection, run or resync. It has no times and requests a
  /// TriggerCredit; only a readout that has no position in the run yet moves to `first_event`.
  bool query = false;
  /// They may lie in the future. A trigger reaches the source only once it has fired: when the run
  /// clock has passed its time, or a filter requests it or a later event.
  PackedTimes times;
  std::optional<Duration> run_time;  ///< The run clock when the message was sent.
  /// In a query: the resyncs of the run, and the event at which the front ends' counters restarted.
  uint32_t resync_count = 0;
  EventNumber counter_origin = 0;
  std::optional<PackedTypes> types;  ///< One for each of `times`. Unset if all are 0.
  /// In a query: they tell the run from others with its number. See TriggerState::run_id.
  LedgerId ledger_id = 0;
  uint64_t run_id = 0;
  /// In a query: the stamp of the event before `first_event`, if hardware has given a record of it.
  std::optional<Duration> previous_time;
  TALVIK_FIELDS(run, first_event, query, times, run_time, resync_count, counter_origin, types,
                ledger_id, run_id, previous_time)
};

/// Readout to trigger: its source has started the run and completed `resync_count` resyncs, and
/// there is room for the events below `limit`. The next announcement must start at `next_event`.
struct TriggerCredit {
  static constexpr MessageType kType = MessageType::kTriggerCredit;
  RunNumber run = 0;
  EventNumber next_event = 0;
  EventNumber limit = 0;
  /// The run clock, as relayed by a manager. A restarted trigger needs it if the manager has none.
  std::optional<Duration> run_time;
  /// Its source produces a fragment only for an announced trigger, or answers only some types.
  bool needs_triggers = true;
  uint32_t resync_count = 0;
  std::optional<EventNumber> announcement_limit;  ///< It replaces `limit` for announcements.
  /// Set if the readout has LargeFragments: it holds no fragment of a lower event.
  std::optional<EventNumber> released_below;
  bool is_leaving = false;  ///< It wants to exit, and waits for a HoldConfirmation.
  TALVIK_FIELDS(run, next_event, limit, run_time, needs_triggers, resync_count, announcement_limit,
                released_below, is_leaving)
};

/// Trigger to a readout that is leaving: no event from `final_count` on needs its source until it
/// sends a credit on another connection.
struct HoldConfirmation {
  static constexpr MessageType kType = MessageType::kHoldConfirmation;
  RunNumber run = 0;
  EventNumber final_count = 0;
  TALVIK_FIELDS(run, final_count)
};

/// Consecutive triggers of one luminosity block.
struct TriggerSpan {
  EventInterval events;
  uint32_t luminosity_block = 0;
  Duration last_time{};         ///< If the records are lost: a time by which all have fired.
  std::vector<Duration> times;  ///< On the run clock, ascending. Empty if the records are lost.
  std::vector<uint16_t> types;  ///< Empty if all are 0.
  TALVIK_FIELDS(events, luminosity_block, last_time, times, types)

  /// The time by which `event`, one of `events`, has fired.
  Duration get_time(EventNumber event) const {
    return times.empty() ? last_time : times[event - events.first];
  }
  bool is_valid() const {
    return events.first < events.end && (types.empty() || types.size() == times.size()) &&
           (times.empty() ||
            (times.size() == events.end - events.first && std::ranges::is_sorted(times) &&
             times.front() >= 0ns && times.back() <= kMaxEncodedDuration));
  }
};

/// Trigger to the active manager: triggers that it may assign once their times have come. After a
/// change of the manager or the connection, they begin again at the first undecided event.
struct TriggerRecords {
  static constexpr MessageType kType = MessageType::kTriggerRecords;
  RunNumber run = 0;
  std::optional<Duration> run_time;  ///< Unset if the run clock is lost; all have fired then.
  std::optional<TriggerSpan> span;   ///< Unset for a standby, which keeps only the run clock.
  uint64_t incarnation = 0;
  TALVIK_FIELDS(run, run_time, span, incarnation)
};

/// A trigger process's request for its first TriggerReservation of a run.
struct TriggerClaim {
  uint64_t previous_incarnation = 0;  ///< The holder of the reservation, or 0.
  bool is_record_missing = false;     ///< The disk lacks the run, or its last committed block.
  RecordPosition committed_end;  ///< Of the TriggerProgress records that its record agrees with.
  bool is_software = false;      ///< It gives new stamps to lost triggers that no readout has.
  TALVIK_FIELDS(previous_incarnation, is_record_missing, committed_end, is_software)
};

/// Trigger to the active manager, after each sync and in answer to each ManagerStatus.
struct TriggerStatus {
  static constexpr MessageType kType = MessageType::kTriggerStatus;
  RunNumber run = 0;
  uint64_t incarnation = 0;
  std::optional<Duration> run_time;  ///< Unset with `finished` if the run clock is lost.
  std::optional<Duration> echoed_send_time;
  /// The whole run so far, synced or not; `luminosity_block` is the open one. With a software
  /// trigger it ends up to `trigger.lookahead` after `run_time`.
  TriggerInterval totals;
  Duration start_delay{};  ///< See CounterCorrections.
  std::optional<BusyCause> busy_cause;
  bool finished = false;  ///< It will issue nothing more, and has synced that.
  RunState seen_state = RunState::kReady;
  uint32_t luminosity_block_count = 0;    ///< Closed and synced.
  std::vector<TriggerProgress> progress;  ///< The first synced blocks that the ledger may lack.
  std::vector<SourceId> silent_sources;
  NodeCounters counters;
  std::optional<TriggerClaim> claim;
  /// Synced events without a record, in order, that the ledger may not have declared.
  std::vector<EventInterval> lost_records;
  /// With `claim`: the events whose chunks this process cannot read in the closed files.
  std::vector<EventInterval> unreadable_records;
  uint32_t resync_count = 0;
  /// While the trigger is paused or held: exactly the lower events have fired.
  std::optional<EventNumber> final_count;
  std::optional<uint64_t> free_disk_bytes;
  std::string disk_error;     ///< Of the last access to the record; empty if that succeeded.
  std::string device_error;   ///< A fault of the trigger plug-in or its hardware.
  std::string reading_error;  ///< Why a recent value of the plug-in was discarded or corrected.
  std::optional<uint64_t> credit;  ///< The number of events that the device may still fire.
  /// The events from `unmask_event` on fire within the credit of the readouts that the
  /// TriggerControl with this `unmask_id` lists.
  uint64_t unmask_id = 0;
  EventNumber unmask_event = 0;
  /// After `resync_count` resyncs, the only source's counter is off by one in unrecorded events.
  bool has_counter_mismatch = false;
  TALVIK_FIELDS(run, incarnation, run_time, echoed_send_time, totals, start_delay, busy_cause,
                finished, seen_state, luminosity_block_count, progress, silent_sources, counters,
                claim, lost_records, unreadable_records, resync_count, final_count, free_disk_bytes,
                disk_error, device_error, reading_error, credit, unmask_id, unmask_event,
                has_counter_mismatch)
};

}  // namespace talvik
