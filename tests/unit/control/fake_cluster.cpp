#include "unit/control/fake_cluster.h"

#include "http/access_policy.h"
#include "wire/trigger_messages.h"

namespace talvik {
namespace {

template <class Report>
Report create_fresh_report() {
  Report report;
  report.connected = true;
  report.age = 10ms;
  return report;
}

}  // namespace

ClusterStatus create_healthy_status(const Config& config) {
  ClusterStatus status{.active = true, .epoch = 1, .sequence = 50, .run = 3};
  status.state = RunState::kRunning;
  status.first_event = 1000;
  status.decided_below = 1990;
  status.counts = {.accepted = 10, .rejected = 978, .incomplete = 2};
  status.triggered = 1000;
  status.run_time = 10s;
  status.ready = true;
  status.trigger = create_fresh_report<NodeReport<TriggerStatus>>();
  status.trigger.status.run = status.run;
  auto readout = create_fresh_report<ReadoutReport>();
  readout.status.capacity_bytes = 1000;
  status.readouts.assign(config.cluster.readouts, readout);
  status.filters.assign(config.cluster.filters, create_fresh_report<FilterReport>());
  auto storage = create_fresh_report<StorageReport>();
  storage.up = true;
  storage.status.writable = true;
  storage.status.published_sequence = storage.status.checked_sequence = status.sequence;
  storage.status.free_bytes = 1'000'000'000'000;
  status.storage_nodes.assign(config.cluster.storage_nodes, storage);
  return status;
}

FakeManager::FakeManager(const Config& config, uint16_t index)
    : status(create_healthy_status(config)),
      server_(config, index, loop_, *this),
      thread_([this] { loop_.run(); }) {}

FakeManager::~FakeManager() {
  loop_.stop();
  thread_.join();
}

void FakeManager::submit_command(const Command& command,
                                 std::function<void(CommandResult)> callback, Time /*now*/) {
  if (!status.active) return callback({CommandResult::kNotActive});
  if (command.kind == Command::kRecordNotices) return callback({});
  commands_.push_back(command);
  if (result) callback(*result);
}

void FakeManager::run_on_loop(const std::function<void()>& function) {
  const auto task = std::make_shared<std::packaged_task<void()>>(function);
  std::future<void> completion = task->get_future();
  loop_.post([task](Time) { (*task)(); });
  completion.get();
}

std::vector<Command> FakeManager::get_commands() {
  std::vector<Command> commands;
  run_on_loop([&] { commands = commands_; });
  return commands;
}

FakeCluster::FakeCluster()
    : data_directory_(testing::TempDir() + "talvik-" + std::to_string(draw_system_random())) {
  config_.nodes[{Role::kManager, 0}].data_directory = data_directory_ / "manager-0";
  for (const NodeId node :
       {kTriggerId, NodeId{Role::kManager, 0}, NodeId{Role::kManager, 1}, NodeId{Role::kManager, 2},
        NodeId{Role::kStorage, 0}, NodeId{Role::kStorage, 1}}) {
    config_.nodes[node].http_port = reserved_ports_[node].get_port();
  }
}

FakeCluster::~FakeCluster() {
  managers_.clear();
  std::filesystem::remove_all(data_directory_);
}

void FakeCluster::start_managers() {
  for (uint16_t index = 0; index < config_.cluster.managers; ++index) {
    managers_.push_back(std::make_unique<FakeManager>(config_, index));
  }
  activate_manager(1, 1);
}

void FakeCluster::activate_manager(uint16_t index, uint64_t epoch) {
  for (const auto& manager : managers_) {
    if (!manager) continue;
    manager->run_on_loop([&] {
      manager->status.active = manager == managers_[index];
      manager->status.active_manager = index;
      manager->status.epoch = epoch;
    });
  }
}

void FakeCluster::listen_silently(NodeId node) {
  check_system_call(listen(reserved_ports_.at(node).get_descriptor(), SOMAXCONN) == 0, "listen");
}

httplib::Client FakeCluster::connect_to_manager(uint16_t index) const {
  return httplib::Client(get_http_origin(config_, {Role::kManager, index}));
}

}  // namespace talvik
