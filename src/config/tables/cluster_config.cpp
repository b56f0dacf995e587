#include <fmt/core.h>

#include <algorithm>

#include "config/sections.h"

namespace talvik {
namespace {

constexpr const char* kAggregatorUpgradeStep =
    "aggregators no longer exist; remove cluster.aggregators and every aggregator from the file. "
    "To keep the ports of the nodes that followed one in a [[host]], move them to a second "
    "[[host]] "
    "with the same address, and set its base_port to the first of their ports";

}  // namespace

std::string parse_name(std::string_view text) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  };
  if (text.empty() || text.size() > 253 || !std::ranges::all_of(text, is_allowed)) {
    throw InputError("expected 1 to 253 letters, digits, '.', '_' and '-'");
  }
  return std::string(text);
}

NodeSelector parse_cluster_selector(std::string_view text, const ClusterConfig& cluster) {
  NodeSelector selector = parse_node_selector(text);
  if (selector.role == kFormerAggregatorRole) throw InputError(kAggregatorUpgradeStep);
  const uint16_t count = selector.kind == NodeSelector::Kind::kRack
                             ? cluster.racks
                             : get_node_count(cluster, selector.role);
  if (!selector.indices.empty() && selector.indices.back() >= count) {
    throw InputError(fmt::format("the highest index in this cluster is {}", count - 1));
  }
  return selector;
}

NodeSelector parse_static_selector(std::string_view text, const ClusterConfig& cluster) {
  NodeSelector selector = parse_cluster_selector(text, cluster);
  if (selector.indices.empty() && selector.kind != NodeSelector::Kind::kAll) {
    throw InputError("only a fault can select leader, busiest or any");
  }
  return selector;
}

std::vector<uint16_t> list_ports(const NodeConfig& node) {
  std::vector ports = {node.endpoint.port, node.http_port, node.peer_port, node.supervisor_port};
  std::erase(ports, 0);
  return ports;
}

void read_cluster(TableReader& table, Config& config) {
  ClusterConfig& cluster = config.cluster;
  table.read_integer("readouts", cluster.readouts, 1, kMaxReadouts);
  table.read_integer("sources_per_process", cluster.sources_per_process, 1, kMaxSourcesPerProcess);
  table.read_integer("filters", cluster.filters, 1, kMaxFilters);
  table.read_integer("storage_nodes", cluster.storage_nodes, 2, 256);
  table.read_integer("managers", cluster.managers, 1, 9);
  table.read_integer("etcd_members", cluster.etcd_members, 1, 9);
  if (table.contains("aggregators") && !table.is_recorded())
    table.fail("aggregators", kAggregatorUpgradeStep);
  table.read_integer("racks", cluster.racks, 1, 256);
  table.read_value("name", cluster.name, parse_name);
  table.read_path("data_directory", cluster.data_directory);
  table.read_integer("base_port", cluster.base_port, 1);
  std::vector<NodeSelector> retired;
  table.read_list("retired", retired,
                  [&](auto text) { return parse_static_selector(text, cluster); });
  for (const NodeSelector& selector : retired) {
    if (selector.role != Role::kFilter && selector.role != Role::kStorage) {
      table.fail("retired",
                 "expected filters or storage nodes, like [\"filter:3\", \"storage:0\"]");
    }
    for (const NodeId node : select_nodes(config, selector)) config.retired_nodes.insert(node);
  }
  const auto count_remaining = [&](Role role) {
    return get_node_count(cluster, role) -
           std::ranges::count(config.retired_nodes, role, &NodeId::role);
  };
  if (count_remaining(Role::kFilter) < 1 || count_remaining(Role::kStorage) < 2) {
    table.fail("retired", "must leave one filter and two storage nodes");
  }
}

void read_security(TableReader& table, Config& config) {
  SecurityConfig& security = config.security;
  table.read_path("secret_file", security.secret_file);
  table.read_path("api_token_file", security.api_token_file);
  table.read_path("tls_directory", security.tls_directory);
}

void read_restart(TableReader& table, Config& config) {
  RestartConfig& restart = config.restart;
  table.read_enum("policy", restart.policy, {"never", "on_failure"});
  table.read_integer("budget", restart.budget);
  table.read_duration("window", restart.window, 1ms);
  table.read_duration("delay", restart.delay);
}

}  // namespace talvik
