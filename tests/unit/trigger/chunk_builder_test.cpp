#include "roles/trigger/accounting/chunk_builder.h"

#include "format/time_accounting.h"
#include "roles/common/trigger_window.h"
#include "roles/trigger/device/counter_rules.h"
#include "support/check_property.h"

namespace talvik {
namespace {

constexpr int64_t kBlockLengthNs = 3'000'000'000;

TEST(ChunkBuilder, account_for_every_instant_and_event_of_any_readings) {
  check_property([] {
    PauseClassifier classifier;
    TriggerWindow window;
    ChunkBuilder builder(
        1, {}, 0, 0ns,
        {[&](TriggerSpan span) { window.add_span(std::move(span)); },
         [&](MeasuredChunk measured) { classifier.add_chunk(std::move(measured)); }});
    std::map<EventNumber, std::pair<int64_t, uint16_t>> expected;
    talvik_trigger_counters counters{};
    for (int reading = draw_between(1, 8); reading > 0; --reading) {
      std::vector<talvik_trigger_record> records;
      for (int count = draw_between(0, 6); count > 0; --count, ++counters.next_event) {
        counters.time_ns += static_cast<int64_t>(draw_between(1, 900'000'000));
        if (draw_between(0, 4) == 1) continue;
        records.push_back(
            {counters.next_event, counters.time_ns, static_cast<uint16_t>(draw_between(0, 2))});
        expected[counters.next_event] = {counters.time_ns, records.back().type};
      }
      const auto dead_time_ns = static_cast<int64_t>(draw_between(1, 3 * kBlockLengthNs));
      counters.time_ns += dead_time_ns;
      counters.dead_time_ns += dead_time_ns;
      counters.vetoed_count += draw_between(0, 1000);
      counters.luminosity_block = counters.time_ns / kBlockLengthNs;
      counters.luminosity_block_start_ns = counters.luminosity_block * kBlockLengthNs;
      builder.add_reading(counters, records, kTriggerId);
      RC_ASSERT(window.get_events().end == counters.next_event);
      if (draw_between(0, 2) == 0) builder.flush_chunk();
    }
    builder.end_run();
    const std::vector<TriggerChunk> chunks = classifier.take_chunks({.pauses = {{2s, 5s}}});

    TriggerInterval total;
    std::map<EventNumber, std::pair<int64_t, uint16_t>> actual;
    for (const TriggerChunk& written : chunks) {
      Bytes record;
      append_trigger_chunk(record, written);
      ByteView input = record;
      const TriggerChunk chunk = read_trigger_chunk(input).value();
      const TriggerInterval& interval = chunk.interval;
      RC_ASSERT(interval.first_event == total.end_event);
      RC_ASSERT(interval.start_time.count() == total.end_time.count());
      for (size_t index = 0; index < chunk.time_offsets.size(); ++index) {
        const EventNumber event = interval.first_event + index;
        const int64_t time_ns = interval.start_time.count() + chunk.time_offsets[index];
        actual[event] = {time_ns, chunk.types.empty() ? 0 : chunk.types[index]};
        RC_ASSERT(interval.luminosity_block == time_ns / kBlockLengthNs);
        RC_ASSERT(window.find_span(event)->get_time(event).count() == time_ns);
      }
      total.extend(interval);
    }
    RC_ASSERT(actual == expected);
    RC_ASSERT(total.end_event == counters.next_event);
    RC_ASSERT(total.vetoed_count + chunks.back().corrections.paused_vetoed_count ==
              counters.vetoed_count);
    RC_ASSERT(total.end_time.count() == counters.time_ns);
    const Duration dead_time = sum_dead_times(total.dead_times);
    RC_ASSERT((dead_time + total.paused_time).count() == counters.dead_time_ns);
    RC_ASSERT(to_seconds(total.paused_time) <= 3);
  });
}

// After a power loss, a process whose record ends there counts only the fragments of later stamps.
TEST(ChunkBuilder, end_events_without_records_before_the_next_stamp) {
  std::vector<TriggerInterval> intervals;
  ChunkBuilder builder(
      1, {}, 0, 0ns,
      {[](const TriggerSpan& /*span*/) {},
       [&](const MeasuredChunk& measured) { intervals.push_back(measured.chunk.interval); }});
  const std::vector<talvik_trigger_record> records{{25, 1000}};
  builder.add_reading({.time_ns = 2000, .next_event = 26}, records, kTriggerId);
  ASSERT_FALSE(intervals.empty());
  EXPECT_EQ(intervals.front().end_event, 25);
  EXPECT_LT(intervals.front().end_time.count(), 1000);
}

TEST(ChunkBuilder, cover_the_true_totals_of_blocks_that_share_a_reading) {
  std::array<TriggerChunk, 2> blocks;
  const auto add_chunk = [&](const MeasuredChunk& measured) {
    TriggerChunk& block = blocks.at(measured.chunk.interval.luminosity_block);
    block.interval.extend(measured.chunk.interval);
    block.uncertainty += measured.chunk.uncertainty;
  };
  ChunkBuilder builder(1, {}, 0, 0ns, {[](const TriggerSpan&) {}, add_chunk});
  // The first second is dead and has every veto. The last second is live and has no trigger.
  const std::array<talvik_trigger_record, 1> records{{{0, 4'000'000'000}}};
  builder.add_reading({.luminosity_block = 1,
                       .luminosity_block_start_ns = kBlockLengthNs,
                       .time_ns = 5'000'000'000,
                       .next_event = 1,
                       .vetoed_count = 700,
                       .dead_time_ns = 1'000'000'000},
                      records, kTriggerId);
  builder.end_run();
  EXPECT_LE(1s - sum_dead_times(blocks[0].interval.dead_times), blocks[0].uncertainty.live_time);
  EXPECT_LE(sum_dead_times(blocks[1].interval.dead_times), blocks[1].uncertainty.live_time);
  EXPECT_LE(700 - blocks[0].interval.vetoed_count, blocks[0].uncertainty.vetoed_count);
  EXPECT_LE(blocks[1].interval.vetoed_count, blocks[1].uncertainty.vetoed_count);
}

TEST(ChunkBuilder, keep_the_live_time_of_a_reading_for_its_last_triggers) {
  std::vector<TriggerInterval> chunks;
  const auto add_chunk = [&](const MeasuredChunk& measured) {
    chunks.push_back(measured.chunk.interval);
  };
  ChunkBuilder builder(1, {}, 0, 0ns, {[](const TriggerSpan&) {}, add_chunk});
  const std::array<talvik_trigger_record, 2> records{{{0, 2'200'000'000}, {1, 2'900'000'000}}};
  builder.add_reading({.time_ns = 5'000'000'000, .next_event = 2, .dead_time_ns = 4'100'000'000},
                      records, kTriggerId);
  builder.end_run();
  ASSERT_EQ(chunks.size(), 5);
  for (const TriggerInterval& chunk : chunks) {
    EXPECT_EQ(sum_dead_times(chunk.dead_times), chunk.end_event > chunk.first_event ? 100ms : 1s);
  }
}

TEST(ChunkBuilder, keep_only_the_proven_part_of_a_pause_inside_one_reading) {
  for (const bool has_lost_records : {false, true}) {
    PauseClassifier classifier;
    ChunkBuilder builder(
        1, {}, 0, 0ns,
        {[](const TriggerSpan&) {},
         [&](MeasuredChunk measured) { classifier.add_chunk(std::move(measured)); }});
    // The device is dead from 2 s to 6.4 s, and otherwise fires every 10 ms.
    std::vector<talvik_trigger_record> records;
    for (int index = 0; index < 250; ++index) {
      const Duration time = 10ms * (index + 1) + (index < 200 ? 0ms : 4400ms);
      if (!has_lost_records || index < 20 || index >= 200)
        records.push_back({static_cast<EventNumber>(index), time.count()});
    }
    builder.add_reading(
        {.time_ns = 6'900'000'000, .next_event = 250, .dead_time_ns = 4'400'000'000}, records,
        kTriggerId);
    builder.end_run();
    TriggerInterval total;
    for (const TriggerChunk& chunk : classifier.take_chunks({.pauses = {{2300ms, 6300ms}}}))
      total.extend(chunk.interval);
    // The live time, 2.5 s, may lie in the pause of 4 s.
    EXPECT_EQ(total.paused_time, 1500ms);
    ASSERT_EQ(total.dead_times.size(), 1);
    EXPECT_EQ(total.dead_times[0].cause, BusyCause(BusyCause::kUnmeasured));
    EXPECT_EQ(total.paused_time + total.dead_times[0].duration, 4400ms);
  }
}

TEST(ChunkBuilder, place_lost_events_and_vetoes_after_a_pause_that_was_in_force) {
  PauseClassifier classifier;
  ChunkBuilder builder(
      1, {}, 0, 0ns,
      {[](const TriggerSpan&) {},
       [&](MeasuredChunk measured) { classifier.add_chunk(std::move(measured)); }});
  // The device is paused until 4.5 s, live for 2 s and then busy.
  const RunPauses pauses{.pauses = {{0ms, 4500ms}}};
  builder.add_reading({.luminosity_block = 9,
                       .luminosity_block_start_ns = 9'000'000'000,
                       .time_ns = 10'000'000'000,
                       .next_event = 200,
                       .vetoed_count = 350,
                       .dead_time_ns = 8'000'000'000},
                      {}, kTriggerId, {.pauses = pauses.pauses, .was_paused = true});
  builder.end_run();
  TriggerInterval total;
  for (const TriggerChunk& chunk : classifier.take_chunks(pauses)) {
    total.extend(chunk.interval);
    EXPECT_EQ(total.end_event, total.end_time <= 4500ms ? 0 : 200);
  }
  EXPECT_EQ(total.paused_time, 4500ms);
  EXPECT_EQ(total.vetoed_count, 350);
}

TEST(ChunkBuilder, refuse_counters_that_decrease_or_jump) {
  const ChunkBuilder builder(1, {.end_time = 1000ns, .end_event = 10}, 0, 0ns, {});
  EXPECT_EQ(
      find_sequence_defect(builder.get_counters(), {.time_ns = 1000, .next_event = 10}).description,
      "");
  for (const talvik_trigger_counters& counters : std::vector<talvik_trigger_counters>{
           {.time_ns = 999, .next_event = 10},
           {.time_ns = INT64_MAX, .next_event = 10},
           {.time_ns = 1000, .next_event = 9},
           {.luminosity_block = 1000, .time_ns = 1000, .next_event = 10}}) {
    EXPECT_NE(find_sequence_defect(builder.get_counters(), counters).description, "");
  }
  EXPECT_TRUE(find_rate_defect(builder.get_counters(), {.next_event = UINT64_MAX / 2}, 0, 1s, 0));
}

}  // namespace
}  // namespace talvik
