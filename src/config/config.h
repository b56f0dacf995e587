// The parsed scenario or cluster file. Member names are the file's keys.
#pragma once

#include <map>
#include <set>

#include "config/scenario/scenario.h"
#include "config/tables/cluster_config.h"
#include "config/tables/etcd_config.h"
#include "config/tables/fragments_config.h"
#include "config/tables/network_config.h"
#include "config/tables/playback_config.h"
#include "config/tables/role_config.h"
#include "config/tables/selection_config.h"
#include "config/tables/storage_config.h"
#include "config/tables/trigger_config.h"

namespace talvik {

/// What buffers are sized for, beside [fragments]. A scenario's workload changes it.
struct ExpectedLoad {
  double rate = 1000;  ///< The sustained trigger rate in Hz.
  double kept_fraction = 0.01;
  double event_sigma = 0;  ///< Of a lognormal size factor that all sources share.
  double mean_size_factor = 1;
  std::vector<double> max_size_factors;  ///< By source; 1 if absent.
};

/// Every member but `scenario` is what an operator decides, or follows from that.
struct Config {
  ClusterConfig cluster;
  SecurityConfig security;
  TriggerConfig trigger;
  FragmentsConfig fragments;
  std::optional<PlaybackConfig> playback;  ///< It replaces the plug-ins of the two above.
  ReadoutConfig readout;
  ManagerConfig manager;
  FilterConfig filter;
  SelectionConfig selection;
  StorageConfig storage;
  EtcdConfig etcd;
  TcpConfig tcp;
  PullConfig pull;
  RestartConfig restart;
  ExpectedLoad load;
  Scenario scenario;
  std::vector<HostConfig> hosts;       ///< Empty means that all nodes are on 127.0.0.1.
  std::map<NodeId, NodeConfig> nodes;  ///< Every node of the cluster.
  /// From `cluster.retired`. These nodes keep their indices and ports, but do not run.
  std::set<NodeId> retired_nodes;
  /// The value of each key, defaults included, in one notation: {"trigger.step.0.rate", "2kHz"}.
  /// A path is reduced to its file name.
  std::map<std::string, std::string> resolved_keys;
  std::string text;  ///< TOML that parses to this configuration, overrides included; no secrets.
};

uint16_t get_node_count(const ClusterConfig& cluster, Role role);

/// Returns the nodes that `selector` names. For "leader", "busiest" and "any", returns all nodes
/// of the role.
std::vector<NodeId> select_nodes(const Config& config, const NodeSelector& selector);

/// Returns the node that names the process of `node`: itself, or the first source of a readout's.
NodeId get_process_node(const Config& config, NodeId node);
/// Returns the nodes that name the processes of `nodes`, each once, in the same order.
std::vector<NodeId> list_process_nodes(const Config& config, const std::vector<NodeId>& nodes);
/// Returns all nodes in the process of `node`, in ascending order.
std::vector<NodeId> list_hosted_nodes(const Config& config, NodeId node);

/// The mean over event classes and empty fragments, without timed overrides and the size cap.
/// It is that of the largest trigger type without `max_in_flight`.
double get_mean_payload_size(const Config& config, SourceId source);
/// The largest payload of any trigger type that `source` answers.
uint32_t get_max_payload_size(const Config& config, SourceId source);

/// The bytes of the largest possible event, fragment headers included.
uint64_t get_max_event_size(const Config& config);

/// The [selection] table with the slots of `filter`.
SelectionConfig get_filter_selection(const Config& config, uint16_t filter);
uint64_t count_farm_slots(const Config& config);
/// The bytes per second of all sources together, at the sustained trigger rate.
double get_mean_byte_rate(const Config& config);

}  // namespace talvik
