// The messages that one role's state machine receives from authenticated peers.
#include <spdlog/spdlog.h>

#include "fuzz/fuzz_input.h"

namespace talvik::fuzz {
namespace {

using namespace simulation;

constexpr Duration kMaxTime = 2s;

/// A node whose peers and observers ignore everything.
class IsolatedNode final : private Transport, private WorkloadObserver {
 public:
  explicit IsolatedNode(NodeId id) : id_(id) {
    log_.on_request = log_.on_commit = [](const LogWrite&) {};
    log_.choose_fault = [](uint16_t, const LogWrite*) { return LogModel::Fault::kNone; };
    host_.transport = this;
    const auto create_pool = [this] {
      return create_selection(workload_, get_config().filter.memory, 2, simulator_, host_.process,
                              *this);
    };
    host_.start_node(
        {.simulator = simulator_,
         .config = get_config(),
         .log = log_,
         .create_source = [this] { return create_source(workload_, id_.index, *this); },
         .create_selection = create_pool,
         .create_disk_queue = [this] { return host_.disk.create_queue(); }});
    for (const auto& [peer, node] : get_config().nodes) {
      if (is_peer(peer))
        host_.process.get_node().handle_connect(peer, host_.process.get_local_time());
    }
  }

  void run_steps(Decoder& decoder) {
    for (Step step; decoder.read(step) && simulator_.get_time() < kMaxTime;) {
      simulator_.run_for(step.delay_ms * 1ms);
      if (!is_peer(step.peer)) continue;
      host_.process.post(0ns, [this, step](Time now) { deliver_message(step, now); });
    }
    simulator_.run_for(100ms);
    if (simulator_.has_failed()) fmt::print(stderr, "{}\n", simulator_.get_failure());
    check_invariant(!simulator_.has_failed());
  }

 private:
  bool is_peer(NodeId peer) const {
    const bool is_in_pool = id_.role == Role::kFilter && peer.role == Role::kFilter && peer != id_;
    return get_config().nodes.contains(peer) &&
           (should_dial(id_, peer) || should_dial(peer, id_) || is_in_pool);
  }

  void deliver_message(const Step& step, Time now) {
    Node& node = host_.process.get_node();
    Frame frame{step.peer, step.type, step.body, step.payload.size()};
    if (step.datagram_margins && (id_.role == Role::kFilter || id_.role == Role::kReadout)) {
      const auto [before, after] = *step.datagram_margins;
      frame.datagram = {before, static_cast<uint32_t>(before + frame.payload_size + after)};
    }
    const PayloadTarget target = frame.payload_size > 0 ? node.get_payload_target(frame, now)
                                                        : PayloadTarget{PayloadTarget::kDiscard};
    if (target.action == PayloadTarget::kReceive) std::ranges::copy(step.payload, target.buffer);
    if (target.action >= PayloadTarget::kDefer || step.type == MessageType{} ||
        !node.handle_message(frame, now)) {
      node.handle_disconnect(step.peer, now);
      node.handle_connect(step.peer, now);
    }
    if (host_.control == nullptr) return;
    const ClusterStatus status = host_.control->get_cluster_status(now);
    if (status.ready && status.run == 0) {
      host_.control->submit_command(
          {.request_id = 1}, [](const CommandResult&) {}, now);
    }
  }

  void send_frame(NodeId, MessageType, ByteView, std::span<const ByteView> payload) override {
    for (const ByteView part : payload) compute_crc32c(part);
  }
  bool check_datagram_path(NodeId, Time) override { return true; }
  void disconnect(NodeId) override {}
  void resume_receive(NodeId) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }
  void observe_trigger(SourceId, const talvik_trigger&) override {}
  void observe_fragment(SourceId, const talvik_trigger&) override {}
  void check_context(RunNumber, EventNumber, uint16_t, const EventContext&) override {}
  void check_input(RunNumber, EventNumber, std::span<const FragmentHeader* const>) override {}

  NodeId id_;
  Simulator simulator_{0, false};
  Workload workload_ = get_settings().workload;
  LogModel log_{simulator_, 100us};
  Host host_{simulator_, id_, 100us};
};

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  talvik::Decoder decoder({data, size});
  talvik::NodeId id;
  if (decoder.read(id) && id.role < talvik::Role::kEtcd &&
      talvik::fuzz::get_config().nodes.contains(id)) {
    talvik::fuzz::IsolatedNode(id).run_steps(decoder);
  }
  return 0;
}
