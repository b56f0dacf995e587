#include "deploy/data_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include "base/paths.h"
#include "base/shared_memory.h"
#include "config/disk_label.h"
#include "config/load.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

bool is_node_directory(const fs::path& path) {
  return std::regex_match(path.filename().string(), std::regex("(trigger|storage|etcd)-[0-9]+"));
}

std::optional<fs::path> find_node_directory(const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (is_node_directory(entry.path())) return entry.path();
  }
  return std::nullopt;
}

void check_topology(const fs::path& directory, const ClusterConfig& previous,
                    const ClusterConfig& next) {
  const auto refuse = [&](std::string_view key, uint16_t value, uint16_t previous_value) {
    throw InputError(fmt::format(
        "cluster.{0}={1} cannot continue {2}, whose data was written with cluster.{0}={3}; use "
        "that value or a new data directory",
        key, value, directory.string(), previous_value));
  };
  if (next.storage_nodes < previous.storage_nodes) {
    refuse("storage_nodes", next.storage_nodes, previous.storage_nodes);
  }
  if (next.etcd_members < previous.etcd_members) {
    refuse("etcd_members", next.etcd_members, previous.etcd_members);
  }
}

std::optional<pid_t> find_certain_lock_holder(const fs::path& path) {
  std::error_code error;
  const std::optional<pid_t> holder = find_lock_holder(path, error);
  if (!error) return holder;
  throw InputError(fmt::format("cannot tell whether a process has locked {}: {}", path.string(),
                               error.message()));
}

/// On a read-only file system, it opens an existing file for shared locks only.
FileLock open_lock_file(const fs::path& path) try {
  return FileLock(path);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::read_only_file_system) throw;
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) throw;
  return FileLock(std::move(file));
}

bool acquire_sole_lock(FileLock& lock) {
  if ((fcntl(lock.get_descriptor(), F_GETFL) & O_ACCMODE) != O_RDONLY)
    return lock.set_mode(FileLock::Mode::kExclusive);
  return lock.set_mode(FileLock::Mode::kShared) && !lock.find_holder();
}

std::set<pid_t> list_lock_holders() {
  std::set<pid_t> holders;
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    std::string index, kind, mode, access;
    pid_t holder = 0;
    std::istringstream(line) >> index >> kind >> mode >> access >> holder;
    if (kind == "POSIX" && holder > 0) holders.insert(holder);
  }
  return holders;
}

/// True if the process of `process_directory` has locked a file that it opened as `path`.
bool has_lock_on_path(const fs::path& process_directory, const std::string& path) {
  std::error_code error;
  for (fs::directory_iterator entry(process_directory / "fd", error); !error && entry != end(entry);
       entry.increment(error)) {
    std::error_code closed;
    const std::string target = fs::read_symlink(entry->path(), closed);
    if (target != path && target != path + " (deleted)") continue;
    std::ifstream details(process_directory / "fdinfo" / entry->path().filename());
    for (std::string line; std::getline(details, line);) {
      if (line.starts_with("lock:")) return true;
    }
  }
  return false;
}

}  // namespace

FileLock lock_data_directory(const fs::path& directory, bool allows_read_only) {
  std::string cause;
  try {
    create_durable_directories(directory);
    const fs::path path = directory / kLauncherLockName;
    FileLock lock = allows_read_only ? open_lock_file(path) : FileLock(path);
    if (acquire_sole_lock(lock)) return lock;
    cause = fmt::format("it is in use by process {}", find_launcher(directory).value_or(0));
  } catch (const std::system_error& error) {
    cause = error.code().message();
  }
  throw InputError(fmt::format("cannot use the data directory {}: {}", directory.string(), cause));
}

std::optional<pid_t> find_launcher(const fs::path& directory) {
  return find_certain_lock_holder(directory / kLauncherLockName);
}

std::optional<pid_t> find_hidden_launcher(const fs::path& directory) {
  const fs::path path = fs::canonical(directory);
  for (const pid_t holder : list_lock_holders()) {
    const fs::path process_directory = fmt::format("/proc/{}", holder);
    // In a container, the same path names another directory.
    if (has_lock_on_path(process_directory, path / kLauncherLockName) &&
        read_directory_id(process_directory / "root" / path.relative_path()) ==
            read_directory_id(path))
      return holder;
  }
  return std::nullopt;
}

void check_no_running_node(const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (!is_node_directory(entry.path())) continue;
    const std::optional<pid_t> holder = find_certain_lock_holder(entry.path() / kNodeLockName);
    if (!holder) continue;
    throw InputError(fmt::format(
        "process {} runs on {}, but no `talvik up` runs in {}; give the cluster file or the data "
        "directory of the `talvik up` that started it, or stop its service",
        *holder, entry.path().string(), directory.string()));
  }
}

std::optional<DirectoryId> read_directory_id(const fs::path& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) return std::nullopt;
  return DirectoryId(status.st_dev, status.st_ino);
}

DirectoryState get_directory_state(const fs::path& directory) {
  if (directory.empty()) return DirectoryState::kUnknown;
  if (find_lock_holder(directory / kLauncherLockName)) return DirectoryState::kRunning;
  bool has_lock_file = false;
  std::error_code unreadable;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, unreadable)) {
    const fs::path path = entry.path() / kNodeLockName;
    if (find_lock_holder(path)) return DirectoryState::kRunning;
    has_lock_file |= fs::exists(path, unreadable);
  }
  return has_lock_file ? DirectoryState::kStopped : DirectoryState::kUnknown;
}

FileLock open_run_lock(const fs::path& directory) {
  const FileLock lock = open_lock_file(directory / "run.lock");
  // A readout gets its buffer as kInheritedDescriptor.
  FileDescriptor file(fcntl(lock.get_descriptor(), F_DUPFD_CLOEXEC, kInheritedDescriptor + 1));
  check_system_call(static_cast<bool>(file), "fcntl(F_DUPFD_CLOEXEC)");
  return FileLock(std::move(file));
}

fs::path get_log_directory(const fs::path& directory) { return directory / "logs"; }

fs::path prepare_log_file(const fs::path& path, Console& console) {
  std::error_code error;
  fs::create_directory(path.parent_path(), error);
  if (!error && FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)))
    return path;
  if ((error ? error.value() : errno) != EROFS) return path;  // The caller's open names the error.
  console.print_message(
      fmt::format("{} is on a read-only file system, so that log is discarded", path.string()));
  return kDiscardedLogPath;
}

fs::path get_cluster_file_path(const fs::path& directory) { return directory / "cluster.toml"; }

std::optional<Config> read_previous_cluster(const fs::path& directory, const Config& scenario) {
  const fs::path path = get_cluster_file_path(directory);
  const std::optional<fs::path> node_directory = find_node_directory(directory);
  const std::optional<std::string> text = read_file_if_exists(path);
  if (!text) {
    if (!node_directory) return std::nullopt;
    throw InputError(fmt::format("{} exists without {}; use a new data directory",
                                 node_directory->string(), path.string()));
  }
  if (!text->starts_with(kClusterFileHeader)) {
    throw InputError(fmt::format(
        "{} was not written by the launcher and would be replaced; move it or use another data "
        "directory",
        path.string()));
  }
  if (!node_directory) return std::nullopt;
  Config previous = parse_recorded_config(*text, path);
  check_topology(directory, previous.cluster, scenario.cluster);
  return previous;
}

// For a simulated network, the launcher itself writes hosts: one role each, and a random name.
void check_local_cluster(const fs::path& directory, const Config& previous) {
  const auto is_generated = [&](const HostConfig& host) {
    return host.nodes.size() == 1 && host.data_directory == previous.cluster.data_directory &&
           std::regex_search(previous.cluster.name, std::regex("-[0-9a-f]{8}$"));
  };
  if (previous.hosts.empty() || std::ranges::all_of(previous.hosts, is_generated)) return;
  throw InputError(fmt::format(
      "{} holds the data of one host of cluster.name={}, which a scenario cannot continue; start "
      "it with its cluster file, or use another data directory",
      directory.string(), previous.cluster.name));
}

void write_cluster_file(const fs::path& directory, const Config& config) {
  const fs::path path = get_cluster_file_path(directory);
  const std::string text = std::string(kClusterFileHeader) + config.text;
  // The nodes must also start on a disk without a free block.
  if (read_file_if_exists(path) != text) replace_file(path, text);
}

}  // namespace talvik
