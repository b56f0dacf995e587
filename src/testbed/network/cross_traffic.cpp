#include "testbed/network/cross_traffic.h"

#include "testbed/network/network_namespace.h"
#include "testbed/network/socket_address.h"

namespace talvik {
namespace {

constexpr uint16_t kDiscardPort = 9;
constexpr uint32_t kIpAndUdpHeaderSize = 28;
/// A sender that is later than this skips frames, which would otherwise form a burst.
constexpr Duration kMaxLateness = 1ms;

}  // namespace

CrossTrafficSender::CrossTrafficSender(const Config& config)
    : payload_(config.scenario.network.mtu - kIpAndUdpHeaderSize) {
  NetworkNamespace::get_launcher_namespace().run_inside([this] {
    socket_ = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    check_system_call(static_cast<bool>(socket_), "create the socket for cross traffic");
  });
  const Time now = get_monotonic_time();
  for (const CrossTraffic& traffic : config.scenario.network.cross_traffic) {
    if (traffic.rate == 0) continue;
    const Time start_time = now + traffic.at;
    for (const NodeId node : select_nodes(config, traffic.target)) {
      flows_.push_back({make_socket_address(config.nodes.at(node).endpoint.host, kDiscardPort),
                        std::max(from_seconds(config.scenario.network.mtu * 8 / traffic.rate), 1ns),
                        start_time, traffic.length ? start_time + *traffic.length : kNever});
    }
  }
  thread_.start([this](Time poll_time) {
    Time deadline = kNever;
    for (Flow& flow : flows_) deadline = std::min(deadline, send_due_frames(flow, poll_time));
    return deadline;
  });
}

Time CrossTrafficSender::send_due_frames(Flow& flow, Time now) {
  if (now >= flow.end_time) return kNever;
  flow.next_time = std::max(flow.next_time, now - kMaxLateness);
  for (; flow.next_time <= now; flow.next_time += flow.interval) {
    sendto(socket_.get(), payload_.data(), payload_.size(), 0,
           view_generic_address(flow.destination), sizeof flow.destination);
  }
  return flow.next_time;
}

}  // namespace talvik
