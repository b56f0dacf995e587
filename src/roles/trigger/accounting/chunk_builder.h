#pragma once

#include <functional>

#include "roles/trigger/accounting/inactive_intervals.h"
#include "roles/trigger/accounting/pause_classifier.h"
#include "talvik/trigger.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Turns the readings of a trigger device into the chunks of the trigger record. Each instant
/// becomes live, paused or dead time. Where a chunk ends between two readings, their time is
/// divided by find_inactive_intervals. Events without a record go to the earliest luminosity block
/// that they can belong to. Both estimates add to the chunks' uncertainty.
class ChunkBuilder {
 public:
  struct Output {
    std::function<void(TriggerSpan)> on_span;  ///< Gets each trigger in the call that adds it.
    std::function<void(MeasuredChunk)> on_chunk;
    /// Optional. Gets the interval of each reading and its inactive parts, after its triggers.
    std::function<void(TimeInterval, std::span<const TimeInterval>)> on_reading;
  };

  /// Continues `open_block`. `vetoed_count` and `inactive_time`, which is dead and paused time,
  /// are the run's totals at its end.
  ChunkBuilder(RunNumber run, const TriggerInterval& open_block, uint64_t vetoed_count,
               Duration inactive_time, Output output);

  /// The counters at the end of the last reading.
  const talvik_trigger_counters& get_counters() const { return counters_; }

  /// No counter may have decreased. An event without a valid record in `records` is lost.
  /// Inactive time is charged to `cause`. Without one, the device was paused throughout.
  void add_reading(const talvik_trigger_counters& counters,
                   std::span<const talvik_trigger_record> records, std::optional<BusyCause> cause,
                   const PauseEvidence& pause_evidence = {});
  /// Adds the events below `end_event`, which have no record and fire by `last_time`.
  void add_lost_events(EventNumber end_event, Duration last_time);
  /// Adds the time up to `end_time`, of which the device has lost its counters, as dead time.
  void add_unmeasured_time(Duration end_time);
  /// Marks a part of the open luminosity block as an estimate.
  void add_uncertainty(const Uncertainty& uncertainty) { chunk_.uncertainty += uncertainty; }
  /// Sets the corrections that the next reading includes.
  void set_corrections(const CounterCorrections& corrections) { chunk_.corrections = corrections; }
  /// Closes the open chunk, unless it is short and has no event.
  void flush_chunk();
  void end_run();

 private:
  /// What is left to account for of the current reading.
  struct Remainder {
    /// The end of the pause with which the reading starts. No event is placed before it.
    Duration resume_time{};
    std::vector<TimeInterval> obeyed_pauses;
    std::vector<TimeInterval> inactive_intervals;  ///< Of the whole reading.
    std::vector<Duration> cut_times;               ///< The ends of the long ones.
    /// The first inactive time outside `obeyed_pauses`, in which the device was still paused.
    Duration late_resume_time{};
    Duration inactive_time{};  ///< Outside those two, so it can have vetoes.
    uint64_t vetoed_count = 0;
    std::optional<BusyCause> cause;
    uint64_t previous_vetoed_count = 0;   ///< The counter before the reading.
    uint64_t uncertain_vetoed_count = 0;  ///< What the reading adds to each luminosity block.
    Duration uncertain_time{};        ///< The most that the reading adds to each luminosity block.
    Duration added_uncertain_time{};  ///< What it has added to the open one.
  };

  std::vector<talvik_trigger_record> select_valid_records(
      std::span<const talvik_trigger_record> records) const;
  void add_record(const talvik_trigger_record& record);
  Duration get_block_end() const;
  void cut_chunks(Duration time);
  void extend_chunk(Duration time);
  void publish_triggers();
  void close_chunk(bool ends_luminosity_block);

  Output output_;
  talvik_trigger_counters counters_;
  ReadingSummary reading_;  // Of the last reading.
  Remainder remainder_;
  TriggerChunk chunk_;
  uint64_t first_vetoed_count_;  // The counter at the last reading before `chunk_`.
  Duration veto_time_{};         // See MeasuredChunk.
  Duration block_start_;
  Duration next_time_;  // The earliest valid time of the next record.
  EventNumber published_end_;
  // The latest events without a record, which may lie in any block that begins by their last time.
  uint64_t unassigned_event_count_ = 0;
  Duration unassigned_last_time_{};
};

/// Returns the triggers of `chunk` from `first_event` on, of which there must be one.
TriggerSpan create_span(const TriggerChunk& chunk, EventNumber first_event);

}  // namespace talvik
