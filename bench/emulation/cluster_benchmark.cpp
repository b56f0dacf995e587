#include "emulation/cluster_benchmark.h"

#include <fmt/core.h>
#include <unistd.h>

#include <list>
#include <thread>

#include "config/load.h"
#include "config/membership.h"
#include "cpu_time.h"
#include "deploy/data_directory.h"
#include "deploy/local_cluster.h"
#include "deploy/process_usage.h"
#include "deploy/resources.h"
#include "service/control/client.h"
#include "service/control/status_summary.h"
#include "transport/tcp_transport.h"

namespace talvik {
namespace {

constexpr size_t kThreadCount = 8;
// On loopback a sender pays for waking the receiver, which it does not across a network.
constexpr Duration kCoalescingInterval = 2ms;
constexpr Duration kTimeout = 30s;
constexpr Duration kWarmUpTime = 3s;

/// Runs the nodes of the emulated roles on threads of this process, each with its own sockets.
class EmulatedPeers {
 public:
  EmulatedPeers(const Config& config, ClusterBenchmark& benchmark) {
    for (const Role role : benchmark.emulated_roles) {
      // An emulated node dials only real nodes.
      Config& view = views_.emplace_back(config);
      std::erase_if(view.nodes, [&](const auto& entry) {
        return entry.first.role != role && benchmark.emulated_roles.contains(entry.first.role);
      });
      for (uint16_t index = 0; index < get_node_count(config.cluster, role); ++index) {
        const NodeId id{role, index};
        auto& transport =
            transports_.emplace_back(config, view, id, loops_[nodes_.size() % kThreadCount]);
        transport.attach(
            *nodes_.emplace_back(create_emulated_node(view, id, transport, benchmark.emulation)));
      }
    }
    for (EventLoop& loop : loops_) {
      loop.set_coalescing_interval(kCoalescingInterval);
      threads_.emplace_back([&loop] { loop.run(); });
    }
  }
  ~EmulatedPeers() {
    for (EventLoop& loop : loops_) loop.stop();
  }

 private:
  std::list<Config> views_;
  std::array<EventLoop, kThreadCount> loops_;
  std::list<TcpTransport> transports_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::jthread> threads_;
};

struct Sample {
  Time time;
  ClusterStatus status;
  std::map<NodeId, double> cpu_seconds;
};

ClusterStatus fetch_status(ControlClient& client, StatusDetail detail = StatusDetail::kSummary) {
  std::optional<ClusterStatus> status = client.get_status(kTimeout, detail);
  if (!status) throw std::runtime_error(client.describe_failure());
  return std::move(*status);
}

/// Excludes a filter's selection workers, and includes the server under an etcd supervisor.
double measure_node_seconds(NodeId node, pid_t process_id) {
  return node.role == Role::kEtcd ? ProcessTree().get_cpu_seconds(process_id)
                                  : to_seconds(read_cpu_time(process_id));
}

Sample take_sample(ControlClient& client, const ProcessTable& processes) {
  Sample sample{.status = fetch_status(client)};
  sample.time = get_monotonic_time();
  for (const auto& [node, process_id] : processes.get_process_ids()) {
    sample.cpu_seconds[node] = measure_node_seconds(node, process_id);
  }
  return sample;
}

void start_run(ControlClient& client) {
  const Time deadline = get_monotonic_time() + kTimeout;
  while (true) {
    const ClusterStatus status = fetch_status(client, StatusDetail::kNodes);
    const auto is_usable = [](const FilterReport& filter) {
      return filter.connected && !filter.status.blocked_on;
    };
    if (status.ready && std::ranges::all_of(status.filters, is_usable)) break;
    if (get_monotonic_time() > deadline) throw std::runtime_error("not ready after timeout=30s");
    std::this_thread::sleep_for(200ms);
  }
  const CommandResult result = client.submit_command({.kind = Command::kStart}, kTimeout);
  if (result.status != CommandResult::kCommitted) throw std::runtime_error(result.message);
}

void print_usage(const Sample& first, const Sample& last) {
  const double seconds = to_seconds(last.time - first.time);
  const auto get_rate = [&](uint64_t start, uint64_t end) {
    return static_cast<double>(end - start) / seconds;
  };
  const ClusterStatus& start = first.status;
  const ClusterStatus& end = last.status;
  fmt::print(
      "decided_per_s={:.0f} payload_mb_per_s={:.1f} commits_per_s={:.0f} vetoed={} incomplete={} "
      "hedges={} failovers={}\nbusiest_node_cores:",
      get_rate(count_decided_events(start), count_decided_events(end)),
      get_rate(start.counts.payload_bytes, end.counts.payload_bytes) / 1e6,
      get_rate(start.sequence, end.sequence), end.vetoed - start.vetoed, end.counts.incomplete,
      end.hedge_count - (end.epoch == start.epoch ? start.hedge_count : 0),
      end.epoch - start.epoch);
  std::map<Role, double> cores;
  for (const auto& [node, used] : last.cpu_seconds) {
    cores[node.role] = std::max(cores[node.role], (used - first.cpu_seconds.at(node)) / seconds);
  }
  for (const auto& [role, count] : cores) fmt::print(" {}={:.3f}", get_role_name(role), count);
  fmt::print("\n");
}

void measure_run(const Config& config, LocalCluster& cluster, int seconds, bool kills_manager) {
  const ProcessTable& processes = cluster.get_processes();
  ControlClient client(config);
  start_run(client);
  std::this_thread::sleep_for(kWarmUpTime);
  const Sample first = take_sample(client, processes);
  if (kills_manager) cluster.kill_node({Role::kManager, first.status.active_manager});
  Duration mean_latency{};
  Duration max_latency{};
  for (int second = 1; second <= seconds; ++second) {
    std::this_thread::sleep_until(first.time + second * 1s);
    cluster.supervise(get_monotonic_time());
    const ClusterStatus status = fetch_status(client);
    mean_latency += status.mean_latency / seconds;
    max_latency = std::max(max_latency, status.max_latency);
  }
  print_usage(first, take_sample(client, processes));
  const ClusterStatus status = fetch_status(client, StatusDetail::kNodes);
  uint64_t held_bytes = 0;
  for (const auto& readout : status.readouts) {
    held_bytes = std::max(held_bytes, readout.status.held_bytes);
  }
  fmt::print("mean_latency_ms={} max_latency_ms={} unreleased_mb={} used_filters={}\n",
             mean_latency / 1ms, max_latency / 1ms, held_bytes / 1'000'000,
             std::ranges::count_if(status.filters,
                                   [](auto& filter) { return filter.decided_events > 0; }));
}

void run_cluster(ClusterBenchmark& benchmark, const std::filesystem::path& directory, int seconds) {
  acquire_host_limits();
  const Config scenario = parse_config(benchmark.scenario, "scenario", benchmark.overrides);
  const PortReservation ports(count_ports(scenario), std::nullopt);
  const Config config =
      resolve_local_cluster(scenario, {directory, directory.filename(), ports.get_first_port()});
  write_cluster_file(directory, config);
  std::vector<NodeId> nodes = list_nodes(config);
  std::erase_if(nodes, [&](NodeId node) { return benchmark.emulated_roles.contains(node.role); });

  Console console;
  const Deployment deployment{.config = config, .nodes = nodes, .data_directory = directory};
  LocalCluster cluster(deployment, console, nullptr);
  for (const NodeId node : nodes) cluster.request_start(node);
  cluster.supervise(get_monotonic_time());
  const EmulatedPeers peers(config, benchmark);
  measure_run(config, cluster, seconds, benchmark.kills_manager);
  if (const uint64_t block_count = benchmark.emulation.assigned_block_count) {
    fmt::print("events_per_block={:.1f}\n",
               static_cast<double>(benchmark.emulation.assigned_event_count) /
                   static_cast<double>(block_count));
  }
  cluster.stop_all();
}

}  // namespace

int run_cluster_benchmark(CLI::App& parser, int argc, char** argv,
                          const std::function<void(ClusterBenchmark&)>& configure) try {
  // LocalCluster starts a node as "node ..." of this executable.
  if (argc > 1 && std::string_view(argv[1]) == "node") {
    const auto program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("talvik");
    check_system_call(execv(program.c_str(), argv) == 0, "execv " + program.string());
  }
  int seconds = 10;
  std::vector<std::string> overrides;
  std::filesystem::path parent = "/var/tmp";
  parser.add_option("--seconds", seconds, "Measured time")->check(CLI::Range(1, 3600));
  parser.add_option("--set", overrides, "TABLE.KEY=VALUE");
  parser.add_option("--directory", parent, "Parent of the temporary data directory")
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(parser, argc, argv);
  ClusterBenchmark benchmark;
  configure(benchmark);
  std::ranges::copy(overrides, std::back_inserter(benchmark.overrides));

  const auto directory =
      std::filesystem::absolute(parent) / fmt::format("talvik-bench-{:x}", draw_system_random());
  std::filesystem::create_directory(directory);
  run_cluster(benchmark, directory, seconds);
  std::filesystem::remove_all(directory);  // After a failure, the logs stay.
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}: {}\n", argv[0], error.what());
  return 1;
}

}  // namespace talvik
