#include "deploy/process_usage.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>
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

std::vector<pid_t> list_children(pid_t process_id) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/children", process_id));
  return {std::istream_iterator<pid_t>(file), {}};
}

/// Returns utime + stime + cutime + cstime, fields 14 to 17 of /proc/PID/stat.
uint64_t read_cpu_ticks(pid_t process_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));  // Field 2 may contain spaces.
  uint64_t ticks = 0;
  std::string field;
  for (int number = 3; number <= 17 && fields >> field; ++number) {
    if (number >= 14) ticks += std::stoull(field);
  }
  return ticks;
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
  for (const pid_t child : list_children(process_id)) {
    total_bytes += sum_memory_fields(fmt::format("/proc/{}/status", child), {"RssAnon:"});
  }
  return total_bytes;
}

double measure_cpu_seconds(pid_t process_id) {
  double seconds =
      static_cast<double>(read_cpu_ticks(process_id)) / static_cast<double>(sysconf(_SC_CLK_TCK));
  for (const pid_t child : list_children(process_id)) seconds += measure_cpu_seconds(child);
  return seconds;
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
