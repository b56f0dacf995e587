#include "testbed/faults/fault_targets.h"

#include <algorithm>

#include "etcd/etcd_leader.h"
#include "service/control/client.h"

namespace talvik {
namespace {

using Kind = NodeSelector::Kind;

constexpr Duration kStatusTimeout = 1s;

bool is_dynamic(const NodeSelector& selector) {
  return selector.kind == Kind::kLeader || selector.kind == Kind::kBusiest;
}

template <class Report, class GetLoad>
uint16_t find_busiest(const std::vector<Report>& reports, GetLoad get_load) {
  const auto busiest = std::ranges::max_element(reports, {}, [&](const Report& report) {
    return std::pair(report.connected, get_load(report));
  });
  return static_cast<uint16_t>(busiest - reports.begin());
}

std::optional<uint16_t> resolve_dynamic_index(const Config& config, Role role) {
  if (role == Role::kEtcd) return find_etcd_leader(config);
  const std::optional<ClusterStatus> status =
      ControlClient(config).get_status(kStatusTimeout, StatusDetail::kNodes);
  if (!status) return std::nullopt;
  switch (role) {
    case Role::kManager:
      return status->active_manager;
    case Role::kFilter:
      return find_busiest(status->filters, [](const FilterReport& filter) {
        return std::pair(filter.assigned_events, filter.decided_events);
      });
    case Role::kReadout:
      return find_busiest(status->readouts,
                          [](const ReadoutReport& readout) { return readout.status.held_bytes; });
    case Role::kStorage:
      return find_busiest(status->storage_nodes,
                          [](const StorageReport& node) { return node.status.stored_bytes; });
    default:
      return 0;
  }
}

bool append_selected_nodes(const Config& config, const NodeSelector& selector,
                           std::vector<NodeId>& nodes) {
  if (!is_dynamic(selector)) {
    std::ranges::copy(select_nodes(config, selector), std::back_inserter(nodes));
    return true;
  }
  const std::optional<uint16_t> index = resolve_dynamic_index(config, selector.role);
  if (index) nodes.push_back({selector.role, *index});
  return index.has_value();
}

}  // namespace

bool needs_cluster_state(const FaultConfig& fault) {
  return is_dynamic(fault.target) || std::ranges::any_of(fault.peers, is_dynamic);
}

std::optional<FaultTargets> resolve_fault_targets(const Config& config, const FaultConfig& fault) {
  FaultTargets targets;
  if (!append_selected_nodes(config, fault.target, targets.nodes)) return std::nullopt;
  const bool affects_fragments =
      fault.action == FaultAction::kDelayFragments || fault.action >= FaultAction::kDropFragments;
  if (!affects_fragments) targets.nodes = list_process_nodes(config, targets.nodes);
  for (const NodeSelector& peer : fault.peers) {
    if (!append_selected_nodes(config, peer, targets.peers)) return std::nullopt;
  }
  return targets;
}

std::set<NodeId> find_joining_nodes(const Config& config) {
  std::vector<FaultConfig> faults = config.scenario.faults;
  std::ranges::stable_sort(faults, {}, [](const FaultConfig& fault) {
    return std::pair(fault.run.value_or(0), fault.at);
  });
  std::set<NodeId> leaving;
  std::set<NodeId> joining;
  for (const FaultConfig& fault : faults) {
    const bool leaves = fault.action == FaultAction::kKill || fault.action == FaultAction::kDrain;
    const bool joins = fault.action == FaultAction::kJoin && !is_dynamic(fault.target) &&
                       fault.target.kind != Kind::kAny;
    for (const NodeId node : list_process_nodes(config, select_nodes(config, fault.target))) {
      if (leaves) leaving.insert(node);
      if (joins && !leaving.contains(node)) joining.insert(node);
    }
  }
  return joining;
}

}  // namespace talvik
