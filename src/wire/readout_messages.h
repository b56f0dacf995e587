// The status of a readout.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// In a large cluster, the manager exchanges statuses with one readout in this time.
inline constexpr Duration kReadoutStatusSpacing = 400us;

/// The interval between the periodic ManagerStatus messages to one readout, during a run.
constexpr Duration get_readout_status_interval(size_t source_count) {
  return std::clamp<Duration>(kReadoutStatusSpacing * source_count, 100ms, 160ms);
}

/// A readout answers a ManagerStatus at once unless it has reported within this time.
constexpr Duration get_readout_answer_interval(size_t source_count) {
  return std::clamp<Duration>(kReadoutStatusSpacing * source_count * 3 / 4, 25ms, 120ms);
}

/// The longest interval between two TriggerCredit messages of one readout, during a run.
constexpr Duration get_credit_heartbeat_interval(size_t source_count) {
  return std::clamp<Duration>(250us * source_count, 50ms, 150ms);
}

/// kInvalid: the source has lost count. kValid: the latest samples had the right stamps and
/// checksums, which only a source that is masked, down or of some trigger types reports.
enum class SampleResult : uint8_t { kUnknown, kValid, kInvalid };

/// The state of a source, as its plug-in reports it, or the error of a failed run transition.
struct SourceHealth {
  enum Level : uint8_t { kOk, kWarning, kError };
  Level level = kOk;
  std::string message;
  TALVIK_FIELDS(level, message)
  bool operator==(const SourceHealth&) const = default;
};

/// Readout to the active manager, in answer to a ManagerStatus and on an important change.
struct ReadoutStatus {
  static constexpr MessageType kType = MessageType::kReadoutStatus;
  RunNumber run = 0;               ///< 0 until the trigger has given it a position.
  EventNumber resolved_below = 0;  ///< Each lower event is held, lost or released.
  EventNumber gap_end = 0;         ///< It may have missed the triggers below this event.
  uint32_t mean_fragment_bytes = 0;
  uint64_t held_bytes = 0;
  uint64_t capacity_bytes = 0;
  NodeCounters counters;
  /// It has room for each lower event, whatever its size. A request for a higher one might wait
  /// for a release that only the completion of that request allows.
  EventNumber capacity_end = 0;
  /// The source has delivered nothing valid for `manager.source_timeout`, although triggers fired.
  /// It stays set until a valid fragment arrives.
  bool is_source_silent = false;
  SampleResult sample_result = SampleResult::kUnknown;
  uint32_t resync_count = 0;  ///< The samples follow this many resyncs.
  SourceHealth health;
  std::string plugin_name;
  std::string plugin_version;
  std::optional<Duration> run_time;  ///< For a manager that has no run clock.
  /// This process has verified a fragment of the run, and the source has not been silent since.
  bool has_valid_fragment = false;
  RunNumber saved_run = 0;    ///< Its count is final, and all its raw fragments are committed.
  bool has_raw_tail = false;  ///< The count of `run` is final, and raw fragments are uncommitted.
  uint64_t outage_bytes =
      0;  ///< The part of `held_bytes` by which an outage has raised the capacity.
  EventNumber held_end = 0;  ///< It holds no fragment of this or a later event.
  Duration manager_time{};   ///< ManagerStatus::send_time of the last one that it has received.
  /// It has freed the fragment of each lower event, or has queued it as raw. This acknowledges
  /// ManagerStatus::missing_events.
  EventNumber freed_below = 0;
  uint64_t raw_bytes = 0;  ///< Of the uncommitted raw fragments in its queue.
  TALVIK_FIELDS(run, resolved_below, gap_end, mean_fragment_bytes, held_bytes, capacity_bytes,
                counters, capacity_end, is_source_silent, sample_result, resync_count, health,
                plugin_name, plugin_version, run_time, has_valid_fragment, saved_run, has_raw_tail,
                outage_bytes, held_end, manager_time, freed_below, raw_bytes)
};

}  // namespace talvik
