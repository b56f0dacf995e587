#include <fmt/core.h>

#include <algorithm>

#include "config/sections.h"

namespace talvik {
namespace {

constexpr Duration kShapingRetransmissionTimeout = 10ms;
constexpr uint64_t kMaxWindow = 1'000'000'000'000;
constexpr uint64_t kWindowWithoutDatagrams = 500'000;
constexpr int kPeersPerIoThread = 500;
constexpr int kMaxDefaultIoThreads = 3;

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

}  // namespace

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

void read_tcp(TableReader& table, Config& config) {
  TcpConfig& tcp = config.tcp;
  // Every kernel has Reno and allows it to every user (journal/incast.md).
  if (config.filter.shaping) {
    tcp.congestion_control = "reno";
    tcp.min_retransmission_timeout = kShapingRetransmissionTimeout;
  }
  tcp.manager_io_threads = std::min(
      (config.cluster.readouts + config.cluster.filters) / kPeersPerIoThread, kMaxDefaultIoThreads);
  table.read_integer("manager_io_threads", tcp.manager_io_threads, 0, 16);
  table.read_text("congestion_control", tcp.congestion_control);
  tcp.requires_retransmission_timeout = table.contains("min_retransmission_timeout");
  table.read_duration("min_retransmission_timeout", tcp.min_retransmission_timeout, 0s, 200ms);
}

void read_pull(TableReader& table, Config& config) {
  PullConfig& pull = config.pull;
  table.read_size("window", pull.window, 1000, kMaxWindow);
  if (!config.filter.shaping) {
    if (pull.window) table.fail("window", "requires filter.shaping = true");
    pull = {kMaxWindow, 0};
  }
  table.read_size("max_datagram_response", pull.max_datagram_response, 0, 1'000'000);
  if (pull.max_datagram_response == 0 && !pull.window) pull.window = kWindowWithoutDatagrams;
}

}  // namespace talvik
