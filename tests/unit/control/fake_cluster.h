// Real control servers on loopback, in front of scripted managers.
#pragma once

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "http/client.h"
#include "service/control/client.h"
#include "service/control/server.h"
#include "support/reserved_port.h"

namespace talvik {

/// Returns the status of a healthy run with `config`'s nodes.
ClusterStatus create_healthy_status(const Config& config);

class FakeManager : public ControlTarget {
 public:
  FakeManager(const Config& config, uint16_t index);
  ~FakeManager() override;

  ClusterStatus get_cluster_status(Time /*now*/) const override { return status; }
  void submit_command(const Command& command, std::function<void(CommandResult)> callback,
                      Time now) override;

  /// Runs `function` on the manager's thread, where the public members may be accessed.
  void run_on_loop(const std::function<void()>& function);
  std::vector<Command> get_commands();

  ClusterStatus status;
  std::optional<CommandResult> result = CommandResult{.run = 7};  ///< Unset: never answers.

 private:
  std::vector<Command> commands_;
  EventLoop loop_;
  ControlServer server_;
  std::thread thread_;
};

/// Three managers, of which manager 1 is active.
class FakeCluster : public testing::Test {
 protected:
  FakeCluster();
  ~FakeCluster() override;
  void start_managers();
  void activate_manager(uint16_t index, uint64_t epoch);
  /// Accepts connections at the port of `node` and never answers, as a stopped process does.
  void listen_silently(NodeId node);
  httplib::Client connect_to_manager(uint16_t index) const;

  std::filesystem::path data_directory_;
  Config config_;
  std::map<NodeId, ReservedPort> reserved_ports_;
  std::vector<std::unique_ptr<FakeManager>> managers_;
};

}  // namespace talvik
