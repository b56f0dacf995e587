// One machine's share of a farm that only connects: real transports without roles.
// measure_connecting.py runs it. Every 50 ms it prints the number of open connections.
#include <fmt/core.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "config/load.h"
#include "transport/tcp_transport.h"

namespace talvik {
namespace {

using Counter = std::atomic<int64_t>;

class CountingNode final : public Node {
 public:
  CountingNode(const Config& config, NodeId id, EventLoop& loop, Counter& connection_count)
      : transport_(config, id, loop), connection_count_(connection_count) {
    transport_.attach(*this);
  }

  void handle_connect(NodeId /*peer*/, Time /*now*/) override { ++connection_count_; }
  void handle_disconnect(NodeId /*peer*/, Time /*now*/) override { --connection_count_; }
  bool handle_message(const Frame& /*frame*/, Time /*now*/) override { return false; }
  Time advance(Time /*now*/) override { return kNever; }

 private:
  TcpTransport transport_;
  Counter& connection_count_;
};

void start_node_process(const Config& config, NodeId id, Counter& connection_count) {
  const pid_t child = fork();
  check_system_call(child >= 0, "fork");
  if (child > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  EventLoop loop;
  CountingNode node(config, id, loop, connection_count);
  loop.run();
}

[[noreturn]] void run_host(const Config& config, const std::string& host) {
  const auto memory = SharedMemory::create_memory("connection-count", sizeof(Counter));
  Counter& connection_count = *new (memory.get_bytes().data()) Counter;
  for (const auto& [id, node] : config.nodes) {
    if (node.endpoint.host == host && id.role != Role::kEtcd)
      start_node_process(config, id, connection_count);
  }
  while (true) {
    fmt::print("{}\n", connection_count.load());
    check_system_call(std::fflush(stdout) == 0, "write to stdout");
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace
}  // namespace talvik

int main(int argc, char** argv) {
  CLI::App app("Connects the nodes of one host to their peers");
  std::string path;
  std::string host;
  app.add_option("cluster_file", path)->required();
  app.add_option("host", host)->required();
  CLI11_PARSE(app, argc, argv);
  talvik::run_host(talvik::load_config(path), host);
}
