// Disk queues that keep a node from writing to a directory that is not on its own disk.
#pragma once

#include <filesystem>

#include "base/disk.h"

namespace talvik {

/// Returns `queue` with a file system on which every change fails with EROFS while `is_read_only`
/// returns true. The queue's thread calls it before each job.
std::unique_ptr<DiskQueue> create_read_only_queue(std::unique_ptr<DiskQueue> queue,
                                                  std::function<bool()> is_read_only);

/// Returns the trigger's `queue`, whose jobs fail with ENODEV while `directory` has another
/// `identity` or `ledger-id` than the first that it had. They also fail while it lacks a mount
/// that it had at this call, because the returning disk would cover what they wrote.
std::unique_ptr<DiskQueue> create_bound_queue(std::unique_ptr<DiskQueue> queue,
                                              const std::filesystem::path& directory);

}  // namespace talvik
