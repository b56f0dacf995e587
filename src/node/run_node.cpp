#include "node/run_node.h"

#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <unistd.h>
#include "base/log.h"

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/checksum.h"
#include "base/periodic_task.h"
#include "base/version.h"
#include "config/load.h"
#include "config/membership.h"
#include "etcd/etcd_log.h"
#include "etcd/etcd_monitor.h"
#include "etcd/restart_client.h"
#include "etcd/supervisor/etcd_supervisor.h"
#include "node/claimed_disk.h"
#include "node/disk_gate.h"
#include "node/readout_process.h"
#include "offline/reader/node_files.h"
#include "plugin/selection/menu_setup.h"
#include "plugin/selection/worker_process.h"
#include "plugin/trigger/loader.h"
#include "roles/common/restart_gate.h"
#include "roles/filter/filter.h"
#include "roles/manager/manager.h"
#include "roles/storage/histograms/histogram_collector.h"
#include "roles/storage/storage_node.h"
#include "roles/trigger/trigger.h"
#include "runtime/posix_disk.h"
#include "service/control/client.h"
#include "service/control/cluster_monitor.h"
#include "service/control/server.h"
#include "service/data/data_server.h"
#include "service/data/sample_collector.h"
#include "transport/local_address.h"
#include "transport/tcp_transport.h"

namespace talvik {
namespace {

constexpr Duration kAddressRetryInterval = 500ms;
constexpr Duration kDiskPollInterval = 100ms;
constexpr Duration kPendingLossInterval = 2s;
constexpr Duration kControlCoalescingInterval = 1ms;

/// For settings that a node can run without, and that a container or service manager may refuse.
void warn_on_failure(bool succeeded, std::string_view operation) {
  if (!succeeded) spdlog::warn("{} failed: {}", operation, std::strerror(errno));
}

uint64_t read_boot_id() {
  std::string text;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
  check_system_call(!text.empty(), "read /proc/sys/kernel/random/boot_id");
  return compute_crc64(view_text(text));
}

/// Only a ledger without a menu takes this one, so a manager starts without its library too. The
/// filters then refuse the request for its digest, and the status says so.
MenuRequest load_initial_menu(const Config& config) try {
  return load_menu_request(config);
} catch (const InputError& error) {
  spdlog::warn("{}; if the ledger has no menu yet, restore the file and run `talvik ctl apply`",
               error.what());
  return make_menu_request(config);
}

/// The resources that every role needs. Construct it before any thread starts.
class NodeProcess {
 public:
  NodeProcess(const Config& config, NodeId id, const NodePaths& paths, RestartResponder& responder)
      : config_(config),
        id_(id),
        paths_(paths),
        responder_(responder),
        node_(config.nodes.at(id)),
        transport_(config, id, loop_) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGINT);
    sigaddset(&signals, SIGTERM);
    sigaddset(&signals, SIGHUP);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    signals_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
    check_system_call(static_cast<bool>(signals_), "signalfd");
    loop_.watch(signals_.get(), EPOLLIN, [this](uint32_t, Time now) { handle_signal(now); });
  }

  /// Returns the configuration with the members of the latest reload.
  const Config& get_members() const { return reloaded_config_ ? *reloaded_config_ : config_; }

  /// Returns true if it has stopped because its path leads to another disk than the refused one.
  bool run_on_disk(ClaimedDisk& disk, const std::string& format_command) {
    disk_ = &disk;
    const Config config = disk.redirect_config(config_);
    disk_report_ = disk.create_report(format_command);
    if (disk.get_label().disk_id == 0) {
      spdlog::error("{}", describe_unformatted_disk(format_command));
      transport_.limit_to_managers();
      run_behind_gate(nullptr, nullptr);
    } else {
      id_.role == Role::kTrigger ? run_trigger(config) : run_storage(config);
    }
    return has_other_disk_;
  }

  /// In `disk_config`, the node has the open directory.
  void run_trigger(const Config& disk_config) {
    const auto queue = create_disk_queue(disk_->get_open_path(), loop_);
    DataServer server(disk_config, id_);
    const auto device = load_trigger_device(config_);
    TriggerSettings settings = create_trigger_settings(config_);
    settings.ledger_id = read_ledger_id(disk_->get_open_path());
    settings.boot_id = read_boot_id();
    Trigger trigger(settings, draw_system_random(), transport_, *queue, *device);
    loop_.add_poller([&](Time) {
      server.set_archive_state(trigger.is_foreign(), /*synced_sequence=*/0);
      server.set_ledger_id(trigger.get_ledger_id());
      return kNever;
    });
    loop_.set_coalescing_interval(kControlCoalescingInterval);
    run_behind_gate(&trigger, &server);
  }

  void run_readout(SourceWrapper wrap_source) {
    ReadoutProcess readouts(config_, id_, paths_, loop_, transport_, wrap_source);
    readouts_ = &readouts;
    run_loop(readouts.get_first_readout(), [&] { readouts.watch_sources(); });
    readouts.check_exit_cause();
  }

  void run_manager() {
    const auto log = create_etcd_log(config_, loop_);
    ManagerSettings settings(config_);
    settings.menu = load_initial_menu(config_);
    settings.selection_table = identify_selection_table(config_);
    Manager manager(std::move(settings), id_.index, draw_system_random(), transport_, *log);
    const EtcdMonitor monitor(config_, [&](const EtcdHealth& health) {
      loop_.post([&manager, health](Time) { manager.set_etcd_health(health); });
    });
    const auto post_report = [&](NodeId process, RestartReport report) {
      loop_.post([&manager, process, report = std::move(report)](Time now) {
        manager.handle_restart_report(process, report, now);
      });
    };
    EtcdRestartClient etcd_client(config_, [&](uint16_t member, RestartReport report) {
      post_report({Role::kEtcd, member}, std::move(report));
    });
    manager.set_restart_sender([&](NodeId process, const RestartRequest& request, Time now) {
      process == id_ ? post_report(id_, gate_->answer_request(request, now))
                     : etcd_client.send_request(process.index, request, now);
    });
    restart_hooks_.is_ready = [&] { return manager.is_ready(); };
    ControlServer server(config_, id_.index, loop_, manager);
    control_server_ = &server;
    handle_reload_ = [&](const Config& next) {
      manager.set_cluster_file(next.text, identify_selection_table(next));
    };
    loop_.set_coalescing_interval(kControlCoalescingInterval);
    run_loop(manager);
  }

  void run_filter() {
    const auto selection = create_selection_pool(make_pool_settings(config_, id_.index), loop_);
    Filter filter(config_, id_.index, draw_system_random(), transport_, *selection);
    handle_reload_ = [&](const Config& next) {
      selection->set_settings_hash(make_menu_request(next).compute_settings_hash());
    };
    loop_.set_coalescing_interval(config_.filter.coalescing_interval);
    run_loop(filter);
  }

  void run_storage(const Config& disk_config) {
    SampleBuffer samples(draw_system_random());
    DataServer server(disk_config, id_, &samples, /*awaits_disk_result=*/true);
    storage_server_ = &server;
    const auto create_queue = [this] { return create_disk_queue(disk_->get_open_path(), loop_); };
    auto storage = create_storage_node(
        config_, id_.index, draw_system_random(), transport_, create_queue,
        std::bind_front(&DataServer::set_archive_state, &server),
        [&server] { return server.get_copy_progress(); },
        std::bind_front(&DataServer::request_trigger_copy, &server));
    HistogramCollector histograms(std::move(storage), transport_, create_queue);
    SampleCollector collector(histograms, transport_, samples);
    const std::jthread loss_reporter =
        start_periodic_task("committing pending losses", kPendingLossInterval, [this] {
          const std::filesystem::path directory = node_.data_directory.parent_path();
          if (access(directory.c_str(), R_OK) != 0) return;
          commit_pending_losses(directory, [this](const Command& command) {
            return ControlClient(config_).submit_command(command, kPendingLossInterval);
          });
        });
    run_behind_gate(&collector, &server);
  }

 private:
  void handle_signal(Time now) {
    signalfd_siginfo signal{};
    if (read(signals_.get(), &signal, sizeof signal) != sizeof signal) return;
    if (signal.ssi_signo == SIGHUP) return reload_members(now);
    responder_.refuse_restarts();
    readouts_ != nullptr ? readouts_->request_exit(now) : loop_.stop();
  }

  void request_restart(Time now) {
    readouts_ != nullptr ? readouts_->request_restart(now) : loop_.stop();
  }

  void reload_members(Time now) {
    auto next = std::make_unique<Config>(get_members());
    try {
      adopt_members(*next, load_config(paths_.config_file));
      check_control_hosts(config_, *next, id_);
    } catch (const std::exception& error) {
      return spdlog::error("the reload was refused: {}", error.what());
    }
    if (control_server_ != nullptr) control_server_->set_members(*next);
    if (storage_server_ != nullptr) storage_server_->set_members(*next);
    if (readouts_ != nullptr) readouts_->set_members(*next);
    transport_.set_members(*next);
    if (handle_reload_) handle_reload_(*next);
    role_->handle_membership(get_membership(*next), now);
    spdlog::info("reloaded: filters={} storage_nodes={} retired={}", next->cluster.filters,
                 next->cluster.storage_nodes, next->retired_nodes.size());
    if (paths_.on_reload) paths_.on_reload(*next);
    reloaded_config_ = std::move(next);
  }

  /// The arguments are null if the directory is not formatted.
  void run_behind_gate(Node* node, DataServer* server) {
    DiskGate gate(node, transport_, disk_report_, [server](const std::string& refusal) {
      if (server == nullptr) return;
      if (!refusal.empty()) spdlog::error("{}", refusal);
      server->set_disk_refusal(refusal);
    });
    gate.on_version = std::bind_front(&ClaimedDisk::raise_version, disk_);
    run_loop(gate, [&] {
      loop_.add_poller([&, poll_time = Time()](Time now) mutable {
        if (!gate.is_refused()) return kNever;
        if (now < poll_time) return poll_time;
        has_other_disk_ = disk_->has_other_disk();
        if (has_other_disk_) loop_.stop();
        return poll_time = now + kDiskPollInterval;
      });
    });
  }

  /// The pollers that `add_pollers` adds run after the node's.
  void run_loop(
      Node& node, const std::function<void()>& add_pollers = [] {}) {
    role_ = &node;
    spdlog::info("started");
    transport_.attach(gate_.emplace(node, transport_, responder_, restart_hooks_));
    add_pollers();
    // They use the memory of `node`.
    const std::unique_ptr<PayloadThreads, decltype([](auto* threads) { threads->stop_threads(); })>
        payload_threads(&transport_.get_payload_threads());
    loop_.run();
  }

  const Config& config_;
  NodeId id_;
  const NodePaths& paths_;
  RestartResponder& responder_;
  const NodeConfig& node_;
  EventLoop loop_;
  TcpTransport transport_;
  FileDescriptor signals_;
  Node* role_ = nullptr;
  RestartGate::Process restart_hooks_{std::bind_front(&NodeProcess::request_restart, this)};
  std::optional<RestartGate> gate_;
  ReadoutProcess* readouts_ = nullptr;
  ControlServer* control_server_ = nullptr;
  DataServer* storage_server_ = nullptr;
  std::function<void(const Config&)> handle_reload_;
  std::unique_ptr<const Config> reloaded_config_;
  ClaimedDisk* disk_ = nullptr;
  DiskReport disk_report_;
  bool has_other_disk_ = false;
};

/// At boot, a service may start before its address is configured or its name resolves.
void wait_for_address(const std::string& host) {
  const std::optional<std::string> error = find_bind_error({host, 0});
  if (!error) return;
  spdlog::warn("waiting until this machine has the address {}: {}", host, *error);
  while (!is_local_address(host)) std::this_thread::sleep_for(kAddressRetryInterval);
}

/// Runs a node that has a disk. While its directory is not formatted or is refused, it starts again
/// as soon as the path leads to another disk.
void run_disk_node(Config config, NodeId id, const NodePaths& paths, RestartResponder& responder) {
  format_new_local_cluster(config);
  const std::string format_command = fmt::format("talvik format {} --config {}", format_node_id(id),
                                                 absolute(paths.config_file).string());
  for (bool has_other_disk = true; has_other_disk;) {
    ClaimedDisk disk(config, id);
    if (id.role == Role::kEtcd) {
      const DiskLabel& label = disk.get_label();
      has_other_disk = run_etcd_supervisor(
          disk.redirect_config(config), id.index,
          {.id = label.disk_id, .is_adopted = label.is_adopted, .format_command = format_command},
          responder, [&] { return disk.has_other_disk(); });
    } else {
      const Config initial_config = config;
      NodeProcess process(initial_config, id, paths, responder);
      has_other_disk = process.run_on_disk(disk, format_command);
      config = process.get_members();
    }
  }
}

void raise_file_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit) == 0, "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  warn_on_failure(setrlimit(RLIMIT_NOFILE, &limit) == 0, "raising RLIMIT_NOFILE");
}

}  // namespace

void check_node(const Config& config, NodeId id, uint16_t cluster_version) {
  if (const Build build = get_own_build(); !build.supports(cluster_version)) {
    throw InputError(fmt::format("it is {}, but the cluster has version {}{}",
                                 describe_build(build), cluster_version,
                                 cluster_version > build.newest_version
                                     ? "; a finalized upgrade has no rollback"
                                     : "; upgrade to each release in turn, and finalize it"));
  }
  if (!config.nodes.contains(id)) {
    throw InputError(fmt::format("the cluster has no node {}", format_node_id(id)));
  }
  if (const NodeId process = get_process_node(config, id); process != id) {
    throw InputError(fmt::format("{} runs in the process of {}, because of sources_per_process",
                                 format_node_id(id), format_node_id(process)));
  }
  if (id.role != Role::kEtcd) check_secret(config);
  if (id.role == Role::kFilter || id.role == Role::kManager) open_worker_program();
}

void run_node(const Config& config, NodeId id, const NodePaths& paths, RestartResponder& responder,
              SourceWrapper wrap_source) {
  check_node(config, id, kNewestClusterVersion);
  raise_file_limit();
  // A reload during start-up stays pending, and one for an etcd member has no effect.
  sigset_t hangup;
  sigemptyset(&hangup);
  sigaddset(&hangup, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &hangup, nullptr);
  check_system_call(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR, "signal");
  // SIG_IGN survives execve, and would hide the exits of etcd and of selection workers.
  check_system_call(std::signal(SIGCHLD, SIG_DFL) != SIG_ERR, "signal");
  wait_for_address(config.nodes.at(id).endpoint.host);
  if (has_disk(id)) return run_disk_node(config, id, paths, responder);
  NodeProcess process(config, id, paths, responder);
  if (id.role == Role::kReadout) process.run_readout(wrap_source);
  if (id.role == Role::kManager) process.run_manager();
  if (id.role == Role::kFilter) process.run_filter();
}

}  // namespace talvik
