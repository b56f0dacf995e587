#include "roles/trigger/record/record_repair.h"

#include <utility>

#include "format/time_accounting.h"

namespace talvik {
namespace {

RecordPosition get_chunk_end(const TriggerChunk& chunk) {
  return get_end_position(chunk.interval, chunk.ends_luminosity_block);
}

bool is_in_order(RecordPosition earlier, RecordPosition later) {
  return earlier.luminosity_block <= later.luminosity_block && earlier.time <= later.time &&
         earlier.event <= later.event;
}

bool may_follow(RecordPosition position, const TriggerChunk& chunk) {
  const RecordPosition start = get_start_position(chunk.interval);
  return is_in_order(position, start) && is_in_order(start, get_chunk_end(chunk));
}

TriggerChunk create_gap_chunk(RunNumber run, RecordPosition start, RecordPosition end) {
  return {.run = run,
          .interval = {start.luminosity_block, start.time, end.time, start.event, end.event},
          .ends_luminosity_block = start.luminosity_block < end.luminosity_block,
          .replaces_damage = true};
}

/// Gives the gap chunks the vetoes, paused time and dead time of `totals` that the other `chunks`
/// lack. Returns false if the chunks contradict `totals`.
bool distribute_totals(TriggerInterval totals, std::vector<TriggerChunk>& chunks) {
  for (const TriggerChunk& chunk : chunks) {
    if (chunk.interval.vetoed_count > totals.vetoed_count) return false;
    totals.vetoed_count -= chunk.interval.vetoed_count;
    totals.paused_time -= chunk.interval.paused_time;
    for (const DeadTime& part : chunk.interval.dead_times) {
      const auto total = std::ranges::find(totals.dead_times, part.cause, &DeadTime::cause);
      if (total == totals.dead_times.end() || total->duration < part.duration) return false;
      total->duration -= part.duration;
    }
  }
  for (TriggerChunk& chunk : chunks) {
    if (!chunk.replaces_damage) continue;
    TriggerInterval& gap = chunk.interval;
    Duration free_time = gap.end_time - gap.start_time;
    const auto allocate_time = [&free_time](Duration& total) {
      const Duration part = std::clamp(total, 0ns, free_time);
      total -= part;
      free_time -= part;
      return part;
    };
    gap.vetoed_count = std::exchange(totals.vetoed_count, 0);
    gap.paused_time = allocate_time(totals.paused_time);
    for (DeadTime& total : totals.dead_times) {
      add_dead_time(gap.dead_times, total.cause, allocate_time(total.duration));
    }
  }
  return totals.vetoed_count == 0 && totals.paused_time == 0ns &&
         sum_dead_times(totals.dead_times) == 0ns;
}

/// Returns chunks that add up to `committed`, with those of `intact` that lie within it.
std::vector<TriggerChunk> restore_block(const TriggerProgress& committed,
                                        std::span<const TriggerChunk> intact) {
  const auto last = std::ranges::find(intact, committed.checksum, &TriggerChunk::checksum);
  if (committed.checksum != 0 && last != intact.end()) return {intact.begin(), last + 1};
  std::vector<TriggerChunk> chunks;
  RecordPosition position = get_start_position(committed.interval);
  const auto add_gap = [&](RecordPosition end) {
    if (position < end) chunks.push_back(create_gap_chunk(committed.run, position, end));
  };
  for (const TriggerChunk& chunk : intact) {
    if (chunk.replaces_damage || !may_follow(position, chunk) ||
        !is_in_order(get_chunk_end(chunk), committed.get_end())) {
      continue;
    }
    add_gap(get_start_position(chunk.interval));
    position = get_chunk_end(chunks.emplace_back(chunk));
  }
  add_gap(committed.get_end());
  if (chunks.back().interval.luminosity_block != committed.interval.luminosity_block ||
      !distribute_totals(committed.interval, chunks)) {
    chunks = {{.run = committed.run,
               .interval = committed.interval,
               .ends_luminosity_block = committed.ends_luminosity_block,
               .replaces_damage = true}};
  }
  chunks.back().ends_run = committed.ends_run;
  return chunks;
}

/// If `position` starts a block, returns the events of the previous one that may belong to it.
uint64_t count_uncertain_events_before(RecordPosition position,
                                       const ChunksByLuminosityBlock& chunks) {
  const auto previous = chunks.find(position.luminosity_block - 1);
  if (previous == chunks.end()) return 0;
  uint64_t event_count = 0;
  for (const TriggerChunk& chunk : previous->second) {
    if (chunk.interval.end_time == position.time) event_count += chunk.uncertainty.event_count;
  }
  return event_count;
}

}  // namespace

void repair_chunks(const PendingLuminosityBlocks& committed, ChunksByLuminosityBlock& chunks) {
  ChunksByLuminosityBlock intact = std::exchange(chunks, {});
  for (auto& [block, block_chunks] : intact) {
    chunks.try_emplace(block);
    std::erase_if(block_chunks, [block = block](const TriggerChunk& chunk) {
      return chunk.interval.luminosity_block != block;
    });
  }
  for (const TriggerProgress& progress : committed.list_blocks()) {
    const uint32_t block = progress.interval.luminosity_block;
    chunks[block] = restore_block(progress, intact[block]);
  }
  RecordPosition position = committed.open.get_end();
  for (auto& [block, block_chunks] : intact) {
    for (TriggerChunk& chunk : block_chunks) {
      if (!may_follow(position, chunk)) continue;
      const RecordPosition start = get_start_position(chunk.interval);
      // Events without records are counted before the end of a block, although they may follow it.
      const bool reaches_block_end =
          position.luminosity_block < block ||
          (chunk.ends_luminosity_block && chunk.interval.end_time == start.time);
      const Uncertainty uncertainty{start.time - position.time,
                                    reaches_block_end ? start.event - position.event : 0};
      // A gap across the start of a block hides where the block began.
      if (position.luminosity_block < block) chunk.uncertainty += uncertainty;
      while (position < start) {
        TriggerChunk gap = create_gap_chunk(chunk.run, position, start);
        add_dead_time(gap.interval.dead_times, BusyCause::kUnmeasured, start.time - position.time);
        gap.uncertainty = uncertainty;
        gap.uncertainty.event_count =
            std::max(uncertainty.event_count, count_uncertain_events_before(position, chunks));
        position = get_chunk_end(chunks[position.luminosity_block].emplace_back(std::move(gap)));
      }
      position = get_chunk_end(chunks[block].emplace_back(std::move(chunk)));
    }
  }
}

}  // namespace talvik
