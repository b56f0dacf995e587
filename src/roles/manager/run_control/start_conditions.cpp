#include "roles/manager/run_control/start_conditions.h"

#include <fmt/core.h>

#include "config/syntax/node_list.h"

namespace talvik {

std::vector<std::string> find_unmet_start_conditions(const ClusterStatus& status) {
  std::vector<std::string> reasons;
  const auto add_reason = [&](Role role, const IndexList& indices, std::string_view condition) {
    if (indices.empty()) return;
    reasons.push_back(fmt::format("{} {}", format_nodes(role, indices), condition));
  };
  if (!is_reporting(status.trigger)) {
    add_reason(Role::kTrigger, {0}, "not reporting");
  } else if (status.trigger.status.free_disk_bytes == 0) {
    add_reason(Role::kTrigger, {0}, "has a full disk");
  } else if (!status.trigger.status.device_error.empty()) {
    add_reason(Role::kTrigger, {0}, "reports: " + status.trigger.status.device_error);
  }
  const IndexList silent_readouts = find_nodes_if(
      status.readouts, [](const auto& node) { return !node.masked && !is_reporting(node); });
  add_reason(Role::kReadout, silent_readouts, "not reporting, and not masked");
  // An automatic mask ends if the run has no other source.
  if (!status.readouts.empty() && std::ranges::all_of(status.readouts, [](const auto& node) {
        return node.masked && !node.is_masked_automatically;
      })) {
    reasons.emplace_back("every readout is masked, so no trigger could fire");
  }
  const auto ready_count = std::ranges::count_if(status.filters, is_ready);
  const auto in_service_count = std::ranges::count_if(status.filters, [](const auto& filter) {
    return !filter.retired && !filter.draining && filter.menu_error.empty();
  });
  if (status.menu.ignores_cluster_file) {
    add_reason(Role::kManager, {status.active_manager},
               "has a [selection] that is not applied: run `talvik ctl apply`, or reload it with "
               "the current cluster file if its own is stale");
  }
  if (!status.menu.next_run_error.empty()) {
    reasons.push_back(status.menu.next_run_error);
  } else if (std::ranges::none_of(status.filters, is_available)) {
    reasons.emplace_back("every filter is drained or not reporting");
  } else if (!status.menu.is_next_run_prepared) {
    reasons.emplace_back("the filters are still starting the selection");
  } else if (2 * ready_count < in_service_count && silent_readouts.empty()) {
    reasons.push_back(
        fmt::format("only {} of {} filters report and reach every readout, and a run needs half",
                    ready_count, in_service_count));
  }
  if (!status.has_storage_pair) {
    add_reason(Role::kStorage, find_nodes_if(status.storage_nodes, std::not_fn(is_writable)),
               "not writable, which leaves fewer than two failure domains");
  } else if (std::ranges::any_of(status.storage_nodes, &StorageReport::lacks_trimmed_entries) &&
             !has_ledger_archive(status)) {
    reasons.emplace_back("no storage node has the ledger so far, so a new run could not be read");
  }
  return reasons;
}

}  // namespace talvik
