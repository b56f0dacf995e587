#pragma once

#include <filesystem>
#include <vector>

namespace talvik {

/// The memory of the host, or of a cgroup that has a limit.
struct MemoryLimit {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;  ///< Free, or page cache that the kernel can drop.
};

/// Returns the limit of the host, and then those of this process's cgroups and their ancestors, of
/// both cgroup versions. `root` has the directories proc and sys.
std::vector<MemoryLimit> read_memory_limits(const std::filesystem::path& root = "/");

}  // namespace talvik
