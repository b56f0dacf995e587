#include "simulation/farm/machines.h"

#include <cmath>

namespace talvik::simulation {

Machine::Machine(Simulator& simulator, const MachineGroup& group, size_t index, uint64_t seed)
    : simulator_(simulator),
      group_(group),
      index_(index),
      delay_(simulator.draw_duration(group.min_delay, group.max_delay)),
      cores_(simulator, group.cores),
      random_(combine_seeds(seed, index)) {
  if (group.max_steal == 0) return;
  draw_steal();
  schedule_stall(0ns);
}

Duration Machine::draw_exponential(Duration mean) {
  return from_seconds(-to_seconds(mean) * std::log1p(-random_.draw_uniform()));
}

void Machine::draw_steal() {
  steal_ = group_.max_steal * std::pow(random_.draw_uniform(), 4);
  simulator_.schedule(draw_exponential(group_.steal_period), [this] { draw_steal(); });
}

// Time is cut into intervals, of which the share `steal_` are stalls.
void Machine::schedule_stall(Duration delay) {
  simulator_.schedule(delay, [this] {
    const Duration duration = draw_exponential(group_.stall_time);
    if (random_.draw_uniform() < steal_) {
      cores_.stall_cores(duration);
      tunnel_idle_time_ = std::max(tunnel_idle_time_, simulator_.get_time() + duration);
    }
    schedule_stall(duration);
  });
}

bool Machine::enter_tunnel(const TunnelPacket& packet, Simulator::Task forward) {
  const Duration duration = (packet.is_continuation ? 0ns : group_.tunnel_packet_time) +
                            get_byte_time(packet.size, group_.tunnel_ns_per_byte);
  if (pending_queue_indices_.empty()) {
    if (tunnel_idle_time_ <= simulator_.get_time()) {
      occupy_tunnel(duration);
      forward();
      return true;
    }
    schedule_tunnel();
  }
  const size_t index =
      2 * (packet.remote != nullptr ? packet.remote->index_ + 1 : 0) + (packet.is_outbound ? 1 : 0);
  if (index >= queues_.size()) queues_.resize(index + 1);
  PacketQueue& queue = queues_[index];
  if (queue.size() >= group_.tunnel_queue_packets) return false;
  if (queue.empty()) pending_queue_indices_.push_back(index);
  queue.emplace_back(duration, std::move(forward));
  return true;
}

void Machine::occupy_tunnel(Duration duration) {
  tunnel_idle_time_ = simulator_.get_time() + duration;
  tunnel_time_ += duration;
  cores_.occupy_core(duration);
}

void Machine::schedule_tunnel() {
  simulator_.schedule(tunnel_idle_time_ - simulator_.get_time(), [this] {
    if (tunnel_idle_time_ > simulator_.get_time()) return schedule_tunnel();  // A stall has begun.
    const size_t index = pending_queue_indices_.front();
    pending_queue_indices_.pop_front();
    const auto [duration, forward] = std::move(queues_[index].front());
    queues_[index].pop_front();
    if (!queues_[index].empty()) pending_queue_indices_.push_back(index);
    occupy_tunnel(duration);
    if (!pending_queue_indices_.empty()) schedule_tunnel();
    forward();
  });
}

MachineSet::MachineSet(Simulator& simulator, const Config& config, const CostModel& costs) {
  for (const MachineGroup& group : costs.machines) {
    std::vector<NodeId> nodes;
    for (const NodeSelector& selector : group.nodes) {
      std::ranges::copy(select_nodes(config, selector), std::back_inserter(nodes));
    }
    const size_t first_index = machines_.size();
    const size_t count = std::min<size_t>(group.count.value_or(UINT16_MAX), nodes.size());
    while (machines_.size() < first_index + count) {
      machines_.emplace_back(simulator, group, machines_.size(), config.scenario.seed);
    }
    for (size_t index = 0; index < nodes.size(); ++index) {
      Machine& machine = machines_[first_index + index * count / nodes.size()];
      if (!node_machines_.emplace(nodes[index], &machine).second) {
        throw InputError(
            fmt::format("machines.nodes names {} twice", format_node_id(nodes[index])));
      }
    }
  }
}

Machine* MachineSet::find_machine(NodeId node) const {
  const auto entry = node_machines_.find(node);
  return entry != node_machines_.end() ? entry->second : nullptr;
}

}  // namespace talvik::simulation
