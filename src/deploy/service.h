// A long-lived cluster: `talvik up`, `talvik reload` and `talvik down`.
#pragma once

#include "deploy/local_cluster.h"

namespace talvik {

struct ServiceOptions {
  std::filesystem::path file;            ///< A scenario, or a cluster file with [[host]] tables.
  std::filesystem::path data_directory;  ///< Empty means that of `file`.
  std::string host;                      ///< Empty means every address of this machine.
  std::vector<std::string> overrides;
  bool foreground = false;
  bool formats_disks = false;  ///< Formats this host's directories that are not formatted.
  bool applies_fragment_faults = false;
  /// If set, the supervisor calls it once with the deployed configuration, which outlives the
  /// result.
  std::function<LocalCluster::EnvironmentSource(const Config&)> create_environment;
  bool force = false;  ///< See SupervisorRequest.
  std::optional<Duration> timeout;
};

/// Reads `options.file` with the overrides and the data directory of `options`.
Config load_service_config(const ServiceOptions& options);

/// Starts this host's nodes under a supervisor, and returns the exit status once they are up; with
/// `foreground`, this process is the supervisor, and returns after SIGTERM or SIGINT.
int start_service(const Config& config, const ServiceOptions& options);

/// If a supervisor has executed this program, supervises its nodes and returns the exit status.
std::optional<int> resume_service(ServiceOptions options);

/// Makes the supervisor of the data directory adopt the filters and storage nodes of
/// `options.file`. Returns 0 once this host's added nodes have joined and its retired ones hold no
/// data.
int reload_service(const ServiceOptions& options);

/// Asks the supervisor of the data directory to drain and stop its nodes. Returns 0 only if they
/// are gone and no data was discarded.
int stop_service(const ServiceOptions& options);

}  // namespace talvik
