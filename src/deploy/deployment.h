#pragma once

#include "base/file_lock.h"
#include "config/load.h"
#include "deploy/console.h"
#include "deploy/ports.h"
#include "deploy/process_handover.h"

namespace talvik {

/// A checked cluster, with the data directory and ports that its nodes on this host need.
struct Deployment {
  Config config;
  std::vector<NodeId> nodes;  ///< Those on this host that are not retired.
  std::filesystem::path data_directory;
  /// Set if the launcher, not the file's [[host]] tables, has placed the nodes.
  std::optional<LocalDeployment> placement;
  std::optional<FileLock> lock;
  std::optional<PortReservation> ports;
  bool applies_fragment_faults = false;  ///< Without it, readouts ignore [[fault]].
  bool is_service = false;  ///< It belongs to `talvik up`, which never gives up on a run.
  /// Of the [[host]] tables that it serves. A machine may lack one of them for a while.
  std::set<std::string> addresses;
  /// From the supervisor's previous program. The locks stand for `lock` and `ports`.
  std::vector<FileDescriptor> adopted_locks;
  std::optional<ProcessHandover> adopted_processes;

  bool is_whole_cluster() const {
    return nodes.size() + config.retired_nodes.size() == config.nodes.size();
  }
};

/// Exceeds the timeouts after which the cluster itself gives up on a node or an event.
Duration get_stall_timeout(const Config& config);

struct PlacementOptions {
  /// Unless it is set, or the scenario sets `cluster.base_port`, a new cluster gets random ports.
  bool prefers_default_ports = false;
  std::function<std::string(NodeId)> get_address;  ///< See LocalDeployment::get_address.
  /// Called before anything is written if the directory holds a cluster's data. It may throw.
  std::function<void()> check_continuation;
};

/// Places all nodes of `scenario` on this host and writes the cluster file to `data_directory`.
/// Throws InputError if anything that the nodes need is missing.
Deployment deploy_scenario(const Config& scenario, const std::filesystem::path& data_directory,
                           const PlacementOptions& options, Console& console);

/// Returns the [[host]] tables with the address `name`, or if `name` is empty those with an address
/// of this machine or of `known_addresses`. Throws InputError if there is none.
std::vector<HostConfig> find_hosts(const Config& cluster, const std::string& name,
                                   const std::set<std::string>& known_addresses = {});

/// Like deploy_scenario, for the nodes that `cluster`, read from `file`, places on `hosts`.
Deployment deploy_hosts(const Config& cluster, const std::filesystem::path& file,
                        const std::vector<HostConfig>& hosts);

/// Locks the directory that is now at `deployment.data_directory`, and gives it the cluster file.
/// Throws std::runtime_error if it is not writable, or belongs to another launcher or cluster.
void reclaim_data_directory(Deployment& deployment, const std::filesystem::path& file);

/// Gives `deployment` and its cluster file the members of `next`, read from `file`. `host` is as
/// for find_hosts. Throws InputError, and changes nothing, if running nodes cannot follow that
/// change.
void change_members(Deployment& deployment, const Config& next, const std::filesystem::path& file,
                    const std::string& host);

/// Returns the nodes that have an address of this machine, and are not retired.
std::vector<NodeId> list_local_nodes(const Config& cluster);

}  // namespace talvik
