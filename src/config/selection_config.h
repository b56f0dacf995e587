// The [selection] table.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "config/fragments_config.h"
#include "ledger/menu.h"

namespace talvik {

enum class ExtraTimeMode : uint8_t { kSpin, kSleep };

/// [[selection.tail]]: this `fraction` of events draws its extra time with another mean.
struct SelectionTail {
  double fraction = 0;
  Duration extra_time{};
};

/// [[selection.override]]: replaces `accept_fraction` for a period of trigger time.
struct SelectionOverride {
  Duration at{};
  std::optional<Duration> length;  ///< The key is `for`. Absent means until the end of the run.
  std::optional<Duration> every;
  double accept_fraction = 0;
};

/// How a filter starts a worker process.
enum class WorkerStart : uint8_t {
  kAuto,   ///< kFork if the initialized selection holds nothing that a fork would break.
  kFork,   ///< As a copy of one process that has run `create`.
  kSpawn,  ///< As a new process that runs `create` itself.
};

struct SelectionConfig {
  std::filesystem::path plugin;   ///< Empty means the built-in selection.
  std::string parameters = "{}";  ///< [selection.parameters] as a JSON object.
  uint32_t slots = 1;
  Duration timeout = 1s;
  WorkerStart worker_start = WorkerStart::kAuto;
  uint32_t worker_threads = 1;  ///< The slots of one worker process. Several imply kSpawn.
  uint32_t spare_workers = 2;   ///< With kSpawn: the initialized workers that wait for a failure.
  Duration create_timeout = 120s;
  // The next members, up to `overrides`, are the parameters of the built-in selection.
  Duration create_time{};
  double accept_fraction = 0.01;
  Duration extra_time{};  ///< The mean time added to the algorithm's own.
  Distribution extra_time_distribution = Distribution::kExponential;
  double extra_time_sigma = 1;  ///< For the lognormal distribution.
  std::optional<Duration> extra_time_max;
  ExtraTimeMode extra_time_mode = ExtraTimeMode::kSpin;
  Duration extra_time_per_mb{};  ///< Added for each 10^6 bytes of the event.
  double throw_fraction = 0;
  double crash_fraction = 0;
  double hang_fraction = 0;
  std::vector<EventNumber> throw_events;
  std::vector<EventNumber> crash_events;
  std::vector<EventNumber> hang_events;
  std::vector<SelectionTail> tails;
  std::vector<SelectionOverride> overrides;
  std::vector<MenuPath> paths;  ///< [[selection.path]]: settings of some of the plug-in's paths.
  std::vector<MenuStream> streams;  ///< [[selection.stream]].
};

}  // namespace talvik
