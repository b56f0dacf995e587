#include "relay_model.h"

#include <gtest/gtest.h>

#include <set>

#include "base/log.h"

namespace talvik {
namespace {

constexpr Duration kStep = 250us;

struct NumberedMessage {
  static constexpr MessageType kType = MessageType::kAssignment;
  uint64_t connection = 0;
  uint64_t number = 0;
  Duration send_time{};
  Bytes padding;
  TALVIK_FIELDS(connection, number, send_time, padding)
};

}  // namespace

/// Both the network below the code under test, and the role above a RelayTransport.
class RelayModel::Process final : public Transport, public Node {
 public:
  Process(RelayModel& model, NodeId id) : model_(model), id_(id) {
    if (id == kAggregator) {
      node = std::make_unique<Aggregator>(kManagerCount, *this);
      return;
    }
    RelaySettings settings{1, kHedgeTimeout, kFilterCount};
    if (id.role == Role::kFilter) settings.own_aggregator = 0;
    auto transport = std::make_unique<RelayTransport>(settings, model.random.draw_bits(), *this);
    relay = transport.get();
    relay->attach(*this);
    node = std::move(transport);
  }

  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    const auto link = model_.links.find({id_, peer});
    if (link == model_.links.end() || type == MessageType::kKeepalive) return;
    ++model_.packet_counts[{id_.role, peer.role}];
    const Duration delay = kStep * static_cast<int>(model_.random.draw_below(8)) +
                           (peer.role == Role::kManager ? model_.manager_queue_time : 0ns);
    link->second.packets.push_back({model_.now_ + delay, type, {body.begin(), body.end()}});
  }
  void disconnect(NodeId peer) override { closed_peers.push_back(peer); }
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }
  Duration get_message_cost() const override { return kOperationCost; }

  void handle_connect(NodeId peer, Time /*now*/) override { EXPECT_NE(peer, kAggregator); }
  void handle_disconnect(NodeId peer, Time /*now*/) override {
    EXPECT_TRUE(peer != kAggregator && !model_.links.contains({peer, id_}))
        << "false disconnect: " << format_node_id(peer);
  }
  bool handle_message(const Frame& frame, Time now) override {
    return dispatch_message<NumberedMessage>(frame, [&](const NumberedMessage& message) {
      if (testing::Test::HasFailure()) return;
      Link& link = model_.links.at({frame.peer, id_});
      ASSERT_EQ(message.connection, link.connection) << "stale message: of a closed connection";
      ASSERT_EQ(message.number, link.delivered_count++) << "wrong order: a duplicate or a gap";
      ASSERT_LT(now - Time(message.send_time), model_.max_message_time)
          << "late message: its filter could be hedged";
    });
  }
  Time advance(Time /*now*/) override { return kNever; }

  void notify_disconnect(NodeId peer) {
    if (peers.erase(peer) > 0) node->handle_disconnect(peer, model_.now_);
    deadline = {};
  }

  std::unique_ptr<Node> node;
  RelayTransport* relay = nullptr;
  std::set<NodeId> peers;
  std::vector<NodeId> closed_peers;
  Time deadline;

 private:
  RelayModel& model_;
  NodeId id_;
};

RelayModel::RelayModel(uint64_t seed) : random(seed) {
  spdlog::set_level(spdlog::level::off);
  for (const NodeId id : list_endpoints()) {
    processes_[id] = std::make_unique<Process>(*this, id);
    for (uint16_t index = 0; id.role == Role::kFilter && index < kManagerCount; ++index) {
      connect(id, {Role::kManager, index});
    }
  }
  start_aggregator();
}

RelayModel::~RelayModel() = default;

void RelayModel::connect(NodeId first, NodeId second) {
  disconnect(first, second);
  links[{first, second}].connection = links[{second, first}].connection = ++connection_count_;
  for (const auto& [id, peer] : {std::pair(first, second), std::pair(second, first)}) {
    processes_.at(id)->peers.insert(peer);
    processes_.at(id)->node->handle_connect(peer, now_);
  }
}

void RelayModel::disconnect(NodeId first, NodeId second, bool notifies_second) {
  links.erase({first, second});
  links.erase({second, first});
  processes_.at(first)->notify_disconnect(second);
  if (notifies_second) processes_.at(second)->notify_disconnect(first);
}

void RelayModel::start_aggregator() {
  processes_[kAggregator] = std::make_unique<Process>(*this, kAggregator);
  for (const NodeId id : list_endpoints()) connect(id, kAggregator);
}

void RelayModel::send_message(NodeId sender, NodeId receiver, size_t padding_size) {
  Link& link = links.at({sender, receiver});
  get_transport(sender).send(
      receiver, NumberedMessage{link.connection, link.sent_count++, now_.time_since_epoch(),
                                Bytes(padding_size)});
}

void RelayModel::run_for(Duration duration, bool has_load) {
  for (const Time end = now_ + duration; now_ < end; now_ += kStep) {
    if (has_load) {
      const NodeId filter{Role::kFilter, static_cast<uint16_t>(random.draw_below(kFilterCount))};
      random.draw_below(2) == 0 ? send_message(filter, active_manager)
                                : send_message(active_manager, filter);
    }
    for (auto& [ends, link] : links) {
      while (!link.is_held && !link.packets.empty() && link.packets.front().arrival_time <= now_) {
        const Packet& packet = link.packets.front();
        Process& receiver = *processes_.at(ends.second);
        ASSERT_TRUE(receiver.node->handle_message({ends.first, packet.type, packet.body}, now_));
        receiver.deadline = {};
        link.packets.pop_front();
      }
    }
    for (auto& [id, process] : processes_) {
      for (const NodeId peer : std::exchange(process->closed_peers, {})) disconnect(id, peer);
      if (now_ >= process->deadline) process->deadline = process->node->advance(now_);
    }
  }
}

void RelayModel::check_delivery() {
  run_for(kHedgeTimeout, false);
  for (const auto& [ends, link] : links) {
    ASSERT_EQ(link.delivered_count, link.sent_count)
        << "lost message: from " << format_node_id(ends.first);
  }
}

Transport& RelayModel::get_transport(NodeId node) {
  processes_.at(node)->deadline = {};
  return *processes_.at(node)->relay;
}

std::vector<NodeId> RelayModel::list_endpoints() {
  std::vector<NodeId> nodes;
  for (NodeId id{Role::kManager}; id.index < kManagerCount; ++id.index) nodes.push_back(id);
  for (NodeId id{Role::kFilter}; id.index < kFilterCount; ++id.index) nodes.push_back(id);
  return nodes;
}

}  // namespace talvik
