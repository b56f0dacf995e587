#include <gtest/gtest.h>

#include "config/load.h"
#include "roles/manager/scheduler.h"
#include "wire/filter_messages.h"

namespace talvik {
namespace {

struct AssignmentRecorder final : Transport {
  void send_frame(NodeId /*peer*/, MessageType type, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    if (type == Assignment::kType) blocks.push_back(decode<Assignment>(body).value().events);
  }
  void disconnect(NodeId /*peer*/) override {}
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }
  LossCounts count_lost_packets(NodeId /*peer*/) override { return {}; }

  std::vector<EventRange> blocks;
};

class SchedulerGapTest : public testing::Test {
 protected:
  SchedulerGapTest() {
    for (uint16_t filter = 0; filter < config.cluster.filters; ++filter) {
      scheduler.handle_status(filter, {.run = 1, .block_credits = 2, .byte_credits = 1 << 30}, now);
    }
  }

  static LedgerState create_ledger() {
    LedgerState state;
    state.apply_entry({.records = {RunStart{.run = 1, .source_count = 4}}}, {1});
    return state;
  }

  void assign_blocks(EventNumber available_below, EventNumber gap_end) {
    for (int step = 0; step < 50; ++step, now += 1ms) {
      scheduler.assign_blocks(
          {.available_below = available_below, .mean_event_bytes = 1'000'000, .gap_end = gap_end},
          false, now);
    }
  }

  const Config config = parse_config(
      "cluster = {readouts = 4, filters = 32, storage_nodes = 2}\nmanager.block_events = 50");
  const LedgerState ledger = create_ledger();
  Time now{1h};
  const SourceMonitor sources{config, ledger, now};
  AssignmentRecorder transport;
  Scheduler scheduler{config, transport, ledger, sources, 1};
};

TEST_F(SchedulerGapTest, pace_the_blocks_of_a_gap_and_assign_later_events_meanwhile) {
  assign_blocks(1050, 1000);
  const std::vector<EventRange> expected = {{0, 8}, {8, 8}, {16, 8}, {1000, 50}};
  EXPECT_EQ(transport.blocks, expected);
}

TEST_F(SchedulerGapTest, pace_a_block_that_was_assigned_before_the_gap_was_known) {
  assign_blocks(100, 0);
  assign_blocks(100, 50);
  scheduler.handle_return(scheduler.find_oldest_holder().value(),
                          {1, {0, 50}, BlockReturn::kOversized});
  assign_blocks(150, 50);
  const std::vector<EventRange> expected = {{0, 50}, {50, 50}, {0, 8}, {8, 8}, {16, 8}, {100, 50}};
  EXPECT_EQ(transport.blocks, expected);
}

}  // namespace
}  // namespace talvik
