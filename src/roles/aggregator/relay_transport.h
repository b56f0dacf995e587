#pragma once

#include <deque>
#include <queue>
#include <set>

#include "base/moving_average.h"
#include "base/random.h"
#include "roles/aggregator/batch_queue.h"
#include "roles/aggregator/forwarding_transport.h"

namespace talvik {

struct RelaySettings {
  uint16_t aggregator_count = 0;
  Duration hedge_timeout{};
  uint16_t filter_count = 0;
  std::optional<uint16_t> own_aggregator;  ///< Set for a filter, and empty for a manager.
};

/// The layer between a manager or filter and its transport that routes the messages between the two
/// roles through an aggregator, with the guarantees of Transport. Only the direct connection
/// defines connect and disconnect, and the role never sees an aggregator.
///
/// A sender starts on the direct connection and probes both paths. It changes to the aggregator if
/// that path is not much slower. It keeps each relayed frame until the other end acknowledges it.
/// After half of `hedge_timeout` without that, it repeats these frames on the direct connection and
/// stays there. If both paths were slow, the manager is saturated, and that timeout is longer until
/// all filters have had time to change.
class RelayTransport final : public ForwardingTransport, public Node {
 public:
  /// `seed` must differ between the processes of one filter.
  RelayTransport(const RelaySettings& settings, uint64_t seed, Transport& network);

  /// Sets the role that receives the calls of Node. Call it before any of them.
  void attach(Node& node) { node_ = &node; }

  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> payload) override;
  void send_frame_by_reference(NodeId peer, MessageType type, ByteView body,
                               std::span<const ByteView> payload) override;
  void disconnect(NodeId peer) override;
  uint64_t get_malformed_frame_count() const override;
  Duration get_message_cost() const override;
  std::vector<uint16_t> list_disconnected_aggregators() const override {
    return {disconnected_aggregators_.begin(), disconnected_aggregators_.end()};
  }

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  void handle_membership(const Membership& members, Time now) override {
    node_->handle_membership(members, now);
  }
  PayloadTarget get_payload_target(const Frame& frame, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

 private:
  /// The state of one direct connection.
  struct Channel {
    NodeId peer;
    uint64_t session = 0;  // 0 until the filter's RelayOffer.
    uint16_t aggregator = 0;
    bool is_relayed = false;  // The path of the frames that this end sends.
    uint64_t sent_count = 0;
    uint64_t received_count = 0;
    std::deque<RelayFrame> unacknowledged;
    Time acknowledgement_time = kNever;
    uint64_t probe_count = 0;
    Time probe_time = Time{} - 1h;
    Time echo_deadline;
    Duration extra_timeout{};
    Time keepalive_time;
  };
  struct Timer {
    Time time;
    NodeId peer;
    uint64_t session = 0;
    uint64_t sent_count = 0;

    bool operator>(const Timer& other) const { return time > other.time; }
  };
  using TimerQueue = std::priority_queue<Timer, std::vector<Timer>, std::greater<>>;

  Channel* find_channel(NodeId peer);
  void close_channel(NodeId peer);
  bool handle_offer(Channel& channel, const RelayOffer& offer) const;
  void handle_relayed_batch(const RelayBatch& batch, Time now);
  bool handle_direct_batch(NodeId peer, const RelayBatch& batch, Time now);
  bool handle_frame(Channel& channel, const RelayFrame& frame, Time now);
  void relay_frame(Channel& channel, RelayFrame frame);
  void use_direct_path(Channel& channel, std::string_view cause);
  void handle_sent_frames(Channel& channel, Time now);
  void send_probes(Channel& channel, Time now);
  Time expire_timers(TimerQueue& timers, Time now, const auto& is_needed, const auto& handler);
  void count_batch(const RelayBatch& batch);
  void count_direct_frame(NodeId peer);

  RelaySettings settings_;
  Role peer_role_;
  Duration repeat_timeout_;
  Random random_;
  Node* node_ = nullptr;
  std::deque<std::optional<Channel>> channels_;  // By the index of the peer.
  std::vector<BatchQueue> queues_;               // By the index of the aggregator.
  std::vector<NodeId> recent_receivers_;         // Of the frames since the last `advance`.
  std::set<uint16_t> disconnected_aggregators_;
  TimerQueue repeat_timers_;
  TimerQueue acknowledgement_timers_;
  // The reads or writes that one read or write would be without aggregators.
  MovingAverage merge_factor_;
  std::optional<NodeId> last_direct_peer_;
  uint64_t malformed_frame_count_ = 0;
  uint64_t fallback_count_ = 0;
};

}  // namespace talvik
