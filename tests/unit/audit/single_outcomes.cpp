#include "single_outcomes.h"

#include <map>
#include <utility>

#include "base/random.h"

namespace talvik {
namespace {

constexpr Duration kCommitInterval = 10ms;
constexpr uint16_t kFilterCount = 1500;
constexpr uint64_t kEventBytes = 1600;

struct Commit {
  std::vector<RejectedRange> rejected;
  std::vector<LedgerRecord> records;
};

std::map<EventNumber, RecordedBatch> split_batches(std::vector<RecordedBatch> batches) {
  std::map<EventNumber, RecordedBatch> single;
  for (RecordedBatch& batch : batches) {
    for (RecordedEvent& event : batch.events) {
      BatchHeader header = batch.header;
      header.first_event = event.event;
      header.event_count = 1;
      header.batch_id = mix_bits(event.event);
      single[header.first_event] = {header, {std::move(event)}, batch.nodes};
    }
  }
  return single;
}

BlockOutcome create_outcome(const RecordedBatch& batch, uint16_t filter) {
  const RecordedEvent& event = batch.events.front();
  return {batch.header.run,
          event.event,
          1,
          filter,
          1,
          kEventBytes,
          batch.header.batch_id,
          {batch.nodes[0], batch.nodes[1]},
          {{0, event.flags, event.paths}}};
}

}  // namespace

void decide_events_singly(RecordedRun& run) {
  std::map<EventNumber, RecordedBatch> kept = split_batches(std::exchange(run.batches, {}));
  std::map<int64_t, Commit> commits;  // By commit time, in units of kCommitInterval.
  int64_t last_index = 0;
  Random random(1);
  std::optional<TriggerInterval> block;
  for (const TriggerChunk& chunk : run.chunks) {
    EventNumber event = chunk.interval.first_event;
    for (const uint32_t offset : chunk.time_offsets) {
      const Duration delay = random.draw_below(10'000) == 0
                                 ? 3s
                                 : 20ms + 1ms * static_cast<int64_t>(random.draw_below(130));
      const int64_t index =
          (chunk.interval.start_time + Duration(offset) + delay) / kCommitInterval;
      last_index = std::max(last_index, index);
      const auto filter = static_cast<uint16_t>(random.draw_below(kFilterCount));
      if (auto batch = kept.extract(event)) {
        commits[index].records.emplace_back(create_outcome(batch.mapped(), filter));
        run.batches.push_back(std::move(batch.mapped()));
      } else {
        commits[index].rejected.push_back({{event, event + 1}, filter});
      }
      ++event;
    }
    block ? block->extend(chunk.interval) : void(block = chunk.interval);
    if (!chunk.ends_luminosity_block) continue;
    commits[last_index].records.emplace_back(LuminosityBlock{chunk.run, *std::exchange(block, {})});
  }
  commits[last_index + 1].records.emplace_back(RunStateChange{1, RunState::kStopped});

  run.entries.resize(1);
  std::optional<Duration> commit_time;
  for (auto& [index, commit] : commits) {
    if (!commit.rejected.empty()) {
      RejectedEvents rejected{.run = 1, .payload_bytes = kEventBytes * commit.rejected.size()};
      rejected.pack_ranges(commit.rejected);
      commit.records.insert(commit.records.begin(), std::move(rejected));
    }
    run.entries.push_back(
        {.epoch = run.entries.front().epoch,
         .previous_commit_time = std::exchange(commit_time, index * kCommitInterval),
         .records = std::move(commit.records)});
  }
}

}  // namespace talvik
