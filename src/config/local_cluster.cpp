#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "config/ipv4.h"
#include "config/load.h"
#include "config/sections.h"

namespace talvik {
namespace {

std::string quote_text(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

/// Appends `node` to `host` if it continues the host's role and its sequence of addresses.
bool extend_host(HostConfig& host, NodeId node, const std::string& address) {
  NodeSelector& selector = host.nodes.front();
  const size_t count = selector.indices.size();
  const std::optional<uint32_t> first_address = parse_ipv4_address(host.address);
  const bool is_consecutive =
      first_address && *first_address + count == parse_ipv4_address(address);
  if (selector.role != node.role || (!is_consecutive && address != host.address)) return false;
  if (count > 1 && is_consecutive != host.address_per_node) return false;
  host.address_per_node = is_consecutive;
  selector.indices.push_back(node.index);
  return true;
}

/// Returns the elements of a TOML array of hosts.
std::string format_hosts(const Config& scenario, const LocalDeployment& deployment) {
  std::vector<HostConfig> hosts;
  uint16_t port = deployment.base_port;
  for (const auto& [node, settings] : scenario.nodes) {
    const std::string address = deployment.get_address(node);
    if (hosts.empty() || !extend_host(hosts.back(), node, address)) {
      const NodeSelector selector{NodeSelector::Kind::kIndices, node.role, {node.index}};
      hosts.push_back({.address = address, .base_port = port, .nodes = {selector}});
    }
    port += get_port_count(node.role);
  }
  std::string text;
  for (const HostConfig& host : hosts) {
    text += fmt::format("{{address={},base_port={},nodes='{}'{}}},", quote_text(host.address),
                        host.base_port, format_node_selector(host.nodes.front()),
                        host.address_per_node ? ",address_per_node=true" : "");
  }
  return text;
}

}  // namespace

size_t count_ports(const Config& config) {
  size_t count = 0;
  for (const auto& [node, settings] : config.nodes) count += get_port_count(node.role);
  return count;
}

Config resolve_local_cluster(const Config& scenario, const LocalDeployment& deployment) {
  std::vector<std::string> overrides = {
      "cluster.name=" + quote_text(deployment.cluster_name),
      "cluster.data_directory=" + quote_text(std::filesystem::absolute(deployment.data_directory)),
      fmt::format("cluster.base_port={}", deployment.base_port),
      fmt::format("host=[{}]", deployment.get_address ? format_hosts(scenario, deployment) : "")};
  if (const std::optional<uint64_t> limit = deployment.total_buffer_limit) {
    overrides.push_back(
        fmt::format("readout.total_buffer_limit={}",
                    std::min(*limit, scenario.readout.total_buffer_limit.value_or(*limit))));
  }
  if (const uint64_t limit = deployment.total_resident_limit / scenario.cluster.filters;
      limit < scenario.filter.resident_memory) {
    overrides.push_back(fmt::format("filter.resident_memory={}", limit));
  }
  Config config = parse_config(scenario.text, "cluster.toml", overrides);
  config.cluster.secret = scenario.cluster.secret;
  config.security.api_token = scenario.security.api_token;
  return config;
}

}  // namespace talvik
