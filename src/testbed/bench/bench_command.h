#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace talvik {

/// Durations and rates are in the notation of scenario files.
struct BenchOptions {
  std::filesystem::path scenario;
  std::filesystem::path report;
  /// Not /tmp, which may be in memory and would make every sync free.
  std::filesystem::path parent_directory = "/var/tmp";
  std::vector<std::string> overrides;
  std::string start_rate;  ///< Empty means the scenario's rate.
  std::string probe_duration = "8s";
  std::string confirm_duration = "60s";
  double precision = 0.05;
};

/// Implements `talvik bench`. Returns 0 if a rate was confirmed.
int search_rated_rate(const BenchOptions& options);

}  // namespace talvik
