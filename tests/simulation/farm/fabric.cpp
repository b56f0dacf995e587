#include "simulation/farm/fabric.h"

namespace talvik::simulation {
namespace {

constexpr uint32_t kIpHeaderSize = 52;  // With that of TCP.
constexpr uint32_t kEthernetHeaderSize = 14;

/// True if `packet` passes through the tunnel of `end`, which is its sender or its receiver.
bool uses_tunnel(const Packet& packet, const Attachment& end) {
  return end.machine != nullptr && end.machine->has_tunnel() &&
         packet.sender->machine != packet.receiver->machine;
}

}  // namespace

Fabric::Fabric(Simulator& simulator, const Config& config, const MachineSet& machines,
               Duration base_delay)
    : simulator_(simulator), base_delay_(base_delay), mtu_(config.scenario.network.mtu) {
  const NetworkConfig& network = config.scenario.network;
  const Link uplink{network.rack_uplink_rate, network.port_queue};
  uplinks_.assign(config.cluster.racks, {uplink, uplink});
  for (const auto& [id, node] : config.nodes) {
    Link outbound{config.scenario.nodes.at(id).link_rate};
    if (id.role == Role::kFilter) {
      outbound.delay = network.delay;
      outbound.loss = network.loss;
    }
    Machine* machine = machines.find_machine(id);
    if (machine != nullptr) outbound.delay += machine->get_delay();
    Link inbound = outbound;
    inbound.queue_size = network.port_queue;
    attachments_[id] = {id, {outbound, inbound}, &uplinks_.at(node.rack), machine};
  }
}

std::pair<std::string, Duration> Fabric::find_busiest_link() const {
  std::pair<std::string, Duration> busiest{"none", 0ns};
  const auto compare_link = [&](const std::string& name, const DuplexLink& link) {
    if (link.outbound.busy_time > busiest.second)
      busiest = {"from " + name, link.outbound.busy_time};
    if (link.inbound.busy_time > busiest.second) busiest = {"to " + name, link.inbound.busy_time};
  };
  for (const auto& [id, attachment] : attachments_)
    compare_link(format_node_id(id), attachment.link);
  for (size_t rack = 0; rack < uplinks_.size(); ++rack) {
    compare_link(fmt::format("rack:{}", rack), uplinks_[rack]);
  }
  return busiest;
}

void Fabric::change_block_count(NodeId sender, NodeId receiver, int change) {
  if ((block_counts_[{sender, receiver}] += change) == 0) block_counts_.erase({sender, receiver});
}

void Fabric::send_packet(Packet& packet, Duration time) {
  packet.hop_index = 0;
  if (!uses_tunnel(packet, *packet.sender)) return forward_packet(packet, time);
  simulator_.schedule(time - simulator_.get_time(),
                      [this, &packet] { cross_tunnel(packet, true); });
}

void Fabric::cross_tunnel(Packet& packet, bool is_outbound) {
  Machine* local = (is_outbound ? packet.sender : packet.receiver)->machine;
  Machine* remote = (is_outbound ? packet.receiver : packet.sender)->machine;
  Simulator::Task forward = [&packet] { packet.handle_arrival(); };
  if (is_outbound) forward = [this, &packet] { forward_packet(packet, simulator_.get_time()); };
  if (!local->enter_tunnel({remote, is_outbound, packet.is_continuation, packet.size},
                           std::move(forward))) {
    ++drop_count_;
    packet.handle_drop();
  }
}

// Crosses one link, and each later one without a rate. A link with a rate is shared, so the packet
// reaches it in a step of its own, in the order of time.
void Fabric::forward_packet(Packet& packet, Duration time) {
  Attachment& sender = *packet.sender;
  Attachment& receiver = *packet.receiver;
  const bool leaves_rack = sender.uplink != receiver.uplink;
  const std::array<Link*, 4> path{
      &sender.link.outbound, leaves_rack ? &sender.uplink->outbound : nullptr,
      leaves_rack ? &receiver.uplink->inbound : nullptr, &receiver.link.inbound};
  const Duration now = simulator_.get_time();
  for (const uint8_t first_index = packet.hop_index; packet.hop_index < path.size();
       ++packet.hop_index) {
    Link* link = path[packet.hop_index];
    if (link == nullptr) continue;
    if (link->rate > 0 && packet.hop_index > first_index) {
      return simulator_.schedule(
          time - now, [this, &packet] { forward_packet(packet, simulator_.get_time()); });
    }
    const std::optional<Duration> exit_time = cross_link(*link, packet.size, time);
    if (!exit_time || is_blocked(sender.node, receiver.node)) {
      return simulator_.schedule(time - now, [&packet] { packet.handle_drop(); });
    }
    time = *exit_time;
  }
  simulator_.schedule(time + base_delay_ - now, [this, &packet] {
    uses_tunnel(packet, *packet.receiver) ? cross_tunnel(packet, false) : packet.handle_arrival();
  });
}

std::optional<Duration> Fabric::cross_link(Link& link, uint32_t size, Duration time) {
  const uint32_t frame_count = 1 + (size - 1) / (mtu_ - kIpHeaderSize);
  if (link.loss > 0 && !simulator_.draw_chance(std::pow(1 - link.loss, frame_count))) {
    return std::nullopt;
  }
  if (link.rate == 0) return time + link.delay;
  const double wire_size = size + frame_count * (kIpHeaderSize + kEthernetHeaderSize);
  const Duration start_time = std::max(time, link.idle_time);
  const double queued_size = to_seconds(start_time - time) * link.rate / 8;
  if (queued_size > 0 && queued_size + wire_size > static_cast<double>(link.queue_size)) {
    ++drop_count_;
    return std::nullopt;
  }
  const Duration send_time = from_seconds(8 * wire_size / link.rate);
  link.busy_time += send_time;
  link.idle_time = start_time + send_time;
  return link.idle_time + link.delay;
}

}  // namespace talvik::simulation
