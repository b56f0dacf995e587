#include "testbed/scenario/scenario_runner.h"

#include <nlohmann/json.hpp>

#include "config/membership.h"
#include "deploy/status_text.h"

namespace talvik {
namespace {

constexpr Duration kRunningPollInterval = 250ms;
constexpr Duration kCommandTimeout = 30s;

}  // namespace

ScenarioRunner::ScenarioRunner(const Deployment& deployment, Console& console)
    : config_(deployment.config),
      console_(console),
      testbed_(config_),
      driver_(deployment, signals_, console, create_hooks()),
      injector_(config_, deployment.data_directory, driver_.get_cluster(), testbed_, console),
      recorder_(driver_.get_cluster().get_processes()) {}

void ScenarioRunner::start_cluster() {
  driver_.start_nodes(find_joining_nodes(config_));
  driver_.wait_for_cluster();
  driver_.close_open_run();
}

void ScenarioRunner::take_runs() {
  do {
    take_run();
  } while (runs_.size() < config_.scenario.run_count && !signals_.is_stop_requested());
}

void ScenarioRunner::add_to_report(nlohmann::json& report) {
  recorder_.add_to_report(report);
  report["process_count"] = list_process_nodes(config_, list_nodes(config_)).size();
  report["startup_s"] = to_seconds(driver_.get_startup_time());
  report["link_drops"] = testbed_.count_link_drops();
  report["faults"] = injector_.format_records();
  report["crashes"] = nlohmann::json::array();
  for (const LocalCluster::Crash& crash : driver_.get_cluster().get_crashes()) {
    report["crashes"].push_back({{"node", format_node_id(crash.node)},
                                 {"description", crash.description},
                                 {"restarted", crash.restarted}});
  }
}

ClusterDriver::Hooks ScenarioRunner::create_hooks() {
  return {.get_environment = [this](NodeId node) { return testbed_.get_process_environment(node); },
          .advance =
              [this](Time now) {
                if (now >= next_progress_time_) print_progress(now);
                return injector_.advance(now);
              },
          .observe_status =
              [this](const StatusMonitor::Snapshot& snapshot) {
                if (snapshot.status)
                  recorder_.record_status(*snapshot.status, snapshot.request_time);
              }};
}

void ScenarioRunner::take_run() {
  const Duration duration = config_.scenario.run_duration;
  // The start is forced, and a run without its trigger hardware could not be stopped.
  if (const ClusterStatus* status = driver_.get_status();
      status != nullptr && !status->trigger.status.device_error.empty()) {
    throw std::runtime_error("the run did not start: " + status->trigger.status.device_error);
  }
  recorder_.begin_cpu_interval();
  Command command{.kind = Command::kStart, .duration = duration};
  command.force = true;  // A scenario may begin with absent nodes.
  const CommandResult start = driver_.submit_command(command, kCommandTimeout);
  if (start.status != CommandResult::kCommitted) {
    throw std::runtime_error("the run did not start: " + start.message);
  }
  const RunNumber run = runs_.emplace_back(start.run);
  const Time start_time = get_monotonic_time();
  const Time end_time = duration > Duration{} ? start_time + duration : kNever;
  next_progress_time_ = start_time + console_.get_progress_interval();
  injector_.begin_run(run, start_time);
  driver_.start_monitor({.interval = kRunningPollInterval});
  const auto has_ended = [&] {
    const ClusterStatus* status = driver_.get_status();
    return status != nullptr && status->run == run && status->state >= RunState::kDraining;
  };
  while (get_monotonic_time() < end_time && !has_ended() && !signals_.is_stop_requested()) {
    driver_.advance(end_time);
  }
  injector_.end_run(get_monotonic_time());
  recorder_.end_cpu_interval();
  wait_for_drain();
  next_progress_time_ = kNever;
}

void ScenarioRunner::wait_for_drain() {
  bool is_stop_sent = false;
  const auto is_stop_due = [&](const ClusterStatus& status) {
    return signals_.is_stop_requested() && is_run_in_progress(status) && !is_stop_sent;
  };
  driver_.start_monitor();
  while (true) {
    driver_.wait_until("drain", [&](const ClusterStatus& status) {
      return is_stop_due(status) ||
             (status.run >= runs_.back() && injector_.is_idle() && driver_.is_settled(status));
    });
    if (!is_stop_due(*driver_.get_status())) return;
    console_.print_message("stopping the run; interrupt again to abort");
    const CommandResult result = driver_.submit_command({.kind = Command::kStop}, kCommandTimeout);
    if (result.status == CommandResult::kRefused) console_.print_message(result.message);
    is_stop_sent = result.status != CommandResult::kNotActive;
  }
}

void ScenarioRunner::print_progress(Time now) {
  next_progress_time_ = now + console_.get_progress_interval();
  const ClusterStatus* status = driver_.get_status();
  if (status == nullptr) return console_.print_progress("waiting for the active manager's status");
  console_.print_progress(format_progress(*status, printed_status_));
  printed_status_ = *status;
}

}  // namespace talvik
