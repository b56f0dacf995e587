#pragma once

#include <memory>

#include "config/tables/selection_config.h"
#include "format/playback_file.h"
#include "plugin/interface/selection_pool.h"
#include "runtime/event_loop.h"

namespace talvik {

struct WorkerPoolSettings {
  SelectionConfig selection;
  uint64_t settings_hash = 0;  ///< See SelectionStatus.
  uint32_t source_count = 0;
  uint16_t filter_index = 0;
  uint64_t memory_size = 0;
  uint64_t resident_memory_size = 0;  ///< The part of the event memory that is allocated at once.
  std::filesystem::path cache_directory;  ///< See LibraryStore.
  std::optional<Playback> playback;
};

/// Creates the event memory and a pool without workers, which runs each selection that it is given
/// in processes of its own. Throws InputError if the built-in library cannot be read. Call it
/// on the thread that runs `loop`, which must not run after the pool is destroyed.
std::unique_ptr<SelectionPool> create_selection_pool(const WorkerPoolSettings& settings,
                                                     EventLoop& loop);

}  // namespace talvik
