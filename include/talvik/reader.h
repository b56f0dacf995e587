// Reads the events and outcomes of a run from a data directory. Link with -ltalvik_reader.
// Functions throw std::runtime_error for an unknown run or stream, and for data with no good copy.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace talvik {

struct Dataset;

enum class OutcomeKind : uint8_t { kRejected, kAccepted, kIncomplete };

struct RunInfo {
  uint32_t run = 0;
  uint64_t first_event = 0;
  uint16_t source_count = 0;
  int64_t unix_time_ns = 0;
  bool stopped = false;
  bool pruned = false;        ///< Its events are deleted; its outcomes remain.
  std::string configuration;  ///< TOML.
  std::string plugins;        ///< JSON with the names and versions of the plug-ins.
};

/// An accepted or incomplete event, with every checksum verified.
struct StoredEvent {
  uint32_t run = 0;
  uint64_t event = 0;
  std::optional<int64_t> trigger_time_ns;  ///< Since the run's start. Unset if it has no fragment.
  OutcomeKind outcome = OutcomeKind::kAccepted;
  bool selected = true;  ///< False if a missing source that is not masked prevented it.
  bool selection_error = false;
  uint64_t paths = 0;  ///< Bit i is set if trigger path i kept the event.
  /// The payloads by source id, each 8-byte aligned. `data()` is null for a missing source.
  std::vector<std::span<const uint8_t>> fragments;
  std::vector<uint16_t> missing_sources;
  std::shared_ptr<const void> memory;  ///< Keeps `fragments` valid.
};

/// Consecutive rows of the outcome table, as columns.
struct OutcomeColumns {
  static constexpr uint8_t kSelectionError = 1;
  static constexpr uint8_t kLatencyBound = 2;       ///< `latency_us` is only an upper bound.
  static constexpr uint8_t kTriggerRecordLost = 4;  ///< The time and type are unknown.

  std::vector<uint64_t> event;
  std::vector<uint8_t> outcome;  ///< OutcomeKind.
  std::vector<uint8_t> flags;
  std::vector<uint64_t> paths;
  std::vector<int64_t> trigger_time_ns;  ///< -1 if unknown, like the next two.
  std::vector<int64_t> latency_us;
  std::vector<int32_t> luminosity_block;
  std::vector<uint16_t> trigger_type;  ///< As the trigger hardware reported it, or 0.
};

/// The events from `first_event` to before `end_event`.
struct EventSpan {
  uint64_t first_event = 0;
  uint64_t end_event = UINT64_MAX;
};

/// Yields each stored event once, in event order, from whichever storage node has a good copy.
/// It reads ahead on its own threads. Not thread-safe.
class EventReader {
 public:
  virtual ~EventReader() = default;
  /// Returns `std::nullopt` at the end. After an exception for events with no good copy, the next
  /// call continues behind them.
  virtual std::optional<StoredEvent> read_event() = 0;
};

/// Yields one row for each event, rejected ones too, in event order. Not thread-safe.
class OutcomeReader {
 public:
  virtual ~OutcomeReader() = default;
  /// Returns at most `max_row_count` rows, and none at the end.
  virtual OutcomeColumns read_rows(size_t max_row_count) = 0;
};

/// One run, as of the time of construction. Its readers may outlive it. Thread-safe.
class RunReader {
 public:
  RunReader(const std::filesystem::path& data_directory, uint32_t run);
  RunReader(const Dataset& dataset, uint32_t run);

  const RunInfo& get_info() const;
  /// Returns the names of the trigger paths in the mask `paths`, in bit order.
  std::vector<std::string> list_paths(uint64_t paths = UINT64_MAX) const;
  /// Returns the sorted stream tags of the trigger paths in the mask `paths`.
  std::vector<std::string> list_streams(uint64_t paths = UINT64_MAX) const;

  /// With `stream`, yields only the events that a path with this tag kept.
  std::unique_ptr<EventReader> open_events(EventSpan span = {},
                                           const std::optional<std::string>& stream = {}) const;
  std::unique_ptr<OutcomeReader> open_outcomes(EventSpan span = {}) const;

  struct State;

 private:
  std::shared_ptr<const State> state_;
};

/// Returns the numbers of the runs in `data_directory`, in order.
std::vector<uint32_t> list_runs(const std::filesystem::path& data_directory);

}  // namespace talvik
