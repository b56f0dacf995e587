#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "config/load.h"
#include "config/preferred_filters.h"
#include "config/sections.h"
#include "config/syntax/ipv4.h"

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

// If the filters would together allocate more than `total_limit`, the preferred ones get at least
// half of it.
void limit_resident_memory(const Config& config, uint64_t total_limit,
                           std::vector<std::string>& overrides) {
  const uint16_t filter_count = config.cluster.filters;
  uint64_t total_size = 0;
  uint64_t preferred_count = 0;
  for (uint16_t filter = 0; filter < filter_count; ++filter) {
    total_size += get_resident_memory(config, filter);
    preferred_count += is_preferred_filter(config.cluster.filters, filter) ? 1 : 0;
  }
  if (total_size <= total_limit) return;
  const uint64_t size = std::min(config.filter.resident_memory, total_limit / 2 / filter_count);
  const uint64_t preferred_limit = (total_limit - size * (filter_count - preferred_count)) /
                                   std::max<uint64_t>(preferred_count, 1);
  overrides.push_back(fmt::format("filter.resident_memory={}", size));
  overrides.push_back(
      fmt::format("filter.preferred_resident_memory={}",
                  std::min(config.filter.preferred_resident_memory, preferred_limit)));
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
  limit_resident_memory(scenario, deployment.total_resident_limit, overrides);
  Config config = parse_config(scenario.text, "cluster.toml", overrides);
  config.cluster.secret = scenario.cluster.secret;
  config.security.api_token = scenario.security.api_token;
  return config;
}

}  // namespace talvik
