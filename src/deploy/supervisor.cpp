#include "deploy/supervisor.h"

#include <fmt/core.h>

#include "config/membership.h"
#include "deploy/data_directory.h"
#include "deploy/handover.h"
#include "deploy/status_text.h"
#include "http/api_tokens.h"

namespace talvik {
namespace {

/// The other hosts may start much later, so only an early exit of a node shows a failed start.
constexpr Duration kHostStartupTime = 1s;
/// The wait without progress where no timeout of the cluster is worth waiting for.
constexpr Duration kShortTimeout = 5s;
constexpr Duration kWaitMessageInterval = 3s;
constexpr Duration kUpgradeCheckInterval = 1s;
/// Exceeds the time for which LocalCluster::stop_all waits for killed processes.
constexpr Duration kMaxStopTime = 70s;

/// True if storage waits only for batches that no node has.
bool lacks_only_lost_batches(const ClusterStatus& status) {
  return std::ranges::all_of(status.storage_nodes,
                             [&](const StorageReport& node) {
                               return !node.up ||
                                      (is_reporting(node) &&
                                       node.status.archived.sequence == status.sequence &&
                                       node.status.single_copy_batch_count == 0);
                             }) &&
         std::ranges::any_of(status.storage_nodes, [](const StorageReport& node) {
           return node.up &&
                  node.status.missing_batch_count + node.status.unavailable_batch_count > 0;
         });
}

/// False if no event waits for the fragments of `source`, whose readout has no process.
bool may_need_buffer(const ClusterStatus& status, SourceId source) {
  if (status.is_unconfirmed) return true;
  if (!is_run_in_progress(status)) return false;
  if (source >= status.readouts.size()) return status.readouts.empty();  // A summary has none.
  const ReadoutReport& readout = status.readouts[source];
  return !readout.down || (!readout.masked && count_decided_events(status) < status.triggered);
}

}  // namespace

Supervisor::Supervisor(Config source, ServiceOptions options, Deployment& deployment,
                       Console& console, SupervisorListener listener)
    : source_(std::move(source)),
      options_(std::move(options)),
      deployment_(deployment),
      console_(console),
      listener_(std::move(listener)),
      driver_(deployment, signals_, console,
              {.get_environment = options_.create_environment
                                      ? options_.create_environment(deployment.config)
                                      : nullptr}) {}

void Supervisor::start_nodes() {
  driver_.start_nodes();
  is_whole_cluster() ? driver_.wait_for_cluster() : driver_.wait_for_nodes(kHostStartupTime);
  driver_.stop_monitor();
  const auto has_selection = [](NodeId node) {
    return node.role == Role::kManager || node.role == Role::kFilter;
  };
  // A service runs in the foreground, and its restart is no command.
  if (!is_whole_cluster() && !options_.foreground &&
      get_claimed_role(deployment_.config.security.api_token) == TokenRole::kAdmin &&
      std::ranges::any_of(deployment_.nodes, has_selection))
    edit_check_end_ = get_monotonic_time() + driver_.get_stall_timeout();
}

int Supervisor::supervise_nodes() {
  resume_retirements();
  std::optional<Result> result;
  while (!result) {
    follow_data_directory();
    driver_.advance();
    if (auto client = listener_.accept_client()) handle_request(std::move(*client));
    stop_requests_.remove_if(
        [](const PendingRequest& request) { return !request.client.is_connected(); });
    update_monitor();
    release_idle_buffers();
    advance_reload();
    apply_common_edit();
    follow_upgrade();
    if (signals_.is_stop_requested() || !stop_requests_.empty()) result = advance_stop();
  }
  for (const PendingRequest& request : stop_requests_) request.client.send_heartbeat(kMaxStopTime);
  driver_.stop_cluster();
  // The client may start the next cluster before this process has ended.
  deployment_.lock.reset();
  deployment_.ports.reset();
  deployment_.adopted_locks.clear();
  const std::string message = fmt::format("stopped the cluster in {}{}",
                                          deployment_.data_directory.string(), result->message);
  console_.print_message(message);
  for (const PendingRequest& request : stop_requests_)
    request.client.send_reply(message, result->exit_status);
  return result->exit_status;
}

void Supervisor::handle_request(SupervisorClient client) {
  const bool is_stop = client.get_request().kind == SupervisorRequest::kStop;
  try {
    if (!is_stop) reload_members(client.get_request());
  } catch (const InputError& error) {
    return client.send_reply(error.what(), 2);
  } catch (const std::exception& error) {
    return client.send_reply(error.what(), 1);
  }
  (is_stop ? stop_requests_ : reload_requests_)
      .push_back({std::move(client), get_monotonic_time()});
}

std::vector<NodeId> Supervisor::list_idle_buffers() {
  if (is_whole_cluster()) return {};
  LocalCluster& cluster = driver_.get_cluster();
  std::vector<NodeId> nodes = cluster.get_processes().list_flagged_buffers();
  std::erase_if(nodes, [&](NodeId node) {
    return cluster.get_processes().has_processes(node) ||
           (cluster.is_start_pending(node) && !cluster.is_create_retry(node));
  });
  return nodes;
}

// The managers of other hosts may stop before this supervisor is asked to.
void Supervisor::release_idle_buffers() {
  const ClusterStatus* status = driver_.get_status();
  if (status == nullptr || status->is_unconfirmed || is_run_in_progress(*status)) return;
  for (const NodeId node : monitor_purpose_->idle_buffers)
    driver_.get_cluster().get_processes().clear_buffer_flag(node);
}

// The hosts of a large cluster may all wait at once, so each asks for no more than it needs.
std::optional<Supervisor::MonitorPurpose> Supervisor::get_monitor_purpose() {
  const LocalCluster& cluster = driver_.get_cluster();
  MonitorPurpose purpose{.idle_buffers = list_idle_buffers()};
  bool needs_readouts = false;
  if (signals_.is_stop_requested() || !stop_requests_.empty()) {
    purpose.is_run_lock_held = cluster.is_run_lock_held();
    purpose.is_stopping = is_whole_cluster() || purpose.is_run_lock_held ||
                          !cluster.get_processes().list_flagged_buffers().empty();
    // While the lock is held, the reports only show the progress of a raw tail.
    needs_readouts =
        purpose.is_stopping && (!purpose.is_run_lock_held ||
                                get_poll_plan(StatusDetail::kNodes).spread < kShortTimeout / 4);
  }
  const bool is_changing_members =
      !reload_requests_.empty() || !retiring_nodes_.empty() || !stopped_retired_nodes_.empty();
  if (!purpose.is_stopping && !is_changing_members && !edit_check_end_ &&
      purpose.idle_buffers.empty())
    return std::nullopt;
  const bool needs_filters =
      (edit_check_end_ && is_edit_pending_) ||
      (is_changing_members && std::ranges::count(joining_nodes_, Role::kFilter, &NodeId::role) > 0);
  if (is_whole_cluster() || needs_readouts || needs_filters) {
    purpose.detail = StatusDetail::kNodes;
  } else if (is_changing_members) {
    purpose.detail = StatusDetail::kStorage;
  }
  return purpose;
}

PollPlan Supervisor::get_poll_plan(StatusDetail detail) const {
  return is_whole_cluster() ? PollPlan{}
                            : create_host_poll_plan(deployment_.config, deployment_.nodes, detail);
}

void Supervisor::update_monitor() {
  const auto previous = std::exchange(monitor_purpose_, get_monitor_purpose());
  if (previous == monitor_purpose_) return;
  if (!monitor_purpose_) return driver_.stop_monitor();
  const PollPlan plan = get_poll_plan(monitor_purpose_->detail);
  if (previous) return driver_.refresh_status(plan);
  driver_.start_monitor(plan);
  next_report_time_ = get_monotonic_time() + kWaitMessageInterval;
}

void Supervisor::follow_data_directory() try {
  const std::optional<DirectoryId> id = read_directory_id(deployment_.data_directory);
  if (!id || id == directory_id_) return;
  reclaim_data_directory(deployment_, options_.file);
  directory_id_ = id;
  directory_error_.clear();
  console_.print_message(fmt::format("{} is another directory now, and the supervisor uses that",
                                     deployment_.data_directory.string()));
} catch (const std::runtime_error& error) {
  if (std::exchange(directory_error_, error.what()) != error.what())
    console_.print_message(directory_error_);
}

void Supervisor::follow_upgrade() try {
  if (monitor_purpose_ || get_monotonic_time() < next_upgrade_check_time_) return;
  next_upgrade_check_time_ = get_monotonic_time() + kUpgradeCheckInterval;
  LocalCluster& cluster = driver_.get_cluster();
  const std::optional<ProcessHandover> processes = cluster.get_processes().create_handover();
  if (!processes || cluster.has_any_pending_start() || !has_upgraded_nodes(*processes)) return;
  console_.print_message("the supervisor follows its nodes to the installed program");
  execute_supervisor(deployment_, {options_.file, options_.overrides, source_.text,
                                   listener_.get_descriptor(), *processes});
} catch (const std::system_error& error) {
  console_.print_message(fmt::format("the supervisor keeps its program: {}", error.what()));
}

bool Supervisor::has_expired(const PendingRequest& request, Duration default_timeout) const {
  Duration waiting_time = get_monotonic_time() - request.start_time;
  const SupervisorRequest& options = request.client.get_request();
  // The events of a run that nobody has stopped bring a stop no closer.
  const ClusterStatus* status = driver_.get_status();
  if (options.kind == SupervisorRequest::kStop && stop_refusal_.empty() &&
      (is_whole_cluster() || (status != nullptr && status->state == RunState::kDraining))) {
    waiting_time = std::min(waiting_time, driver_.get_time_without_progress());
  }
  return waiting_time >= options.timeout.value_or(default_timeout);
}

void Supervisor::report_wait(const std::string& reason, const std::list<PendingRequest>& requests) {
  if (get_monotonic_time() < next_report_time_) return;
  next_report_time_ = get_monotonic_time() + kWaitMessageInterval;
  console_.print_message("waiting: " + reason);
  for (const PendingRequest& request : requests) request.client.send_reply("waiting: " + reason);
}

std::optional<Supervisor::Result> Supervisor::advance_stop() {
  // Taking one host of many down must not end the run.
  if (!is_whole_cluster() && !holds_fragments()) return Result{};
  if (auto result = is_whole_cluster() ? drain_cluster() : std::nullopt) return result;
  const std::string reason =
      !stop_refusal_.empty() ? "cannot stop the run: " + stop_refusal_
      : is_whole_cluster()
          ? driver_.describe_wait()
          : "the run in progress needs the readouts of this host; stop the run, or "
            "mask them and wait until the earlier events are decided";
  report_wait(reason, stop_requests_);
  for (auto request = stop_requests_.begin(); request != stop_requests_.end(); ++request) {
    const bool force = request->client.get_request().force;
    if (!has_expired(*request,
                     force || !is_whole_cluster() ? kShortTimeout : driver_.get_stall_timeout()))
      continue;
    if (is_drained())
      return Result{1, " before storage had settled; the next start completes it: " + reason};
    if (force)
      return Result{1, " without draining it; its undecided events become incomplete: " + reason};
    request->client.send_reply(
        "the nodes keep running, because their buffers hold undecided events (--force discards "
        "them): " +
            reason,
        1);
    stop_requests_.erase(request);
    break;
  }
  if (is_drained() && stop_requests_.empty() &&
      driver_.get_time_without_progress() > driver_.get_stall_timeout()) {
    return Result{1, " before storage had settled; the next start completes it: " + reason};
  }
  return std::nullopt;
}

std::optional<Supervisor::Result> Supervisor::drain_cluster() {
  stop_refusal_.clear();
  const ClusterStatus* status = driver_.get_status();
  if (status == nullptr) return std::nullopt;
  if (driver_.is_settled(*status) && !holds_fragments()) return Result{};
  if (status->state == RunState::kRunning || status->state == RunState::kPaused) {
    const CommandResult result =
        driver_.submit_command({.kind = Command::kStop,
                                .run = status->run,
                                .request_id = stop_request_base_ + status->run},
                               0s);
    if (result.status == CommandResult::kRefused) stop_refusal_ = result.message;
    if (result.status == CommandResult::kCommitted)
      driver_.start_monitor();  // Drops the old status.
  } else if (is_drained() && lacks_only_lost_batches(*status) &&
             driver_.get_time_without_progress() > kShortTimeout) {
    return Result{0, "; " + driver_.describe_wait()};
  }
  return std::nullopt;
}

bool Supervisor::is_drained() const {
  const ClusterStatus* status = driver_.get_status();
  if (status != nullptr && is_run_in_progress(*status)) return false;
  // A replaced manager does not know the current run, and a hung readout does not know its end.
  return (status != nullptr && !status->is_unconfirmed) || !holds_fragments();
}

// No process updates the flag of a readout that is down, so the status may overrule it.
bool Supervisor::holds_fragments() const {
  const LocalCluster& cluster = driver_.get_cluster();
  if (cluster.is_run_lock_held()) return true;
  const ClusterStatus* status = driver_.get_status();
  for (const NodeId process : cluster.get_processes().list_flagged_buffers()) {
    for (const NodeId readout : list_hosted_nodes(deployment_.config, process)) {
      if (status == nullptr || may_need_buffer(*status, readout.index)) return true;
    }
  }
  return false;
}

}  // namespace talvik
