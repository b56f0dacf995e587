#include "roles/trigger/accounting/chunk_builder.h"

#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr Duration kMaxChunkLength = 1s;  // Time offsets are 32 bits of nanoseconds.
constexpr Duration kEmptyChunkLength = 100ms;

}  // namespace

TriggerSpan create_span(const TriggerChunk& chunk, EventNumber first_event) {
  const TriggerInterval& interval = chunk.interval;
  TriggerSpan span{{first_event, interval.end_event}, interval.luminosity_block, interval.end_time};
  const size_t first_index = first_event - interval.first_event;
  for (size_t index = first_index; index < chunk.time_offsets.size(); ++index) {
    span.times.push_back(interval.start_time + Duration(chunk.time_offsets[index]));
    if (!chunk.types.empty()) span.types.push_back(chunk.types[index]);
  }
  return span;
}

ChunkBuilder::ChunkBuilder(RunNumber run, const TriggerInterval& open_block, uint64_t vetoed_count,
                           Duration inactive_time, Output output)
    : output_(std::move(output)),
      counters_{.struct_size = sizeof counters_,
                .luminosity_block = open_block.luminosity_block,
                .luminosity_block_start_ns = open_block.start_time.count(),
                .time_ns = open_block.end_time.count(),
                .next_event = open_block.end_event,
                .vetoed_count = vetoed_count,
                .dead_time_ns = inactive_time.count()},
      remainder_{.previous_vetoed_count = vetoed_count},
      chunk_{run, open_block.start_next(false)},
      first_vetoed_count_(vetoed_count),
      block_start_(open_block.start_time),
      next_time_(open_block.end_time),
      published_end_(open_block.end_event) {}

void ChunkBuilder::add_reading(const talvik_trigger_counters& counters,
                               std::span<const talvik_trigger_record> records,
                               std::optional<BusyCause> cause,
                               const PauseEvidence& pause_evidence) {
  // The end of a long reading must show how long the device has missed a pause.
  if (!cause && chunk_.interval.paused_time == 0ns) flush_chunk();
  const TriggerInterval& open = chunk_.interval;
  if (reading_.live_time > kCommandTimeout && open.start_time < open.end_time) close_chunk(false);
  const talvik_trigger_counters previous = std::exchange(counters_, counters);
  const Duration end_time(counters.time_ns);
  const Duration length = end_time - Duration(previous.time_ns);
  TALVIK_ASSERT(length >= 0ns && counters.next_event >= previous.next_event,
                "time_ns={} or next_event={} has decreased", counters.time_ns, counters.next_event);
  const Duration inactive_time =
      std::clamp(Duration(counters.dead_time_ns - previous.dead_time_ns), 0ns, length);
  const std::vector<talvik_trigger_record> valid_records = select_valid_records(records);
  const std::vector<TimeInterval> pauses =
      find_obeyed_pauses(previous, counters, valid_records, inactive_time, pause_evidence);
  const Duration start_time(previous.time_ns);
  const Duration resume_time =
      !pauses.empty() && pauses[0].start == start_time ? pauses[0].end : start_time;
  reading_ = {
      {start_time, end_time}, sum_overlap(pauses, {start_time, end_time}), length - inactive_time};
  const Duration paused_time =
      pause_evidence.was_paused ? pause_evidence.paused_time.value_or(0ns) : 0ns;
  const Duration device_pause_time =
      std::max(reading_.obeyed_pause_time, std::min(paused_time, inactive_time));
  remainder_ = {.resume_time = resume_time,
                .obeyed_pauses = pauses,
                .inactive_intervals = find_inactive_intervals(previous, counters, valid_records,
                                                              inactive_time, pauses),
                .late_resume_time = device_pause_time - reading_.obeyed_pause_time,
                .inactive_time = inactive_time - device_pause_time,
                .vetoed_count =
                    counters.vetoed_count - std::min(counters.vetoed_count, previous.vetoed_count),
                .cause = cause,
                .previous_vetoed_count = previous.vetoed_count};
  // PauseClassifier takes the live time of a chunk to precede its dead time.
  for (const auto [start, end] : remainder_.inactive_intervals) {
    if (end - start >= kEmptyChunkLength) remainder_.cut_times.push_back(end);
  }
  if (length > 0ns) cut_chunks(Duration(previous.time_ns));
  if (get_block_end() < end_time) {
    // The records give no closer bound: live time after the last one cancels dead time before it.
    remainder_.uncertain_time = std::min(length - inactive_time, inactive_time);
    remainder_.uncertain_vetoed_count = remainder_.vetoed_count;
    chunk_.uncertainty.vetoed_count += remainder_.vetoed_count;
  }
  for (const talvik_trigger_record& record : valid_records) {
    // A record that ends with them must leave this trigger's stamp to the events that follow.
    add_lost_events(record.event, Duration(record.time_ns) - 1ns);
    add_record(record);
  }
  add_lost_events(counters.next_event, end_time);
  cut_chunks(end_time - 1ns);  // A run that ends with a luminosity block opens no further one.
  extend_chunk(end_time);
  publish_triggers();
  if (output_.on_reading)
    output_.on_reading({end_time - length, end_time}, remainder_.inactive_intervals);
  remainder_ = {.previous_vetoed_count = counters.vetoed_count};
}

void ChunkBuilder::add_lost_events(EventNumber end_event, Duration last_time) {
  TriggerInterval& interval = chunk_.interval;
  if (end_event <= interval.end_event) return;
  if (!chunk_.time_offsets.empty()) {
    extend_chunk(std::min(next_time_, Duration(counters_.time_ns)));
    close_chunk(false);
  }
  if (get_block_end() < last_time) {
    unassigned_event_count_ = end_event - interval.end_event;
    unassigned_last_time_ = last_time;
    chunk_.uncertainty.event_count += unassigned_event_count_;
  }
  if (interval.end_time < remainder_.resume_time && remainder_.resume_time < last_time)
    cut_chunks(remainder_.resume_time);
  output_.on_span({{interval.end_event, end_event}, interval.luminosity_block, last_time});
  published_end_ = interval.end_event = end_event;
  counters_.next_event = std::max(counters_.next_event, end_event);
  // The run may end with this chunk, so it has the live time of its events.
  extend_chunk(std::max(interval.end_time,
                        std::min({last_time, get_block_end(), Duration(counters_.time_ns)})));
  close_chunk(false);
}

void ChunkBuilder::add_unmeasured_time(Duration end_time) {
  talvik_trigger_counters counters = counters_;
  counters.time_ns = std::max(counters.time_ns, end_time.count());
  counters.dead_time_ns += counters.time_ns - counters_.time_ns;
  add_reading(counters, {}, BusyCause::kUnmeasured);
}

void ChunkBuilder::flush_chunk() {
  const TriggerInterval& interval = chunk_.interval;
  if (!chunk_.time_offsets.empty() ||
      interval.end_time - interval.start_time >= kEmptyChunkLength) {
    close_chunk(false);
  }
}

void ChunkBuilder::end_run() {
  chunk_.ends_run = true;
  close_chunk(true);
}

std::vector<talvik_trigger_record> ChunkBuilder::select_valid_records(
    std::span<const talvik_trigger_record> records) const {
  std::vector<talvik_trigger_record> valid_records;
  EventNumber next_event = chunk_.interval.end_event;
  int64_t next_time_ns = next_time_.count();
  for (const talvik_trigger_record& record : records) {
    if (record.event >= next_event && record.event < counters_.next_event &&
        record.time_ns >= next_time_ns && record.time_ns <= counters_.time_ns) {
      valid_records.push_back(record);
      next_event = record.event + 1;
      next_time_ns = record.time_ns + 1;
    }
  }
  return valid_records;
}

void ChunkBuilder::add_record(const talvik_trigger_record& record) {
  const Duration time(record.time_ns);
  cut_chunks(time);
  if (record.type != 0 || !chunk_.types.empty()) {
    chunk_.types.resize(chunk_.time_offsets.size());
    chunk_.types.push_back(record.type);
  }
  chunk_.time_offsets.push_back(static_cast<uint32_t>((time - chunk_.interval.start_time).count()));
  ++chunk_.interval.end_event;
  next_time_ = time + 1ns;
}

// The blocks that began and ended between two readings are taken to have equal lengths.
Duration ChunkBuilder::get_block_end() const {
  const uint32_t block = chunk_.interval.luminosity_block;
  if (counters_.luminosity_block <= block) return Duration::max();
  const Duration last_start = std::clamp(Duration(counters_.luminosity_block_start_ns),
                                         block_start_, Duration(counters_.time_ns));
  return std::max(block_start_ + (last_start - block_start_) / (counters_.luminosity_block - block),
                  chunk_.interval.end_time);
}

// Closes the chunks that end by `time`.
void ChunkBuilder::cut_chunks(Duration time) {
  while (true) {
    const Duration block_end = get_block_end();
    Duration chunk_end = std::min(block_end, chunk_.interval.start_time + kMaxChunkLength);
    const auto cut_time = std::ranges::upper_bound(remainder_.cut_times, chunk_.interval.end_time);
    if (cut_time != remainder_.cut_times.end()) chunk_end = std::min(chunk_end, *cut_time);
    if (chunk_end > time) return;
    extend_chunk(chunk_end);
    close_chunk(chunk_end == block_end);
  }
}

void ChunkBuilder::extend_chunk(Duration time) {
  TriggerInterval& interval = chunk_.interval;
  const Duration paused_time = sum_overlap(remainder_.obeyed_pauses, {interval.end_time, time});
  const Duration inactive_time =
      sum_overlap(remainder_.inactive_intervals, {interval.end_time, time}) - paused_time;
  const Duration late_time = std::min(inactive_time, remainder_.late_resume_time);
  const Duration veto_time = inactive_time - late_time;
  if (interval.vetoed_count > 0 || remainder_.vetoed_count > 0) veto_time_ += veto_time;
  uint64_t vetoed_count = remainder_.vetoed_count;
  if (veto_time < remainder_.inactive_time) {
    vetoed_count = static_cast<uint64_t>(static_cast<double>(vetoed_count) * to_seconds(veto_time) /
                                         to_seconds(remainder_.inactive_time));
  }
  const Duration uncertain_time = std::min(
      time - interval.end_time, remainder_.uncertain_time - remainder_.added_uncertain_time);
  chunk_.uncertainty.live_time += uncertain_time;
  remainder_.added_uncertain_time += uncertain_time;
  interval.end_time = time;
  interval.vetoed_count += vetoed_count;
  interval.paused_time += paused_time;
  if (remainder_.cause) {
    add_dead_time(interval.dead_times, *remainder_.cause, inactive_time);
  } else {
    interval.paused_time += inactive_time;
  }
  remainder_.late_resume_time -= late_time;
  remainder_.inactive_time -= veto_time;
  remainder_.vetoed_count -= vetoed_count;
  next_time_ = std::max(next_time_, time);
}

void ChunkBuilder::publish_triggers() {
  const EventNumber first_event = std::exchange(published_end_, chunk_.interval.end_event);
  if (first_event < published_end_) output_.on_span(create_span(chunk_, first_event));
}

void ChunkBuilder::close_chunk(bool ends_luminosity_block) {
  publish_triggers();
  chunk_.ends_luminosity_block = ends_luminosity_block;
  TriggerChunk next{chunk_.run, chunk_.interval.start_next(ends_luminosity_block)};
  next.corrections = chunk_.corrections;
  if (ends_luminosity_block) {
    block_start_ = chunk_.interval.end_time;
    remainder_.added_uncertain_time = {};
    next.uncertainty.vetoed_count = remainder_.uncertain_vetoed_count;
    if (block_start_ < unassigned_last_time_)
      next.uncertainty.event_count = unassigned_event_count_;
  }
  const EventInterval veto_counts{
      std::exchange(first_vetoed_count_, remainder_.previous_vetoed_count), counters_.vetoed_count};
  output_.on_chunk({std::exchange(chunk_, std::move(next)), veto_counts, reading_,
                    std::exchange(veto_time_, 0ns)});
}

}  // namespace talvik
