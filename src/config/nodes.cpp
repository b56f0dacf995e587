// Resolves each node's rack, address, ports and directory.
#include <arpa/inet.h>
#include <fmt/core.h>

#include <set>

#include "config/sections.h"
#include "config/syntax/ipv4.h"
#include "config/trigger_types.h"

namespace talvik {
namespace {

void create_nodes(Config& config) {
  const uint16_t rack_count = config.cluster.racks;
  for (size_t role_index = 0; role_index < kRoleCount; ++role_index) {
    const auto role = static_cast<Role>(role_index);
    const uint16_t count = get_node_count(config.cluster, role);
    const bool fills_racks = role == Role::kReadout || role == Role::kFilter;
    for (uint16_t index = 0; index < count; ++index) {
      NodeConfig& settings = config.nodes[{role, index}];
      settings.rack = fills_racks ? index * rack_count / count : index % rack_count;
      if (role == Role::kFilter) settings.slots = config.selection.slots;
      if (role != Role::kReadout) continue;
      settings.first_source = index - index % config.cluster.sources_per_process;
      settings.max_payload_size = get_max_payload_size(config, index);
      settings.large_fragments = find_large_fragments(config, index);
    }
  }
}

/// The `failure_domain` keys, by node.
using DomainNames = std::map<NodeId, std::string>;

void read_failure_domain(TableReader& table, const Config& config,
                         std::span<const NodeSelector> selectors, DomainNames& names) {
  std::string name;
  table.read_value("failure_domain", name, parse_name);
  if (name.empty()) return;
  for (const NodeSelector& selector : selectors) {
    for (const NodeId node : select_nodes(config, selector)) names[node] = name;
  }
}

/// A storage node's domain is its address unless `names` has one. A cluster with one address cannot
/// survive the loss of its host, so there each node is a domain.
void assign_failure_domains(const TableReader& root, const DomainNames& names, Config& config) {
  std::set<std::string> addresses;
  for (const auto& [node, settings] : config.nodes) addresses.insert(settings.endpoint.host);
  std::map<std::string, uint16_t> numbers;
  std::set<std::string> active_domains;
  for (auto& [node, settings] : config.nodes) {
    if (node.role != Role::kStorage) continue;
    std::string name = addresses.size() > 1 ? settings.endpoint.host : format_node_id(node);
    if (names.contains(node)) name = names.at(node);
    settings.failure_domain = numbers.try_emplace(name, numbers.size() + 1).first->second;
    if (!config.retired_nodes.contains(node)) active_domains.insert(name);
  }
  if (active_domains.size() >= kCopyCount || root.is_recorded()) return;
  root.fail(config.hosts.empty() ? "node" : "host",
            fmt::format("all storage nodes are in the failure domain {}, so one failure could take "
                        "both copies of an event; put a storage node on another host, or set "
                        "failure_domain in [[host]] or [[node]]",
                        *active_domains.begin()));
}

/// Divides `nodes` into processes of up to `count` consecutive sources. The other sources of their
/// former processes stay together as far as they are consecutive.
void group_sources(const std::vector<NodeId>& nodes, uint16_t count, Config& config) {
  const std::set<NodeId> selected(nodes.begin(), nodes.end());
  SourceId first_source = 0;
  for (NodeId node{Role::kReadout}; node.index < config.cluster.readouts; ++node.index) {
    SourceId& current = config.nodes.at(node).first_source;
    const bool is_selected = selected.contains(node);
    if (is_selected != selected.contains({Role::kReadout, first_source}) ||
        (is_selected ? node.index - first_source == count : current == node.index)) {
      first_source = node.index;
    }
    current = first_source;
  }
}

/// Returns the nodes that the table's `target` selected before the table changed their racks.
std::vector<NodeId> read_node_table(TableReader& table, Config& config, DomainNames& domains) {
  NodeSelector target;
  std::optional<uint16_t> rack;
  std::optional<uint64_t> buffer_size;
  std::optional<uint32_t> slots;
  std::optional<uint16_t> sources_per_process;
  table.require_keys({"target"});
  table.read_value("target", target,
                   [&](auto text) { return parse_static_selector(text, config.cluster); });
  table.read_integer("rack", rack, 0, config.cluster.racks - 1);
  table.read_size("buffer_size", buffer_size, 1);
  table.read_integer("slots", slots, 1, kMaxSlots);
  if (slots && !config.selection.exclusive && *slots % config.selection.worker_threads != 0) {
    table.fail("slots", fmt::format("must be a multiple of selection.worker_threads = {}",
                                    config.selection.worker_threads));
  }
  table.read_integer("sources_per_process", sources_per_process, 1, kMaxSourcesPerProcess);
  std::vector<NodeId> nodes = select_nodes(config, target);
  if (sources_per_process) group_sources(nodes, *sources_per_process, config);
  for (const NodeId node : nodes) {
    if (sources_per_process && node.role != Role::kReadout)
      table.fail("sources_per_process", "applies only to readouts");
    NodeConfig& settings = config.nodes.at(node);
    settings.rack = rack.value_or(settings.rack);
    if (slots && node.role != Role::kFilter) table.fail("slots", "applies only to filters");
    settings.slots = slots.value_or(settings.slots);
    if (!buffer_size) continue;
    if (node.role != Role::kReadout) table.fail("buffer_size", "applies only to readouts");
    check_buffer_size(table, *buffer_size, settings);
    settings.buffer_size = *buffer_size;
  }
  read_failure_domain(table, config, {&target, 1}, domains);
  return nodes;
}

void check_credentials(const TableReader& table, const std::string& address,
                       const SecurityConfig& security) {
  if (parse_ipv4_address(address) == INADDR_ANY)
    table.fail("address", "expected an address that peers can connect to");
  if (is_loopback_host(address)) return;
  if (security.secret_file.empty() || security.api_token_file.empty() ||
      security.tls_directory.empty()) {
    table.fail("address",
               "a non-loopback address requires security.secret_file, security.api_token_file and "
               "security.tls_directory; `talvik credentials DIR` generates them");
  }
}

/// Assigns nodes to hosts, and detects repeated nodes and ports.
class HostAssigner {
 public:
  explicit HostAssigner(Config& config) : config_(config) {}

  /// Errors locate the keys of `table`.
  void add_host(const TableReader& table, const HostConfig& host) {
    std::optional<uint32_t> next_address = parse_ipv4_address(host.address);
    if (host.address_per_node && !next_address) table.fail("address", "expected an IPv4 address");
    int next_port = host.base_port;
    std::set<NodeId> nodes;
    for (const NodeSelector& selector : host.nodes) {
      for (const NodeId node : select_nodes(config_, selector)) {
        nodes.insert(node);
        NodeConfig& settings = config_.nodes.at(node);
        if (!settings.data_directory.empty()) {
          table.fail("nodes", fmt::format("{} already has a host", format_node_id(node)));
        }
        settings.data_directory = host.data_directory / format_directory_name(node);
        settings.endpoint.host =
            host.address_per_node ? format_ipv4_address((*next_address)++) : host.address;
        check_credentials(table, settings.endpoint.host, config_.security);
        const std::array ports = {
            &settings.endpoint.port,
            node.role == Role::kEtcd ? &settings.peer_port : &settings.http_port,
            &settings.supervisor_port};
        for (int index = 0; index < get_port_count(node.role); ++index) {
          *ports.at(index) = reserve_port(table, settings.endpoint.host, next_port++);
        }
      }
    }
    for (const NodeId node : nodes) {
      const NodeId process = get_process_node(config_, node);
      if (nodes.contains(process)) continue;
      table.fail("nodes",
                 fmt::format("{} runs in the process of {}, so one [[host]] must list both; "
                             "see sources_per_process",
                             format_node_id(node), format_node_id(process)));
    }
  }

 private:
  static std::string format_directory_name(NodeId node) {
    return fmt::format("{}-{}", get_role_name(node.role), node.index);
  }

  uint16_t reserve_port(const TableReader& table, const std::string& address, int port) {
    if (port > UINT16_MAX) table.fail("base_port", "the nodes need ports above 65535");
    if (!used_ports_.emplace(port, address).second) {
      table.fail("base_port", fmt::format("another node listens on {}:{}", address, port));
    }
    return port;
  }

  Config& config_;
  std::set<std::pair<int, std::string>> used_ports_;
};

HostConfig create_default_host(const ClusterConfig& cluster) {
  return {.data_directory = cluster.data_directory, .base_port = cluster.base_port};
}

HostConfig read_host(TableReader& table, const ClusterConfig& cluster) {
  HostConfig host = create_default_host(cluster);
  table.require_keys({"nodes"});
  table.read_value("address", host.address, parse_name);
  table.read_boolean("address_per_node", host.address_per_node);
  table.read_path("data_directory", host.data_directory);
  table.read_integer("base_port", host.base_port, 1);
  table.read_list("nodes", host.nodes,
                  [&](auto text) { return parse_static_selector(text, cluster); });
  return host;
}

}  // namespace

int get_port_count(Role role) {
  if (role == Role::kFilter) return 0;
  if (role == Role::kReadout) return 1;
  return role == Role::kEtcd ? 3 : 2;
}

NodeTargets read_nodes(TableReader& root, Config& config) {
  create_nodes(config);
  DomainNames node_domains;
  DomainNames host_domains;
  NodeTargets targets;
  root.read_tables("node", [&](TableReader& table) {
    targets.push_back(read_node_table(table, config, node_domains));
  });
  for (auto& [node, settings] : config.nodes)
    settings.rack = config.nodes.at(get_process_node(config, node)).rack;
  HostAssigner assigner(config);
  root.read_tables("host", [&](TableReader& table) {
    assigner.add_host(table, config.hosts.emplace_back(read_host(table, config.cluster)));
    read_failure_domain(table, config, config.hosts.back().nodes, host_domains);
  });
  if (config.hosts.empty()) {
    HostConfig host = create_default_host(config.cluster);
    // Storage nodes are last, so that adding one changes no other node's port.
    for (const Role role : {Role::kTrigger, Role::kReadout, Role::kManager, Role::kEtcd,
                            Role::kFilter, Role::kStorage}) {
      host.nodes.push_back({.role = role});
    }
    root.inspect_table("cluster", [&](TableReader& table) { assigner.add_host(table, host); });
  }
  for (const auto& [node, settings] : config.nodes) {
    if (!settings.data_directory.empty()) continue;
    root.fail("host", fmt::format("no [[host]] lists {}", format_node_id(node)));
  }
  node_domains.merge(host_domains);
  assign_failure_domains(root, node_domains, config);
  return targets;
}

}  // namespace talvik
