#include "deploy/local_cluster.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <algorithm>
#include <csignal>

#include "deploy/data_directory.h"

namespace talvik {
namespace {

constexpr Duration kStopTimeout = 2s;
constexpr Duration kSpawnRetryDelay = 2s;
constexpr Duration kMinCreateRetryDelay = 2s;
/// Distinguishes a failed `create` from the other causes of a node's exit status 2.
constexpr int kCreateErrorStatus = EX_TEMPFAIL;
/// Distinguishes a readout's planned restart from a plug-in that calls exit(0).
constexpr int kStopStatus = 128 + SIGTERM;
/// The roles that others depend on start first.
constexpr std::array kStartOrder = {Role::kEtcd,    Role::kManager, Role::kStorage,
                                    Role::kTrigger, Role::kReadout, Role::kFilter};

/// Returns the last line of a node's log. If etcd or a plug-in printed something just before it,
/// that is usually the cause, and its last line is added.
std::string describe_log_end(const std::filesystem::path& log_path) {
  constexpr ptrdiff_t kSearchedLineCount = 4;
  const std::vector<std::string> lines = read_last_lines(log_path);
  const auto end = lines.rbegin() + std::min(kSearchedLineCount, std::ssize(lines));
  const auto output = std::find_if(lines.rbegin(), end, [](const std::string& line) {
    return line.find(" output info: ") != std::string::npos;
  });
  return output == end || output == lines.rbegin()
             ? lines.back()
             : fmt::format("{}; before it: {}", lines.back(), *output);
}

/// A readout that is still starting has no handler for SIGTERM.
bool is_planned_restart(const NodeExit& exit) {
  const int status = exit.wait_status;
  return exit.node.role == Role::kReadout &&
         (WIFEXITED(status) ? WEXITSTATUS(status) == kStopStatus : WTERMSIG(status) == SIGTERM);
}

}  // namespace

LocalCluster::LocalCluster(const Deployment& deployment, Console& console,
                           EnvironmentSource get_environment)
    : deployment_(deployment),
      console_(console),
      scheduling_(deployment.config, list_process_nodes(deployment.config, deployment.nodes),
                  list_allowed_cores()),
      get_environment_(std::move(get_environment)),
      processes_(list_process_nodes(deployment.config, deployment.nodes),
                 {deployment.data_directory, deployment.is_whole_cluster(),
                  deployment.is_service ? std::nullopt
                                        : std::optional(get_stall_timeout(deployment.config))},
                 deployment.adopted_processes) {
  std::filesystem::create_directories(get_log_directory(deployment.data_directory));
}

void LocalCluster::request_start(NodeId node, std::function<void()> before_start) {
  node = get_process_node(deployment_.config, node);
  processes_.add_node(node);
  if (processes_.is_running(node)) return;
  pending_starts_[node] = {Time(), std::move(before_start)};
}

void LocalCluster::kill_node(NodeId node) {
  pending_starts_.erase(node);
  create_retry_nodes_.erase(node);
  processes_.kill_node(node);
}

Time LocalCluster::supervise(Time now) {
  for (const NodeExit& exit : processes_.reap()) handle_crash(exit, now);
  Time next_time = kNever;
  for (const Role role : kStartOrder) {
    for (auto entry = pending_starts_.lower_bound({role, 0});
         entry != pending_starts_.end() && entry->first.role == role;) {
      auto& [node, start] = *entry++;
      if (start.time <= now && !processes_.has_processes(node)) {
        if (start.before_start) std::exchange(start.before_start, {})();
        if (start_node(node)) {
          pending_starts_.erase(NodeId(node));
          continue;
        }
        start.time = now + kSpawnRetryDelay;
      }
      if (start.time > now) next_time = std::min(next_time, start.time);
    }
  }
  return next_time;
}

bool LocalCluster::has_pending_starts() const {
  return std::ranges::any_of(pending_starts_,
                             [this](const auto& entry) { return !is_create_retry(entry.first); });
}

void LocalCluster::stop_all() {
  pending_starts_.clear();
  processes_.stop_all(kStopTimeout);
}

bool LocalCluster::start_node(NodeId node) {
  const std::filesystem::path& directory = deployment_.data_directory;
  ProcessEnvironment environment = get_environment_ ? get_environment_(node) : ProcessEnvironment{};
  const int run_lock =
      node.role == Role::kReadout ? processes_.get_run_lock().get_descriptor() : -1;
  const std::filesystem::path log_path = prepare_log_file(get_log_path(node), console_);
  SpawnOptions options{.arguments = {"node", std::string(get_role_name(node.role)), "--config",
                                     get_cluster_file_path(directory)},
                       .environment = std::move(environment.variables),
                       .log_path = log_path,
                       .prepare = [descriptor = environment.network_namespace, run_lock,
                                   scheduling = scheduling_.get_scheduling(node)] {
                         apply_scheduling(scheduling);
                         return (run_lock < 0 || fcntl(run_lock, F_SETFD, 0) == 0) &&
                                (descriptor < 0 || setns(descriptor, CLONE_NEWNET) == 0);
                       }};
  std::vector<std::string>& arguments = options.arguments;
  if (log_path != kDiscardedLogPath) arguments.insert(arguments.end(), {"--log", log_path});
  if (node.role == Role::kReadout || node.role == Role::kTrigger)
    arguments.push_back(fmt::format("--create-error-status={}", kCreateErrorStatus));
  if (node.role == Role::kReadout) {
    arguments.insert(arguments.end(), {"--run-lock", fmt::format("/proc/self/fd/{}", run_lock),
                                       fmt::format("--stop-status={}", kStopStatus)});
  }
  if (node.role == Role::kReadout && deployment_.applies_fragment_faults)
    arguments.emplace_back("--fragment-faults");
  arguments.insert(arguments.end(), {"--id", std::to_string(node.index)});
  try {
    processes_.start(node, options);
  } catch (const std::system_error& error) {
    // An exception would end the launcher, and with it the nodes that hold fragments.
    console_.print_message(fmt::format("cannot start {}: {}", format_node_id(node), error.what()));
    return false;
  }
  last_start_time_ = get_monotonic_time();
  return true;
}

void LocalCluster::handle_crash(const NodeExit& exit, Time now) {
  const RestartConfig& restart = deployment_.config.restart;
  std::deque<Time>& times = restart_times_[exit.node];
  while (!times.empty() && times.front() + restart.window <= now) times.pop_front();
  const bool is_enabled = restart.policy == RestartPolicy::kOnFailure;
  // The trigger is held until this readout returns.
  if (is_enabled && is_planned_restart(exit)) {
    pending_starts_[exit.node] = {now};
    return console_.print_message(fmt::format("{} restarts on request", format_node_id(exit.node)));
  }
  Crash crash{.node = exit.node,
              .is_signal = WIFSIGNALED(exit.wait_status),
              .is_create_error = WIFEXITED(exit.wait_status) &&
                                 WEXITSTATUS(exit.wait_status) == kCreateErrorStatus};
  // The plug-in's device may be ready at any later time, so a service spends no budget on it.
  const bool retries_create = is_enabled && crash.is_create_error && deployment_.is_service;
  crash.restarted = retries_create || (is_enabled && times.size() < restart.budget);
  create_retry_nodes_.erase(exit.node);
  if (retries_create) {
    create_retry_nodes_.insert(exit.node);
    pending_starts_[exit.node] = {now + std::max(restart.delay, kMinCreateRetryDelay)};
    Time& report_time = next_retry_report_times_[exit.node];
    if (now < report_time) return;
    report_time = now + restart.window;
  } else if (crash.restarted) {
    times.push_back(now);
    pending_starts_[exit.node] = {now + restart.delay};
  }
  crash.description =
      fmt::format("{} {}; last line of {}: {}", format_node_id(exit.node),
                  describe_wait_status(exit.wait_status), get_log_path(exit.node).string(),
                  describe_log_end(get_log_path(exit.node)));
  console_.print_message(crash.description);
  if (is_enabled && !crash.restarted) {
    console_.print_message(fmt::format("{} stays down: it has used restart.budget={} within {} s",
                                       format_node_id(exit.node), restart.budget,
                                       to_seconds(restart.window)));
  }
  crashes_.push_back(std::move(crash));
}

std::filesystem::path LocalCluster::get_log_path(NodeId node) const {
  return get_log_directory(deployment_.data_directory) /
         fmt::format("{}-{}.log", get_role_name(node.role), node.index);
}

}  // namespace talvik
