// A long-lived cluster: `talvik up` and `talvik down`.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace talvik {

struct ServiceOptions {
  std::filesystem::path file;            ///< A scenario, or a cluster file with [[host]] tables.
  std::filesystem::path data_directory;  ///< Empty means that of `file`.
  std::string host;                      ///< Empty means every address of this machine.
  std::vector<std::string> overrides;
  bool foreground = false;
};

/// Starts this host's nodes under a supervisor, and returns the exit status once they are up; with
/// `foreground`, this process is the supervisor, and returns after SIGTERM or SIGINT.
int start_service(const ServiceOptions& options);

/// Ends the supervisor of the data directory, and waits until its nodes are gone.
int stop_service(const ServiceOptions& options);

}  // namespace talvik
