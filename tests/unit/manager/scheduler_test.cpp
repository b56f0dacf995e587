#include "roles/manager/scheduling/scheduler.h"

#include <gmock/gmock.h>

#include <numeric>

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kEventBytes = 1'000'000;
constexpr uint32_t kSlotCount = 8;

class RecordingTransport final : public Transport {
 public:
  struct Sent : Assignment {
    uint16_t filter = 0;
  };

  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    if (type == Assignment::kType) assignments.push_back({*decode<Assignment>(body), peer.index});
    if (type == Cancellation::kType) cancelled.push_back(decode<Cancellation>(body)->attempt);
  }
  void disconnect(NodeId /*peer*/) override {}
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  std::vector<Sent> assignments;
  std::vector<AttemptId> cancelled;
};
using Sent = RecordingTransport::Sent;

SelectionTimes create_times(uint32_t count, Duration time) {
  const auto seconds = static_cast<float>(to_seconds(time));
  return {count, 0ns, count * time, count * seconds, count * seconds * seconds, count * time};
}

class SchedulerTest : public testing::Test {
 protected:
  SchedulerTest() {
    commit_records({RunStart{.run = 1, .source_count = 4}, StorageChange{0}, StorageChange{1}});
    clock.handle_records({.span = TriggerSpan{.events = {0, UINT32_MAX}}}, 0, now);
  }

  void connect_filter(uint16_t filter, FilterStatus status = {}) {
    status.slot_count = kSlotCount;
    if (status.byte_credits == 0) status.byte_credits = 1000 * kEventBytes;
    scheduler.handle_status(filter, status, now);
    scheduler.get_filters().handle_report_end(filter, now, now);
  }

  std::vector<Sent> assign_below(EventNumber end_event) {
    scheduler.check_attempts([&](NodeId) { return is_peer_responsive; }, receive_delay, now);
    scheduler.assign_blocks(end_event, kEventBytes, now);
    return std::exchange(transport.assignments, {});
  }

  void reject_events(const Sent& block, const std::vector<EventNumber>& events) {
    AttemptProgress progress{block.attempt, block.events, BuildTimes{1ms, 1ms}};
    for (const EventNumber event : events) {
      progress.rejected.push_back({static_cast<uint16_t>(event - block.events.first), 100});
    }
    report_progress(block, std::move(progress), create_times(1, 80ms));
  }

  void report_progress(const Sent& block, AttemptProgress progress,
                       std::optional<SelectionTimes> times = std::nullopt) {
    const ProgressReport report{
        .run = 1, .menu_id = block.menu_id, .times = times, .attempts = {std::move(progress)}};
    scheduler.handle_message(block.filter, report, now);
  }

  void store_events(const Sent& block, EventRange events) {
    BlockOutcome outcome{.run = 1,
                         .first_event = events.first,
                         .event_count = events.count,
                         .storage_nodes = {0, 1}};
    for (uint32_t index = 0; index < events.count; ++index) outcome.kept.push_back({index});
    scheduler.handle_message(block.filter,
                             OutcomeReport{.outcome = outcome,
                                           .attempt = block.attempt,
                                           .menu_id = block.menu_id,
                                           .fired_paths = std::vector<PathList>(events.count)},
                             now);
  }

  void commit_records(std::vector<LedgerRecord> records) {
    const LedgerEntry entry{.records = std::move(records)};
    ledger.apply_entry(entry, {});
    scheduler.handle_commit(entry, now);
  }

  void commit_outcomes(EventNumber durable_end = UINT64_MAX) {
    std::vector<LedgerRecord> records;
    scheduler.collect_outcomes(records, durable_end, now);
    commit_records(std::move(records));
  }

  static std::vector<EventRange> list_ranges(const std::vector<Sent>& blocks) {
    std::vector<EventRange> ranges(blocks.size());
    std::ranges::transform(blocks, ranges.begin(), &Sent::events);
    return ranges;
  }

  ManagerConfig config{.block_events = 4};
  RecordingTransport transport;
  LedgerState ledger;
  RunClock clock;
  Time now{1h};
  bool is_peer_responsive = true;
  Duration receive_delay{};
  Scheduler scheduler{config, 2, transport, ledger, clock, 1};
};

TEST_F(SchedulerTest, assign_by_build_credits_and_then_by_slots) {
  connect_filter(0);
  std::vector<Sent> blocks = assign_below(100);
  ASSERT_EQ(blocks.size(), kMinBuildCredits);
  for (const Sent& block : blocks) reject_events(block, {});
  const std::vector<Sent> ahead = assign_below(100);
  ASSERT_EQ(ahead.size(), 1);
  reject_events(ahead[0], {});
  reject_events(blocks[0], {0, 2, 3});
  EXPECT_THAT(assign_below(100), IsEmpty());
  reject_events(blocks[1], {5});
  EXPECT_EQ(assign_below(100).size(), 1);
}

TEST_F(SchedulerTest, ignore_rejection_of_event_that_another_attempt_has_kept) {
  connect_filter(0);
  const Sent first = assign_below(4).at(0);
  connect_filter(1);
  scheduler.handle_disconnect(0);
  const Sent second = assign_below(4).at(0);
  report_progress(first, {.attempt = first.attempt, .events = first.events, .storing = {{2, {7}}}});
  reject_events(second, {0, 1, 2, 3});
  commit_outcomes();
  EXPECT_EQ(ledger.decided_below, 2);
  const Sent third = assign_below(4).at(0);
  EXPECT_EQ(third.events, (EventRange{2, 1}));
  ASSERT_EQ(third.kept_verdicts.size(), 1);
  EXPECT_THAT(third.kept_verdicts[0].fired_paths, ElementsAre(7));
}

TEST_F(SchedulerTest, extend_build_credits_while_blocks_wait_for_a_slow_source) {
  config.block_events = 1;
  connect_filter(0, {.waiting_block_count = 3});
  EXPECT_EQ(assign_below(100).size(), kMinBuildCredits + 3);
}

TEST_F(SchedulerTest, fit_blocks_into_memory_and_halve_an_oversized_one) {
  connect_filter(0, {.byte_credits = 7 * kEventBytes, .waiting_block_count = 9});
  const std::vector<Sent> blocks = assign_below(100);
  ASSERT_THAT(list_ranges(blocks),
              ElementsAre(EventRange{0, 2}, EventRange{2, 2}, EventRange{4, 2}));
  scheduler.handle_message(0, BlockReturn{1, blocks[0].attempt, {0, 2}, BlockReturn::kOversized},
                           now);
  const std::vector<Sent> retries = assign_below(100);
  ASSERT_THAT(list_ranges(retries), ElementsAre(EventRange{0, 1}));
  EXPECT_EQ(retries[0].estimated_bytes, 7 * kEventBytes);
}

TEST_F(SchedulerTest, assign_a_partial_block_after_the_flush_timeout) {
  connect_filter(0);
  EXPECT_THAT(assign_below(3), IsEmpty());
  now += config.flush_timeout;
  EXPECT_THAT(list_ranges(assign_below(3)), ElementsAre(EventRange{0, 3}));
}

TEST_F(SchedulerTest, hedge_only_undecided_events_and_commit_the_first_report_of_each) {
  connect_filter(0);
  const Sent first = assign_below(4).at(0);
  reject_events(first, {1});
  now += 2 * config.hedge_timeout;
  connect_filter(1);
  const std::vector<Sent> hedges = assign_below(4);
  ASSERT_THAT(list_ranges(hedges), ElementsAre(EventRange{0, 1}, EventRange{2, 2}));
  reject_events(hedges[1], {2, 3});
  reject_events(first, {0, 2});
  commit_outcomes();
  EXPECT_EQ(ledger.decided_below, 4);
  EXPECT_EQ(ledger.counts.payload_bytes, 400);
  EXPECT_EQ(ledger.counts.reassigned, 3);
  EXPECT_THAT(assign_below(4), IsEmpty());
  EXPECT_THAT(transport.cancelled, ElementsAre(first.attempt, hedges[0].attempt));
}

TEST_F(SchedulerTest, reassign_the_rest_of_a_batch_that_lost_one_event) {
  connect_filter(0);
  const Sent block = assign_below(4).at(0);
  reject_events({{.events = {0, 4}, .menu_id = block.menu_id}, 1}, {0});
  store_events(block, {0, 4});
  commit_outcomes();
  EXPECT_EQ(ledger.counts.accepted, 0);
  EXPECT_THAT(list_ranges(assign_below(4)), ElementsAre(EventRange{1, 3}));
}

TEST_F(SchedulerTest, never_hedge_a_long_selection_of_a_live_filter) {
  connect_filter(0);
  reject_events(assign_below(4).at(0), {0});
  now += 10s;
  for (const uint16_t filter : {0, 1}) connect_filter(filter);
  EXPECT_THAT(assign_below(4), IsEmpty());
}

TEST_F(SchedulerTest, hedge_a_blocked_build_only_if_the_readout_answers_others) {
  connect_filter(0);
  assign_below(4);
  now += 1s;
  connect_filter(0, {.blocked_on = NodeId{Role::kReadout, 2}});
  connect_filter(1);
  is_peer_responsive = false;
  EXPECT_THAT(assign_below(4), IsEmpty());
  is_peer_responsive = true;
  EXPECT_EQ(assign_below(4).at(0).filter, 1);
}

TEST_F(SchedulerTest, hedge_a_blocked_build_although_earlier_builds_took_seconds) {
  connect_filter(0);
  const Sent slow = assign_below(4).at(0);
  report_progress(slow, {slow.attempt, slow.events, BuildTimes{20s, 20s}});
  reject_events(slow, {0, 1, 2, 3});
  assign_below(8);
  now += 4s;
  connect_filter(0, {.blocked_on = NodeId{Role::kReadout, 2}});
  connect_filter(1);
  EXPECT_THAT(list_ranges(assign_below(8)), ElementsAre(EventRange{4, 4}));
}

TEST_F(SchedulerTest, ignore_an_event_size_that_lacks_most_readouts) {
  connect_filter(0);
  const Sent block = assign_below(4).at(0);
  report_progress(block, {block.attempt, block.events, BuildTimes{1ms, 1ms, 20 * kEventBytes}});
  EXPECT_EQ(assign_below(8).at(0).estimated_bytes, 20 * kEventBytes);
}

TEST_F(SchedulerTest, hedge_a_slow_build_once_a_later_one_overtakes_it) {
  connect_filter(0);
  reject_events(assign_below(4).at(0), {0, 1, 2, 3});
  assign_below(8);
  now += 2 * config.hedge_timeout;
  for (const uint16_t filter : {0, 1}) connect_filter(filter);
  const std::vector<Sent> later = assign_below(12);
  ASSERT_THAT(list_ranges(later), ElementsAre(EventRange{8, 4}));
  reject_events(later[0], {});
  EXPECT_THAT(list_ranges(assign_below(12)), ElementsAre(EventRange{4, 4}));
}

TEST_F(SchedulerTest, hedge_again_to_the_filter_that_returned_the_first_hedge) {
  connect_filter(0);
  reject_events(assign_below(4).at(0), {});
  for (int round = 0; round < 2; ++round) {
    now += 2 * config.hedge_timeout;
    connect_filter(1);
    const std::vector<Sent> hedges = assign_below(4);
    ASSERT_THAT(list_ranges(hedges), ElementsAre(EventRange{0, 4}));
    connect_filter(0);
    assign_below(4);
    scheduler.handle_message(1, BlockReturn{1, hedges[0].attempt, {0, 4}}, now);
  }
}

TEST_F(SchedulerTest, adopt_held_events_and_assign_the_holes) {
  commit_records({BlockOutcome{1, 1, 1}});
  connect_filter(0);
  using enum EventStage;
  scheduler.handle_message(0, HeldBlock{1, 7, {0, 4}, 0, true, {kEnded, kEnded, kStoring, kEnded}},
                           now);
  EXPECT_THAT(list_ranges(assign_below(7)), ElementsAre(EventRange{0, 1}, EventRange{3, 4}));
  scheduler.handle_disconnect(0);
  connect_filter(1, {.waiting_block_count = 2});
  uint32_t event_count = 0;
  for (const Sent& block : assign_below(7)) event_count += block.events.count;
  EXPECT_EQ(event_count, 6);
}

TEST_F(SchedulerTest, refuse_outcomes_that_a_mask_overtakes_and_hold_back_undurable_ones) {
  connect_filter(0);
  const std::vector<Sent> blocks = assign_below(8);
  reject_events(blocks[0], {0, 1, 2, 3});
  reject_events(blocks[1], {4, 5, 6, 7});
  commit_records({SourceChange{1, 3, SourceChange::kMask, 6}});
  commit_outcomes(0);
  EXPECT_EQ(ledger.get_decided_end(), 0);
  commit_outcomes();
  EXPECT_EQ(ledger.get_decided_end(), 4);
  const std::vector<Sent> retries = assign_below(8);
  ASSERT_THAT(list_ranges(retries), ElementsAre(EventRange{4, 2}, EventRange{6, 2}));
  EXPECT_THAT(retries[1].masked_sources, ElementsAre(3));
}

TEST_F(SchedulerTest, refuse_outcomes_of_events_that_were_never_assigned) {
  connect_filter(0);
  Sent block = assign_below(4).at(0);
  block.events = {4, 4};
  reject_events(block, {4, 5});
  store_events(block, {6, 1});
  ++block.attempt;
  block.events = {0, 4};
  reject_events(block, {0});
  block.attempt = 7;  // Of an earlier epoch.
  block.events = {UINT32_MAX, 4};
  reject_events(block, {UINT32_MAX});
  commit_outcomes();
  EXPECT_EQ(ledger.get_decided_end(), 0);
}

TEST_F(SchedulerTest, delay_a_hedge_by_the_receive_delay_without_cancelling_it) {
  connect_filter(0);
  reject_events(assign_below(4).at(0), {});
  receive_delay = 500ms;
  now += receive_delay;
  connect_filter(1);
  EXPECT_THAT(assign_below(4), IsEmpty());
  now += 2 * config.hedge_timeout;
  EXPECT_THAT(list_ranges(assign_below(4)), ElementsAre(EventRange{0, 4}));
}

TEST_F(SchedulerTest, spread_path_counts_of_many_luminosity_blocks_over_entries) {
  constexpr uint32_t kEventCount = 1000;
  clock.set_record_owner(1);
  clock.set_record_owner(0);
  for (uint32_t event = 0; event <= kEventCount; ++event)
    clock.handle_records({.span = TriggerSpan{{event, event + 1}, event}}, 0, now);
  PathList paths(kMaxPathCount);
  std::iota(paths.begin(), paths.end(), 0);
  connect_filter(0);
  for (std::vector<Sent> blocks; !(blocks = assign_below(kEventCount)).empty();) {
    for (const Sent& block : blocks) {
      report_progress(block,
                      {block.attempt, block.events, BuildTimes{1ms, 1ms}, {{0, 100, paths}}});
    }
  }
  while (ledger.decided_below < kEventCount) {
    std::vector<LedgerRecord> records;
    scheduler.collect_outcomes(records, UINT64_MAX, now);
    ASSERT_FALSE(records.empty()) << "decided_below=" << ledger.decided_below;
    ASSERT_LE(encode(records).size(), 1 << 20);
    commit_records(std::move(records));
  }
}

}  // namespace
}  // namespace talvik
