#include "roles/manager/restarts/restart_steps.h"

#include "roles/common/failure_domains.h"

namespace talvik {
namespace {

/// The roles whose failure costs least come first, so that they meet a defective program.
constexpr std::array kRoleOrder = {Role::kFilter,  Role::kStorage, Role::kEtcd,
                                   Role::kManager, Role::kTrigger, Role::kReadout};
/// A step takes at most this part of the filters, because a rack may be the whole farm.
constexpr size_t kFarmDivisor = 10;

std::span<const ReadoutReport> get_sources(const RestartView& view, NodeId process) {
  const std::vector<SourceId>& first_sources = view.settings.first_sources;
  const auto [first, end] =
      std::equal_range(first_sources.begin(), first_sources.end(), process.index);
  return std::span(view.status.readouts).subspan(first - first_sources.begin(), end - first);
}

/// A new manager continues with the process that its predecessor has restarted. The active manager
/// is the last of its role, and the trial readout is one whose fragments are used and complete.
NodeId choose_single_process(const RestartView& view, const std::vector<NodeId>& candidates) {
  return std::ranges::min(candidates, {}, [&](NodeId node) {
    const bool is_readout = node.role == Role::kReadout;
    return std::tuple(
        view.processes.get_report(node).started_id != view.restart.id,
        node == view.processes.get_self(),
        is_readout && std::ranges::any_of(get_sources(view, node), &ReadoutReport::masked),
        is_readout ? count_missing_fragments(view, node) : 0);
  });
}

void keep_first_domain(std::vector<NodeId>& nodes, const std::vector<uint16_t>& domains) {
  const auto get_domain = [&](NodeId node) {
    return node.index < domains.size() ? domains[node.index] : 0;
  };
  const int first_domain = get_domain(nodes.front());
  std::erase_if(nodes, [&](NodeId node) { return get_domain(node) != first_domain; });
}

bool is_healthy_source(const ReadoutReport& readout, const ClusterStatus& status) {
  // Only fragments can show that a source works again.
  return is_reporting(readout) && (readout.masked || status.state != RunState::kRunning ||
                                   (readout.status.run == status.run && !readout.down &&
                                    !readout.holds_trigger && !readout.status.is_source_silent));
}

bool is_healthy_filter(const FilterReport& filter) {
  const std::optional<NodeId>& peer = filter.status.blocked_on;
  return is_reporting(filter) && !filter.preparing && filter.menu_error.empty() &&
         !filter.failing && !(peer && peer->role == Role::kReadout);
}

}  // namespace

std::vector<NodeId> choose_step(const RestartView& view) {
  const std::vector<NodeId>& remaining = view.restart.remaining_nodes;
  std::vector<NodeId> step;
  for (const Role role : kRoleOrder) {
    std::ranges::copy_if(remaining, std::back_inserter(step),
                         [role](NodeId node) { return node.role == role; });
    if (!step.empty()) break;
  }
  const Membership& members = view.settings.members;
  if (step.front().role == Role::kFilter) {
    keep_first_domain(step, members.filter_racks);
    step.resize(
        std::clamp<size_t>(members.count_filters_in_service() / kFarmDivisor, 1, step.size()));
  } else if (step.front().role == Role::kStorage) {
    keep_first_domain(step, members.storage_domains);
  } else if (step.front().role != Role::kReadout || !view.restart.has_trial_readout) {
    step = {choose_single_process(view, step)};
  }
  return step;
}

std::vector<NodeId> list_substitutes(const RestartView& view, const std::vector<NodeId>& step) {
  const Role role = step.front().role;
  // Only the trigger node can hold the triggers for a readout.
  if (role == Role::kReadout) return {kTriggerId};
  if (role == Role::kFilter) return {};
  std::vector<NodeId> nodes = view.processes.list_processes();
  std::erase_if(nodes, [&](NodeId node) {
    return node.role != role || std::ranges::binary_search(step, node);
  });
  const auto is_absent = [&](NodeId node) {
    // The copies of a storage node that is down are restored elsewhere, as the others report.
    if (role == Role::kStorage) return !view.status.storage_nodes[node.index].up;
    return role == Role::kManager && view.processes.find_build(node, view.now) == nullptr;
  };
  if (!std::ranges::all_of(nodes, is_absent)) std::erase_if(nodes, is_absent);
  return nodes;
}

bool can_drain(const RestartView& view, const std::vector<NodeId>& step) {
  const Role role = step.front().role;
  if (role != Role::kFilter && role != Role::kStorage) return false;
  std::vector<uint16_t> others = role == Role::kFilter
                                     ? find_nodes_if(view.status.filters, is_ready)
                                     : find_nodes_if(view.status.storage_nodes, is_writable);
  std::erase_if(others, [&](uint16_t index) {
    return std::ranges::binary_search(step, NodeId{role, index});
  });
  return role == Role::kFilter ? !others.empty()
                               : FailureDomains(view.settings.members).spans_domains(others);
}

bool is_healthy(const RestartView& view, NodeId process) {
  const ClusterStatus& status = view.status;
  switch (process.role) {
    case Role::kTrigger:
      return is_reporting(status.trigger) &&
             (status.state != RunState::kRunning || status.trigger.status.run_time.has_value());
    case Role::kReadout:
      return std::ranges::all_of(get_sources(view, process), [&](const ReadoutReport& readout) {
        return is_healthy_source(readout, status);
      });
    case Role::kFilter:
      return process.index < status.filters.size() &&
             is_healthy_filter(status.filters[process.index]);
    case Role::kStorage:
      return process.index < status.storage_nodes.size() &&
             has_two_copies_of_all(status.storage_nodes[process.index],
                                   status.storage_change_sequence);
    default:
      return view.processes.is_ready(process, view.now);
  }
}

uint64_t count_missing_fragments(const RestartView& view, NodeId process) {
  uint64_t count = 0;
  for (const ReadoutReport& readout : get_sources(view, process))
    count += readout.missing.get_total();
  return count;
}

}  // namespace talvik
