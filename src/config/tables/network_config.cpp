#include <fmt/core.h>

#include <algorithm>

#include "config/sections.h"

namespace talvik {
namespace {

constexpr Duration kShapingRetransmissionTimeout = 10ms;
constexpr uint64_t kMaxWindow = 1'000'000'000'000;
constexpr uint64_t kWindowWithoutDatagrams = 500'000;
constexpr int kPeersPerIoThread = 500;
constexpr int kMaxDefaultIoThreads = 3;

}  // namespace

void read_tcp(TableReader& table, Config& config) {
  TcpConfig& tcp = config.tcp;
  // Every kernel has Reno and allows it to every user (journal/incast.md).
  if (config.filter.shaping) {
    tcp.congestion_control = "reno";
    tcp.min_retransmission_timeout = kShapingRetransmissionTimeout;
  }
  tcp.manager_io_threads = std::min(
      (config.cluster.readouts + config.cluster.filters) / kPeersPerIoThread, kMaxDefaultIoThreads);
  table.read_integer("manager_io_threads", tcp.manager_io_threads, 0, 16);
  table.read_text("congestion_control", tcp.congestion_control);
  tcp.requires_retransmission_timeout = table.contains("min_retransmission_timeout");
  table.read_duration("min_retransmission_timeout", tcp.min_retransmission_timeout, 0s, 200ms);
}

void read_pull(TableReader& table, Config& config) {
  PullConfig& pull = config.pull;
  table.read_size("window", pull.window, 1000, kMaxWindow);
  if (!config.filter.shaping) {
    if (pull.window) table.fail("window", "requires filter.shaping = true");
    pull = {kMaxWindow, 0};
  }
  table.read_size("max_datagram_response", pull.max_datagram_response, 0, 1'000'000);
  if (pull.max_datagram_response == 0 && !pull.window) pull.window = kWindowWithoutDatagrams;
}

}  // namespace talvik
