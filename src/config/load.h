// Reads scenario and cluster files. Every function throws InputError on bad input.
#pragma once

#include <functional>

#include "config/config.h"

namespace talvik {

/// The first line of the copy that the launcher writes for its nodes.
inline constexpr std::string_view kClusterFileHeader =
    "# Written by the talvik launcher at each start.\n";

/// Parses `text` and resolves Config::nodes. Reads no file, so the secrets stay empty.
/// `name` appears in errors, and relative paths in `text` start at its directory.
/// Each of `overrides` has the form "TABLE.KEY=VALUE".
Config parse_config(std::string_view text, const std::string& name = "config",
                    const std::vector<std::string>& overrides = {});

/// Parses a configuration that this or an earlier release has stored. Keys that no longer exist are
/// removed, also from Config::text.
Config parse_recorded_config(std::string_view text, const std::string& name);
/// Returns its `manager.latency_limit`; or the default if it is invalid, which the audit reports.
Duration read_recorded_latency_limit(std::string_view text);

/// Reads a file of at most 1 MiB, or the launcher's larger copy of one. `description` names its
/// purpose in errors.
std::string read_text_file(const std::filesystem::path& path, std::string_view description);

/// Reads a secret or a token, which `key` names in errors. Returns "" if `path` is empty.
std::string read_secret(const std::filesystem::path& path, std::string_view key);

/// Parses the file at `path`, and reads the secret and the API token that it names.
Config load_config(const std::filesystem::path& path,
                   const std::vector<std::string>& overrides = {});

/// Throws if the secret that `config` names is absent, which load_config allows.
void check_secret(const Config& config);

/// Where the launcher runs a scenario.
struct LocalDeployment {
  std::filesystem::path data_directory;
  std::string cluster_name = "talvik";
  uint16_t base_port = 21000;  ///< The first of count_ports() consecutive ports.
  /// Used unless the scenario has a lower `readout.total_buffer_limit`.
  std::optional<uint64_t> total_buffer_limit;
  /// If set, returns the IPv4 address of a node in the launcher's private network, which needs no
  /// credentials. Equal or consecutive addresses for consecutive nodes keep Config::text small.
  std::function<std::string(NodeId)> get_address;
  /// The most that all filters together allocate at start.
  uint64_t total_resident_limit = UINT64_MAX;
};

/// The number of ports that all nodes together listen on.
size_t count_ports(const Config& config);

/// Returns `scenario` with all nodes on this host. Its `text` is the cluster file.
Config resolve_local_cluster(const Config& scenario, const LocalDeployment& deployment);

/// Gives `config` the [selection] of `source`, with the keys of the built-in selection.
void copy_selection(Config& config, const Config& source);

}  // namespace talvik
