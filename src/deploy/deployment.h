#pragma once

#include "deploy/local_cluster.h"
#include "deploy/ports.h"

namespace talvik {

/// A checked cluster, with the data directory and ports that its nodes on this host need.
struct Deployment {
  Config config;
  std::vector<NodeId> nodes;  ///< Those on this host.
  std::filesystem::path data_directory;
  LocalCluster::Paths paths;
  FileDescriptor lock{-1};
  std::optional<PortReservation> ports;
};

/// Where the ports start unless the scenario changes `cluster.base_port` or continues a cluster.
enum class PortChoice : uint8_t { kAny, kDefaultIfFree };

/// Places all nodes of `scenario` on this host and writes the cluster file to `data_directory`.
/// Throws InputError if anything that the nodes need is missing. Call it before any thread starts.
Deployment deploy_scenario(const Config& scenario, const std::filesystem::path& data_directory,
                           PortChoice port_choice, Console& console);

/// Returns the [[host]] tables with the address `name`, or if `name` is empty those with an address
/// of this machine. Throws InputError if there is none.
std::vector<HostConfig> find_hosts(const Config& cluster, const std::string& name);

/// Like deploy_scenario, for the nodes that `cluster`, read from `file`, places on `hosts`.
Deployment deploy_hosts(const Config& cluster, const std::filesystem::path& file,
                        const std::vector<HostConfig>& hosts);

}  // namespace talvik
