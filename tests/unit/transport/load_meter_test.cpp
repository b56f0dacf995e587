#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "runtime/event_loop.h"
#include "transport/link_meter.h"

namespace talvik {
namespace {

struct MeteredTransport final : Transport {
  void send_frame(NodeId, MessageType, ByteView, std::span<const ByteView>) override {}
  void disconnect(NodeId) override {}
  void resume_receive(NodeId) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }
  void read_load_counters(LoadCounters& result) const override { result = counters; }

  LoadCounters counters;
};

TEST(LoadMeterTest, report_busiest_thread_of_latest_interval) {
  MeteredTransport transport;
  transport.counters.loops = {{5s, 5s, 5s, 1}, {}, {}};
  LoadMeter meter(transport, 1s);
  EXPECT_FALSE(meter.update_load(Time(10s)));
  transport.counters = {{{5200ms, 5200ms, 5010ms, 11}, {900ms, 450ms, 30ms, 10}, {}}, 100ms, 700ms};
  EXPECT_FALSE(meter.update_load(Time(10900ms)));
  EXPECT_EQ(meter.get_utilization(), 0);
  EXPECT_TRUE(meter.update_load(Time(11s)));
  EXPECT_EQ(encode(meter.get_load()), encode(NodeLoad{90, 45, 70, 4ms}));
  EXPECT_TRUE(meter.update_load(Time(12s)));
  EXPECT_EQ(encode(meter.get_load()), encode(NodeLoad{}));
}

TEST(LoadMeterTest, count_blocked_task_as_busy_and_its_successor_as_delayed) {
  EventLoop loop;
  loop.post([&](Time) {
    loop.post([&](Time) { loop.post([&](Time) { loop.post([&](Time) { loop.stop(); }); }); });
    std::this_thread::sleep_for(50ms);
  });
  loop.run();
  EXPECT_GE(loop.get_times().busy_time, 50ms);
  EXPECT_GE(loop.get_times().queue_delay, 50ms);
  EXPECT_GT(loop.get_times().cpu_time, 0ns);
}

TEST(LinkMeterTest, measure_only_interfaces_with_hardware_and_a_known_speed) {
  const std::filesystem::path directory = testing::TempDir() + "link-" + std::to_string(getpid());
  std::filesystem::create_directories(directory / "statistics");
  std::ofstream(directory / "speed") << "1000\n";
  std::ofstream(directory / "carrier_changes") << "1\n";
  std::ofstream(directory / "statistics/tx_bytes") << "250000000\n";
  std::ofstream(directory / "statistics/rx_bytes") << "125000000\n";
  const auto read_times = [](auto&& meter) {
    LoadCounters counters;
    meter.read_link_times(counters);
    return std::pair(to_seconds(counters.link_send_time), to_seconds(counters.link_receive_time));
  };
  EXPECT_EQ(read_times(LinkMeter(directory)), std::pair(0.0, 0.0));
  std::filesystem::create_directories(directory / "lower_eth0/device");
  LinkMeter meter(directory);
  EXPECT_EQ(read_times(meter), std::pair(2.0, 1.0));
  std::ofstream(directory / "statistics/rx_bytes") << "500000000\n";
  EXPECT_EQ(read_times(meter), std::pair(2.0, 4.0));
  std::ofstream(directory / "speed") << "-1\n";
  EXPECT_EQ(read_times(LinkMeter(directory)), std::pair(0.0, 0.0));

  // The link comes up after the node has started, and at another speed than before.
  LinkMeter early_meter(directory);
  read_times(early_meter);
  std::ofstream(directory / "speed") << "100\n";
  std::ofstream(directory / "carrier_changes") << "2\n";
  std::ofstream(directory / "statistics/tx_bytes") << "375000000\n";
  std::ofstream(directory / "statistics/rx_bytes") << "0\n";
  EXPECT_EQ(read_times(early_meter), std::pair(30.0, 0.0));
  EXPECT_EQ(read_times(meter), std::pair(12.0, 4.0));
  std::filesystem::remove_all(directory);
  EXPECT_EQ(find_interface_directory({htonl(INADDR_LOOPBACK)}), "/sys/class/net/lo");
}

}  // namespace
}  // namespace talvik
