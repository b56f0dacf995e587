#include "offline/transfer/durable_destination.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <set>

#include "base/system.h"
#include "config/config.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

fs::path resolve_path(const fs::path& path) { return fs::weakly_canonical(fs::absolute(path)); }

fs::path find_existing_ancestor(const fs::path& path) {
  fs::path ancestor = resolve_path(path);
  while (!fs::exists(ancestor)) ancestor = ancestor.parent_path();
  return ancestor;
}

}  // namespace

std::vector<fs::path> list_cluster_directories(const Config& cluster) {
  std::set<fs::path> directories;
  for (const auto& [node, settings] : cluster.nodes) {
    if (settings.data_directory.empty()) continue;
    // A node's directory may be a symbolic link that leaves the directory of its host.
    directories.insert({settings.data_directory, settings.data_directory.parent_path()});
  }
  return {directories.begin(), directories.end()};
}

void check_durable_destination(const fs::path& destination,
                               const std::vector<fs::path>& cluster_directories) {
  const fs::path existing = find_existing_ancestor(destination);
  struct statfs status {};
  check_system_call(statfs(existing.c_str(), &status) == 0, "statfs " + existing.string());
  if (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC) {
    throw InputError(
        fmt::format("pruning needs a durable copy, but {} is in memory (tmpfs or ramfs)",
                    destination.string()));
  }
  // Comparing inodes also recognizes a bind mount.
  for (fs::path parent = existing; parent != parent.root_path(); parent = parent.parent_path()) {
    for (const fs::path& directory : cluster_directories) {
      std::error_code absent;
      if (!fs::equivalent(parent, directory, absent)) continue;
      throw InputError(fmt::format(
          "pruning needs a durable copy elsewhere, but {} is inside the cluster's directory {}",
          destination.string(), directory.string()));
    }
  }
}

size_t count_file_systems(const std::vector<fs::path>& destinations) {
  std::set<dev_t> devices;
  for (const fs::path& destination : destinations) {
    struct stat status {};
    check_system_call(stat(find_existing_ancestor(destination).c_str(), &status) == 0,
                      "stat " + destination.string());
    devices.insert(status.st_dev);
  }
  return devices.size();
}

}  // namespace talvik
