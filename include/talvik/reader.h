// Reads the events and outcomes of a run from a data directory, or from the output of
// `talvik transfer`. Link with -ltalvik_reader.
// Functions throw std::runtime_error for an unknown run or stream, and for data with no good copy.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

namespace talvik {

struct Dataset;
struct RunMenu;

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
  bool has_outcomes = true;   ///< False for stream files without the rest of a complete transfer.
  /// In a run that is open on the cluster, the event after the last one with an outcome. A reader
  /// ends there by default. Each event of its span that has no outcome yet is an error.
  uint64_t end_event = UINT64_MAX;
};

/// A luminosity block. Times are since the run's start.
struct LuminosityBlockInfo {
  uint32_t luminosity_block = 0;
  uint64_t first_event = 0;
  uint64_t end_event = 0;  ///< Exclusive.
  int64_t start_time_ns = 0;
  int64_t end_time_ns = 0;
  int64_t paused_time_ns = 0;
  int64_t dead_time_ns = 0;
  uint64_t vetoed = 0;
  uint64_t accepted = 0;
  uint64_t rejected = 0;
  uint64_t incomplete = 0;
};

/// The limits within which a luminosity block is good. Each is a share of the block.
struct BlockConditions {
  double max_dead_time_fraction = 0.05;
  /// Of events that lack any one of `sources` for any reason, and of events that were not selected
  /// because they lack any source of the run.
  double max_missing_fraction = 0;
  double max_error_fraction = 0;          ///< Of events on which the selection failed.
  double max_uncertain_fraction = 0.001;  ///< Of its time, and of its events.
  std::set<uint16_t> sources;             ///< Empty means all sources of the run.
};

/// Everything that a rate or a cross-section needs of a luminosity block. A value of -1 means that
/// the release which wrote the data did not record it.
struct LuminosityBlockDetails : LuminosityBlockInfo {
  static constexpr uint32_t kNoEvents = 1;  ///< It has neither an event nor live time.
  static constexpr uint32_t kDeadTime = 2;  ///< This and the next three exceed the BlockConditions.
  static constexpr uint32_t kMissingSources = 4;
  static constexpr uint32_t kSelectionErrors = 8;
  static constexpr uint32_t kUncertain = 16;
  static constexpr uint32_t kMixedPrescales = 32;    ///< The prescales change within the block.
  static constexpr uint32_t kLostEvents = 64;        ///< Its transferred files lack kept events.
  static constexpr uint32_t kQualityUnknown = 128;   ///< An earlier release did not record it.
  static constexpr uint32_t kMixedConditions = 256;  ///< It has several `conditions_versions`.
  static constexpr uint32_t kMissingFiles = 512;     ///< One of its files is absent or damaged.
  /// The run ended in it without a final count of the trigger hardware.
  static constexpr uint32_t kCountIsLowerBound = 1024;
  /// The hardware's trigger counter disagreed with its records or with the fragments.
  static constexpr uint32_t kCountDisputed = 2048;
  static constexpr uint32_t kPlayback = 4096;  ///< Its run has played recorded events back.
  /// The trigger node has lost times and types of its triggers.
  static constexpr uint32_t kTimesLost = 8192;

  int64_t live_time_ns = 0;
  int64_t uncertain_live_time_ns = -1;  ///< The true live time may differ by this much.
  int64_t uncertain_events = -1;        ///< Events with an uncertain block or trigger type.
  int64_t selection_errors = -1;
  uint32_t quality_flags = 0;  ///< 0 for a good block.
  /// The share of its events that got a verdict. No path counts the others. A block without events
  /// has that of the last block with some, and also its kMissingSources and kSelectionErrors.
  float selected_fraction = -1;
  std::vector<double> prescales;  ///< By path, in the order of RunReader::list_paths.
  std::vector<int64_t> fired;     ///< Likewise: the events before the prescale.
  std::vector<int64_t> kept;      ///< And after it.
  /// What the selection reported for the conditions with which it decided the block's events.
  std::vector<std::string> conditions_versions;
};

struct LuminosityBlockRow : LuminosityBlockDetails {
  uint64_t paused_vetoed = 0;     ///< Vetoes in paused time. `vetoed` does not include them.
  uint64_t uncertain_vetoed = 0;  ///< The true number of vetoes may differ by this much.
  /// By trigger type, the part of `live_time_ns` in which its `max_in_flight` was reached. It omits
  /// a type without any.
  std::map<uint16_t, int64_t> type_dead_times_ns;
};

/// A row of the luminosity block table in Python and HDF5.
struct LuminosityBlockEntry : LuminosityBlockRow {
  uint64_t reduced = 0;  ///< The part of `rejected` that has a record.
};

/// Bytes that the selection attached to an event.
struct StoredProduct {
  std::string name;
  std::span<const uint8_t> data;  ///< 8-byte aligned.
};

/// An accepted or incomplete event, or the record of a rejected one that only reduced streams keep.
/// Every checksum is verified.
struct StoredEvent {
  uint32_t run = 0;
  uint64_t event = 0;
  std::optional<int64_t> trigger_time_ns;  ///< Since the run's start. Unset if it has no fragment.
  OutcomeKind outcome = OutcomeKind::kAccepted;
  bool selected = true;  ///< False if a missing source that is not masked prevented it.
  bool selection_error = false;
  uint64_t paths = 0;  ///< Bit i is set if trigger path i, below 64, kept the event.
  /// The payloads by source id, each 8-byte aligned. `data()` is null for a missing source.
  std::vector<std::span<const uint8_t>> fragments;
  std::vector<uint16_t> missing_sources;
  std::shared_ptr<const void> memory;  ///< One allocation that holds `fragments` and `products`.
  std::vector<uint16_t> path_indices;  ///< Of all trigger paths that kept the event, in order.
  std::vector<StoredProduct> products;
  /// It is a record, or its stream dropped fragments. Those are null, but their sources are not in
  /// `missing_sources`.
  bool reduced = false;
  /// This and `luminosity_block` are unset if the release that stored the event kept them only in
  /// the outcome table. 65535 means that the type is unknown.
  std::optional<uint16_t> trigger_type;
  std::optional<uint32_t> luminosity_block;
  std::string conditions_version;  ///< Empty if the selection reported none.
  /// OutcomeColumns::kLatencyBound and kTriggerRecordLost as of the event's transfer. 0 unless it
  /// is read from a stream file.
  uint8_t timing_flags = 0;
};

/// Consecutive rows of the outcome table, as columns.
struct OutcomeColumns {
  static constexpr uint8_t kSelectionError = 1;
  static constexpr uint8_t kLatencyBound = 2;       ///< `latency_us` is only an upper bound.
  static constexpr uint8_t kTriggerRecordLost = 4;  ///< The time and type are unknown.
  static constexpr uint8_t kReduced = 8;            ///< It is rejected, and has a record.

  std::vector<uint64_t> event;
  std::vector<uint8_t> outcome;  ///< OutcomeKind.
  std::vector<uint8_t> flags;
  std::vector<uint64_t> paths;
  std::vector<int64_t> trigger_time_ns;  ///< -1 if unknown, like the next two.
  std::vector<int64_t> latency_us;
  std::vector<int32_t> luminosity_block;
  std::vector<uint16_t> trigger_type;  ///< As the trigger hardware reported it, or 65535.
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
  /// Returns `std::nullopt` at the end. After an exception for events that it cannot read, the next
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

/// A fragment that is in no event, as its front end sent it.
struct RawFragment {
  uint16_t source = 0;
  uint64_t event = 0;  ///< By the front end's counter, which may be wrong.
  int64_t trigger_time_ns = 0;
  bool has_valid_checksum = false;     ///< The one that its source computed.
  std::span<const uint8_t> payload;    ///< 8-byte aligned.
  std::shared_ptr<const void> memory;  ///< Holds `payload`.
};

/// Yields the raw fragments of a run, ordered by source. Not thread-safe.
class RawFragmentReader {
 public:
  virtual ~RawFragmentReader() = default;
  /// Returns `std::nullopt` at the end. After an exception for fragments that it cannot read, the
  /// next call continues behind them.
  virtual std::optional<RawFragment> read_fragment() = 0;
};

/// One run, as of the time of construction. Its readers may outlive it. Thread-safe.
class RunReader {
 public:
  /// `path` is a data directory, a destination of `talvik transfer` or one run in it, a stream
  /// file, or a directory of stream files.
  RunReader(const std::filesystem::path& path, uint32_t run);
  RunReader(const Dataset& dataset, uint32_t run);

  const RunInfo& get_info() const;
  /// Returns the names of the trigger paths in the mask `paths`, in order. The default
  /// means all paths, also those from 64 on.
  std::vector<std::string> list_paths(uint64_t paths = UINT64_MAX) const;
  /// Returns the sorted stream tags of the trigger paths in the mask `paths`.
  std::vector<std::string> list_streams(uint64_t paths = UINT64_MAX) const;
  std::vector<std::string> list_event_paths(const StoredEvent& event) const;
  /// Returns the sorted stream tags of the paths that kept `event`.
  std::vector<std::string> list_event_tags(const StoredEvent& event) const;
  /// Returns the closed luminosity blocks, or those of which there is a stream file.
  std::vector<LuminosityBlockInfo> read_luminosity_blocks() const;
  /// Likewise, with their prescales, path counts and quality.
  std::vector<LuminosityBlockDetails> read_block_details(
      const BlockConditions& conditions = {}) const;
  /// Likewise, with their further vetoes and dead times.
  std::vector<LuminosityBlockRow> read_block_rows(const BlockConditions& conditions = {}) const;
  /// Likewise, with all columns.
  std::vector<LuminosityBlockEntry> read_block_entries(
      const BlockConditions& conditions = {}) const;
  /// For `talvik replay`. The type is not public.
  RunMenu read_menus() const;

  /// With `stream`, yields only the events of that stream: a stream tag, "errors" (the selection
  /// failed), "incomplete" (it did not run) or "untagged" (a path without a tag kept the event).
  std::unique_ptr<EventReader> open_events(EventSpan span = {},
                                           const std::optional<std::string>& stream = {}) const;
  std::unique_ptr<OutcomeReader> open_outcomes(EventSpan span = {}) const;
  /// At a destination, the transfer of the run must be complete.
  std::unique_ptr<RawFragmentReader> open_raw_fragments() const;

  struct State;

 private:
  std::shared_ptr<const State> state_;
};

/// Returns the numbers of the runs at `path`, in order. See RunReader for `path`.
std::vector<uint32_t> list_runs(const std::filesystem::path& path);

}  // namespace talvik
