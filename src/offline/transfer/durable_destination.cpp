#include "offline/transfer/durable_destination.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/system.h"
#include "config/config.h"
#include "offline/transfer/mount_table.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

fs::path resolve_path(const fs::path& path) { return fs::weakly_canonical(fs::absolute(path)); }

fs::path find_existing_ancestor(const fs::path& path) {
  fs::path ancestor = resolve_path(path);
  while (!fs::exists(ancestor)) ancestor = ancestor.parent_path();
  return ancestor;
}

using FileId = std::pair<dev_t, ino_t>;

std::optional<FileId> read_file_id(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return FileId(status.st_dev, status.st_ino);
}

struct ResolvedDirectory {
  fs::path path;  ///< Without symbolic links. Empty if the directory does not exist.
  std::optional<FileId> id;
};

/// If the disk of `directory` does not answer, returns the path that it last had. Each directory
/// has at most one lookup in progress, so only the first call waits for the timeout.
ResolvedDirectory resolve_cluster_directory(const fs::path& directory) {
  constexpr Duration kLookupTimeout = 2s;
  struct Lookup {
    std::future<ResolvedDirectory> future;
    Time deadline;
    fs::path last_path;
  };
  static std::mutex mutex;
  static std::map<fs::path, Lookup> lookups;
  const std::lock_guard lock(mutex);
  Lookup& lookup = lookups[directory];
  if (!lookup.future.valid() || lookup.future.wait_for(0s) == std::future_status::ready) {
    std::packaged_task<ResolvedDirectory()> task([directory] {
      std::error_code absent;
      return ResolvedDirectory{fs::canonical(directory, absent), read_file_id(directory)};
    });
    if (lookup.future.valid()) lookup.last_path = lookup.future.get().path;
    std::future<ResolvedDirectory> future = task.get_future();
    std::thread(std::move(task)).detach();
    lookup.future = std::move(future);
    lookup.deadline = get_monotonic_time() + kLookupTimeout;
  }
  if (lookup.future.wait_until(lookup.deadline) != std::future_status::ready) {
    return {lookup.last_path.empty() ? fs::absolute(directory).lexically_normal()
                                     : lookup.last_path};
  }
  ResolvedDirectory resolved = lookup.future.get();
  lookup.last_path = resolved.path;
  return resolved;
}

/// Also compares inodes, so `directory` may be another mount of the ancestor.
bool has_ancestor(const fs::path& path, const ResolvedDirectory& directory) {
  for (fs::path parent = path; parent != parent.root_path(); parent = parent.parent_path()) {
    if (parent == directory.path || (directory.id && read_file_id(parent) == directory.id))
      return true;
  }
  return false;
}

bool is_in_subtrees(const BackingStorage& storage, const std::vector<FileSystemPath>& subtrees) {
  return std::ranges::any_of(storage.paths, [&](const FileSystemPath& path) {
    return std::ranges::any_of(
        subtrees, [&](const FileSystemPath& subtree) { return subtree.contains_path(path); });
  });
}

void check_durable_destination(const fs::path& destination,
                               const std::map<fs::path, ResolvedDirectory>& cluster_directories) {
  const fs::path existing = find_existing_ancestor(destination);
  // This triggers an automount, and sees the root of a chroot, which the mount table lacks.
  struct statfs status {};
  check_system_call(statfs(existing.c_str(), &status) == 0, "statfs " + existing.string());
  const MountTable mounts;
  BackingStorage storage = mounts.trace_path(existing);
  if (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC) {
    storage.volatility = "in memory (tmpfs or ramfs)";
  }
  if (!storage.volatility.empty()) {
    throw InputError(fmt::format("pruning needs a durable copy, but {} is {}", destination.string(),
                                 storage.volatility));
  }
  for (const auto& [directory, resolved] : cluster_directories) {
    if (!resolved.path.has_relative_path()) continue;
    if (has_ancestor(existing, resolved) ||
        is_in_subtrees(storage, mounts.list_subtrees(resolved.path))) {
      throw InputError(fmt::format(
          "pruning needs a durable copy elsewhere, but {} is inside the cluster's directory {}",
          destination.string(), directory.string()));
    }
  }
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

void check_durable_destinations(const std::vector<fs::path>& destinations,
                                const std::vector<fs::path>& cluster_directories) {
  std::map<fs::path, ResolvedDirectory> resolved;
  for (const fs::path& directory : cluster_directories)
    resolved[directory] = resolve_cluster_directory(directory);
  for (const fs::path& destination : destinations) check_durable_destination(destination, resolved);
}

std::optional<std::string> find_shared_storage(const std::vector<fs::path>& paths) {
  std::vector<fs::path> ancestors(paths.size());
  std::ranges::transform(paths, ancestors.begin(), find_existing_ancestor);
  const MountTable mounts;
  std::map<std::string, size_t> path_counts;
  for (const fs::path& ancestor : ancestors) {
    for (const std::string& unit : mounts.trace_path(ancestor).failure_units) ++path_counts[unit];
  }
  for (const auto& [unit, path_count] : path_counts) {
    if (path_count == paths.size()) return unit;
  }
  if (count_file_systems(paths) == 1) return "file system of " + paths.front().string();
  return std::nullopt;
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
