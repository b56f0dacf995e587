#include "fixture.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <numeric>
#include <thread>

#include "config/load.h"
#include "testbed/network/network_namespace.h"
#include "testbed/network/socket_address.h"

namespace talvik {
namespace {

/// A datagram that is not queued or delayed arrives before its send returns.
constexpr int kDeliveryTimeoutMs = 200;

}  // namespace

void TestbedTest::TearDown() {
  if (!directory.empty()) std::filesystem::remove_all(directory);
}

void TestbedTest::create_testbed(const std::string& scenario) {
  testbed.reset();
  directory = std::filesystem::temp_directory_path() / fmt::format("talvik-testbed-{}", getpid());
  const Config parsed = parse_config(scenario);
  config = resolve_local_cluster(parsed,
                                 {.data_directory = directory, .get_address = get_private_address});
  config.scenario.network.enabled = true;
  testbed.emplace(config);
}

Testbed::FaultHandle TestbedTest::begin_fault(size_t index) {
  const FaultConfig& fault = config.scenario.faults.at(index);
  std::vector<NodeId> peers;
  for (const NodeSelector& selector : fault.peers) {
    std::ranges::copy(select_nodes(config, selector), std::back_inserter(peers));
  }
  return testbed->begin_fault(fault, select_nodes(config, fault.target), peers);
}

FileDescriptor TestbedTest::open_socket(NodeId node, int type, uint16_t port) const {
  FileDescriptor result;
  NetworkNamespace(FileDescriptor(dup(testbed->get_process_environment(node).network_namespace)))
      .run_inside([&] { result = FileDescriptor(socket(AF_INET, type | SOCK_CLOEXEC, 0)); });
  const int enabled = 1;
  const timeval timeout{.tv_sec = 30};
  setsockopt(result.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  setsockopt(result.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  setsockopt(result.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
  const sockaddr_in address = make_socket_address(config.nodes.at(node).endpoint.host, port);
  check_system_call(bind(result.get(), view_generic_address(address), sizeof address) == 0, "bind");
  return result;
}

TestbedTest::Connection TestbedTest::connect_nodes(NodeId client, NodeId server) const {
  const FileDescriptor listener = open_socket(server, SOCK_STREAM);
  check_system_call(listen(listener.get(), 1) == 0, "listen");
  FileDescriptor socket = open_socket(client, SOCK_STREAM);
  connect_socket(socket, get_local_address(listener));
  return {std::move(socket),
          FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC))};
}

size_t TestbedTest::count_delivered(NodeId sender, NodeId receiver, size_t count,
                                    size_t size) const {
  const FileDescriptor source = open_socket(sender, SOCK_DGRAM);
  const FileDescriptor destination = open_socket(receiver, SOCK_DGRAM);
  connect_socket(source, get_local_address(destination));
  Bytes buffer(size);
  for (size_t index = 0; index < count; ++index) {
    check_system_call(send(source.get(), buffer.data(), size, 0) >= 0, "send");
  }
  size_t delivered_count = 0;
  pollfd request{destination.get(), POLLIN};
  while (delivered_count < count && poll(&request, 1, kDeliveryTimeoutMs) == 1) {
    delivered_count += recv(destination.get(), buffer.data(), size, 0) > 0 ? 1 : 0;
  }
  return delivered_count;
}

std::string TestbedTest::run_command(NodeId node, const std::string& command) const {
  const std::string line =
      fmt::format("env LC_ALL=C {} {} 2>&1",
                  fmt::join(testbed->get_process_environment(node).variables, " "), command);
  // NOLINTNEXTLINE(cert-env33-c)
  const std::unique_ptr<FILE, int (*)(FILE*)> pipe(popen(line.c_str(), "r"), pclose);
  std::string output(4096, '\0');
  output.resize(std::fread(output.data(), 1, output.size(), pipe.get()));
  return output;
}

sockaddr_in get_local_address(const FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return address;
}

void connect_socket(const FileDescriptor& socket, const sockaddr_in& address) {
  check_system_call(connect(socket.get(), view_generic_address(address), sizeof address) == 0,
                    "connect");
}

Duration measure_transfer(const FileDescriptor& sender, const FileDescriptor& receiver,
                          size_t size) {
  Bytes sent(size);
  std::iota(sent.begin(), sent.end(), 0);
  Bytes received(size);
  const Time start_time = get_monotonic_time();
  const std::jthread thread([&] { send(sender.get(), sent.data(), size, MSG_NOSIGNAL); });
  EXPECT_EQ(recv(receiver.get(), received.data(), size, MSG_WAITALL), size);
  const Duration duration = get_monotonic_time() - start_time;
  EXPECT_TRUE(received == sent);
  return duration;
}

}  // namespace talvik
