#include "roles/trigger/broadcaster.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

/// Counts the triggers that one readout gets, and those that a batch skips.
class BroadcasterTest : public testing::Test, public Transport {
 protected:
  void SetUp() override { broadcaster.query_readouts(1, 1, {}, {}); }

  void send_frame(NodeId /*peer*/, MessageType /*type*/, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    const TriggerBatch batch = decode<TriggerBatch>(body).value_or(TriggerBatch{});
    if (batch.query) {
      query_position = batch.first_event;
      return;
    }
    ++batch_count;
    skipped_count = batch.first_event - delivered_count;
    delivered_count += batch.times.count;
  }
  void disconnect(NodeId /*peer*/) override {}
  void probe_listener(NodeId /*peer*/, Time /*now*/) override { ++probe_count; }
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  void add_triggers(EventInterval events) {
    triggers.add_span(
        {.events = events, .times = std::vector<Duration>(events.end - events.first)});
  }

  /// Sends the triggers below `sendable_end` while the readout has room for 4, then for all.
  void send_beyond_credit(const ManagerStatus& status, EventNumber sendable_end = 10) {
    add_triggers({0, 10});
    broadcaster.exclude_sources(status);
    broadcaster.handle_credit(0, {.run = 1, .limit = 4}, {});
    broadcaster.set_progress(sendable_end, 0, 0ns);
    broadcaster.send_triggers({});
    EXPECT_EQ(delivered_count, 4);
    broadcaster.handle_credit(0, {.run = 1, .next_event = 4, .limit = 20}, {});
  }

  TriggerWindow triggers;
  TriggerSettings settings{.source_count = 1, .tick = 20ms, .silence_timeout = 600ms};
  Broadcaster broadcaster{settings, *this, triggers};
  EventNumber query_position = 0;
  uint64_t probe_count = 0;
  uint64_t batch_count = 0;
  uint64_t delivered_count = 0;
  uint64_t skipped_count = 0;
};

TEST_F(BroadcasterTest, deliver_recorded_triggers_that_precede_a_lost_range) {
  add_triggers({0, 6});
  triggers.add_span({.events = {6, 9}});
  add_triggers({9, 11});
  send_beyond_credit({.source_count = 1}, 11);
  EXPECT_EQ(delivered_count, 8);
  EXPECT_EQ(skipped_count, 3);
}

TEST_F(BroadcasterTest, deliver_undecided_triggers_to_a_masked_readout_late) {
  send_beyond_credit({.source_count = 1, .masked_sources = {0}});
  EXPECT_EQ(delivered_count, 10);
  EXPECT_EQ(skipped_count, 0);
}

TEST_F(BroadcasterTest, skip_triggers_beyond_the_credit_of_a_down_readout) {
  send_beyond_credit({.source_count = 1, .down_sources = {0}});
  EXPECT_EQ(delivered_count, 4);
  EXPECT_EQ(skipped_count, 6);
}

TEST_F(BroadcasterTest, restart_readout_at_first_unsent_trigger_of_generator) {
  add_triggers({0, 100});
  const auto get_position = [&](bool is_software, const ManagerStatus& status) {
    Broadcaster sender{settings, *this, triggers, is_software};
    sender.query_readouts(1, 1, {}, {});
    sender.handle_credit(0, {.run = 1, .limit = 200}, {});
    sender.set_progress(10, 10, 0ns);
    sender.send_triggers({});
    sender.handle_disconnect(0);
    sender.exclude_sources(status);
    sender.set_progress(100, 100, 0ns);
    sender.send_triggers({});
    // The first successor ends before its credit.
    sender.handle_connect(0);
    sender.handle_disconnect(0);
    sender.handle_connect(0);
    return query_position;
  };
  EXPECT_EQ(get_position(true, {.source_count = 1}), 10);
  EXPECT_EQ(get_position(true, {.source_count = 1, .down_sources = {0}}), 100);
  EXPECT_EQ(get_position(false, {.source_count = 1}), 100);
}

TEST_F(BroadcasterTest, hold_triggers_beyond_sendable_end) {
  send_beyond_credit({.source_count = 1}, 7);
  EXPECT_EQ(delivered_count, 7);
  EXPECT_EQ(skipped_count, 0);
}

TEST_F(BroadcasterTest, announce_nothing_to_a_hardware_fed_readout) {
  add_triggers({0, 10});
  broadcaster.handle_credit(0, {.run = 1, .limit = 20, .needs_triggers = false}, {});
  broadcaster.set_progress(10, 0, 0ns);
  broadcaster.send_triggers({});
  EXPECT_EQ(batch_count, 0);
  EXPECT_EQ(broadcaster.get_limit().end_event, 20);
}

TEST_F(BroadcasterTest, probe_a_readout_while_its_heartbeat_is_overdue) {
  Time now;
  const auto check_for = [&](Duration duration) {
    for (const Time end_time = now + duration; now < end_time; now += 1ms)
      EXPECT_FALSE(broadcaster.check_readouts(now));
  };
  broadcaster.handle_connect(0);
  broadcaster.handle_credit(0, {.run = 1, .limit = 20, .needs_triggers = false}, now);
  check_for(90ms);
  EXPECT_EQ(probe_count, 0);
  check_for(60ms);
  EXPECT_EQ(probe_count, 2);

  // The probe is refused. A new connection alone does not end the hold.
  broadcaster.handle_disconnect(0);
  EXPECT_TRUE(broadcaster.check_readouts(now));
  broadcaster.handle_connect(0);
  EXPECT_TRUE(broadcaster.check_readouts(now));
  broadcaster.handle_credit(0, {.run = 1, .limit = 20, .needs_triggers = false}, now);
  check_for(1ms);
}

TEST_F(BroadcasterTest, pace_broadcasts_of_fired_triggers_by_their_duration) {
  settings.source_count = 400;
  Broadcaster wide(settings, *this, triggers);
  wide.query_readouts(1, 1, {}, {});
  for (SourceId source = 0; source < settings.source_count; ++source)
    wide.handle_credit(source, {.run = 1, .limit = 100}, {});
  // Returns the wait for the next broadcast, after a credit of the last readout at `delay`.
  auto measure_interval = [&, start = Time{}, end = EventNumber{}](
                              bool has_fired, bool is_confirmed, Duration delay) mutable {
    start += 1s;
    add_triggers({end, end + 2});
    wide.set_progress(end + 1, has_fired ? end + 1 : 0, 0ns);
    wide.send_triggers(start);
    wide.handle_credit(399, {.run = 1, .next_event = is_confirmed ? end + 1 : 0, .limit = 100},
                       start + delay);
    wide.set_progress(end += 2, 0, 0ns);
    return wide.send_triggers(start + delay) - start;
  };
  EXPECT_EQ(measure_interval(true, true, 3ms), 6ms);
  EXPECT_EQ(measure_interval(true, true, 30ms), 40ms);
  EXPECT_EQ(measure_interval(true, false, 3ms), 40ms);
  EXPECT_EQ(measure_interval(false, true, 3ms), 40ms);
}

TEST_F(BroadcasterTest, ignore_credit_from_before_a_resync) {
  broadcaster.handle_credit(0, {.run = 1, .limit = 20}, {});
  broadcaster.query_readouts(1, 1, {.resync_count = 1}, {});
  broadcaster.handle_credit(0, {.run = 1, .limit = 21}, {});
  EXPECT_FALSE(broadcaster.get_limit().end_event);
  broadcaster.handle_credit(0, {.run = 1, .limit = 22, .resync_count = 1}, {});
  EXPECT_EQ(broadcaster.get_limit().end_event, 22);
}

}  // namespace
}  // namespace talvik
