#include "simulation/farm/timed_faults.h"

namespace talvik::simulation {
namespace {

using Undo = std::function<void()>;

bool has_model(const FaultConfig& fault) {
  using enum FaultAction;
  constexpr std::array kActions{kKill,           kRestart,  kPause,    kPartition,
                                kDelayResponses, kThrottle, kSlowSync, kDrain};
  return std::ranges::count(kActions, fault.action) > 0 && fault.target.role != Role::kEtcd &&
         (fault.disk == DiskState::kIntact || fault.target.role == Role::kReadout);
}

std::vector<NodeId> find_targets(Farm& farm, const NodeSelector& selector) {
  if (selector.kind == NodeSelector::Kind::kLeader) return {farm.get_leader()};
  if (selector.kind == NodeSelector::Kind::kBusiest) {
    const std::vector<FilterReport> filters = farm.get_status().filters;
    const auto busiest = std::ranges::max_element(filters, {}, &FilterReport::assigned_events);
    return {{Role::kFilter, static_cast<uint16_t>(busiest - filters.begin())}};
  }
  std::vector<NodeId> nodes = select_nodes(farm.get_config(), selector);
  std::erase_if(nodes, [](NodeId node) { return node.role == Role::kEtcd; });
  return nodes;
}

Undo partition_nodes(Farm& farm, const FaultConfig& fault, const std::vector<NodeId>& targets) {
  std::vector<NodeId> peers;
  for (const NodeSelector& selector : fault.peers) {
    std::ranges::copy(find_targets(farm, selector), std::back_inserter(peers));
  }
  for (const auto& [node, settings] : farm.get_config().nodes) {
    if (fault.peers.empty() && std::ranges::count(targets, node) == 0) peers.push_back(node);
  }
  const auto change_blocks = [=, &fabric = farm.get_network().get_fabric()](int change) {
    for (const NodeId target : targets) {
      for (const NodeId peer : peers) {
        fabric.change_block_count(target, peer, change);
        if (!fault.one_way) fabric.change_block_count(peer, target, change);
      }
    }
  };
  change_blocks(1);
  return [=] { change_blocks(-1); };
}

Undo throttle_link(DuplexLink& link, const FaultConfig& fault) {
  const auto apply_settings = [&link](const Link& outbound, const Link& inbound) {
    for (auto [target, settings] :
         {std::pair(&link.outbound, outbound), {&link.inbound, inbound}}) {
      settings.idle_time = target->idle_time;
      settings.busy_time = target->busy_time;
      *target = settings;
    }
  };
  const DuplexLink original = link;
  const Link inbound{fault.rate > 0 ? fault.rate : link.inbound.rate,
                     fault.queue.value_or(link.inbound.queue_size),
                     std::max(fault.delay, link.inbound.delay),
                     std::max(fault.loss, link.inbound.loss)};
  Link outbound = inbound;
  if (!fault.uplink) outbound.queue_size = link.outbound.queue_size;
  apply_settings(outbound, inbound);
  return [=] { apply_settings(original.outbound, original.inbound); };
}

Undo impair_node(Farm& farm, const FaultConfig& fault, NodeId node) {
  switch (fault.action) {
    case FaultAction::kPause:
      farm.get_process(node).pause();
      return [=, &farm] { farm.get_process(node).resume(); };
    case FaultAction::kDelayResponses:
      farm.get_network().add_response_delay(node, fault.delay);
      return [=, &farm] { farm.get_network().add_response_delay(node, -fault.delay); };
    case FaultAction::kSlowSync:
      farm.add_sync_time(node, fault.delay);
      return [=, &farm] { farm.add_sync_time(node, -fault.delay); };
    case FaultAction::kDrain:
      farm.submit_command({.kind = Command::kDrain, .target = node});
      return [=, &farm] { farm.submit_command({.kind = Command::kUndrain, .target = node}); };
    case FaultAction::kThrottle:
      return throttle_link(farm.get_network().get_fabric().get_attachment(node).link, fault);
    default:
      farm.stop_node(node);
      return [=, &farm] { farm.start_node(node); };
  }
}

void begin_fault(Farm& farm, const FaultConfig& fault) {
  const auto schedule_end = [&](Undo undo) {
    if (fault.action == FaultAction::kKill && !fault.length) return;
    const Duration default_length = fault.action == FaultAction::kRestart
                                        ? 0ns
                                        : farm.get_config().scenario.run_duration - fault.at;
    farm.get_simulator().schedule(fault.length.value_or(default_length), std::move(undo));
  };
  const std::vector<NodeId> targets = find_targets(farm, fault.target);
  if (fault.action == FaultAction::kPartition) {
    schedule_end(partition_nodes(farm, fault, targets));
  } else if (fault.uplink) {
    for (const uint16_t rack : fault.target.indices) {
      schedule_end(throttle_link(farm.get_network().get_fabric().get_uplink(rack), fault));
    }
  } else {
    for (const NodeId node : targets) schedule_end(impair_node(farm, fault, node));
  }
}

void begin_slowdown(Farm& farm, const Slowdown& slowdown) {
  for (const NodeSelector& selector : slowdown.nodes) {
    for (const NodeId node : find_targets(farm, selector)) {
      Process& process = farm.get_process(node);
      process.multiply_speed(slowdown.speed);
      farm.get_simulator().schedule(
          slowdown.length, [&process, &slowdown] { process.multiply_speed(1 / slowdown.speed); });
    }
  }
}

}  // namespace

void schedule_faults(Farm& farm, std::span<const Slowdown> slowdowns) {
  for (const Slowdown& slowdown : slowdowns) {
    farm.get_simulator().schedule(slowdown.at,
                                  [&farm, &slowdown] { begin_slowdown(farm, slowdown); });
  }
  for (const FaultConfig& fault : expand_faults(farm.get_config(), 1)) {
    if (!has_model(fault)) {
      throw InputError(fmt::format("the simulator has no model of action=\"{}\" on target=\"{}\"",
                                   get_action_name(fault.action),
                                   format_node_selector(fault.target)));
    }
    farm.get_simulator().schedule(fault.at, [&farm, fault] { begin_fault(farm, fault); });
  }
}

}  // namespace talvik::simulation
