#include "cli/cluster_options.h"

#include <fmt/core.h>

#include "config/copied_directory.h"
#include "config/load.h"
#include "config/syntax/units.h"
#include "deploy/data_directory.h"

namespace talvik {
namespace {

constexpr const char* kDefaultConfigPath = "/etc/talvik/cluster.toml";

}  // namespace

void ClusterOptions::add_to(CLI::App& parser, bool has_positional_directory) {
  CLI::Option* config_option = parser.add_option(
      "--config", config_path_,
      fmt::format("The cluster file (default: $TALVIK_CONFIG, or {})", kDefaultConfigPath));
  parser
      .add_option(has_positional_directory ? "directory,--data" : "--data", data_directory_,
                  "The data directory of a cluster on this host")
      ->excludes(config_option);
  parser.add_option("--timeout", timeout_, "How long to wait for the cluster")
      ->capture_default_str();
}

Config ClusterOptions::load_cluster() const {
  if (!data_directory_.empty()) return load_config(data_directory_ / "cluster.toml");
  if (!config_path_.empty()) return load_config(config_path_);
  if (const char* path = secure_getenv("TALVIK_CONFIG")) return load_config(path);
  if (!std::filesystem::exists(kDefaultConfigPath)) {
    throw InputError(fmt::format("name the cluster with --data DIR or --config FILE; {} is absent",
                                 kDefaultConfigPath));
  }
  return load_config(kDefaultConfigPath);
}

Config ClusterOptions::load_live_cluster() const {
  Config cluster = load_cluster();
  check_original_directory(data_directory_, cluster);
  if (get_directory_state(data_directory_) == DirectoryState::kStopped) {
    throw std::runtime_error(fmt::format(
        "no active manager answered: no node runs on {}; use --config to reach other hosts",
        data_directory_.string()));
  }
  return cluster;
}

Duration ClusterOptions::get_timeout() const { return parse_duration(timeout_); }

}  // namespace talvik
