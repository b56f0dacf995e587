#include "roles/readout/readout.h"

#include <gmock/gmock.h>

#include "support/recording_transport.h"
#include "unit/readout/buffer_memory.h"
#include "unit/readout/queue_source.h"

#include "config/config.h"
#include "simulation/page_model.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

struct ReadoutFixture {
  explicit ReadoutFixture(const SourceProperties& properties, size_t fragment_capacity = 128,
                          std::vector<TriggerType> answered_types = {})
      : config(create_config(fragment_capacity, std::move(answered_types))),
        memory(fragment_capacity * kMaxFragment, kMaxFragment),
        source(properties) {}

  static Config create_config(size_t fragment_capacity, std::vector<TriggerType> answered_types) {
    Config config;
    config.fragments.types.answered = {std::move(answered_types)};
    config.nodes[{Role::kReadout, 0}].max_payload_size = kMaxPayload;
    config.nodes[{Role::kReadout, 0}].buffer_size = fragment_capacity * kMaxFragment;
    return config;
  }
  template <class Message>
  void deliver_message(NodeId peer, const Message& message) {
    ASSERT_TRUE(readout.handle_message({peer, Message::kType, encode(message)}, now));
    wake_time = readout.advance(now);
  }
  void send_state(RunState state, RunNumber run = kRun) {
    deliver_message({Role::kManager, 0}, ManagerStatus{.epoch = 1, .run = run, .state = state});
  }
  void send_query(EventNumber first_event = 0, uint32_t resync_count = 0, RunNumber run = kRun) {
    deliver_message(kTriggerId, TriggerBatch{.run = run,
                                             .first_event = first_event,
                                             .query = true,
                                             .resync_count = resync_count,
                                             .counter_origin = resync_count > 0 ? first_event : 0});
  }
  void announce_triggers(EventNumber first, EventNumber end) {
    std::vector<Duration> times;
    for (EventNumber event = first; event < end; ++event) times.push_back(get_stamp(event));
    deliver_message(
        kTriggerId,
        TriggerBatch{
            .run = kRun, .first_event = first, .times = pack_times(times), .run_time = 0s});
  }
  /// Returns the status of the response. `trigger_times` is that of FragmentRequest.
  FragmentResponse::Status request_fragments(EventRange events,
                                             std::vector<Duration> trigger_times = {}) {
    deliver_message({Role::kFilter, 0}, FragmentRequest{.run = kRun,
                                                        .events = events,
                                                        .max_bytes = UINT32_MAX,
                                                        .trigger_times = std::move(trigger_times)});
    return transport.take_messages<FragmentResponse>().at(0).status;
  }
  void run_for(Duration duration) {
    const Time end = now + duration;
    while (now < end) wake_time = readout.advance(now = std::min(wake_time, end));
  }

  Time now = Time{} + 1h;
  Time wake_time = now;
  Config config;
  RecordingTransport transport;
  BufferMemory memory;
  QueueSource source;
  simulation::PageModel pages;
  Readout readout{ReadoutSettings(config, 0), transport, source, memory.bytes, pages};
};

TEST(ReadoutTest, pass_each_run_transition_to_the_source) {
  ReadoutFixture fixture({.needs_triggers = false});
  fixture.send_query(40);
  fixture.send_query(50);
  fixture.send_state(RunState::kPaused);
  fixture.send_state(RunState::kRunning);
  fixture.send_query(60, 1);
  EXPECT_EQ(fixture.transport.take_messages<TriggerCredit>().back().resync_count, 1);
  fixture.send_query(0, 0, kRun + 1);
  fixture.send_state(RunState::kStopped, kRun + 1);
  EXPECT_THAT(fixture.source.transitions,
              ElementsAre(TALVIK_TRANSITION_JOIN, TALVIK_TRANSITION_PAUSE, TALVIK_TRANSITION_RESUME,
                          TALVIK_TRANSITION_RESYNC, TALVIK_TRANSITION_STOP, TALVIK_TRANSITION_START,
                          TALVIK_TRANSITION_STOP));
  EXPECT_EQ(fixture.wake_time, kNever);
}

TEST(ReadoutTest, join_run_before_the_first_resync_of_this_process) {
  ReadoutFixture fixture({.needs_triggers = false});
  fixture.send_query(60, 1);
  EXPECT_THAT(fixture.source.transitions,
              ElementsAre(TALVIK_TRANSITION_JOIN, TALVIK_TRANSITION_RESYNC));
  EXPECT_EQ(fixture.transport.take_messages<TriggerCredit>().back().resync_count, 1);
}

TEST(ReadoutTest, grant_no_credit_until_the_source_has_started) {
  ReadoutFixture fixture({.needs_triggers = false});
  fixture.source.result = {TransitionResult::kFailed, "link 3 is down"};
  fixture.send_state(RunState::kRunning);
  fixture.send_query();
  EXPECT_THAT(fixture.transport.take_messages<ReadoutStatus>().back().health.message,
              HasSubstr("failed to start run 3: link 3 is down"));
  fixture.source.result = {TransitionResult::kPending};
  fixture.run_for(2s);
  EXPECT_THAT(fixture.transport.take_messages<TriggerCredit>(), IsEmpty());
  fixture.source.result = {};
  fixture.run_for(10ms);
  const std::vector<TriggerCredit> credits = fixture.transport.take_messages<TriggerCredit>();
  ASSERT_THAT(credits, SizeIs(1));
  EXPECT_EQ(credits[0].limit, 128);
  EXPECT_FALSE(credits[0].needs_triggers);
  EXPECT_EQ(fixture.transport.take_messages<ReadoutStatus>().back().health, SourceHealth{});
}

TEST(ReadoutTest, exit_without_hold_only_if_the_source_has_failed_to_start) {
  for (const auto status :
       {TransitionResult::kFailed, TransitionResult::kPending, TransitionResult::kDone}) {
    ReadoutFixture fixture({.needs_triggers = false});
    fixture.source.result = {status};
    fixture.send_state(RunState::kRunning);
    fixture.send_query(40);
    fixture.readout.request_restart(fixture.now);
    EXPECT_EQ(fixture.readout.can_exit(fixture.now), status == TransitionResult::kFailed);
  }
}

TEST(ReadoutTest, discard_fragments_that_arrived_between_runs) {
  ReadoutFixture fixture({.needs_triggers = false, .descriptor = 9});
  fixture.send_query(0, 0, kRun - 1);
  fixture.source.add_fragments(0, 5);
  fixture.send_query();
  fixture.send_state(RunState::kRunning);
  const ReadoutStatus status = fixture.transport.take_messages<ReadoutStatus>().back();
  EXPECT_EQ(status.held_bytes, 0);
  EXPECT_EQ(status.counters.discarded_fragments, 5);
}

TEST(ReadoutTest, report_gap_for_fragments_that_a_late_resync_discards) {
  for (const Duration read_duration : {0ms, 10ms}) {
    ReadoutFixture fixture({.needs_triggers = false});
    fixture.send_query();
    fixture.source.add_fragments(0, 8);
    fixture.run_for(read_duration);
    fixture.send_query(4, 1);
    fixture.deliver_message(
        {Role::kManager, 0},
        ManagerStatus{.epoch = 1, .run = kRun, .state = RunState::kRunning, .released = {6}});
    fixture.source.add_fragments(8, 12);
    fixture.request_fragments({6, 6});
    fixture.run_for(1s);
    EXPECT_EQ(fixture.transport.take_messages<ReadoutStatus>().back().gap_end, 8);
  }
}

TEST(ReadoutTest, hold_no_fragment_beyond_the_end_of_a_stopped_run) {
  ReadoutFixture fixture({.needs_triggers = false});
  fixture.send_query();
  for (const RunState state : {RunState::kRunning, RunState::kStopped, RunState::kStopped}) {
    fixture.source.add_fragment(7);
    fixture.run_for(100ms);
    fixture.send_state(state);
    EXPECT_EQ(fixture.transport.take_messages<ReadoutStatus>().back().held_bytes > 0,
              state == RunState::kRunning);
  }
}

TEST(ReadoutTest, pass_announced_triggers_to_the_source_only_when_they_fire) {
  ReadoutFixture fixture({});
  fixture.send_query();
  fixture.announce_triggers(0, 4);
  fixture.announce_triggers(6, 8);
  fixture.run_for(2500us);
  EXPECT_THAT(fixture.source.triggered_events, ElementsAre(0, 1, 2));
  fixture.run_for(1s);
  EXPECT_THAT(fixture.source.triggered_events, ElementsAre(0, 1, 2, 3, 6, 7));
  fixture.send_state(RunState::kRunning);
  EXPECT_EQ(fixture.transport.take_messages<ReadoutStatus>().back().gap_end, 6);
}

TEST(ReadoutTest, limit_only_unrequested_triggers_in_one_call) {
  ReadoutFixture fixture({}, 8192);
  fixture.send_query();
  fixture.announce_triggers(0, 4000);
  fixture.now += 5s;
  fixture.request_fragments({1992, 8});
  EXPECT_GE(fixture.source.triggered_events.size(), 2000);
  EXPECT_LT(fixture.source.triggered_events.size(), 3000);
}

TEST(ReadoutTest, answer_request_for_another_stamp_although_the_buffer_is_full) {
  ReadoutFixture fixture({.needs_triggers = false});
  fixture.send_query();
  fixture.source.add_fragments(0, 127, kMaxPayload);
  fixture.source.add_fragment(127, kMaxPayload).trigger_time_ns = 1;
  fixture.run_for(10ms);
  EXPECT_EQ(fixture.request_fragments({127, 1}, {get_stamp(127)}), FragmentResponse::kNotYet);
  fixture.run_for(fixture.config.manager.source_timeout + 100ms);
  EXPECT_EQ(fixture.request_fragments({127, 1}, {get_stamp(127)}), FragmentResponse::kData);
}

TEST(ReadoutTest, extend_gap_over_missed_event_whose_number_another_fragment_has) {
  ReadoutFixture fixture({.needs_triggers = false});
  fixture.deliver_message(kTriggerId, TriggerBatch{.run = kRun, .first_event = 5, .query = true});
  fixture.source.add_fragment(5).trigger_time_ns = get_stamp(4).count();
  fixture.run_for(10ms);
  EXPECT_EQ(fixture.request_fragments({5, 1}, {get_stamp(5)}), FragmentResponse::kNotYet);
  fixture.run_for(fixture.config.manager.source_timeout + 100ms);
  fixture.deliver_message(
      {Role::kFilter, 0},
      FragmentRequest{
          .run = kRun, .events = {5, 1}, .max_bytes = UINT32_MAX, .trigger_times = {get_stamp(5)}});
  const FragmentResponse response = fixture.transport.take_messages<FragmentResponse>().at(0);
  EXPECT_EQ(response.status, FragmentResponse::kData);
  EXPECT_EQ(response.gap_end, 6);
}

TEST(ReadoutTest, start_timeouts_of_fired_events_before_their_first_request) {
  ReadoutFixture fixture({.needs_triggers = false});
  fixture.send_query();
  fixture.deliver_message(
      {Role::kManager, 0},
      ManagerStatus{.epoch = 1, .run = kRun, .state = RunState::kRunning, .fired_end = 3});
  fixture.run_for(fixture.config.manager.source_timeout - 100ms);
  EXPECT_EQ(fixture.request_fragments({0, 3}), FragmentResponse::kNotYet);
  fixture.run_for(200ms);
  EXPECT_EQ(fixture.request_fragments({0, 3}), FragmentResponse::kData);
  EXPECT_EQ(fixture.request_fragments({3, 1}), FragmentResponse::kNotYet);
}

// Fires the triggers of `kRun` at 1 kHz, and plays the manager and the trigger node.
struct SamplingFixture : ReadoutFixture {
  static constexpr EventNumber kFirstEvent = 100'000;

  explicit SamplingFixture(std::vector<TriggerType> types = {})
      : ReadoutFixture({.needs_triggers = false}, 1024, std::move(types)) {
    send_query(kFirstEvent);
  }

  /// Returns the last result. A masked source's events are released at once.
  SampleResult fire_triggers(Duration duration) {
    for (const Time end_time = now + duration; now < end_time; run_for(1ms)) {
      const EventNumber event = next_event++;
      if (event >= kFirstEvent + delay_count) {
        FragmentHeader& fragment = source.add_fragment(event - delay_count);
        fragment.event += counter_offset;
        fragment.trigger_time_ns += clock_offset.count();
      }
      for (const TriggerCredit& credit : transport.take_messages<TriggerCredit>())
        needs_triggers = credit.needs_triggers;
      if (needs_triggers) {
        deliver_message(kTriggerId, TriggerBatch{.run = kRun,
                                                 .first_event = event,
                                                 .times = pack_times(std::array{get_stamp(event)}),
                                                 .run_time = get_stamp(event)});
      }
      if (event % 100 == 0) send_status(event);
      for (const ReadoutStatus& status : transport.take_messages<ReadoutStatus>())
        result = status.sample_result;
    }
    return result;
  }

  void send_status(EventNumber event) {
    deliver_message({Role::kManager, 0},
                    ManagerStatus{.epoch = 1,
                                  .run = kRun,
                                  .state = RunState::kRunning,
                                  .run_time = get_stamp(event),
                                  .released = {masked_sources.empty() ? event - 200 : event + 1},
                                  .masked_sources = masked_sources,
                                  .fired_end = event + 1,
                                  .last_stamp = get_stamp(event)});
  }

  EventNumber next_event = kFirstEvent;
  int64_t counter_offset = 0;
  Duration clock_offset{};
  uint64_t delay_count = 0;
  std::vector<SourceId> masked_sources;
  bool needs_triggers = false;
  SampleResult result = SampleResult::kUnknown;
};

TEST(ReadoutTest, report_each_kind_of_lost_count) {
  for (const std::vector<TriggerType>& types : {std::vector<TriggerType>{}, {0}}) {
    for (const int64_t offset : {-100'000, -8192, -1, 1, 8192, 1 << 30}) {
      SamplingFixture fixture(types);
      EXPECT_NE(fixture.fire_triggers(1s), SampleResult::kInvalid);
      EXPECT_EQ(fixture.needs_triggers, !types.empty());
      fixture.counter_offset = offset;
      EXPECT_EQ(fixture.fire_triggers(150ms), SampleResult::kInvalid) << "offset=" << offset;
    }
  }
}

TEST(ReadoutTest, report_front_end_whose_counter_and_clock_have_both_jumped) {
  for (const int64_t offset : {-100'000, 100'000}) {
    SamplingFixture fixture;
    fixture.fire_triggers(1s);
    fixture.counter_offset = offset;
    fixture.clock_offset = offset * 1ms;
    EXPECT_EQ(fixture.fire_triggers(8s), SampleResult::kInvalid) << "offset=" << offset;
  }
}

TEST(ReadoutTest, verify_late_fragments_of_masked_source_until_they_stop) {
  SamplingFixture fixture;
  fixture.masked_sources = {0};
  fixture.delay_count = 1000;
  EXPECT_EQ(fixture.fire_triggers(2s), SampleResult::kValid);
  fixture.delay_count = UINT32_MAX;
  EXPECT_EQ(fixture.fire_triggers(1s), SampleResult::kUnknown);
}

TEST(ReadoutTest, wake_for_fragments_only_while_a_request_waits) {
  ReadoutFixture fixture({.needs_triggers = false, .descriptor = 9});
  fixture.send_query();
  for (EventNumber event = 0; event < 3; ++event) {
    fixture.source.add_fragments(event, event + 1);
    fixture.now += 1ms;
    fixture.readout.handle_source_input();
    fixture.wake_time = fixture.readout.advance(fixture.now);
  }
  EXPECT_FALSE(fixture.readout.is_waiting_for_source());
  EXPECT_EQ(fixture.wake_time, fixture.now + 10ms);

  fixture.source.add_fragments(3, 5);
  fixture.now += 1ms;
  EXPECT_EQ(fixture.request_fragments({0, 5}), FragmentResponse::kData);
  EXPECT_FALSE(fixture.readout.is_waiting_for_source());
  fixture.deliver_message(
      {Role::kFilter, 0},
      FragmentRequest{.run = kRun, .events = {5, 1}, .max_bytes = UINT32_MAX, .may_wait = true});
  EXPECT_TRUE(fixture.readout.is_waiting_for_source());
}

TEST(ReadoutTest, poll_fast_source_every_millisecond) {
  ReadoutFixture fixture({.needs_triggers = false, .descriptor = 9}, 1024);
  fixture.send_query();
  for (EventNumber event = 0; event < 600; event += 100) {
    fixture.source.add_fragments(event, event + 100);
    fixture.readout.handle_source_input();
    fixture.wake_time = fixture.readout.advance(fixture.now += 1ms);
  }
  EXPECT_FALSE(fixture.readout.is_waiting_for_source());
  EXPECT_EQ(fixture.wake_time, fixture.now + 1ms);
}

TEST(ReadoutTest, renew_small_credit_as_fragments_are_read) {
  ReadoutFixture fixture({.needs_triggers = false, .max_unread_fragments = 16, .descriptor = 9});
  fixture.send_query();
  for (EventNumber event = 0; event < 60; event += 3) {
    ASSERT_EQ(fixture.transport.take_messages<TriggerCredit>().at(0).limit, event + 16);
    ASSERT_TRUE(fixture.readout.is_waiting_for_source());
    fixture.source.add_fragments(event, event + 3);
    fixture.readout.handle_source_input();
    fixture.readout.advance(fixture.now);
  }
}

}  // namespace
}  // namespace talvik
