#include "deploy/process_usage.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

#include "base/memory_limits.h"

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
    // Field 4 is ppid, and 16 and 17 are cutime and cstime.
    for (int number = 3; number <= 17 && fields >> field; ++number) {
      if (number == 4) processes_[std::stoi(field)].children.push_back(process_id);
      if (number >= 16)
        processes_[process_id].cpu_seconds +=
            std::stod(field) / static_cast<double>(sysconf(_SC_CLK_TCK));
    }
    // utime and stime are rounded down to 10 ms, which is more than a worker may use in a run.
    clockid_t clock{};
    timespec time{};
    if (clock_getcpuclockid(process_id, &clock) == 0 && clock_gettime(clock, &time) == 0)
      processes_[process_id].cpu_seconds +=
          static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  }
}

std::vector<pid_t> ProcessTree::list_subtree(pid_t process_id) const {
  if (!processes_.contains(process_id)) return {};
  std::vector<pid_t> subtree{process_id};
  for (size_t index = 0; index < subtree.size(); ++index)
    std::ranges::copy(processes_.at(subtree[index]).children, std::back_inserter(subtree));
  return subtree;
}

uint64_t ProcessTree::measure_descendant_bytes(pid_t process_id) const {
  uint64_t total_bytes = 0;
  for (const pid_t member : list_subtree(process_id))
    total_bytes += member == process_id ? 0 : measure_resident_bytes(member);
  return total_bytes;
}

double ProcessTree::get_cpu_seconds(pid_t process_id) const {
  double seconds = 0;
  for (const pid_t member : list_subtree(process_id)) seconds += processes_.at(member).cpu_seconds;
  return seconds;
}

uint64_t measure_resident_bytes(pid_t process_id) {
  return sum_memory_fields(fmt::format("/proc/{}/status", process_id), {"RssAnon:", "RssShmem:"});
}

uint64_t measure_available_bytes() {
  const std::vector<MemoryLimit> limits = read_memory_limits();
  return std::min(limits.front().available_bytes,
                  std::ranges::min(limits, {}, &MemoryLimit::total_bytes).total_bytes);
}

}  // namespace talvik
