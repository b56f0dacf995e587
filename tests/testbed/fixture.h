#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "base/system.h"
#include "testbed/faults/testbed.h"

namespace talvik {

constexpr NodeId get_readout(uint16_t index) { return {Role::kReadout, index}; }
constexpr NodeId get_filter(uint16_t index) { return {Role::kFilter, index}; }

/// A testbed in which the test's own sockets stand in for the nodes.
class TestbedTest : public testing::Test {
 protected:
  struct Connection {
    FileDescriptor client;
    FileDescriptor server;
  };

  void TearDown() override;

  /// Replaces the previous testbed, if any.
  void create_testbed(const std::string& scenario);
  /// Starts the scenario's fault with `index`.
  Testbed::FaultHandle begin_fault(size_t index);

  /// Returns a blocking socket of `node`. Port 0 selects a free port.
  FileDescriptor open_socket(NodeId node, int type, uint16_t port = 0) const;
  Connection connect_nodes(NodeId client, NodeId server) const;
  /// Sends `count` datagrams of `size` bytes and returns how many arrive.
  size_t count_delivered(NodeId sender, NodeId receiver, size_t count = 1, size_t size = 8) const;
  /// Runs a shell command with the environment variables of `node`, and returns its output.
  std::string run_command(NodeId node, const std::string& command) const;

  std::filesystem::path directory;
  Config config;
  std::optional<Testbed> testbed;
};

sockaddr_in get_local_address(const FileDescriptor& socket);
void connect_socket(const FileDescriptor& socket, const sockaddr_in& address);
/// Sends `size` bytes, checks what arrives, and returns the time that this took.
Duration measure_transfer(const FileDescriptor& sender, const FileDescriptor& receiver,
                          size_t size);

}  // namespace talvik
