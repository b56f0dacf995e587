// The conditions on a directory whose contents justify deleting events from the cluster.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace talvik {

struct Config;

/// Returns the data directory of each host and node of `cluster`.
std::vector<std::filesystem::path> list_cluster_directories(const Config& cluster);

/// Throws InputError if one of `destinations`, which need not exist yet, is in memory or inside one
/// of `cluster_directories`. Follows symbolic links, bind mounts, overlays and loop devices. A
/// cluster directory whose disk hangs is compared by its path in the mount table.
void check_durable_destinations(const std::vector<std::filesystem::path>& destinations,
                                const std::vector<std::filesystem::path>& cluster_directories);

/// Describes a disk or file system that holds all `paths`, which need not exist yet, such as
/// "disk sda". Returns `std::nullopt` if the kernel shows none.
std::optional<std::string> find_shared_storage(const std::vector<std::filesystem::path>& paths);

/// Returns the number of different file systems of `destinations`, which need not exist yet.
size_t count_file_systems(const std::vector<std::filesystem::path>& destinations);

}  // namespace talvik
