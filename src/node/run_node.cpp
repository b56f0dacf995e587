#include "node/run_node.h"

#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <unistd.h>
#include "base/log.h"

#include <csignal>
#include <cstring>
#include <future>
#include <thread>

#include "base/expected_mount.h"
#include "base/shared_memory.h"
#include "config/load.h"
#include "config/membership.h"
#include "etcd/etcd_log.h"
#include "etcd/etcd_monitor.h"
#include "etcd/supervisor/etcd_supervisor.h"
#include "node/disk_identity.h"
#include "node/guarded_queues.h"
#include "node/mount_checker.h"
#include "node/source_watcher.h"
#include "offline/reader/node_files.h"
#include "plugin/plugin_source.h"
#include "plugin/selection/menu_setup.h"
#include "plugin/trigger/loader.h"
#include "roles/aggregator/aggregator.h"
#include "roles/aggregator/relay_transport.h"
#include "roles/filter/filter.h"
#include "roles/manager/manager.h"
#include "roles/readout/readout.h"
#include "roles/storage/storage_node.h"
#include "roles/trigger/trigger.h"
#include "runtime/posix_disk.h"
#include "service/control/cluster_monitor.h"
#include "service/control/server.h"
#include "service/data/data_server.h"
#include "service/data/sample_collector.h"
#include "transport/local_address.h"
#include "transport/tcp_transport.h"

namespace talvik {
namespace {

constexpr Duration kAddressRetryInterval = 500ms;
constexpr Duration kMountRetryInterval = 500ms;
constexpr Duration kControlCoalescingInterval = 1ms;

/// For settings that a node can run without, and that a container or service manager may refuse.
void warn_on_failure(bool succeeded, std::string_view operation) {
  if (!succeeded) spdlog::warn("{} failed: {}", operation, std::strerror(errno));
}

/// The resources that every role needs. Construct it before any thread starts.
class NodeProcess {
 public:
  NodeProcess(const Config& config, NodeId id, const NodePaths& paths)
      : config_(config),
        id_(id),
        paths_(paths),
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

  void run_trigger() {
    auto queue =
        create_bound_queue(create_disk_queue(node_.data_directory, loop_), node_.data_directory);
    DataServer server(config_, id_);
    // A record that is opened in a mount point would replace the one on the disk.
    DeferringQueue disk(
        create_read_only_queue(std::move(queue), [&server] { return server.has_missing_mount(); }));
    const auto device = load_trigger_device(config_);
    TriggerSettings settings = create_trigger_settings(config_);
    settings.ledger_id = read_ledger_id(node_.data_directory);
    Trigger trigger(settings, draw_system_random(), transport_, disk, *device);
    loop_.add_poller([&](Time) {
      server.set_archive_state(trigger.is_foreign(), /*synced_sequence=*/0);
      server.set_ledger_id(trigger.get_ledger_id());
      return kNever;
    });
    loop_.set_coalescing_interval(kControlCoalescingInterval);
    run_with_mount_check(trigger, server, [&disk] { disk.release_jobs(); });
  }

  void run_readout(SourceWrapper wrap_source) {
    // The source may write to the memory until it is destroyed.
    const auto memory = SharedMemory::create_memory("talvik-fragments", node_.buffer_size);
    auto source = create_plugin_source(config_, id_.index);
    if (wrap_source) source = wrap_source(std::move(source), config_, id_.index);
    auto allocation = std::async(std::launch::async,
                                 [&] { memory.populate(node_.buffer_size - node_.reserve_size); });
    // Pages that a source has pinned could not become huge pages.
    if (source->get_properties().registers_memory) allocation.get();
    if (config_.readout.zero_copy) transport_.enable_zero_copy(memory);
    Readout readout(ReadoutSettings(config_, id_.index), transport_, *source, memory.get_bytes());
    loop_.set_coalescing_interval(config_.readout.coalescing_interval);
    // A run that holds its trigger for this readout does not wait for the allocation. Otherwise the
    // readout reports only after it, so that the next run meets no page fault.
    loop_.add_poller([&](Time) {
      if (allocation.valid() && ((readout.has_manager() && !readout.is_needed_by_run()) ||
                                 allocation.wait_for(0s) == std::future_status::ready)) {
        allocation.get();
      }
      return kNever;
    });
    std::optional<FileLock> run_lock;
    if (!paths_.run_lock.empty()) {
      run_lock.emplace(paths_.run_lock);
      loop_.add_poller([&, is_locked = false](Time) mutable {
        if (std::exchange(is_locked, readout.is_needed_by_run()) == readout.is_needed_by_run())
          return kNever;
        run_lock->set_mode(is_locked ? FileLock::Mode::kShared : FileLock::Mode::kUnlocked);
        return kNever;
      });
    }
    run_loop(readout, [&] { watch_source(loop_, source->get_properties().descriptor, readout); });
  }

  void run_manager() {
    const auto log = create_etcd_log(config_, loop_);
    ManagerSettings settings(config_);
    settings.menu = load_menu_request(config_);
    Manager manager(std::move(settings), id_.index, draw_system_random(), create_relay_if_enabled(),
                    *log);
    const EtcdMonitor monitor(config_, [&](const EtcdHealth& health) {
      loop_.post([&manager, health](Time) { manager.set_etcd_health(health); });
    });
    ControlServer server(config_, id_.index, loop_, manager);
    control_server_ = &server;
    set_selection_hash_ = [&](uint64_t hash) { manager.set_selection_hash(hash); };
    loop_.set_coalescing_interval(kControlCoalescingInterval);
    run_loop(manager);
  }

  void run_filter() {
    const auto selection = create_selection_pool(make_pool_settings(config_, id_.index), loop_);
    Filter filter(config_, draw_system_random(), create_relay_if_enabled(), *selection);
    set_selection_hash_ = [&](uint64_t hash) { selection->set_settings_hash(hash); };
    loop_.set_coalescing_interval(config_.filter.coalescing_interval);
    run_loop(filter);
  }

  void run_storage() {
    SampleBuffer samples(draw_system_random());
    DataServer server(config_, id_, &samples, /*awaits_mount_check=*/true);
    storage_server_ = &server;
    StorageSettings settings(config_);
    settings.has_missing_mount = server.has_missing_mount();
    const auto storage = create_storage_node(
        settings, id_.index, draw_system_random(), transport_,
        [this, &server] {
          // A later mount would hide whatever the node had stored in the mount point.
          return create_read_only_queue(create_disk_queue(node_.data_directory, loop_),
                                        [&server] { return server.has_missing_mount(); });
        },
        std::bind_front(&DataServer::set_archive_state, &server),
        [&server] { return server.get_copy_progress(); });
    SampleCollector collector(*storage, transport_, samples);
    run_with_mount_check(collector, server);
  }

  void run_aggregator() {
    Aggregator aggregator(config_.cluster.managers, transport_);
    loop_.set_coalescing_interval(kControlCoalescingInterval);
    run_loop(aggregator);
  }

 private:
  /// Returns the transport of a manager or filter.
  Transport& create_relay_if_enabled() {
    if (config_.cluster.aggregators == 0) return transport_;
    RelaySettings settings{config_.cluster.aggregators, config_.manager.hedge_timeout,
                           config_.cluster.filters};
    if (id_.role == Role::kFilter)
      settings.own_aggregator = get_aggregator(config_.cluster, id_.index).index;
    return relay_.emplace(settings, draw_system_random(), transport_);
  }

  void handle_signal(Time now) {
    signalfd_siginfo signal{};
    if (read(signals_.get(), &signal, sizeof signal) != sizeof signal) return;
    signal.ssi_signo == SIGHUP ? reload_members(now) : loop_.stop();
  }

  void reload_members(Time now) {
    auto next = std::make_unique<Config>(reloaded_config_ ? *reloaded_config_ : config_);
    try {
      adopt_members(*next, load_config(paths_.config_file));
      check_control_hosts(config_, *next, id_);
    } catch (const std::exception& error) {
      return spdlog::error("the reload was refused: {}", error.what());
    }
    if (control_server_ != nullptr) control_server_->set_members(*next);
    if (storage_server_ != nullptr) storage_server_->set_members(*next);
    transport_.set_members(*next);
    if (set_selection_hash_) set_selection_hash_(make_menu_request(*next).compute_settings_hash());
    role_->handle_membership(get_membership(*next), now);
    spdlog::info("reloaded: filters={} storage_nodes={} retired={}", next->cluster.filters,
                 next->cluster.storage_nodes, next->retired_nodes.size());
    reloaded_config_ = std::move(next);
  }

  void run_with_mount_check(
      Node& node, DataServer& server, std::function<void()> on_result = [] {}) {
    MountChecker checker(node, transport_, server, node_.data_directory,
                         create_disk_queue(node_.data_directory, loop_), std::move(on_result));
    run_loop(checker);
  }

  /// The pollers that `add_pollers` adds run after the node's.
  void run_loop(
      Node& node, const std::function<void()>& add_pollers = [] {}) {
    role_ = &node;
    spdlog::info("started");
    if (relay_) relay_->attach(node);
    transport_.attach(relay_ ? *relay_ : node);
    add_pollers();
    loop_.run();
  }

  const Config& config_;
  NodeId id_;
  const NodePaths& paths_;
  const NodeConfig& node_;
  EventLoop loop_;
  TcpTransport transport_;
  std::optional<RelayTransport> relay_;
  FileDescriptor signals_;
  Node* role_ = nullptr;
  ControlServer* control_server_ = nullptr;
  DataServer* storage_server_ = nullptr;
  std::function<void(uint64_t)> set_selection_hash_;
  std::unique_ptr<const Config> reloaded_config_;
};

/// At boot, a service may start before its address is configured or its name resolves.
void wait_for_address(const std::string& host) {
  const std::optional<std::string> error = find_bind_error({host, 0});
  if (!error) return;
  spdlog::warn("waiting until this machine has the address {}: {}", host, *error);
  while (!is_local_address(host)) std::this_thread::sleep_for(kAddressRetryInterval);
}

/// An etcd member on an empty directory declares that its disk is lost, so an older log may win.
void wait_for_mount(const std::filesystem::path& directory) {
  const std::optional<std::string> missing_mount = find_missing_mount(directory);
  if (!missing_mount) return;
  spdlog::error("waiting: {}", *missing_mount);
  while (find_missing_mount(directory)) std::this_thread::sleep_for(kMountRetryInterval);
}

void raise_file_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit) == 0, "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  warn_on_failure(setrlimit(RLIMIT_NOFILE, &limit) == 0, "raising RLIMIT_NOFILE");
}

}  // namespace

int run_node(const Config& config, NodeId id, const NodePaths& paths, SourceWrapper wrap_source) {
  if (!config.nodes.contains(id)) {
    throw InputError(fmt::format("the cluster has no node {}", format_node_id(id)));
  }
  raise_file_limit();
  // A reload during start-up stays pending, and one for an etcd member has no effect.
  sigset_t hangup;
  sigemptyset(&hangup);
  sigaddset(&hangup, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &hangup, nullptr);
  check_system_call(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR, "signal");
  // SIG_IGN survives execve, and would hide the exits of etcd and of selection workers.
  check_system_call(std::signal(SIGCHLD, SIG_DFL) != SIG_ERR, "signal");
  const NodeConfig& node = config.nodes.at(id);
  wait_for_address(node.endpoint.host);
  if (id.role == Role::kEtcd) wait_for_mount(node.data_directory);
  const bool has_disk =
      id.role == Role::kTrigger || id.role == Role::kStorage || id.role == Role::kEtcd;
  const std::optional<FileLock> lock =
      has_disk ? claim_data_directory(node.data_directory, config.cluster.name, id) : std::nullopt;
  if (id.role == Role::kEtcd) {
    return run_etcd_supervisor(config, id.index, [&] {
      check_directory_owner(node.data_directory, config.cluster.name, id);
    });
  }

  NodeProcess process(config, id, paths);
  if (id.role == Role::kTrigger) process.run_trigger();
  if (id.role == Role::kReadout) process.run_readout(wrap_source);
  if (id.role == Role::kManager) process.run_manager();
  if (id.role == Role::kFilter) process.run_filter();
  if (id.role == Role::kStorage) process.run_storage();
  if (id.role == Role::kAggregator) process.run_aggregator();
  return 0;
}

}  // namespace talvik
