#include "roles/trigger/record/record_repair.h"

#include <gtest/gtest.h>

#include "roles/trigger/accounting/chunk_builder.h"

namespace talvik {
namespace {

TEST(RecordRepairTest, keep_events_around_a_boundary_uncertain_whichever_chunk_is_damaged) {
  constexpr EventNumber kEventCount = 19;
  std::vector<TriggerChunk> written;
  ChunkBuilder builder(
      1, {}, 0, {},
      {[](const TriggerSpan&) {},
       [&](MeasuredChunk measured) { written.push_back(std::move(measured.chunk)); }});
  // The events have no records, and a block began while they fired.
  builder.add_reading({.luminosity_block = 1,
                       .luminosity_block_start_ns = Duration(300ms).count(),
                       .time_ns = Duration(1500ms).count(),
                       .next_event = kEventCount},
                      {}, kTriggerId);
  builder.end_run();
  for (size_t damaged_index = 0; damaged_index + 1 < written.size(); ++damaged_index) {
    ChunksByLuminosityBlock chunks;
    for (size_t index = 0; index < written.size(); ++index) {
      const TriggerChunk& chunk = written[index];
      if (index != damaged_index) chunks[chunk.interval.luminosity_block].push_back(chunk);
    }
    repair_chunks({.open = {1}}, chunks);
    for (const uint32_t block : {0, 1}) {
      Uncertainty uncertainty;
      for (const TriggerChunk& chunk : chunks.at(block)) uncertainty += chunk.uncertainty;
      EXPECT_GE(uncertainty.event_count, kEventCount)
          << "damaged_index=" << damaged_index << " block=" << block;
    }
  }
}

}  // namespace
}  // namespace talvik
