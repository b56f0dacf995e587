#pragma once

#include <functional>

#include "format/trigger_type.h"
#include "offline/reader/error_list.h"
#include "offline/reader/ledger.h"
#include "offline/reader/luminosity/trigger_files.h"

namespace talvik {

struct TriggerTime {
  enum Accuracy : uint8_t {
    kExact,
    kLowerBound,  ///< The record was lost, and only the event number was recovered.
    kAbsent,      ///< The trigger record does not have the event.
  };
  Duration time{};
  uint32_t luminosity_block = 0;
  Accuracy accuracy = kAbsent;
  TriggerType type = kUnknownTriggerType;

  bool is_record_lost() const { return accuracy != kExact; }
};

/// `chunk` must contain `event`.
inline TriggerTime get_trigger_time(const TriggerChunk& chunk, EventNumber event) {
  const TriggerInterval& interval = chunk.interval;
  if (chunk.time_offsets.empty()) {
    return {interval.start_time, interval.luminosity_block, TriggerTime::kLowerBound};
  }
  return {interval.start_time + Duration(chunk.time_offsets[event - interval.first_event]),
          interval.luminosity_block, TriggerTime::kExact,
          chunk.types.empty() ? uint16_t{0} : chunk.types[event - interval.first_event]};
}

/// Returns a time with kAbsent if `file` does not have `event`.
TriggerTime find_trigger_time(const TriggerFile& file, EventNumber event);

/// Reads the trigger record of one run in order, with one luminosity block in memory.
class TriggerStream {
 public:
  using ChunkObserver = std::function<void(const TriggerChunk&)>;

  /// Returns a replacement for a luminosity block whose file is missing or incomplete, if any.
  using LossHandler = std::function<std::optional<TriggerChunk>(uint32_t luminosity_block)>;

  /// Adds contradictions between chunks to `errors`, which must outlive the stream.
  TriggerStream(const Dataset& dataset, const Ledger& ledger, TriggerIndex index,
                ErrorList& errors);
  TriggerStream(const Dataset& dataset, const Ledger& ledger, RunNumber run, ErrorList& errors)
      : TriggerStream(dataset, ledger, read_trigger_index(ledger, run), errors) {}

  void set_loss_handler(LossHandler handler) { loss_handler_ = std::move(handler); }
  /// `observer` receives each valid chunk once, in order.
  void set_observer(ChunkObserver observer) { observer_ = std::move(observer); }
  /// Returns the times of `count` events. `first_event` must not decrease between calls.
  std::vector<TriggerTime> get_times(EventNumber first_event, uint32_t count);
  /// Passes the rest of the record to the observer.
  void read_remaining_chunks();

 private:
  /// Returns false at the end of the record.
  bool read_next_block();
  /// Throws InputError if files may be absent because the run has been retired since construction.
  void check_not_retired() const;
  void check_continuity(const TriggerChunk& chunk);

  Dataset dataset_;
  bool was_retired_;
  bool is_exhausted_ = false;
  TriggerFiles files_;
  size_t block_count_;
  ErrorList& errors_;
  ChunkObserver observer_;
  LossHandler loss_handler_;
  uint32_t next_block_ = 0;
  std::vector<TriggerChunk> chunks_;
  size_t chunk_index_ = 0;
  std::optional<TriggerChunk> previous_;  ///< Without its times.
};

}  // namespace talvik
