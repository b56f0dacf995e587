#include "reader/trigger_stream.h"

#include <algorithm>

namespace talvik {
namespace {

bool is_consistent(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  return interval.first_event <= interval.end_event && interval.start_time >= 0ns &&
         interval.start_time <= interval.end_time &&
         (chunk.time_offsets.empty() ||
          chunk.time_offsets.size() == interval.end_event - interval.first_event);
}

}  // namespace

std::vector<TriggerChunk> parse_trigger_chunks(ByteView& input, RunNumber run, uint32_t block) {
  std::vector<TriggerChunk> chunks;
  for (ByteView rest = input; const auto body = read_record(rest, kTriggerRecordFormat);) {
    std::optional<TriggerChunk> chunk = decode<TriggerChunk>(*body);
    if (!chunk || chunk->run != run || chunk->interval.luminosity_block != block ||
        !is_consistent(*chunk)) {
      break;
    }
    chunks.push_back(std::move(*chunk));
    input = rest;
  }
  return chunks;
}

TriggerStream::TriggerStream(NodeFilesPointer trigger, RunNumber run, size_t block_count,
                             ErrorList& errors)
    : trigger_(std::move(trigger)), run_(run), block_count_(block_count), errors_(errors) {}

std::vector<TriggerTime> TriggerStream::get_times(EventNumber first_event, uint32_t count) {
  std::vector<TriggerTime> times(count);
  const EventNumber end_event = first_event + count;
  while (chunk_index_ < chunks_.size() || read_next_block()) {
    for (; chunk_index_ < chunks_.size(); ++chunk_index_) {
      const TriggerChunk& chunk = chunks_[chunk_index_];
      const TriggerInterval& interval = chunk.interval;
      const EventNumber end = std::min(end_event, interval.end_event);
      for (EventNumber event = std::max(first_event, interval.first_event); event < end; ++event) {
        times[event - first_event] = get_trigger_time(chunk, event);
      }
      if (interval.end_event >= end_event) return times;
    }
  }
  return times;
}

void TriggerStream::read_remaining_chunks() {
  while (read_next_block()) {
  }
}

bool TriggerStream::read_next_block() {
  if (finished_) return false;
  chunks_.clear();
  chunk_index_ = 0;
  const uint32_t block = next_block_++;
  const std::optional<Bytes> file = trigger_->read_trigger_record(run_, block);
  if (!file) {
    finished_ = block >= block_count_;
    if (!finished_) {
      errors_.add_error("the trigger record {} is missing", get_trigger_record_path(run_, block));
    }
    previous_.reset();
    return !finished_;
  }
  ByteView input = *file;
  chunks_ = parse_trigger_chunks(input, run_, block);
  for (const TriggerChunk& chunk : chunks_) {
    check_continuity(chunk);
    if (observer_) observer_(chunk);
  }
  const bool closed = !chunks_.empty() && chunks_.back().ends_luminosity_block;
  if (block < block_count_ && !(closed && input.empty())) {
    errors_.add_error("the trigger record {} is damaged or truncated at offset={}",
                      get_trigger_record_path(run_, block), file->size() - input.size());
  }
  return true;
}

void TriggerStream::check_continuity(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  if (previous_ && (previous_->ends_run || previous_->interval.end_event != interval.first_event ||
                    previous_->interval.end_time != interval.start_time)) {
    errors_.add_error("run={}: the trigger chunk at first_event={} does not follow end_event={}",
                      run_, interval.first_event, previous_->interval.end_event);
  }
  previous_ = TriggerChunk{.interval = interval, .ends_run = chunk.ends_run};
}

}  // namespace talvik
