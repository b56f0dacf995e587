// The part of Supervisor that adds and retires nodes.
#include <fmt/core.h>

#include "config/membership.h"
#include "deploy/status_text.h"
#include "deploy/supervisor.h"

namespace talvik {
namespace {

constexpr Duration kStatusTimeout = 5s;

bool has_two_copies_of_all(const StorageReport& node) {
  return node.up && is_reporting(node) && node.status.missing_batch_count == 0 &&
         node.status.single_copy_batch_count == 0;
}

/// A storage node deletes a copy only after the ledger has placed it on another node.
bool is_emptied(const ClusterStatus& status, NodeId node) {
  if (node.index >= status.storage_nodes.size()) return false;
  const StorageReport& report = status.storage_nodes[node.index];
  return report.retired && !report.up && is_reporting(report) && report.status.stored_bytes == 0 &&
         report.status.published_sequence >= status.storage_change_sequence &&
         std::ranges::all_of(status.storage_nodes, [&](const StorageReport& other) {
           return other.retired ||
                  (has_two_copies_of_all(other) &&
                   other.status.published_sequence >= status.storage_change_sequence);
         });
}

bool has_joined(const ClusterStatus& status, NodeId node) {
  if (node.role == Role::kFilter) {
    return node.index < status.filters.size() && is_reporting(status.filters[node.index]);
  }
  return node.role != Role::kStorage ||
         (node.index < status.storage_nodes.size() && status.storage_nodes[node.index].up);
}

}  // namespace

void Supervisor::reload_members(const SupervisorRequest& request) {
  ServiceOptions options = options_;
  if (!request.file.empty()) options.file = request.file;
  std::ranges::copy(request.overrides, std::back_inserter(options.overrides));
  Config next = load_service_config(options);
  if (const std::optional<std::string> key = find_changed_setting(source_, next)) {
    throw InputError(
        fmt::format("{} changes {}, which needs a restart; a reload takes only cluster.filters, "
                    "cluster.storage_nodes, cluster.retired and [[host]]",
                    options.file.string(), *key));
  }
  check_retirements(next);

  driver_.stop_monitor();
  is_monitoring_ = false;
  std::set<NodeId> former_nodes(deployment_.nodes.begin(), deployment_.nodes.end());
  change_members(deployment_, next, options.file, options.host);
  source_ = std::move(next);
  options_ = std::move(options);

  LocalCluster& cluster = driver_.get_cluster();
  for (const auto& [node, process_id] : cluster.get_processes().get_process_ids()) {
    if (node.role != Role::kEtcd && cluster.get_processes().is_running(node))
      kill(process_id, SIGHUP);
  }
  joining_nodes_.clear();
  for (const NodeId node : deployment_.nodes) {
    retiring_nodes_.erase(node);
    if (former_nodes.erase(node) == 0) joining_nodes_.insert(node);
    cluster.request_start(node);
  }
  for (const NodeId node : former_nodes) {
    if (node.role == Role::kStorage && cluster.get_processes().is_running(node)) {
      retiring_nodes_.insert(node);
    } else {
      cluster.kill_node(node);  // The manager reassigns a filter's events at once.
    }
  }
}

void Supervisor::check_retirements(const Config& next) const {
  std::vector<NodeId> nodes;
  std::ranges::copy_if(next.retired_nodes, std::back_inserter(nodes), [&](NodeId node) {
    return node.role == Role::kStorage && source_.nodes.contains(node) &&
           !source_.retired_nodes.contains(node);
  });
  if (nodes.empty()) return;
  if (nodes.size() > 1) {
    throw InputError(format_node_list(nodes) +
                     " may hold both copies of an event; retire one storage node at a time");
  }
  const NodeId node = nodes.front();
  ControlClient client(deployment_.config);
  const std::optional<ClusterStatus> status =
      client.get_status(kStatusTimeout, StatusDetail::kNodes);
  const auto refuse = [&](const std::string& cause) {
    throw std::runtime_error(fmt::format("cannot retire {} now: {}", format_node_id(node), cause));
  };
  if (!status) return refuse(client.describe_failure());
  const std::vector<StorageReport>& reports = status->storage_nodes;
  if (node.index >= reports.size() || reports[node.index].retired)
    return;  // Another host has begun.
  for (size_t index = 0; index < reports.size(); ++index) {
    if (index == node.index || reports[index].retired || has_two_copies_of_all(reports[index]))
      continue;
    // The copies of a node that has failed are already being restored.
    if (reports[node.index].up || !reports[index].up) {
      refuse(fmt::format("storage:{} is absent or under repair, so some events have only one copy",
                         index));
    }
  }
}

void Supervisor::advance_reload() {
  if (reload_requests_.empty() && retiring_nodes_.empty()) return;
  if (const ClusterStatus* status = driver_.get_status()) {
    std::erase_if(joining_nodes_, [&](NodeId node) { return has_joined(*status, node); });
    std::erase_if(retiring_nodes_, [&](NodeId node) {
      if (!is_emptied(*status, node)) return false;
      driver_.get_cluster().kill_node(node);
      const std::string message =
          format_node_id(node) + " has stopped; its events are on two other nodes";
      console_.print_message(message);
      for (const PendingRequest& request : reload_requests_) request.client.send_reply(message);
      return true;
    });
  }
  const bool is_complete = joining_nodes_.empty() && retiring_nodes_.empty();
  const std::set<NodeId>& nodes = joining_nodes_.empty() ? retiring_nodes_ : joining_nodes_;
  const std::string reason = fmt::format(
      "{} {}; every host must reload the same file", format_node_list({nodes.begin(), nodes.end()}),
      joining_nodes_.empty() ? "still holds copies, so keep its disk"
                             : "has not reported to the active manager");
  if (!is_complete) report_wait(reason, reload_requests_);
  reload_requests_.remove_if([&](const PendingRequest& request) {
    // Copying a full disk takes hours.
    const bool is_over =
        is_complete || has_expired(request, joining_nodes_.empty() ? Duration::max()
                                                                   : driver_.get_stall_timeout());
    if (is_over)
      request.client.send_reply(is_complete ? "reloaded " + options_.file.string() : reason,
                                is_complete ? 0 : 1);
    return is_over || !request.client.is_connected();
  });
}

}  // namespace talvik
