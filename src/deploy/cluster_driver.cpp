#include "deploy/cluster_driver.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "deploy/status_text.h"

namespace talvik {
namespace {

constexpr Duration kLoopInterval = 10ms;
constexpr Duration kWaitingPollInterval = 20ms;
constexpr Duration kRunningPollInterval = 250ms;
constexpr Duration kCommandTimeout = 30s;
/// Added to the timeouts after which the cluster itself gives up on a node.
constexpr Duration kStallMargin = 30s;

/// Returns numbers of which one changes whenever the cluster gets closer to being settled.
std::vector<uint64_t> get_progress_marks(const ClusterStatus& status) {
  std::vector<uint64_t> marks = {static_cast<uint64_t>(status.state), count_decided_events(status),
                                 find_silent_nodes(status).size(),
                                 find_blocked_filters(status).size()};
  for (const StorageReport& node : status.storage_nodes) {
    marks.insert(marks.end(),
                 {std::min(node.status.archived.sequence, status.run_stop_sequence),
                  std::min(node.status.published_sequence, status.run_stop_sequence),
                  node.status.missing_batch_count, node.status.single_copy_batch_count});
  }
  return marks;
}

}  // namespace

ClusterDriver::ClusterDriver(const Deployment& deployment, SignalReceiver& signals,
                             Console& console)
    : config_(deployment.config),
      nodes_(deployment.nodes),
      signals_(signals),
      console_(console),
      cluster_(config_, deployment.nodes, deployment.paths, console),
      injector_(config_, deployment.data_directory, cluster_, console),
      recorder_(cluster_.get_processes()) {}

void ClusterDriver::start_nodes(const std::set<NodeId>& absent_nodes) {
  launch_time_ = get_monotonic_time();
  for (const NodeId node : nodes_) {
    if (!absent_nodes.contains(node)) cluster_.request_start(node);
  }
  cluster_.supervise(launch_time_);
}

void ClusterDriver::wait_for_cluster() {
  start_monitor();
  const size_t started_count = cluster_.get_processes().get_process_ids().size();
  RunNumber interrupted_run = 0;
  wait_until("start", [&](const ClusterStatus& status) {
    if (is_run_in_progress(status) && std::exchange(interrupted_run, status.run) == 0) {
      console_.print_message(fmt::format("closing the interrupted run {}", status.run));
    }
    // `ready` needs only one filter, while the others may still be dialing hundreds of readouts.
    const bool is_connected = status.ready && find_blocked_filters(status).empty() &&
                              status.trigger.status.silent_sources.empty();
    return is_settled(status) && (is_connected || started_count < nodes_.size());
  });
  startup_time_ = get_monotonic_time() - launch_time_;
  const NodeConfig& manager = config_.nodes.at({Role::kManager, 0});
  console_.print_message(fmt::format("{} nodes ready in {:.1f} s; console at http://{}:{}/",
                                     started_count, to_seconds(*startup_time_),
                                     manager.endpoint.host, manager.second_port));
}

void ClusterDriver::wait_for_nodes(Duration duration) {
  const Time deadline = get_monotonic_time() + duration;
  while (get_monotonic_time() < deadline) advance(deadline);
  startup_time_ = get_monotonic_time() - launch_time_;
  console_.print_message(fmt::format("{} nodes started", nodes_.size()));
}

void ClusterDriver::supervise_until_interrupted() {
  monitor_.reset();
  while (signals_.get_interrupt_count() == 0) advance(kNever);
}

void ClusterDriver::finish_run() {
  start_monitor();
  wait_for_drain();
}

void ClusterDriver::take_runs() {
  do {
    take_run();
  } while (runs_.size() < config_.trigger.runs && signals_.get_interrupt_count() == 0);
}

void ClusterDriver::stop_cluster() {
  monitor_.reset();
  cluster_.stop_all();
}

void ClusterDriver::add_to_report(nlohmann::json& report) {
  recorder_.add_to_report(report);
  report["process_count"] = config_.nodes.size();
  report["startup_s"] = to_seconds(startup_time_.value_or(Duration{}));
  report["link_drops"] = cluster_.get_testbed().count_link_drops();
  report["faults"] = injector_.format_records();
  report["crashes"] = nlohmann::json::array();
  for (const LocalCluster::Crash& crash : cluster_.get_crashes()) {
    report["crashes"].push_back({{"node", format_node_id(crash.node)},
                                 {"description", crash.description},
                                 {"restarted", crash.restarted}});
  }
}

void ClusterDriver::start_monitor() {
  monitor_.emplace(config_, [this](const StatusMonitor::Snapshot& snapshot) {
    if (snapshot.status) recorder_.record_status(*snapshot.status, snapshot.request_time);
  });
}

void ClusterDriver::take_run() {
  const Duration duration = config_.trigger.duration;
  recorder_.begin_cpu_interval();
  const CommandResult start = submit_command({.kind = Command::kStart, .duration = duration});
  if (start.status != CommandResult::kCommitted) {
    throw std::runtime_error("the run did not start: " + start.message);
  }
  const RunNumber run = runs_.emplace_back(start.run);
  const Time start_time = get_monotonic_time();
  const Time end_time = duration > Duration{} ? start_time + duration : kNever;
  next_progress_time_ = start_time + console_.get_progress_interval();
  injector_.begin_run(run, start_time);
  monitor_->set_interval(kRunningPollInterval);
  const auto has_ended = [&] {
    const auto snapshot = monitor_->get_snapshot();
    const std::optional<ClusterStatus>& status = snapshot->status;
    return status && status->run == run && status->state >= RunState::kDraining;
  };
  while (get_monotonic_time() < end_time && !has_ended() && signals_.get_interrupt_count() == 0) {
    advance(end_time);
  }
  injector_.end_run(get_monotonic_time());
  recorder_.end_cpu_interval();
  wait_for_drain();
  next_progress_time_ = kNever;
}

void ClusterDriver::wait_for_drain() {
  monitor_->set_interval(kWaitingPollInterval);
  bool stop_sent = false;
  wait_until("drain", [&](const ClusterStatus& status) {
    if (signals_.get_interrupt_count() > 0 && is_run_in_progress(status) && !stop_sent) {
      console_.print_message("stopping the run; interrupt again to abort");
      stop_sent = submit_command({.kind = Command::kStop}).status != CommandResult::kNotActive;
    }
    return (runs_.empty() || status.run >= runs_.back()) && is_settled(status);
  });
}

CommandResult ClusterDriver::submit_command(Command command) {
  command.user = "launcher";
  command.request_id = draw_system_random();
  ControlClient client(config_);
  const Time deadline = get_monotonic_time() + kCommandTimeout;
  while (true) {
    CommandResult result = client.submit_command(command, 1s);
    if (result.status != CommandResult::kNotActive || get_monotonic_time() > deadline)
      return result;
    advance(Time());
  }
}

void ClusterDriver::wait_until(std::string_view goal, const StatusPredicate& predicate) {
  const Duration timeout = kStallMargin + config_.manager.source_timeout + config_.storage.timeout;
  Time progress_time = get_monotonic_time();
  Time checked_time = progress_time;
  std::vector<uint64_t> progress_marks;
  while (true) {
    advance(kNever);
    const auto snapshot = monitor_->get_snapshot();
    const std::optional<ClusterStatus>& status = snapshot->status;
    const Time now = get_monotonic_time();
    if (status && snapshot->request_time > std::max(checked_time, cluster_.get_last_start_time())) {
      checked_time = snapshot->request_time;
      if (predicate(*status)) return;
      std::vector<uint64_t> marks = get_progress_marks(*status);
      if (marks != progress_marks || status->state == RunState::kPaused) progress_time = now;
      progress_marks = std::move(marks);
    }
    if (now - progress_time > timeout) {
      throw std::runtime_error(
          fmt::format("the cluster did not {}: no progress for {} s: {}", goal, to_seconds(timeout),
                      status ? describe_obstacles(*status) : snapshot->failure));
    }
  }
}

void ClusterDriver::advance(Time deadline) {
  const Time now = get_monotonic_time();
  const Time fault_time = injector_.advance(now);
  const Time next_time =
      std::min({deadline, now + kLoopInterval, fault_time, cluster_.supervise(now)});
  if (!startup_time_ && !cluster_.get_crashes().empty()) {
    throw std::runtime_error("the cluster did not start: " +
                             cluster_.get_crashes().front().description);
  }
  if (now >= next_progress_time_) print_progress(now);
  signals_.wait_for(next_time - get_monotonic_time());
  if (signals_.get_interrupt_count() > (startup_time_ ? 1 : 0)) {
    throw Interrupted(startup_time_ ? "aborted; the next start in this directory closes the run"
                                    : "interrupted during start-up");
  }
}

void ClusterDriver::print_progress(Time now) {
  next_progress_time_ = now + console_.get_progress_interval();
  const auto snapshot = monitor_->get_snapshot();
  if (!snapshot->status) return console_.print_progress("no active manager answers");
  console_.print_progress(format_progress(*snapshot->status, printed_status_));
  printed_status_ = *snapshot->status;
}

bool ClusterDriver::is_settled(const ClusterStatus& status) {
  const auto is_running = [&](NodeId node) { return cluster_.get_processes().is_running(node); };
  return !is_run_in_progress(status) && status.settled && injector_.is_idle() &&
         !cluster_.has_pending_starts() &&
         std::ranges::none_of(find_silent_nodes(status), is_running);
}

}  // namespace talvik
