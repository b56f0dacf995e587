// FileSystem and DiskQueue on a real directory.
#pragma once

#include <filesystem>

#include "base/disk.h"

namespace talvik {

class EventLoop;

/// Creates `directory` durably if it does not exist. Throws std::system_error if that fails.
std::unique_ptr<FileSystem> create_file_system(const std::filesystem::path& directory);

/// Returns a queue with its own thread, whose completions run on `loop`. Its destructor waits for
/// the running job and discards the other jobs and all pending completions. `loop` must outlive it.
std::unique_ptr<DiskQueue> create_disk_queue(const std::filesystem::path& directory,
                                             EventLoop& loop);

}  // namespace talvik
