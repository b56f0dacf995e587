#include <gtest/gtest.h>

#include "unit/filter/pull_model.h"

namespace talvik {
namespace {

constexpr SourceId kStraggler = 5;

uint32_t count_late_builds(const PullModel& model, BuildWait cause) {
  return model.get_puller().get_counters().late_builds.at(static_cast<size_t>(cause));
}

TEST(FragmentPullerTest, fill_link_with_few_drops_on_any_path) {
  for (const double queue_bytes : {64e3, 128e3, 1e6}) {
    for (const Duration round_trip : {Duration(50us), Duration(2ms), Duration(10ms)}) {
      SCOPED_TRACE(testing::Message() << queue_bytes << " B, " << round_trip.count() << " ns");
      PullModel model({.queue_bytes = queue_bytes, .round_trip = round_trip});
      model.run_for(1s, 8);
      EXPECT_GT(model.run_for(2s, 8), 0.9);
      EXPECT_LT(model.drop_count * 100, model.packet_count);
    }
  }
}

TEST(FragmentPullerTest, repeat_whole_response_after_connection_closes_within_it) {
  PullModel model({.source_count = 2, .payload_size = 100'000, .network_round_trip = 20us});
  model.run_for(1s, 1);
  model.breaks_next_frame = true;
  model.build_block();
  EXPECT_FALSE(model.breaks_next_frame);
  EXPECT_EQ(model.get_counters().discarded_fragments, 0);
}

TEST(FragmentPullerTest, follow_shrinking_queue) {
  PullModel model({.link_bytes_per_second = 250e6, .queue_bytes = 8e6});
  model.run_for(1s, 3);
  EXPECT_GT(model.get_puller().get_window().get_size(), 1'000'000);
  model.settings.link_bytes_per_second = 125e6;
  model.settings.queue_bytes = 64e3;
  model.run_for(1s, 3);
  EXPECT_GT(model.run_for(2s, 3), 0.9);
  EXPECT_LT(model.drop_count * 100, model.packet_count);
}

TEST(FragmentPullerTest, keep_queue_of_slow_link_short) {
  PullModel model({.source_count = 20, .link_bytes_per_second = 12.5e6});
  EXPECT_GT(model.run_for(5s, 10), 0.9);
  EXPECT_EQ(model.drop_count, 0);
  EXPECT_LT(model.get_puller().get_latency().get_typical_time(), 15ms);
}

TEST(FragmentPullerTest, limit_window_of_cold_start_to_two_round_trips) {
  PullModel model({.source_count = 28, .link_bytes_per_second = 30e6, .round_trip = 17ms});
  model.run_for(1s, 20);
  EXPECT_LT(model.get_puller().get_window().get_size(), 1'300'000);
  EXPECT_EQ(model.drop_count, 0);
}

TEST(FragmentPullerTest, fill_long_path_within_50_ms_of_cold_start) {
  PullModel model({.link_bytes_per_second = 1.25e9, .queue_bytes = 16e6, .round_trip = 3ms});
  model.run_for(50ms, 8);
  EXPECT_GT(model.run_for(50ms, 8), 0.9);
}

TEST(FragmentPullerTest, fill_long_lossy_path_from_one_source) {
  PullModel model({.source_count = 1,
                   .payload_size = 20'000,
                   .block_events = 100,
                   .queue_bytes = 128e3,
                   .round_trip = 10ms,
                   .part_size = 1400,
                   .loss_probability = 0.001});
  model.run_for(1s, 3);
  EXPECT_GT(model.run_for(1s, 3), 0.75);
}

TEST(FragmentPullerTest, fill_link_despite_random_loss) {
  PullModel model({.round_trip = 2ms, .part_size = 1400, .loss_probability = 0.01});
  model.run_for(1s, 3);
  EXPECT_GT(model.run_for(1s, 3), 0.75);
}

TEST(FragmentPullerTest, repeat_only_the_lost_bytes_of_fragments_of_any_size) {
  for (const uint32_t payload_size : {2500, 100'000}) {
    const auto source_count = static_cast<uint16_t>(1'000'000 / payload_size);
    PullModel model({.source_count = source_count,
                     .payload_size = payload_size,
                     .queue_bytes = 128e3,
                     .round_trip = 1ms,
                     .part_size = 1400,
                     .loss_probability = 0.01});
    EXPECT_GT(model.run_for(2s, 2), 0.75) << payload_size;
    size_t sent_bytes = 0;
    for (SourceId source = 0; source < source_count; ++source)
      sent_bytes += model.get_source(source).sent_bytes;
    EXPECT_LT(sent_bytes, (model.built_count + 2) * model.get_block_bytes() * 103 / 100);
  }
}

TEST(FragmentPullerTest, restart_response_that_changes_between_its_parts) {
  PullModel model(
      {.source_count = 4, .round_trip = 1ms, .part_size = 1400, .loss_probability = 0.1});
  size_t built_count = 0;
  for (int step = 0; step < 200; ++step) {
    model.settings.payload_size = step % 2 == 0 ? 500 : 4000;
    model.run_for(3ms, 2);
    built_count += model.built_count;
  }
  EXPECT_GT(built_count, 20);
  EXPECT_EQ(model.get_counters().discarded_fragments, 0);
}

TEST(FragmentPullerTest, pull_ranges_of_large_fragment_in_parallel) {
  PullModel model({.source_count = 1,
                   .payload_size = 1'000'000,
                   .block_events = 1,
                   .queue_bytes = 128e3,
                   .round_trip = 10ms,
                   .loss_probability = 0.001});
  model.run_for(2s, 1);
  EXPECT_GT(model.built_count, 25);
}

TEST(FragmentPullerTest, restart_response_that_changes_between_parallel_ranges) {
  PullModel model(
      {.source_count = 2, .block_events = 1, .round_trip = 1ms, .loss_probability = 0.05});
  size_t built_count = 0;
  for (int step = 0; step < 100; ++step) {
    model.settings.payload_size = step % 2 == 0 ? 150'000 : 200'000;
    model.run_for(7ms, 2);
    built_count += model.built_count;
  }
  model.build_block();
  EXPECT_GT(built_count, 20);
  EXPECT_EQ(model.get_counters().discarded_fragments, 0);
  EXPECT_EQ(model.get_memory().get_used_bytes(), 0);
}

TEST(FragmentPullerTest, repair_hole_without_probe_unless_path_reorders) {
  PullModel model({.source_count = 1,
                   .payload_size = 30'000,
                   .block_events = 1,
                   .round_trip = 10ms,
                   .part_size = 500,
                   .loss_probability = 0.02});
  model.run_for(2s, 1);
  model.build_block();
  const PullCounters counters = model.get_puller().get_counters();
  EXPECT_LT(counters.probes * 4, counters.lost_requests);
  model.settings.loss_probability = 0;
  model.settings.max_jitter = 1ms;
  model.run_for(2s, 1);
  EXPECT_LE(model.get_puller().get_counters().lost_requests, counters.lost_requests + 1);
}

TEST(FragmentPullerTest, spread_first_window_over_all_ranges_of_sources) {
  PullModel model({.block_events = 1, .round_trip = 10ms});
  model.run_for(9ms, 1);
  std::array<size_t, 4> request_counts{};
  for (SourceId source = 0; source < 100; ++source)
    request_counts[source / 25] += model.get_source(source).sent_message_count;
  EXPECT_GT(std::ranges::min(request_counts), 0);
  EXPECT_LT(std::ranges::max(request_counts), 5);
}

TEST(FragmentPullerTest, send_few_probes_to_readouts_that_are_overloaded) {
  PullModel model({.link_bytes_per_second = 1.25e9, .queue_bytes = 16e6});
  model.run_for(20ms, 2);
  const PullCounters initial = model.get_puller().get_counters();
  Random random(1);
  for (int step = 0; step < 20; ++step) {
    for (SourceId source = 0; source < model.settings.source_count; ++source)
      model.get_source(source).response_delay = random.draw_below(3) == 0 ? 30ms : 0ms;
    model.build_block();
    model.run_for(30ms);
  }
  const PullCounters& counters = model.get_puller().get_counters();
  EXPECT_EQ(counters.lost_requests, 0);
  EXPECT_LT(counters.probes - initial.probes, (counters.requests - initial.requests) / 4);
}

TEST(FragmentPullerTest, send_no_probe_for_responses_that_arrived_during_a_pause) {
  PullModel model({.round_trip = 2ms});
  for (int block = 0; block < 5; ++block) model.build_block();
  const uint64_t probe_count = model.get_puller().get_counters().probes;
  model.assign_block();
  model.run_for(500us);
  model.pause_filter(200ms);
  model.run_for(100ms);
  EXPECT_EQ(model.built_count, 1);
  EXPECT_EQ(model.get_puller().get_counters().probes, probe_count);
  EXPECT_EQ(count_late_builds(model, BuildWait::kCpu), 1);
  EXPECT_LT(model.get_puller().get_latency().get_timeout(), 100ms);
}

TEST(FragmentPullerTest, name_no_straggler_after_one_stall_that_delays_two_blocks) {
  PullModel model({.source_count = 8});
  model.build_block();
  model.get_source(kStraggler).response_delay = 200ms;
  model.assign_block();
  EXPECT_GT(model.build_block(), 200ms);
  EXPECT_EQ(model.get_puller().get_latency().find_slowest(), std::nullopt);
}

TEST(FragmentPullerTest, count_late_builds_by_cause) {
  PullModel model({.source_count = 8});
  model.build_block();
  EXPECT_EQ(model.get_puller().get_counters().late_builds, PullCounters().late_builds);
  PullModel::Source& source = model.get_source(kStraggler);
  source.drops_datagrams = source.drops_frames = true;
  model.run_for(150ms, 1);
  source.drops_datagrams = false;
  model.run_for(150ms);
  EXPECT_EQ(count_late_builds(model, BuildWait::kLoss), 1);
  source.drops_frames = false;
  source.response_delay = 150ms;
  for (int block = 0; block < 3; ++block) model.build_block();
  EXPECT_EQ(count_late_builds(model, BuildWait::kResponses), 2);
  EXPECT_EQ(count_late_builds(model, BuildWait::kSlowSource), 1);

  PullModel slow_link_model({.link_bytes_per_second = 5e6});
  slow_link_model.build_block();
  EXPECT_EQ(count_late_builds(slow_link_model, BuildWait::kWindow), 1);
}

TEST(FragmentPullerTest, build_despite_loss_duplication_and_reordering) {
  PullModel model({.source_count = 10,
                   .part_size = 1400,
                   .loss_probability = 0.2,
                   .duplication_probability = 0.3,
                   .max_jitter = 5ms});
  for (int block = 0; block < 50; ++block) EXPECT_LT(model.build_block(), 1s);
  EXPECT_EQ(model.get_memory().get_used_bytes(), 0);
}

TEST(FragmentPullerTest, pull_fragments_larger_than_any_datagram_message) {
  PullModel model(
      {.source_count = 10, .payload_size = 200'000, .block_events = 1, .queue_bytes = 64e6});
  EXPECT_GT(model.run_for(1s, 2), 0.9);
}

TEST(FragmentPullerTest, use_datagrams_after_connection_stalls) {
  PullModel model({.source_count = 2, .payload_size = 100'000, .block_events = 1});
  for (int block = 0; block < 10; ++block) model.build_block();
  model.get_source(0).frame_delay = 25ms;
  EXPECT_GT(model.build_block(), 50ms);
  EXPECT_LT(model.build_block(), 5ms);
}

TEST(FragmentPullerTest, use_connection_on_short_path_although_processors_are_busy) {
  for (const Duration network_round_trip : {Duration(50us), Duration(2ms)}) {
    PullModel model({.source_count = 2,
                     .payload_size = 100'000,
                     .block_events = 1,
                     .round_trip = 2ms,
                     .network_round_trip = network_round_trip});
    for (int block = 0; block < 10; ++block) model.build_block();
    model.get_source(0).frame_delay = 25ms;
    EXPECT_EQ(model.build_block() > 25ms, network_round_trip == 50us);
  }
}

TEST(FragmentPullerTest, lose_no_fragment_to_memory_that_is_reused_during_a_send) {
  PullModel model({.source_count = 4, .payload_size = 50'000});
  for (SourceId source = 0; source < 4; ++source)
    model.get_source(source).overwrites_references = true;
  for (int block = 0; block < 5; ++block) model.build_block();
  EXPECT_GT(model.get_source(0).sent_bytes, 5 * model.get_block_bytes() / 4 + 100'000);
}

TEST(FragmentPullerTest, receive_each_fragment_once_at_any_delay) {
  for (const Duration delay : {Duration(50ms), Duration(1700ms)}) {
    PullModel model({.source_count = 8});
    model.get_source(kStraggler).response_delay = delay;
    for (int block = 0; block < 4; ++block) EXPECT_LT(model.build_block(), delay + 5ms);
    EXPECT_EQ(model.get_source(kStraggler).sent_bytes, model.get_source(0).sent_bytes);
    model.assign_block();
    model.run_for(delay - 1ms);
    EXPECT_EQ(model.get_puller().find_blocking_source(), std::nullopt);
    EXPECT_EQ(model.get_puller().get_latency().find_slowest(), kStraggler);
  }
}

TEST(FragmentPullerTest, leave_fragments_in_readouts_while_straggler_is_awaited) {
  PullModel model({});
  model.get_source(kStraggler).response_delay = 50ms;
  for (int block = 0; block < 2; ++block) model.build_block();
  const size_t sent_bytes = model.get_source(0).sent_bytes;
  model.run_for(49ms, 20);
  EXPECT_EQ(model.get_source(0).sent_bytes, sent_bytes);
  EXPECT_EQ(model.get_puller().count_waiting_attempts(), 20);
  EXPECT_LT(model.get_memory().get_used_bytes(), 2 * model.get_block_bytes());
  model.run_for(5ms);
  EXPECT_EQ(model.get_puller().count_waiting_attempts(), 0);
}

TEST(FragmentPullerTest, finish_younger_block_while_older_one_waits_for_its_memory) {
  PullModel model({.payload_size = 45'000});
  ASSERT_GT(2 * model.get_block_bytes(), model.get_memory().get_capacity());
  model.assign_block();
  model.run_for(5ms);
  model.assign_oldest_block();
  model.run_for(1s);
  EXPECT_EQ(model.built_count, 2);
}

TEST(FragmentPullerTest, wait_at_one_readout_while_all_fragments_are_pending) {
  PullModel model({.queue_bytes = 128e3});
  model.run_for(100ms, 1);
  model.build_block();
  const auto set_pending_from = [&](EventNumber event) {
    for (SourceId source = 0; source < model.settings.source_count; ++source) {
      model.get_source(source).pending_from = event;
      model.get_source(source).server.answer_waiting_requests();
    }
  };
  set_pending_from(0);
  model.run_for(1s, 1);
  EXPECT_LT(model.packet_count, 50);
  EXPECT_EQ(model.get_puller().count_waiting_attempts(), 1);
  EXPECT_EQ(model.get_puller().find_blocking_source(), std::nullopt);
  set_pending_from(UINT64_MAX);
  model.run_for(25ms);
  EXPECT_EQ(model.built_count, 1);
}

TEST(FragmentPullerTest, keep_held_fragments_of_down_source_whose_last_event_is_pending) {
  PullModel model({.source_count = 8, .block_events = 4});
  model.serve_only_backlog(kStraggler);
  model.get_source(kStraggler).pending_from = 3;
  model.build_block();
  EXPECT_EQ(model.missing_fragment_count, 1);
}

TEST(FragmentPullerTest, keep_held_fragments_if_source_goes_down_while_request_waits) {
  PullModel model({.source_count = 8, .block_events = 4});
  model.get_source(kStraggler).pending_from = 3;
  model.assign_block();
  model.run_for(500ms);
  ASSERT_EQ(model.built_count, 0);
  model.serve_only_backlog(kStraggler);
  model.run_for(500ms);
  EXPECT_EQ(model.built_count, 1);
  EXPECT_EQ(model.missing_fragment_count, 1);
}

TEST(FragmentPullerTest, name_silent_source_promptly_and_recover_with_it) {
  PullModel model({.source_count = 8});
  for (int block = 0; block < 10; ++block) model.build_block();
  PullModel::Source& source = model.get_source(kStraggler);
  source.drops_datagrams = source.drops_frames = true;
  model.run_for(75ms, 1);
  EXPECT_EQ(model.get_puller().find_blocking_source(), kStraggler);
  model.run_for(4s);
  source.drops_datagrams = false;
  model.run_for(105ms);
  EXPECT_EQ(model.get_puller().find_blocking_source(), std::nullopt);
  EXPECT_EQ(model.built_count, 1);
}

TEST(FragmentPullerTest, end_silence_with_last_response_on_the_connection) {
  PullModel model({.source_count = 1, .payload_size = 100'000, .block_events = 1});
  model.set_filter_count(100);
  model.get_source(0).frame_delay = 100ms;
  model.assign_block();
  model.settings.loss_probability = 1;
  model.run_for(190ms);
  EXPECT_EQ(model.get_puller().find_blocking_source(), 0);
  model.run_for(20ms);
  EXPECT_EQ(model.built_count, 1);
  EXPECT_EQ(model.get_puller().find_blocking_source(), std::nullopt);
}

TEST(FragmentPullerTest, use_connection_when_datagrams_are_blocked) {
  PullModel model({.source_count = 8});
  model.get_source(kStraggler).drops_datagrams = true;
  EXPECT_LT(model.build_block(), 100ms);
  EXPECT_LT(model.build_block(), 2ms);
  EXPECT_EQ(model.get_puller().find_blocking_source(), std::nullopt);
}

TEST(FragmentPullerTest, keep_datagram_path_if_full_queue_also_stalls_connection) {
  PullModel model({.source_count = 8, .block_events = 1});
  PullModel::Source& source = model.get_source(kStraggler);
  source.payload_drop_count = kMaxDatagramLossCount + 2;
  source.frame_delay = 30s;
  EXPECT_LT(model.build_block(), 3s);
  EXPECT_EQ(model.path_reset_count, 0);
}

TEST(FragmentPullerTest, keep_datagram_path_if_full_queue_delays_echoes) {
  PullModel model({.source_count = 8, .block_events = 1});
  PullModel::Source& source = model.get_source(kStraggler);
  source.response_delay = 50ms;
  source.payload_drop_count = SIZE_MAX;
  for (int block = 0; block < 20; ++block) model.build_block();
  EXPECT_EQ(model.path_reset_count, 0);
}

TEST(FragmentPullerTest, test_datagram_path_if_only_connection_carries_payloads) {
  PullModel model({.source_count = 8, .block_events = 1});
  model.get_source(kStraggler).payload_drop_count = SIZE_MAX;
  EXPECT_LT(model.build_block(), 1500ms);
  for (int block = 0; block < 7; ++block) {
    EXPECT_EQ(model.path_reset_count, 0);
    EXPECT_LT(model.build_block(), 30ms);
  }
  EXPECT_EQ(model.path_reset_count, 1);
}

TEST(FragmentPullerTest, repeat_response_that_waits_in_backoff_of_connection_as_datagrams) {
  PullModel model({.source_count = 2, .payload_size = 100'000, .block_events = 1});
  for (int block = 0; block < 10; ++block) model.build_block();
  model.get_source(0).frame_delay = 2s;
  EXPECT_LT(model.build_block(), 400ms);
  model.run_for(3s);  // The late response is discarded.
  EXPECT_EQ(model.get_memory().get_used_bytes(), 0);
  EXPECT_EQ(model.get_counters().discarded_fragments, 0);
}

TEST(FragmentPullerTest, repair_loss_promptly_after_useless_probe_in_large_farm) {
  PullModel model({.source_count = 8, .block_events = 1});
  model.set_filter_count(1500);
  for (int block = 0; block < 100; ++block) model.build_block();
  PullModel::Source& source = model.get_source(kStraggler);
  source.response_delay = 10ms;
  model.build_block();
  model.run_for(20ms);
  ASSERT_EQ(model.get_puller().get_counters().probes, 1);
  source.response_delay = 0ms;
  source.payload_drop_count = 1;
  EXPECT_LT(model.build_block(), 30ms);
}

}  // namespace
}  // namespace talvik
