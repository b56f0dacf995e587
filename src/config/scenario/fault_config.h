// The [[fault]] tables.
#pragma once

#include "config/syntax/node_selector.h"

namespace talvik {

enum class FaultAction : uint8_t {
  kKill,
  kRestart,
  kTerminate,
  kPause,
  kJoin,
  kDrain,
  kPartition,
  kDelayResponses,
  kDelayFragments,
  kThrottle,
  kSlowSync,
  kFullDisk,
  kIoError,
  kClockStep,
  kDropFragments,
  kDuplicateFragments,
  kReorderFragments,
  kCorruptFragments,
  kMisnumberFragments,
};

enum class DiskState : uint8_t { kIntact, kOld, kEmpty };

struct FaultConfig {
  FaultAction action = FaultAction::kKill;
  NodeSelector target;
  Duration at{};  ///< Since the start of the run.
  /// The key is `for`. Absent means until the end of the run; for a restart, no downtime.
  std::optional<Duration> length;
  std::optional<Duration> every;  ///< Repeats the fault.
  std::optional<uint32_t> count;  ///< Absent means until the end of the run, if repeated.
  /// Draws the gaps between occurrences, from `at`, exponentially with the mean `every`.
  bool random = false;
  std::optional<RunNumber> run;         ///< Absent means every run.
  DiskState disk = DiskState::kIntact;  ///< restart
  std::vector<NodeSelector> peers;      ///< partition; empty means all other nodes.
  bool one_way = false;                 ///< partition: drops only what `target` sends.
  Duration delay{};                     ///< delay_responses, delay_fragments, slow_sync, throttle
  double rate = 0;                      ///< throttle, in bits per second.
  std::optional<uint64_t> queue;        ///< throttle: the port queue in bytes.
  double loss = 0;                      ///< throttle: the fraction of packets.
  bool uplink = false;          ///< throttle: the uplink of a rack, not the links of its nodes.
  Duration step{};              ///< clock_step; may be negative.
  double fraction = 1;          ///< The share of fragments that a fragment fault affects.
  bool valid_checksum = false;  ///< corrupt_fragments: recomputes the checksum.
};

/// Returns the value of the `action` key, such as "delay_responses".
std::string_view get_action_name(FaultAction action);

struct Config;

/// Returns each occurrence of each fault in `run`, sorted by `at`. Repetitions and random draws
/// are resolved from the seed, so every process computes the same list: no result has `every`, and
/// "any" targets have become indices.
std::vector<FaultConfig> expand_faults(const Config& config, RunNumber run);

}  // namespace talvik
