// The messages that an aggregator receives, or the RelayTransport of a manager or filter.
#include <spdlog/spdlog.h>

#include "fuzz/fuzz_input.h"
#include "roles/aggregator/aggregator.h"
#include "roles/aggregator/relay_transport.h"
#include "support/recording_transport.h"

namespace talvik::fuzz {
namespace {

constexpr uint16_t kNodeCount = 2;  // Of each role.

/// Returns each message to its sender.
class EchoNode final : public Node {
 public:
  explicit EchoNode(Transport& transport) : transport_(transport) {}
  void handle_connect(NodeId, Time) override {}
  void handle_disconnect(NodeId, Time) override {}
  bool handle_message(const Frame& frame, Time) override {
    transport_.send_frame(frame.peer, frame.type, frame.body, {});
    return true;
  }
  Time advance(Time) override { return kNever; }

 private:
  Transport& transport_;
};

void run_steps(Node& node, Role own_role, Decoder& decoder) {
  Time now = Time{} + 1s;
  std::set<NodeId> peers;
  for (const Role role : {Role::kManager, Role::kFilter, Role::kAggregator}) {
    for (uint16_t index = 0; role != own_role && index < kNodeCount; ++index)
      node.handle_connect(*peers.insert({role, index}).first, now);
  }
  for (Step step; decoder.read(step);) {
    node.advance(now += step.delay_ms * 1ms);
    if (!peers.contains(step.peer)) continue;
    if (step.type == MessageType{} ||
        !node.handle_message({step.peer, step.type, step.body}, now)) {
      node.handle_disconnect(step.peer, now);
      node.handle_connect(step.peer, now);
    }
    node.advance(now);
  }
}

void run_node(Role role, Decoder& decoder) {
  RecordingTransport network;
  if (role == Role::kAggregator) {
    Aggregator aggregator(kNodeCount, network);
    return run_steps(aggregator, role, decoder);
  }
  if (role != Role::kManager && role != Role::kFilter) return;
  RelaySettings settings{kNodeCount, 90ms, kNodeCount};
  if (role == Role::kFilter) settings.own_aggregator = 0;
  RelayTransport relay(settings, 1, network);
  EchoNode node(relay);
  relay.attach(node);
  run_steps(relay, role, decoder);
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  talvik::Decoder decoder({data, size});
  if (talvik::NodeId id; decoder.read(id)) talvik::fuzz::run_node(id.role, decoder);
  return 0;
}
