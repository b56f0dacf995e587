#include "base/memory_limits.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <map>

namespace talvik {
namespace {

struct CgroupFiles {
  std::string_view controller;  // As /proc/self/cgroup has it, before the path.
  const char* directory;
  const char* limit;
  const char* usage;
  const char* statistics_prefix;
};
// Above memory.high, the kernel throttles a process that has no page cache to drop.
constexpr std::array<CgroupFiles, 3> kCgroupFiles{{
    {"::/", "sys/fs/cgroup", "memory.max", "memory.current", ""},
    {"::/", "sys/fs/cgroup", "memory.high", "memory.current", ""},
    {":memory:/", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes",
     "total_"},
}};

/// Reads lines that begin with a key and a number.
std::map<std::string, uint64_t> read_fields(const std::filesystem::path& path) {
  std::map<std::string, uint64_t> fields;
  std::ifstream file(path);
  for (std::string key; file >> key && file >> fields[key];)
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  return fields;
}

void add_cgroup_limit(const std::filesystem::path& directory, const CgroupFiles& files,
                      std::vector<MemoryLimit>& limits) {
  uint64_t total_bytes = 0;
  if (!(std::ifstream(directory / files.limit) >> total_bytes) ||
      total_bytes >= limits.front().total_bytes) {
    return;
  }
  uint64_t used_bytes = 0;
  std::ifstream(directory / files.usage) >> used_bytes;
  std::map<std::string, uint64_t> fields = read_fields(directory / "memory.stat");
  const std::string prefix = files.statistics_prefix;
  used_bytes -=
      std::min(used_bytes, fields[prefix + "active_file"] + fields[prefix + "inactive_file"]);
  limits.push_back({total_bytes, total_bytes - std::min(total_bytes, used_bytes)});
}

}  // namespace

std::vector<MemoryLimit> read_memory_limits(const std::filesystem::path& root) {
  std::map<std::string, uint64_t> host = read_fields(root / "proc/meminfo");
  std::vector<MemoryLimit> limits{{host["MemTotal:"] * 1024, host["MemAvailable:"] * 1024}};
  std::ifstream cgroups(root / "proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    for (const CgroupFiles& files : kCgroupFiles) {
      const size_t position = line.find(files.controller);
      if (position == std::string::npos) continue;
      std::filesystem::path cgroup = line.substr(position + files.controller.size());
      for (;; cgroup = cgroup.parent_path()) {
        add_cgroup_limit(root / files.directory / cgroup, files, limits);
        if (!cgroup.has_relative_path()) break;
      }
    }
  }
  return limits;
}

}  // namespace talvik
