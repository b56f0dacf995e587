// The part of Supervisor that adds and retires nodes, and applies [selection].
#include <fmt/core.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/random.h"
#include "config/membership.h"
#include "deploy/status_text.h"
#include "deploy/supervisor.h"
#include "format/segment_file.h"
#include "http/client.h"
#include "offline/reader/node_files.h"
#include "plugin/selection/menu_setup.h"

namespace talvik {
namespace {

constexpr Duration kStatusTimeout = 5s;
constexpr Duration kListingTimeout = 5s;
constexpr Duration kManagerQueryTimeout = 500ms;

bool is_checking_copies(const ClusterStatus& status) {
  return std::ranges::any_of(status.storage_nodes, [&](const StorageReport& node) {
    return node.up && !node.retired && !has_checked_copies(node, status.storage_change_sequence);
  });
}

/// A manager defers the retirement further, until the node has also finished its check.
bool is_absent_or_under_repair(const StorageReport& node) {
  return !node.up || !is_reporting(node) || node.status.disk_health != DiskHealth::kWorking ||
         node.status.missing_batch_count > 0 || node.status.single_copy_batch_count > 0;
}

/// A storage node deletes a copy only after the ledger has placed it on another node.
bool is_emptied(const ClusterStatus& status, NodeId node) {
  const StorageReport& report = status.storage_nodes[node.index];
  return is_reporting(report) && report.status.stored_bytes == 0 &&
         report.status.published_sequence >= status.storage_change_sequence;
}

/// True if every batch of the retired `node` is on two other nodes.
bool are_batches_replaced(const ClusterStatus& status, NodeId node) {
  if (node.index >= status.storage_nodes.size()) return false;
  const StorageReport& report = status.storage_nodes[node.index];
  return report.retired && (is_emptied(status, node) || count_unavailable_batches(status) == 0) &&
         std::ranges::all_of(status.storage_nodes, [&](const StorageReport& other) {
           // The others count a batch that is on a down node as a single copy.
           return other.retired || !other.up ||
                  (has_two_copies_of_all(other, status.storage_change_sequence) &&
                   other.status.published_sequence >= status.storage_change_sequence);
         });
}

/// A disk that fails or hangs deletes nothing, so its node is never emptied.
bool has_failed_disk(const ClusterStatus& status, NodeId node) {
  const StorageReport& report = status.storage_nodes[node.index];
  return (is_reporting(report) && report.status.disk_health != DiskHealth::kWorking) ||
         std::ranges::count(status.absent_disks, node, &RefusedPeer::node) > 0;
}

/// True if every batch and trigger file of the retired `node` is in two failure domains without it.
bool is_replaced(const Config& config, const ClusterStatus& status, NodeId node) {
  return are_batches_replaced(status, node) &&
         is_trigger_record_replaced(status.storage_nodes, get_membership(config).storage_domains,
                                    node.index, status.storage_change_sequence);
}

/// True if the retirement of `node` lacks only trigger files for which its failed disk gives no
/// answer.
bool is_retirement_blocked(const ClusterStatus& status, NodeId node) {
  return are_batches_replaced(status, node) && has_failed_disk(status, node) &&
         std::ranges::any_of(status.storage_nodes, [&](const StorageReport& other) {
           return awaits_trigger_files(other, node.index);
         });
}

bool holds_event_files(const std::filesystem::path& node_directory) {
  for (const char* name : {kEventDirectory, kStagingDirectory}) {
    std::error_code unreadable;
    std::filesystem::recursive_directory_iterator entry(node_directory / name, unreadable);
    for (; !unreadable && entry != end(entry); entry.increment(unreadable)) {
      if (entry->path().extension() == ".tve" || entry->path().extension() == ".tvs") return true;
    }
  }
  return false;
}

/// A disk that does not answer within kListingTimeout counts as unreadable, and keeps the thread.
bool probe_event_files(const std::filesystem::path& node_directory) {
  std::packaged_task<bool()> task([node_directory] { return holds_event_files(node_directory); });
  std::future<bool> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result.wait_for(kListingTimeout) == std::future_status::ready && result.get();
}

bool has_joined(const ClusterStatus& status, NodeId node) {
  if (node.role == Role::kFilter) {
    return node.index < status.filters.size() && is_reporting(status.filters[node.index]);
  }
  return node.role != Role::kStorage ||
         (node.index < status.storage_nodes.size() && status.storage_nodes[node.index].up);
}

/// The applied table came from a manager's file. If all of them now have the same other one, that
/// file was edited.
bool is_common_selection(const Config& config, const ClusterStatus& status) {
  const std::string hash = compute_selection_hash(config);
  if (hash != status.menu.selection_hash) return false;
  for (const FilterReport& filter : status.filters) {
    if (!filter.retired && (!is_reporting(filter) || filter.has_other_settings)) return false;
  }
  for (uint16_t index = 0; index < config.cluster.managers; ++index) {
    const httplib::Result response = send_http_request(
        config, {Role::kManager, index}, "/v1/status?local=true", kManagerQueryTimeout);
    if (!response) return false;
    const auto document = nlohmann::json::parse(response->body, nullptr, false);
    const nlohmann::json::json_pointer pointer("/menu/selection_hash");
    if (!document.contains(pointer) || document[pointer] != hash) return false;
  }
  return true;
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
                    "cluster.storage_nodes, cluster.retired, [[host]] and the menu in [selection]",
                    options.file.string(), *key));
  }
  check_retirements(next);

  driver_.stop_monitor();
  monitor_purpose_.reset();
  std::set<NodeId> former_nodes(deployment_.nodes.begin(), deployment_.nodes.end());
  change_members(deployment_, next, options.file, options.host);
  source_ = std::move(next);
  options_ = std::move(options);
  is_selection_checked_ = false;
  apply_command_.reset();
  selection_result_ = {};

  LocalCluster& cluster = driver_.get_cluster();
  for (const auto& [node, process_id] : cluster.get_processes().get_process_ids()) {
    if (node.role != Role::kEtcd && cluster.get_processes().is_running(node))
      kill(process_id, SIGHUP);
  }
  std::erase_if(joining_nodes_,
                [&](NodeId node) { return !std::ranges::count(deployment_.nodes, node); });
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
  resume_retirements();
}

void Supervisor::resume_retirements() {
  const Config& config = deployment_.config;
  const auto is_on_this_host = [&](NodeId node) {
    if (deployment_.placement) return true;
    for (const HostConfig& host : find_hosts(config, options_.host, deployment_.addresses)) {
      for (const NodeSelector& selector : host.nodes) {
        if (std::ranges::count(select_nodes(config, selector), node) > 0) return true;
      }
    }
    return false;
  };
  stopped_retired_nodes_.clear();
  for (const NodeId node : config.retired_nodes) {
    if (node.role != Role::kStorage || !is_on_this_host(node)) continue;
    if (!retiring_nodes_.contains(node) &&
        !probe_event_files(config.nodes.at(node).data_directory)) {
      stopped_retired_nodes_.insert(node);
      continue;
    }
    driver_.get_cluster().request_start(node);
    retiring_nodes_.insert(node);
  }
}

// A retired node keeps its copy of the trigger record, so only the others know if it is needed.
void Supervisor::start_awaited_nodes(const ClusterStatus& status) {
  std::erase_if(stopped_retired_nodes_, [&](NodeId node) {
    const std::vector<StorageReport>& reports = status.storage_nodes;
    if (node.index >= reports.size()) return false;
    if (is_trigger_record_replaced(reports, get_membership(deployment_.config).storage_domains,
                                   node.index, status.storage_change_sequence))
      return true;
    if (std::ranges::none_of(reports, [&](const StorageReport& other) {
          return awaits_trigger_files(other, node.index);
        }))
      return false;
    const auto directory = deployment_.config.nodes.at(node).data_directory / kTriggerCopyDirectory;
    if (std::error_code unreadable; std::filesystem::exists(directory, unreadable)) {
      driver_.get_cluster().request_start(node);
      retiring_nodes_.insert(node);
    }
    return true;
  });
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
    if (index == node.index || reports[index].retired || !is_absent_or_under_repair(reports[index]))
      continue;
    // The copies of a node that has failed are already being restored.
    if (reports[node.index].up || !reports[index].up) {
      refuse(fmt::format("storage:{} is absent or under repair, so some events have only one copy",
                         index));
    }
  }
}

std::string Supervisor::describe_reload_wait(const ClusterStatus* status) const {
  const std::set<NodeId>& nodes = joining_nodes_.empty() ? retiring_nodes_ : joining_nodes_;
  if (!nodes.empty()) {
    return fmt::format("{} {}; every host must reload the same file",
                       format_node_list({nodes.begin(), nodes.end()}),
                       joining_nodes_.empty() ? "still holds copies, so keep its disk"
                                              : "has not reported to the active manager");
  }
  if (std::ranges::count(deployment_.config.retired_nodes, Role::kStorage, &NodeId::role) == 0)
    return {};
  if (status == nullptr || is_checking_copies(*status)) {
    return "the storage nodes have not yet compared their files with the ledger";
  }
  return {};
}

std::string Supervisor::apply_selection(const ClusterStatus* status) {
  if (!is_selection_checked_) {
    // A reload that replaces a manager's machine must not depend on an answer.
    if (status == nullptr)
      return driver_.get_time_without_progress() < kStatusTimeout ? driver_.describe_wait() : "";
    const NodeId manager{Role::kManager, status->active_manager};
    const bool is_local = std::ranges::count(deployment_.nodes, manager) > 0;
    const std::string hash = compute_selection_hash(deployment_.config);
    if (hash != status->menu.selection_hash) {
      if (is_local) return format_node_id(manager) + " has not reloaded the file";
      selection_result_.message = fmt::format(
          "; its [selection] applies once the host of {} has reloaded it", format_node_id(manager));
    } else if (is_local && is_menu_outdated(status->menu)) {
      apply_command_ = {
          .kind = Command::kApply, .request_id = draw_system_random(), .selection_hash = hash};
    }
    is_selection_checked_ = true;
  }
  if (!apply_command_) return {};
  const CommandResult result = driver_.submit_command(*apply_command_, 0s);
  if (result.status == CommandResult::kNotActive) return "the filters are starting the selection";
  apply_command_.reset();
  selection_result_ =
      result.status == CommandResult::kCommitted
          ? Result{0, fmt::format("; its selection applies from run {}", result.run + 1)}
          : Result{1, ", but " + result.message};
  return {};
}

void Supervisor::apply_common_edit() {
  const Time now = get_monotonic_time();
  const ClusterStatus* status = driver_.get_status();
  if (!edit_check_end_) return;
  if (now > *edit_check_end_ || (status != nullptr && !status->menu.ignores_cluster_file))
    return edit_check_end_.reset();
  if (status == nullptr) return;
  is_edit_pending_ = true;
  if (monitor_purpose_->detail != StatusDetail::kNodes || now < next_edit_check_time_) return;
  next_edit_check_time_ = now + get_poll_plan(StatusDetail::kNodes).interval;
  if (!is_common_selection(deployment_.config, *status)) return;
  // All hosts send one `request_id`, so the filters start the selection once.
  const std::string hash = status->menu.selection_hash;
  const CommandResult result = driver_.submit_command(
      {.kind = Command::kApply,
       .request_id = combine_seeds(compute_crc64(view_text(hash)), status->epoch),
       .selection_hash = hash},
      0s);
  if (result.status == CommandResult::kNotActive) return;
  edit_check_end_.reset();
  console_.print_message(
      result.status == CommandResult::kCommitted
          ? fmt::format("the changed selection applies from run {}", result.run + 1)
          : result.message);
}

void Supervisor::advance_reload() {
  if (driver_.get_status() != nullptr && !signals_.is_stop_requested() && stop_requests_.empty())
    start_awaited_nodes(*driver_.get_status());
  if (reload_requests_.empty() && retiring_nodes_.empty() && joining_nodes_.empty()) return;
  const ClusterStatus* status = driver_.get_status();
  if (status != nullptr) {
    std::erase_if(joining_nodes_, [&](NodeId node) { return has_joined(*status, node); });
    std::erase_if(retiring_nodes_, [&](NodeId node) {
      LocalCluster& cluster = driver_.get_cluster();
      const bool is_alive =
          cluster.get_processes().is_running(node) || cluster.is_start_pending(node);
      if (!is_replaced(deployment_.config, *status, node)) return false;
      if (is_alive && !is_emptied(*status, node) && !has_failed_disk(*status, node)) return false;
      driver_.get_cluster().kill_node(node);
      const std::string message =
          format_node_id(node) + " has stopped; its events are on two other nodes";
      console_.print_message(message);
      for (const PendingRequest& request : reload_requests_) request.client.send_reply(message);
      return true;
    });
  }
  const std::string selection_wait = reload_requests_.empty() ? "" : apply_selection(status);
  std::string reason = describe_reload_wait(status);
  if (reason.empty()) reason = selection_wait;
  Result result{1, reason};
  const bool is_blocked = status != nullptr && joining_nodes_.empty() && !retiring_nodes_.empty() &&
                          std::ranges::all_of(retiring_nodes_, [&](NodeId node) {
                            return is_retirement_blocked(*status, node);
                          });
  if (is_blocked) {
    result.message = fmt::format(
        "reloaded, and the events of {} are on two other nodes, but its disk has failed or is not "
        "mounted, and may have a trigger file that they lack; mount that disk or format a new one, "
        "and restart the node",
        format_node_list({retiring_nodes_.begin(), retiring_nodes_.end()}));
  } else if (!reason.empty()) {
    report_wait(reason, reload_requests_);
  } else if (const uint64_t count = status != nullptr ? count_unavailable_batches(*status) : 0) {
    result.message = fmt::format(
        "reloaded, but {} batches of events are only on storage nodes that are down or retired; "
        "keep their disks",
        count);
  } else {
    result = {selection_result_.exit_status,
              "reloaded " + options_.file.string() + selection_result_.message};
  }
  const Duration timeout = driver_.get_stall_timeout() +
                           (apply_command_ ? 2 * deployment_.config.selection.create_timeout : 0ns);
  reload_requests_.remove_if([&](const PendingRequest& request) {
    // Copying a full disk takes hours.
    const bool is_copying = joining_nodes_.empty() && !retiring_nodes_.empty();
    const bool is_over = reason.empty() || is_blocked ||
                         has_expired(request, is_copying ? Duration::max() : timeout);
    if (is_over) request.client.send_reply(result.message, result.exit_status);
    return is_over || !request.client.is_connected();
  });
}

}  // namespace talvik
