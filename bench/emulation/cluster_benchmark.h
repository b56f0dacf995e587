// Measures the CPU time of real `talvik node` processes whose peers may be emulated.
#pragma once

#include <CLI/CLI.hpp>
#include <set>

#include "emulation/emulated_nodes.h"

namespace talvik {

struct ClusterBenchmark {
  std::string scenario;  ///< TOML.
  std::vector<std::string> overrides;
  std::set<Role> emulated_roles;
  Emulation emulation;
  bool kills_manager = false;  ///< Kills the active manager at the start of the measured time.
};

/// The body of `main`. Adds the common options to `parser`, parses the arguments, and calls
/// `configure`. Then takes a run and prints its rates, its latency and each role's CPU use.
int run_cluster_benchmark(CLI::App& parser, int argc, char** argv,
                          const std::function<void(ClusterBenchmark&)>& configure);

}  // namespace talvik
