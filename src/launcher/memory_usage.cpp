#include "launcher/memory_usage.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace talvik {
namespace {

/// Returns the sum of the lines such as "MemAvailable: 1024 kB" that start with one of `keys`.
uint64_t sum_memory_fields(const std::string& path, const std::vector<std::string_view>& keys) {
  uint64_t total_bytes = 0;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    for (const std::string_view key : keys) {
      if (line.starts_with(key)) total_bytes += std::stoull(line.substr(key.size())) * 1024;
    }
  }
  return total_bytes;
}

std::filesystem::path find_cgroup() {
  constexpr std::string_view kPrefix = "0::/";
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kPrefix)) return line.substr(kPrefix.size());
  }
  return {};
}

}  // namespace

uint64_t measure_resident_bytes(pid_t process_id) {
  uint64_t total_bytes =
      sum_memory_fields(fmt::format("/proc/{}/status", process_id), {"RssAnon:", "RssShmem:"});
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process_id));
  for (pid_t child = 0; children >> child;) {
    total_bytes += sum_memory_fields(fmt::format("/proc/{}/status", child), {"RssAnon:"});
  }
  return total_bytes;
}

uint64_t measure_available_bytes() {
  uint64_t available_bytes = sum_memory_fields("/proc/meminfo", {"MemAvailable:"});
  for (std::filesystem::path cgroup = find_cgroup();; cgroup = cgroup.parent_path()) {
    uint64_t limit_bytes = 0;
    if (std::ifstream("/sys/fs/cgroup" / cgroup / "memory.max") >> limit_bytes) {
      available_bytes = std::min(available_bytes, limit_bytes);
    }
    if (cgroup.empty()) return available_bytes;
  }
}

}  // namespace talvik
