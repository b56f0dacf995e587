// The [selection] table.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "config/tables/fragments_config.h"
#include "ledger/menu.h"

namespace talvik {

/// How a filter starts a worker process.
enum class WorkerStart : uint8_t {
  kAuto,   ///< kFork if the selection declares that safe, and holds nothing that a fork breaks.
  kFork,   ///< As a copy of one process that has run `create`.
  kSpawn,  ///< As a new process that runs `create` itself.
};

/// The keys of [selection] that describe a filter's workers. The other keys describe the menu.
inline constexpr std::array kWorkerKeys{
    "slots",          "timeout",       "create_timeout", "conditions_timeout", "worker_start",
    "worker_threads", "spare_workers", "exclusive",      "unchecked_libraries"};

inline constexpr uint32_t kMaxSlots = 8192;

struct SelectionConfig {
  std::filesystem::path plugin;   ///< Empty means the built-in selection.
  std::string parameters = "{}";  ///< [selection.parameters] as a JSON object.
  uint32_t slots = 1;             ///< The default of NodeConfig::slots.
  Duration timeout = 1s;
  WorkerStart worker_start = WorkerStart::kAuto;
  uint32_t worker_threads = 1;  ///< The slots of one worker process. Several imply kSpawn.
  /// With kSpawn: the initialized workers that wait for a failure. The default depends on the
  /// plug-in.
  std::optional<uint32_t> spare_workers;
  /// Between runs, ends the old worker before that of a new menu starts, so that the new one can
  /// open a device that admits one process. It is off because a refused menu then costs the
  /// running worker. Set it only for such a device. See journal/menu-by-command.md.
  bool exclusive = false;
  Duration create_timeout = 120s;
  Duration conditions_timeout = 10s;  ///< For one call of `load_conditions`.
  /// Shell patterns of the file names of dependencies that may differ between filters.
  std::vector<std::string> unchecked_libraries;
  /// The absolute paths of other files that the selection reads. The menu has their checksums.
  std::vector<std::string> files;
  std::vector<MenuPath> paths;  ///< [[selection.path]]: settings of some of the plug-in's paths.
  std::vector<MenuStream> streams;  ///< [[selection.stream]].
};

}  // namespace talvik
