// The keys of the emulated links and processors.
#include <fmt/core.h>

#include "config/scenario/reader.h"

namespace talvik {
namespace {

void read_cross_traffic(TableReader& table, Config& config) {
  CrossTraffic& traffic = config.scenario.network.cross_traffic.emplace_back();
  table.require_keys({"target", "rate"});
  table.read_value("target", traffic.target,
                   [&](auto text) { return parse_static_selector(text, config.cluster); });
  table.read_bit_rate("rate", traffic.rate);
  table.read_duration("at", traffic.at);
  table.read_duration("for", traffic.length, 1ms);
  if (traffic.rate == 0) table.fail("rate", "must be above 0");
}

void read_network(TableReader& table, Config& config) {
  NetworkConfig& network = config.scenario.network;
  table.read_boolean("enabled", network.enabled);
  table.read_bit_rate("link_rate", network.link_rate);
  network.readout_link_rate = network.link_rate;
  network.filter_link_rate = network.link_rate;
  network.storage_link_rate = network.link_rate;
  table.read_bit_rate("readout_link_rate", network.readout_link_rate);
  table.read_bit_rate("filter_link_rate", network.filter_link_rate);
  table.read_bit_rate("storage_link_rate", network.storage_link_rate);
  table.read_bit_rate("rack_uplink_rate", network.rack_uplink_rate);
  table.read_size("port_queue", network.port_queue, 1, 1'000'000'000);
  table.read_integer("mtu", network.mtu, 576, UINT16_MAX);
  table.read_duration("delay", network.delay, 0s, 10s);
  table.read_fraction("loss", network.loss);
  table.read_tables("cross_traffic", [&](auto& entry) { read_cross_traffic(entry, config); });
  if (network.port_queue < network.mtu) {
    table.fail("port_queue", fmt::format("must hold one packet of network.mtu = {}", network.mtu));
  }
}

double get_link_rate(const NetworkConfig& network, Role role) {
  if (role == Role::kReadout) return network.readout_link_rate;
  if (role == Role::kFilter) return network.filter_link_rate;
  if (role == Role::kStorage) return network.storage_link_rate;
  return network.link_rate;
}

void read_emulated_node(TableReader& table, std::span<const NodeId> nodes, Scenario& scenario) {
  std::optional<double> speed;
  std::optional<double> link_rate;
  table.read_number("speed", speed, 0.001, 1000);
  table.read_bit_rate("link_rate", link_rate);
  if (link_rate && !scenario.network.enabled) table.fail("link_rate", "requires [network]");
  for (const NodeId node : nodes) {
    EmulatedNode& emulated = scenario.nodes.at(node);
    emulated = {speed.value_or(emulated.speed), link_rate.value_or(emulated.link_rate)};
  }
}

}  // namespace

void read_testbed(TableReader& root, const NodeTargets& node_targets, Config& config) {
  Scenario& scenario = config.scenario;
  scenario.network.enabled = root.contains("network");
  root.read_table("network", bind_config(read_network, config));
  for (const auto& [node, settings] : config.nodes) {
    scenario.nodes[node].link_rate = get_link_rate(scenario.network, node.role);
  }
  auto target = node_targets.begin();
  root.inspect_tables("node",
                      [&](TableReader& table) { read_emulated_node(table, *target++, scenario); });
  root.read_tables("fault", bind_config(read_fault, config));
}

}  // namespace talvik
