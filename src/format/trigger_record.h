// The trigger's own durable record: one record file per luminosity block, in which each record is
// an encoded TriggerChunk. A chunk is synced before the ledger counts its events, and so before
// their outcomes.
#pragma once

#include "format/busy_cause.h"
#include "format/record_file.h"

namespace talvik {

inline constexpr RecordFormat kTriggerRecordFormat{0x54564c54, 1};  // "TLVT"

struct DeadTime {
  BusyCause cause;
  Duration duration{};
  TALVIK_FIELDS(cause, duration)
};

/// Adds `duration` to the element of `totals` for `cause`.
void add_dead_time(std::vector<DeadTime>& totals, BusyCause cause, Duration duration);

/// An interval of a run, as the trigger measured it. Times are since the start of the run.
struct TriggerInterval {
  uint32_t luminosity_block = 0;  ///< Counts from 0.
  Duration start_time{};
  Duration end_time{};
  EventNumber first_event = 0;
  EventNumber end_event = 0;  ///< Exclusive.
  uint64_t vetoed_count = 0;
  Duration paused_time{};  ///< Neither live nor dead: nothing is offered while a run is paused.
  std::vector<DeadTime> dead_times;
  TALVIK_FIELDS(luminosity_block, start_time, end_time, first_event, end_event, vetoed_count,
                paused_time, dead_times)

  /// Extends this interval by `next`, which starts where this one ends.
  void extend(const TriggerInterval& next);
  /// Returns the empty interval that starts where this one ends.
  TriggerInterval start_next(bool starts_luminosity_block) const;
};

/// A point of a run's trigger record. Later points compare greater.
struct RecordPosition {
  uint32_t luminosity_block = 0;
  Duration time{};
  EventNumber event = 0;
  TALVIK_FIELDS(luminosity_block, time, event)
  auto operator<=>(const RecordPosition&) const = default;
};

RecordPosition get_start_position(const TriggerInterval& interval);
RecordPosition get_end_position(const TriggerInterval& interval, bool ends_luminosity_block);

/// The part of a luminosity block's totals that is an estimate and not a measurement.
struct Uncertainty {
  /// The run ends in this block without a final count of the hardware, so more may have fired.
  static constexpr uint8_t kCountIsLowerBound = 1;
  /// The hardware's trigger counter disagreed with its records or with the fragments.
  static constexpr uint8_t kCountDisputed = 2;
  /// The trigger node has lost times and types that it had recorded. No chunk has this flag.
  static constexpr uint8_t kTimesLost = 4;

  Duration live_time{};      ///< The true live time may be longer or shorter by this much.
  uint64_t event_count = 0;  ///< Events without a time, which may lie in this block or in another.
  /// The true vetoes may be more or fewer by this many. The formats that have it store it apart.
  uint64_t vetoed_count = 0;
  uint8_t flags = 0;
  bool operator==(const Uncertainty&) const = default;

  /// `flags` is encoded as the top byte of `event_count`, which older data has as 0.
  static constexpr int kFlagsShift = 56;
  static constexpr uint64_t kMaxEventCount = (uint64_t{1} << kFlagsShift) - 1;
  void visit_fields(auto&& write) const {
    write(live_time, std::min(event_count, kMaxEventCount) | uint64_t{flags} << kFlagsShift);
  }
  bool visit_fields(auto&& read) {
    if (!read(live_time, event_count)) return false;
    flags = event_count >> kFlagsShift;
    event_count &= kMaxEventCount;
    return true;
  }

  Uncertainty& operator+=(const Uncertainty& other) {
    return *this = {live_time + other.live_time, event_count + other.event_count,
                    vetoed_count + other.vetoed_count, static_cast<uint8_t>(flags | other.flags)};
  }
};

/// The state of a trigger counter that the records and fragments do not support, or that is lost.
struct CountDispute {
  int64_t start_time_ns = 0;         ///< The hardware's, at the last reading that they supported.
  std::array<uint64_t, 2> unused{};  ///< Earlier releases estimated the true count here.
  TALVIK_FIELDS(start_time_ns, unused)
  bool operator==(const CountDispute&) const = default;
};

/// The live time in which the trigger `type` could not fire, because of its `max_in_flight`.
struct TypeDeadTime {
  uint16_t type = 0;
  Duration duration{};
  TALVIK_FIELDS(type, duration)
  bool operator==(const TypeDeadTime&) const = default;
};

/// How the run's totals differ from the device's counters. A restarted trigger continues with it.
struct CounterCorrections {
  // The next four are added to the counters after their lasting faults, modulo their sizes.
  uint32_t luminosity_block = 0;
  int64_t time_ns = 0;
  uint64_t vetoed_count = 0;
  int64_t dead_time_ns = 0;
  Duration skipped_time{};           ///< The sum of the clock's forward steps.
  uint64_t paused_vetoed_count = 0;  ///< The run's vetoes in paused time, which no interval has.
  Duration start_delay{};  ///< Dead time before the run clock's origin, which no interval has.
  Duration start_paused_time{};  ///< Likewise, paused time.
  std::optional<CountDispute> dispute;
  std::vector<TypeDeadTime> type_dead_times;  ///< Of the run. It omits a type without any.
  TALVIK_FIELDS(luminosity_block, time_ns, vetoed_count, dead_time_ns, skipped_time,
                paused_vetoed_count, start_delay, start_paused_time, dispute, type_dead_times)
  /// The run's dead time in which the hardware counted no vetoes. It is stored apart.
  Duration uncounted_time{};
  bool operator==(const CounterCorrections&) const = default;
};

/// The chunks of a run are contiguous in time and in event number.
struct TriggerChunk {
  RunNumber run = 0;
  TriggerInterval interval;
  /// The time of each event, in nanoseconds after `interval.start_time`. Empty, although
  /// the interval has events, if their records were lost.
  std::vector<uint32_t> time_offsets;
  bool ends_luminosity_block = false;
  bool ends_run = false;
  TALVIK_FIELDS(run, interval, time_offsets, ends_luminosity_block, ends_run)
  // Version 2 adds the following fields. A chunk in which both have their defaults has version 1.
  std::vector<uint16_t> types;     ///< One for each of `time_offsets`, or none if all are 0.
  bool replaces_damage = false;    ///< It stands for chunks that were unreadable.
  Uncertainty uncertainty;         ///< Since version 3. That of a block is the sum of its chunks'.
  CounterCorrections corrections;  ///< Since version 4. They hold at the end of the chunk.
  uint64_t record_id = 0;  ///< Since version 5, and not 0. Differs between runs with one number.
  /// Since version 5. The `checksum` that the chunk continues, even if that is of a lost file.
  uint64_t previous_checksum = 0;
  uint64_t checksum = 0;  ///< Not stored: compute_crc64 of its file, up to the end of the chunk.
};

/// Returns the checksum of a file with `file_checksum` after the appended record.
uint64_t append_trigger_chunk(Bytes& output, const TriggerChunk& chunk, uint64_t file_checksum = 0);
/// Reads the record at the start of `input` and advances `input` past it. Returns `std::nullopt`,
/// with `input` unchanged, if the record is torn or damaged. `file_checksum` covers the bytes
/// before `input`.
[[nodiscard]] std::optional<TriggerChunk> read_trigger_chunk(ByteView& input,
                                                             uint64_t file_checksum = 0);
/// Returns the intact chunks of a file, also those after damaged bytes.
std::vector<TriggerChunk> scan_trigger_chunks(ByteView input);
/// True if the file had `checksum` at the end of `chunk`, even if earlier bytes are damaged now.
bool ends_at_checksum(const TriggerChunk& chunk, uint64_t checksum);

/// Returns a name such as "run-000001", which every role uses for a run's directory.
std::string get_run_directory_name(RunNumber run);
/// Returns a path such as "run-000001/block-000000.tvt", relative to the trigger's directory.
std::string get_trigger_record_path(RunNumber run, uint32_t luminosity_block);

}  // namespace talvik
