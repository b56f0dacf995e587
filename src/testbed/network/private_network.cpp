#include "testbed/network/private_network.h"

#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>

namespace talvik {
namespace {

constexpr std::string_view kGatewayAddress = "127.254.0.1";  // That of every switch.
constexpr std::string_view kLauncherAddress = "127.254.0.2";
/// The loopback device keeps 127.0.0.1 alone, so that the other nodes are routed to the switch.
constexpr std::string_view kLoopbackCommands =
    "link set lo up\naddress flush dev lo\naddress add 127.0.0.1/32 dev lo\n";
constexpr uint32_t kEthernetHeaderSize = 14;
/// A host's own queue never drops: TCP Small Queues holds the senders back, as with a real NIC.
constexpr uint64_t kHostQueueSize = 256 << 20;
/// Replaces a rate that has ended, because deleting the qdisc would lose its packets and counters.
constexpr double kUnlimitedRate = 1e12;
/// The token bucket covers this much lateness of the qdisc's timer.
constexpr Duration kBurstTime = 200us;
constexpr Duration kCarrierTimeout = 30s;
constexpr size_t kSetupThreadCount = 8;

/// Calls `function` for each index below `count`, on several threads.
void run_in_parallel(size_t count, const std::function<void(size_t)>& function) {
  std::vector<std::future<void>> results;
  for (size_t first = 0; first < std::min(count, kSetupThreadCount); ++first) {
    results.push_back(std::async(std::launch::async, [&, first] {
      for (size_t index = first; index < count; index += kSetupThreadCount) function(index);
    }));
  }
  for (std::future<void>& result : results) result.get();
}

/// Commands collected by namespace, so that each needs one run of a program.
class CommandBatches {
 public:
  using Runner = std::string (NetworkNamespace::*)(const std::string&, std::string_view) const;

  void add_commands(const NetworkNamespace* network_namespace, const std::string& commands) {
    batches_[network_namespace] += commands;
  }
  void run_commands(Runner runner, std::string_view feature) const {
    const std::vector<std::pair<const NetworkNamespace*, std::string>> batches(batches_.begin(),
                                                                               batches_.end());
    run_in_parallel(batches.size(), [&](size_t index) {
      (batches[index].first->*runner)(batches[index].second, feature);
    });
  }

 private:
  std::map<const NetworkNamespace*, std::string> batches_;
};

std::string format_uplink_mac(size_t vertex) {
  return fmt::format("02:00:00:00:{:02x}:{:02x}", vertex / 256, vertex % 256);
}

std::string format_bridge_mac(size_t vertex) {
  return fmt::format("02:00:00:01:{:02x}:{:02x}", vertex / 256, vertex % 256);
}

/// Without segmentation offload a queue holds, and drops, single frames.
std::string format_device_settings(uint32_t mtu) {
  return fmt::format("mtu {} gso_max_segs 1 txqueuelen 16384 up", mtu);
}

std::string format_qdisc_command(const std::string& device, double rate, uint64_t queue,
                                 uint32_t mtu) {
  if (rate == 0) rate = kUnlimitedRate;
  const uint64_t frame_size = mtu + kEthernetHeaderSize;
  const double burst =
      std::max(2.0 * static_cast<double>(frame_size), rate / 8 * to_seconds(kBurstTime));
  return fmt::format(
      "qdisc replace dev {} root handle 1: tbf rate {:.0f}bit burst {:.0f} limit {}\n", device,
      rate, burst, std::max(queue, frame_size));
}

/// Drops on arrival, because the kernel reports a drop on departure to the sender.
std::string format_loss_commands(const std::string& device, double loss) {
  std::string commands =
      fmt::format("add table netdev loss_{0}\ndelete table netdev loss_{0}\n", device);
  if (loss == 0) return commands;
  return commands + fmt::format(
                        "table netdev loss_{0} {{\nchain loss {{\n"
                        "type filter hook ingress device {0} priority 0\n"
                        "numgen random mod 1000000000 <= {1:.0f} drop\n}}\n}}\n",
                        device, std::max(loss * 1e9 - 1, 0.0));
}

std::string format_address_set(const Config& config, const std::vector<NodeId>& nodes) {
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const NodeId node : nodes) addresses.push_back(config.nodes.at(node).endpoint.host);
  return fmt::format("{{ {} }}", fmt::join(addresses, ", "));
}

}  // namespace

PrivateNetwork::PrivateNetwork(const Config& config)
    : config_(config), topology_(plan_topology(config)), links_(topology_.vertices.size()) {
  const size_t vertex_count = topology_.vertices.size();
  CommandBatches veth_commands;
  std::map<size_t, LinkConditions> conditions;
  for (size_t vertex = 0; vertex < vertex_count; ++vertex) {
    if (vertex != Topology::kLauncher) namespaces_.emplace(vertex, NetworkNamespace::create());
    if (vertex == Topology::kSpine) continue;
    create_link(vertex);
    conditions[vertex] = topology_.vertices[vertex].conditions;
    if (links_[vertex].delay_line) continue;
    const auto& [port, uplink] = links_[vertex].devices;
    veth_commands.add_commands(
        port.network_namespace,
        fmt::format("link add {} type veth peer name {} netns {}\n", port.name, uplink.name,
                    uplink.network_namespace->get_path()));
  }
  veth_commands.run_commands(&NetworkNamespace::run_ip, "veth devices (CONFIG_VETH)");
  run_in_parallel(vertex_count, [this](size_t vertex) {
    topology_.vertices[vertex].is_switch ? configure_switch(vertex) : configure_host(vertex);
  });
  set_link_conditions(conditions);
  run_in_parallel(vertex_count, [this](size_t vertex) { wait_for_carrier(vertex); });
  // Reports a missing feature now, not in the middle of a run.
  if (has_fault(config, FaultAction::kPartition)) run_in_partition_namespaces("list ruleset\n");
}

const NetworkNamespace& PrivateNetwork::get_namespace(size_t vertex) const {
  return vertex == Topology::kLauncher ? NetworkNamespace::get_launcher_namespace()
                                       : namespaces_.at(vertex);
}

const NetworkNamespace& PrivateNetwork::get_node_namespace(NodeId node) const {
  return get_namespace(topology_.node_vertices.at(node));
}

void PrivateNetwork::create_link(size_t vertex) {
  // The kernel removes the launcher's link to an earlier network in the background.
  static unsigned network_count = 0;
  const std::string uplink_name =
      vertex == Topology::kLauncher ? fmt::format("uplink{}", ++network_count) : "uplink";
  Link& link = links_[vertex];
  link.devices = {NetworkDevice{&get_namespace(topology_.vertices[vertex].parent),
                                fmt::format("port{}", vertex)},
                  NetworkDevice{&get_namespace(vertex), uplink_name}};
  if (topology_.vertices[vertex].has_delay_line) {
    link.delay_line = std::make_unique<DelayLine>(link.devices);
  }
}

/// Returns the addresses in `vertex` and below it.
std::vector<std::string> PrivateNetwork::list_addresses(size_t vertex) const {
  if (vertex == Topology::kLauncher) return {std::string(kLauncherAddress)};
  std::vector<std::string> addresses;
  for (const auto& [node, host] : topology_.node_vertices) {
    if (host == vertex || topology_.vertices[host].parent == vertex) {
      addresses.push_back(config_.nodes.at(node).endpoint.host);
    }
  }
  return addresses;
}

/// Neighbour entries are permanent, because the kernel limits the others across all namespaces.
std::string PrivateNetwork::format_uplink_commands(size_t vertex) const {
  const Vertex& child = topology_.vertices[vertex];
  return fmt::format(
      "link set {0} address {1} {2}\n"
      "neighbour replace {3} lladdr {4} dev {0} nud permanent\n"
      "route replace default via {3} dev {0} onlink {5}\n",
      links_[vertex].devices[1].name, format_uplink_mac(vertex),
      format_device_settings(config_.scenario.network.mtu), kGatewayAddress,
      format_bridge_mac(child.parent),
      child.is_switch ? "" : "src " + list_addresses(vertex).front());
}

void PrivateNetwork::configure_switch(size_t vertex) const {
  const std::string settings = format_device_settings(config_.scenario.network.mtu);
  std::string commands =
      fmt::format("{}link add switch address {} type bridge mcast_snooping 0\nlink set switch {}\n",
                  kLoopbackCommands, format_bridge_mac(vertex), settings);
  std::string forwarding_entries;  // Without them, the bridge floods until a host has sent.
  for (size_t child = Topology::kLauncher; child < links_.size(); ++child) {
    if (topology_.vertices[child].parent != vertex) continue;
    commands +=
        fmt::format("link set {} master switch {}\n", links_[child].devices[0].name, settings);
    forwarding_entries += fmt::format("fdb replace {} dev {} master static\n",
                                      format_uplink_mac(child), links_[child].devices[0].name);
    for (const std::string& address : list_addresses(child)) {
      commands += fmt::format(
          "neighbour add {0} lladdr {1} dev switch nud permanent\nroute add {0} dev switch\n",
          address, format_uplink_mac(child));
    }
  }
  if (vertex != Topology::kSpine) commands += format_uplink_commands(vertex);
  get_namespace(vertex).set_parameter("ipv4/ip_forward", "1");
  get_namespace(vertex).run_ip(commands, "bridges (CONFIG_BRIDGE)");
  get_namespace(vertex).run_bridge(forwarding_entries, "bridges (CONFIG_BRIDGE)");
}

void PrivateNetwork::configure_host(size_t vertex) const {
  std::string commands(kLoopbackCommands);
  for (const std::string& address : list_addresses(vertex)) {
    commands += fmt::format("route replace local {} dev lo\n", address);
  }
  get_namespace(vertex).run_ip(commands + format_uplink_commands(vertex),
                               "IPv4 routing (CONFIG_INET)");
}

/// The kernel activates a device in the background, up to a second after both ends are up.
void PrivateNetwork::wait_for_carrier(size_t vertex) const {
  const std::string command = vertex == Topology::kLauncher
                                  ? fmt::format("link show {}\n", links_[vertex].devices[1].name)
                                  : "link show up\n";
  const Time deadline = get_monotonic_time() + kCarrierTimeout;
  while (get_namespace(vertex).run_ip(command, "veth devices (CONFIG_VETH)").find("NO-CARRIER") !=
         std::string::npos) {
    if (get_monotonic_time() > deadline) {
      throw std::runtime_error(
          fmt::format("link {} of the private network has no carrier", vertex));
    }
    std::this_thread::sleep_for(10ms);
  }
}

void PrivateNetwork::set_link_conditions(const std::map<size_t, LinkConditions>& conditions) {
  CommandBatches qdisc_commands;
  CommandBatches loss_commands;
  for (const auto& [vertex, next] : conditions) {
    Link& link = links_.at(vertex);
    const LinkConditions previous = std::exchange(link.conditions, next);
    if (link.delay_line) link.delay_line->set_delay(next.delay);
    for (const NetworkDevice& device : link.devices) {
      if (next.rate != previous.rate || (next.rate > 0 && next.queue != previous.queue)) {
        const bool is_port = &device == link.devices.data() || topology_.vertices[vertex].is_switch;
        const uint64_t queue = is_port && next.rate > 0 ? next.queue : kHostQueueSize;
        qdisc_commands.add_commands(
            device.network_namespace,
            format_qdisc_command(device.name, next.rate, queue, config_.scenario.network.mtu));
      }
      if (next.loss != previous.loss) {
        loss_commands.add_commands(device.network_namespace,
                                   format_loss_commands(device.name, next.loss));
      }
    }
  }
  qdisc_commands.run_commands(&NetworkNamespace::run_tc, "the tbf qdisc (CONFIG_NET_SCH_TBF)");
  loss_commands.run_commands(&NetworkNamespace::run_nft,
                             "nftables on devices (CONFIG_NF_TABLES_NETDEV, CONFIG_NFT_NUMGEN)");
}

/// Every packet between two nodes passes a switch or the loopback device of a shared host.
void PrivateNetwork::run_in_partition_namespaces(const std::string& commands) const {
  CommandBatches batches;
  for (const auto& [vertex, network_namespace] : namespaces_) {
    if (topology_.vertices[vertex].is_switch || topology_.vertices[vertex].nodes.size() > 1) {
      batches.add_commands(&network_namespace, commands);
    }
  }
  batches.run_commands(&NetworkNamespace::run_nft, "nftables (CONFIG_NF_TABLES_IPV4)");
}

void PrivateNetwork::add_partition(uint64_t handle, const std::vector<NodeId>& sources,
                                   const std::vector<NodeId>& destinations, bool one_way) {
  std::string rules;
  if (!sources.empty() && !destinations.empty()) {
    const std::string source_set = format_address_set(config_, sources);
    const std::string destination_set = format_address_set(config_, destinations);
    rules = fmt::format("ip saddr {} ip daddr {} drop\n", source_set, destination_set);
    if (!one_way)
      rules += fmt::format("ip daddr {} ip saddr {} drop\n", source_set, destination_set);
  }
  run_in_partition_namespaces(
      fmt::format("table ip partition_{} {{\nchain partition {{\n"
                  "type filter hook prerouting priority 0\n{}}}\n}}\n",
                  handle, rules));
}

void PrivateNetwork::remove_partition(uint64_t handle) {
  run_in_partition_namespaces(fmt::format("delete table ip partition_{}\n", handle));
}

uint64_t PrivateNetwork::count_link_drops() const {
  uint64_t drop_count = 0;
  for (const auto& [vertex, network_namespace] : namespaces_) {
    if (!topology_.vertices[vertex].is_switch) continue;
    const std::string output =
        network_namespace.run_tc("qdisc show\n", "qdiscs (CONFIG_NET_SCHED)");
    for (const nlohmann::json& qdisc : nlohmann::json::parse(output)) {
      if (qdisc.at("kind") == "tbf") drop_count += qdisc.at("drops").get<uint64_t>();
    }
  }
  return drop_count;
}

}  // namespace talvik
