#include <gtest/gtest.h>

#include "relay_model.h"

namespace talvik {
namespace {

constexpr NodeId kFilter{Role::kFilter, 3};

class RelayTest : public testing::TestWithParam<int>, public RelayModel {
 protected:
  RelayTest() : RelayModel(GetParam()) { run_for(200ms); }

  Duration draw_duration(Duration limit) {
    return limit * static_cast<int>(random.draw_below(100)) / 100;
  }
  NodeId draw_endpoint() {
    return list_endpoints().at(random.draw_below(kManagerCount + kFilterCount));
  }
  int count_direct_packets() {
    return packet_counts[{Role::kFilter, Role::kManager}] +
           packet_counts[{Role::kManager, Role::kFilter}];
  }
  void release_links() {
    for (auto& [ends, link] : links) link.is_held = false;
  }
  void check_return_to_aggregator() {
    run_for(1200ms);
    packet_counts.clear();
    run_for(200ms);
    check_delivery();
    EXPECT_EQ(count_direct_packets(), 0);
  }
};

TEST_P(RelayTest, MergeMessagesAndDivideTheirCost) {
  run_for(2s);
  packet_counts.clear();
  run_for(1s);
  EXPECT_LE((packet_counts[{Role::kManager, Role::kAggregator}]), 1s / kMergeInterval);
  EXPECT_LE((packet_counts[{Role::kAggregator, Role::kManager}]), 1s / kMergeInterval);
  // A batch has 8 messages on average.
  EXPECT_LT(get_transport(active_manager).get_message_cost(), kOperationCost / 6);
  EXPECT_GT(get_transport(active_manager).get_message_cost(), kOperationCost / 9);
  check_delivery();
  EXPECT_EQ(count_direct_packets(), 0);
}

TEST_P(RelayTest, BypassDeadAggregator) {
  for (const NodeId id : list_endpoints()) disconnect(kAggregator, id, random.draw_below(2) == 0);
  run_for(draw_duration(300ms));
  start_aggregator();
  check_return_to_aggregator();
}

// The seeds cover each combination of the four directions; all four are a pause.
TEST_P(RelayTest, BypassPausedOrOneSidedAggregator) {
  for (const NodeId id : list_endpoints()) {
    const int bits = GetParam() >> (id.role == Role::kFilter ? 0 : 2);
    links.at({id, kAggregator}).is_held = (bits & 1) != 0;
    links.at({kAggregator, id}).is_held = (bits & 2) != 0;
  }
  run_for(100ms + draw_duration(2s));
  release_links();
  check_return_to_aggregator();
}

// Direct messages saturate the manager, so its queue lasts until they have ceased.
TEST_P(RelayTest, RelieveSaturatedManager) {
  manager_queue_time = 50ms + draw_duration(200ms);
  max_message_time += manager_queue_time;
  run_for(1600ms);
  packet_counts.clear();
  run_for(300ms);
  EXPECT_EQ(count_direct_packets(), 0);

  const Duration queue_time = std::exchange(manager_queue_time, 0ns);
  check_return_to_aggregator();
  max_message_time -= queue_time;
  links.at({kAggregator, active_manager}).is_held = true;
  run_for(300ms);
  check_delivery();
}

TEST_P(RelayTest, AnswerRepeatedFrameWithoutSecondTimeout) {
  check_delivery();
  links.at({kAggregator, kFilter}).is_held = links.at({kFilter, kAggregator}).is_held = true;
  send_message(active_manager, kFilter);
  check_delivery();
  packet_counts.clear();
  send_message(kFilter, active_manager);
  EXPECT_EQ(count_direct_packets(), 1);
}

TEST_P(RelayTest, DropFramesOfClosedConnection) {
  check_delivery();
  // Both connections send one direct message, so the held frame has the expected sequence number.
  for (const bool is_first : {true, false}) {
    connect(kFilter, active_manager);
    send_message(kFilter, active_manager);
    run_for(20ms, false);
    links.at({kAggregator, active_manager}).is_held = is_first;
    if (is_first) send_message(kFilter, active_manager);
    run_for(10ms, false);
  }
  check_return_to_aggregator();
}

TEST_P(RelayTest, KeepOrderUnderRandomFaults) {
  for (int step = 0; step < 150; ++step) {
    const NodeId id = random.draw_below(3) == 0 ? active_manager : draw_endpoint();
    const uint64_t action = random.draw_below(12);
    if (action == 0) links.at({id, kAggregator}).is_held = true;
    if (action == 1) links.at({kAggregator, id}).is_held = true;
    if (action == 2) connect(id, kAggregator);
    if (action == 3 && id.role == Role::kFilter) connect(id, active_manager);
    if (action == 4 && id.role == Role::kManager) active_manager = id;
    if (action == 5) send_message(kFilter, active_manager, kMaxRelayedBodySize);
    if (action >= 8) release_links();
    run_for(draw_duration(60ms));
  }
  release_links();
  check_return_to_aggregator();
}

TEST_P(RelayTest, CloseOnlyConnectionOfMalformedMessage) {
  run_for(2s);
  get_transport(kFilter).send_frame(active_manager, MessageType::kAssignment, {}, {});
  check_delivery();
  EXPECT_EQ(get_transport(active_manager).get_malformed_frame_count(), 1);
  EXPECT_FALSE(links.contains({kFilter, active_manager}));
  EXPECT_TRUE(links.contains({kAggregator, active_manager}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RelayTest, testing::Range(0, 32));

}  // namespace
}  // namespace talvik
