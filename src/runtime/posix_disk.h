// A DiskQueue on a real directory.
#pragma once

#include <filesystem>

#include "base/posix_file_system.h"

namespace talvik {

class EventLoop;

/// Returns a queue with its own thread, whose completions run on `loop`. Its destructor waits for
/// the running job and discards the other jobs and all pending completions. `loop` must outlive it.
std::unique_ptr<DiskQueue> create_disk_queue(const std::filesystem::path& directory,
                                             EventLoop& loop);

}  // namespace talvik
