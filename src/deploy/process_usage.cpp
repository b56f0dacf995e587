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

std::filesystem::path find_cgroup() {
  constexpr std::string_view kPrefix = "0::/";
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kPrefix)) return line.substr(kPrefix.size());
  }
  return {};
}

}  // namespace

ProcessTree::ProcessTree() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    std::string line;
    if (std::isdigit(name[0]) == 0 ||
        !std::getline(std::ifstream(entry.path() / "stat"), line, '\0'))
      continue;
    std::istringstream fields(line.substr(line.rfind(')') + 1));  // Field 2 may contain spaces.
    const pid_t process_id = std::stoi(name);
    std::string field;
    // Field 4 is ppid, and 14 to 17 are utime, stime, cutime and cstime.
    for (int number = 3; number <= 17 && fields >> field; ++number) {
      if (number == 4) processes_[std::stoi(field)].children.push_back(process_id);
      if (number >= 14) processes_[process_id].cpu_ticks += std::stoull(field);
    }
  }
}

std::vector<pid_t> ProcessTree::list_subtree(pid_t process_id) const {
  if (!processes_.contains(process_id)) return {};
  std::vector<pid_t> subtree{process_id};
  for (size_t index = 0; index < subtree.size(); ++index)
    std::ranges::copy(processes_.at(subtree[index]).children, std::back_inserter(subtree));
  return subtree;
}

uint64_t ProcessTree::measure_resident_bytes(pid_t process_id) const {
  uint64_t total_bytes = 0;
  for (const pid_t member : list_subtree(process_id)) {
    total_bytes +=
        member == process_id
            ? sum_memory_fields(fmt::format("/proc/{}/status", member), {"RssAnon:", "RssShmem:"})
            : sum_memory_fields(fmt::format("/proc/{}/smaps_rollup", member), {"Pss_Anon:"});
  }
  return total_bytes;
}

double ProcessTree::get_cpu_seconds(pid_t process_id) const {
  uint64_t ticks = 0;
  for (const pid_t member : list_subtree(process_id)) ticks += processes_.at(member).cpu_ticks;
  return static_cast<double>(ticks) / static_cast<double>(sysconf(_SC_CLK_TCK));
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
