#include "deploy/local_cluster.h"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>

namespace talvik {
namespace {

constexpr Duration kStopTimeout = 2s;
/// The roles that others depend on start first.
constexpr std::array kStartOrder = {Role::kEtcd,    Role::kManager, Role::kStorage,
                                    Role::kTrigger, Role::kReadout, Role::kFilter};

}  // namespace

LocalCluster::LocalCluster(const Config& config, const std::vector<NodeId>& nodes, Paths paths,
                           Console& console)
    : config_(config),
      paths_(std::move(paths)),
      console_(console),
      scheduling_(config, nodes, list_allowed_cores()),
      testbed_(config),
      processes_(nodes) {
  std::filesystem::create_directories(paths_.log_directory);
}

void LocalCluster::request_start(NodeId node, std::function<void()> before_start) {
  if (processes_.is_running(node)) return;
  pending_starts_[node] = {Time(), std::move(before_start)};
}

void LocalCluster::kill_node(NodeId node) {
  pending_starts_.erase(node);
  processes_.kill_node(node);
}

Time LocalCluster::supervise(Time now) {
  for (const NodeExit& exit : processes_.reap()) handle_crash(exit, now);
  Time next_time = kNever;
  for (const Role role : kStartOrder) {
    std::erase_if(pending_starts_, [&](const auto& entry) {
      const auto& [node, start] = entry;
      if (node.role != role) return false;
      if (start.time > now) next_time = std::min(next_time, start.time);
      if (start.time > now || processes_.has_processes(node)) return false;
      if (start.before_start) start.before_start();
      start_node(node);
      return true;
    });
  }
  return next_time;
}

void LocalCluster::stop_all() {
  pending_starts_.clear();
  processes_.stop_all(kStopTimeout);
}

void LocalCluster::start_node(NodeId node) {
  ProcessEnvironment environment = testbed_.get_process_environment(node);
  processes_.start(node, {.arguments = {"node", std::string(get_role_name(node.role)), "--config",
                                        paths_.config_file, "--id", std::to_string(node.index)},
                          .environment = std::move(environment.variables),
                          .log_path = get_log_path(node),
                          .prepare = [descriptor = environment.network_namespace,
                                      scheduling = scheduling_.get_scheduling(node)] {
                            apply_scheduling(scheduling);
                            return descriptor < 0 || setns(descriptor, CLONE_NEWNET) == 0;
                          }});
  last_start_time_ = get_monotonic_time();
}

void LocalCluster::handle_crash(const NodeExit& exit, Time now) {
  const RestartConfig& restart = config_.restart;
  std::deque<Time>& times = restart_times_[exit.node];
  while (!times.empty() && times.front() + restart.window <= now) times.pop_front();
  const bool is_enabled = restart.policy == RestartPolicy::kOnFailure;
  Crash crash{.node = exit.node, .restarted = is_enabled && times.size() < restart.budget};
  crash.description =
      fmt::format("{} {}; last line of {}: {}", format_node_id(exit.node),
                  describe_wait_status(exit.wait_status), get_log_path(exit.node).string(),
                  read_last_line(get_log_path(exit.node)));
  console_.print_message(crash.description);
  if (crash.restarted) {
    times.push_back(now);
    pending_starts_[exit.node] = {now + restart.delay};
  } else if (is_enabled) {
    console_.print_message(fmt::format("{} stays down: it has used restart.budget={} within {} s",
                                       format_node_id(exit.node), restart.budget,
                                       to_seconds(restart.window)));
  }
  crashes_.push_back(std::move(crash));
}

std::filesystem::path LocalCluster::get_log_path(NodeId node) const {
  return paths_.log_directory / fmt::format("{}-{}.log", get_role_name(node.role), node.index);
}

std::vector<NodeId> list_nodes(const Config& config) {
  std::vector<NodeId> nodes;
  nodes.reserve(config.nodes.size());
  for (const auto& [node, node_config] : config.nodes) nodes.push_back(node);
  return nodes;
}

}  // namespace talvik
