#include <fmt/core.h>
#include <gmock/gmock.h>

#include "fixture.h"
#include "testbed/network/socket_address.h"

namespace talvik {
namespace {

using testing::HasSubstr;

constexpr NodeId kStorage{Role::kStorage, 1};

class ProcessFaultTest : public TestbedTest {
 protected:
  /// Writes and syncs a file in `output_directory`, and returns the error message, if any.
  std::string write_file(const std::filesystem::path& output_directory) {
    std::filesystem::create_directories(output_directory);
    return run_command(kStorage, "dd if=/dev/zero count=1 conv=fdatasync status=none of=" +
                                     (output_directory / "file").string());
  }
  std::string write_data_file() { return write_file(config.nodes.at(kStorage).data_directory); }

  std::string run_python(NodeId node, const std::string& program) {
    return run_command(node, fmt::format("/usr/bin/python3 -c \"{}\"", program));
  }
};

TEST_F(ProcessFaultTest, fail_writes_only_in_data_directory) {
  create_testbed(R"(fault = [{action = 'full_disk', at = '0s', target = 'storage:1'},
                             {action = 'io_error', at = '0s', target = 'storage:1'}])");
  EXPECT_EQ(write_data_file(), "");
  begin_fault(0);
  EXPECT_THAT(write_data_file(), HasSubstr("No space left on device"));
  EXPECT_EQ(write_file(directory / "storage-10"), "");
  begin_fault(1);
  EXPECT_THAT(write_data_file(), HasSubstr("Input/output error"));
  testbed->end_run();
  EXPECT_EQ(write_data_file(), "");
  EXPECT_TRUE(testbed->get_process_environment({Role::kStorage, 0}).variables.empty());
}

TEST_F(ProcessFaultTest, survive_concurrent_first_calls_of_interposed_function) {
  create_testbed("fault = [{action = 'full_disk', at = '0s', target = 'storage:1'}]");
  std::filesystem::create_directories(directory);
  EXPECT_EQ(run_command(kStorage, fmt::format("{} {}", TALVIK_CONCURRENT_FIRST_CALLS,
                                              (directory / "fifo").string())),
            "returned");
}

TEST_F(ProcessFaultTest, delay_sync) {
  create_testbed(
      "fault = [{action = 'slow_sync', at = '0s', target = 'storage', delay = '200ms'}]");
  begin_fault(0);
  const Time start_time = get_monotonic_time();
  EXPECT_EQ(write_data_file(), "");
  EXPECT_GE(get_monotonic_time() - start_time, 200ms);
}

TEST_F(ProcessFaultTest, step_wall_clock) {
  create_testbed("fault = [{action = 'clock_step', at = '0s', target = 'trigger', step = '-1h'}]");
  const auto get_offset_s = [&] {
    return std::stod(run_command(kTriggerId, "date +%s")) - static_cast<double>(time(nullptr));
  };
  EXPECT_NEAR(get_offset_s(), 0, 60);
  begin_fault(0);
  EXPECT_NEAR(get_offset_s(), -3600, 60);
}

TEST_F(ProcessFaultTest, stretch_cpu_time_by_speed_factor) {
  create_testbed("node = [{target = 'filter:1', speed = 0.25}]");
  const std::string elapsed_s = run_python(get_filter(1), R"(
import time
start, end = time.monotonic(), time.thread_time() + 0.2
while time.thread_time() < end: sum(range(10000))
print(time.monotonic() - start))");
  EXPECT_GT(std::stod(elapsed_s), 0.6);
}

TEST_F(ProcessFaultTest, refuse_disk_fault_of_etcd) {
  EXPECT_THAT(
      [&] { create_testbed("fault = [{action = 'io_error', at = '0s', target = 'etcd:0'}]"); },
      testing::ThrowsMessage<InputError>(HasSubstr("etcd")));
}

TEST_F(ProcessFaultTest, delay_responses_of_relayed_readout) {
  create_testbed(
      "fault = [{action = 'delay_responses', at = '0s', target = 'readout:1', delay = '1h'}]");
  const Endpoint& endpoint = config.nodes.at(get_readout(1)).endpoint;
  const int node_port = std::stoi(run_python(
      get_readout(1), fmt::format("import socket; s = socket.socket(); s.bind(('127.0.0.1', {}));"
                                  "print(s.getsockname()[1])",
                                  endpoint.port)));
  ASSERT_NE(node_port, endpoint.port);
  const FileDescriptor listener = open_socket(get_readout(1), SOCK_STREAM, node_port);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const FileDescriptor client = open_socket(get_filter(0), SOCK_STREAM);
  connect_socket(client, make_socket_address(endpoint.host, endpoint.port));
  FileDescriptor server(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  measure_transfer(server, client, 20'000'000);

  const Testbed::FaultHandle handle = begin_fault(0);
  ASSERT_EQ(send(server.get(), "x", 1, 0), 1);
  measure_transfer(client, server, 1'000'000);
  server = FileDescriptor();
  char byte = 0;
  EXPECT_EQ(recv(client.get(), &byte, 1, MSG_DONTWAIT), -1);
  testbed->end_fault(handle);
  EXPECT_EQ(recv(client.get(), &byte, 1, 0), 1);
  EXPECT_EQ(recv(client.get(), &byte, 1, 0), 0);
}

}  // namespace
}  // namespace talvik
