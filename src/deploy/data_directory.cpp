#include "deploy/data_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <regex>

#include "base/paths.h"
#include "config/load.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLockName = "launcher.lock";
constexpr std::string_view kClusterFileHeader = "# Written by the talvik launcher at each start.\n";

std::optional<fs::path> find_node_directory(const fs::path& directory) {
  const std::regex pattern("(trigger|storage|etcd)-[0-9]+");
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (std::regex_match(entry.path().filename().string(), pattern)) return entry.path();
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
  if (next.etcd_members != previous.etcd_members) {
    refuse("etcd_members", next.etcd_members, previous.etcd_members);
  }
}

}  // namespace

FileDescriptor lock_data_directory(const fs::path& directory) {
  const auto refuse = [&](const std::string& cause) {
    throw InputError(
        fmt::format("cannot use the data directory {}: {}", directory.string(), cause));
  };
  try {
    create_durable_directories(directory);
  } catch (const std::system_error& error) {
    refuse(error.code().message());
  }
  FileDescriptor file(open((directory / kLockName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!file) refuse(std::strerror(errno));
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.get(), F_SETLK, &lock) != 0) {
    const std::string cause = std::strerror(errno);
    const std::optional<pid_t> holder = find_lock_holder(directory);
    refuse(holder ? fmt::format("it is in use by process {}", *holder) : cause);
  }
  return file;
}

std::optional<pid_t> find_lock_holder(const fs::path& directory) {
  const FileDescriptor file(open((directory / kLockName).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK};
  if (!file || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  return lock.l_pid;
}

fs::path get_cluster_file_path(const fs::path& directory) { return directory / "cluster.toml"; }

std::optional<Config> read_previous_cluster(const fs::path& directory, const Config& scenario) {
  const fs::path path = get_cluster_file_path(directory);
  const std::optional<fs::path> node_directory = find_node_directory(directory);
  if (!fs::exists(path)) {
    if (!node_directory) return std::nullopt;
    throw InputError(fmt::format("{} exists without {}; use a new data directory",
                                 node_directory->string(), path.string()));
  }
  std::ifstream file(path);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  if (!text.starts_with(kClusterFileHeader)) {
    throw InputError(fmt::format(
        "{} was not written by the launcher and would be replaced; move it or use another data "
        "directory",
        path.string()));
  }
  if (!node_directory) return std::nullopt;
  Config previous = parse_recorded_config(text, path);
  check_topology(directory, previous.cluster, scenario.cluster);
  return previous;
}

void write_cluster_file(const fs::path& directory, const Config& config) {
  const fs::path path = get_cluster_file_path(directory);
  const fs::path temporary_path = fs::path(path) += ".tmp";
  std::ofstream file(temporary_path);
  file << kClusterFileHeader << config.text << std::flush;
  check_system_call(file.good(), "write " + temporary_path.string());
  sync_path(temporary_path);
  fs::rename(temporary_path, path);
  sync_path(directory);
}

}  // namespace talvik
