#include "deploy/cluster_driver.h"

#include <fmt/core.h>

#include "deploy/data_directory.h"
#include "deploy/launcher_command.h"
#include "deploy/status_text.h"
#include "http/access_policy.h"
#include "offline/reader/pending_losses.h"
#include "plugin/selection/menu_setup.h"

namespace talvik {
namespace {

constexpr Duration kLoopInterval = 10ms;
constexpr Duration kRequestTimeout = 2s;
/// How long start-up waits, once all nodes report, for a cluster that gets no closer to being
/// ready.
constexpr Duration kReadinessTimeout = 15s;

/// Returns numbers of which one changes whenever the cluster gets closer to being settled.
std::vector<uint64_t> get_progress_marks(const ClusterStatus& status) {
  std::vector<uint64_t> marks = {static_cast<uint64_t>(status.state), count_decided_events(status),
                                 find_silent_nodes(status).size(),
                                 find_blocked_filters(status).size()};
  for (const uint16_t index : find_readouts_with_raw_tail(status))
    marks.push_back(status.readouts[index].status.held_bytes);
  // A filter names the lowest readout that it has yet to connect to.
  for (const FilterReport& filter : status.filters)
    marks.push_back(filter.status.blocked_on.value_or(NodeId{}).index);
  for (const StorageReport& node : status.storage_nodes) {
    marks.insert(marks.end(),
                 {std::min(node.status.archived.sequence, status.run_stop_sequence),
                  std::min(node.status.published_sequence, status.run_stop_sequence),
                  node.status.missing_batch_count, node.status.single_copy_batch_count});
  }
  return marks;
}

/// False for a run that an earlier process of the trigger began: the cluster closes that one.
bool is_taking_data(const ClusterStatus& status) {
  const TriggerStatus& trigger = status.trigger.status;
  return is_run_in_progress(status) && trigger.run == status.run && trigger.run_time &&
         !trigger.finished;
}

bool is_waiting_for_undrain(const ClusterStatus& status) {
  return is_run_in_progress(status) && count_decided_events(status) < status.triggered &&
         are_all_filters_drained(status);
}

}  // namespace

ClusterDriver::ClusterDriver(const Deployment& deployment, SignalReceiver& signals,
                             Console& console, Hooks hooks)
    : deployment_(deployment),
      signals_(signals),
      console_(console),
      hooks_(std::move(hooks)),
      cluster_(deployment, console, hooks_.get_environment) {}

void ClusterDriver::start_nodes(const std::set<NodeId>& absent_nodes) {
  launch_time_ = get_monotonic_time();
  for (const NodeId node : list_process_nodes(deployment_.config, deployment_.nodes)) {
    if (!absent_nodes.contains(node)) cluster_.request_start(node);
  }
  cluster_.supervise(launch_time_);
}

void ClusterDriver::wait_for_cluster() {
  start_monitor();
  size_t started_count = 0;
  for (const auto& [node, process_id] : cluster_.get_processes().get_process_ids())
    started_count += list_hosted_nodes(deployment_.config, node).size();
  RunNumber interrupted_run = 0;
  bool is_ready = false;
  bool is_menu_checked = false;
  const auto is_started = [&](const ClusterStatus& status) {
    for (const auto& [node, reason] : status.absent_disks) {
      if (node == kTriggerId && !deployment_.is_service) throw InputError("trigger:0: " + reason);
    }
    if (is_waiting_for_undrain(status)) return has_all_reports(status);
    if (is_taking_data(status)) return is_ready = true;
    if (is_run_in_progress(status)) {
      if (status.trigger.status.finished && std::exchange(interrupted_run, status.run) == 0) {
        console_.print_message(fmt::format("closing the interrupted run {}", status.run));
      }
      return false;
    }
    if (has_all_reports(status)) {
      const MenuReport& menu = status.menu;
      if (!menu.is_recorded && !menu.next_run_error.empty()) throw InputError(menu.next_run_error);
      if (!is_menu_checked && (menu.ignores_cluster_file || !menu.next_run_error.empty()))
        return true;
    }
    // `ready` needs only one filter, while the others may still be dialing hundreds of readouts.
    is_ready = (status.ready && find_blocked_filters(status).empty() &&
                status.trigger.status.silent_sources.empty()) ||
               (started_count < deployment_.nodes.size() && status.settled &&
                std::ranges::none_of(status.filters, &FilterReport::preparing));
    const bool needs_operator = status.settled && are_all_filters_drained(status);
    // An etcd member serves no client for 5 s if an election coincides with its start.
    const bool is_etcd_starting = started_count == deployment_.nodes.size() &&
                                  (!status.etcd.has_quorum || !status.etcd.absent_members.empty());
    return has_all_reports(status) && ((is_ready && !is_etcd_starting) || needs_operator ||
                                       get_time_without_progress() > kReadinessTimeout);
  };
  wait_until("start", is_started);
  is_menu_checked = true;
  if (is_menu_outdated(get_status()->menu)) {
    apply_selection(*get_status());
    wait_until("start", is_started);
  }
  try {
    commit_pending_losses(deployment_.data_directory, [this](const Command& command) {
      return submit_command(command, get_stall_timeout());
    });
  } catch (const std::runtime_error& error) {
    console_.print_message(error.what());
  }
  is_starting_ = false;
  startup_time_ = get_monotonic_time() - launch_time_;
  console_.print_message(fmt::format("{} nodes {} in {:.1f} s; console at {}/", started_count,
                                     is_ready ? "ready" : "started", to_seconds(*startup_time_),
                                     get_http_origin(deployment_.config, {Role::kManager, 0})));
  if (!is_ready) console_.print_message("the cluster is not ready for a run: " + describe_wait());
}

void ClusterDriver::apply_selection(ClusterStatus status) {
  const CommandResult result =
      submit_command({.kind = Command::kApply},
                     get_stall_timeout() + 2 * deployment_.config.selection.create_timeout);
  start_monitor();  // Drops the old status.
  if (result.status == CommandResult::kCommitted) {
    return console_.print_message(
        fmt::format("the changed selection applies from run {}", result.run + 1));
  }
  // Only a running cluster can replace a menu that `configure` has set.
  if (!is_run_in_progress(status) &&
      (status.menu.ignores_cluster_file || !status.menu.is_configured))
    throw InputError(result.message);
  console_.print_message(result.message);
}

void ClusterDriver::close_open_run() {
  if (get_status() == nullptr || !is_run_in_progress(*get_status())) return;
  const RunNumber run = get_status()->run;
  if (is_waiting_for_undrain(*get_status())) {
    throw std::runtime_error(
        fmt::format("cannot close the interrupted run {}: {}", run, describe_wait()));
  }
  console_.print_message(fmt::format("closing the interrupted run {}", run));
  submit_command({.kind = Command::kStop}, get_stall_timeout());  // It may have ended by itself.
  wait_until("drain", [this](const ClusterStatus& status) { return is_settled(status); });
  wait_for_cluster();
}

void ClusterDriver::wait_for_nodes(Duration duration) {
  const Time deadline = get_monotonic_time() + duration;
  while (get_monotonic_time() < deadline) advance(deadline);
  is_starting_ = false;
  console_.print_message(fmt::format("{} nodes started", deployment_.nodes.size()));
}

void ClusterDriver::stop_cluster() {
  stop_monitor();
  cluster_.stop_all();
}

void ClusterDriver::advance(Time deadline) {
  const Time now = get_monotonic_time();
  if (hooks_.advance) deadline = std::min(deadline, hooks_.advance(now));
  deadline = std::min({deadline, now + kLoopInterval, cluster_.supervise(now)});
  signals_.wait_for(deadline - get_monotonic_time());
  if (is_starting_) check_startup();
  if (signals_.is_abort_requested())
    throw Interrupted("aborted; the next start in this directory closes the run");
  if (monitor_) read_snapshot(get_monotonic_time());
}

void ClusterDriver::wait_until(std::string_view goal, const StatusPredicate& predicate) {
  for (advance(); get_status() == nullptr || !predicate(*get_status()); advance()) {
    // An operator's pause may last any time.
    if (get_status() != nullptr && get_status()->state == RunState::kPaused &&
        !get_status()->is_unconfirmed) {
      progress_time_ = get_monotonic_time();
    }
    if (get_time_without_progress() <= get_stall_timeout()) continue;
    throw std::runtime_error(fmt::format("the cluster did not {}: no progress for {} s: {}", goal,
                                         to_seconds(get_stall_timeout()), describe_wait()));
  }
}

CommandResult ClusterDriver::submit_command(Command command, Duration timeout) {
  if (command.request_id == 0) command.request_id = draw_system_random();
  const Time deadline = get_monotonic_time() + timeout;
  while (true) {
    CommandResult result =
        submit_launcher_command(deployment_.config, command, kRequestTimeout, retry_interval_);
    if (result.status != CommandResult::kNotActive || get_monotonic_time() > deadline)
      return result;
    advance(Time());
  }
}

Duration ClusterDriver::get_stall_timeout() const {
  // A selection may initialize itself in its first event.
  const bool is_in_first_event =
      get_status() != nullptr && count_decided_events(*get_status()) == 0 &&
      std::ranges::any_of(get_status()->filters, &FilterReport::assigned_events);
  return talvik::get_stall_timeout(deployment_.config) +
         (is_in_first_event ? deployment_.config.selection.create_timeout : 0ns);
}

void ClusterDriver::start_monitor(const PollPlan& plan) {
  progress_time_ = get_monotonic_time();
  retry_interval_ = plan.spread;
  if (monitor_) return refresh_status(plan);
  monitor_time_ = progress_time_;
  monitor_.emplace(deployment_.config, plan, hooks_.observe_status);
}

void ClusterDriver::refresh_status(const PollPlan& plan) {
  snapshot_.reset();
  retry_interval_ = plan.spread;
  monitor_time_ = monitor_->set_plan(plan);
}

void ClusterDriver::stop_monitor() {
  monitor_.reset();
  snapshot_.reset();
}

const ClusterStatus* ClusterDriver::get_status() const {
  return snapshot_ && snapshot_->status &&
                 snapshot_->request_time > std::max(monitor_time_, cluster_.get_last_start_time())
             ? &*snapshot_->status
             : nullptr;
}

std::string ClusterDriver::describe_wait() const {
  if (!snapshot_) return "no manager has answered yet";
  return snapshot_->status ? describe_wait_reasons(*snapshot_->status) : snapshot_->failure;
}

bool ClusterDriver::is_settled(const ClusterStatus& status) {
  return !is_run_in_progress(status) && status.settled && has_all_reports(status);
}

bool ClusterDriver::has_all_reports(const ClusterStatus& status) {
  const auto is_report_expected = [&](NodeId node) {
    if (deployment_.config.nodes.contains(node)) node = get_process_node(deployment_.config, node);
    return cluster_.get_processes().is_running(node) && !cluster_.is_create_retry(node);
  };
  return !cluster_.has_pending_starts() &&
         std::ranges::none_of(find_silent_nodes(status), is_report_expected);
}

void ClusterDriver::read_snapshot(Time now) {
  const auto previous = std::exchange(snapshot_, monitor_->get_snapshot());
  if (previous == snapshot_ || get_status() == nullptr) return;
  std::vector<uint64_t> marks = get_progress_marks(*get_status());
  // selection.create_timeout bounds the preparation.
  const bool is_preparing = std::ranges::any_of(get_status()->filters, &FilterReport::preparing);
  if (marks != progress_marks_ || (is_preparing && !get_status()->is_unconfirmed))
    progress_time_ = now;
  progress_marks_ = std::move(marks);
}

void ClusterDriver::check_startup() {
  const auto& crashes = cluster_.get_crashes();
  const auto failure = std::ranges::find_if(
      crashes, [](const auto& crash) { return !crash.is_signal || !crash.restarted; });
  if (failure == crashes.end() && !signals_.is_stop_requested()) return;
  // An operator may have started a run since the last status. One host of many has no monitor, and
  // its readouts may have joined a run in progress.
  const auto status =
      monitor_ ? ControlClient(deployment_.config).get_status(kRequestTimeout) : std::nullopt;
  const bool is_confirmed = status && !status->is_unconfirmed;
  if ((status && is_taking_data(*status)) || (!is_confirmed && cluster_.is_run_lock_held())) {
    is_starting_ = false;
    return;
  }
  if (failure == crashes.end()) throw Interrupted("interrupted during start-up");
  const std::string message = "the cluster did not start: " + failure->description;
  if (failure->is_create_error) throw InputError(message);
  throw std::runtime_error(message);
}

}  // namespace talvik
