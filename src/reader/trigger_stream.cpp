#include "reader/trigger_stream.h"

#include <algorithm>

namespace talvik {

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
        TriggerTime& time = times[event - first_event];
        time = {interval.start_time, interval.luminosity_block, TriggerTime::kLowerBound};
        if (chunk.time_offsets.empty()) continue;
        time.time += Duration(chunk.time_offsets[event - interval.first_event]);
        time.accuracy = TriggerTime::kExact;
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
  while (const auto body = read_record(input, kTriggerRecordFormat)) {
    std::optional<TriggerChunk> chunk = decode<TriggerChunk>(*body);
    if (!chunk || chunk->run != run_ || chunk->interval.luminosity_block != block) break;
    if (!validate_chunk(*chunk)) continue;
    if (observer_) observer_(*chunk);
    chunks_.push_back(std::move(*chunk));
  }
  const bool closed = !chunks_.empty() && chunks_.back().ends_luminosity_block;
  if (block < block_count_ && !(closed && input.empty())) {
    errors_.add_error("the trigger record {} is damaged or truncated at offset={}",
                      get_trigger_record_path(run_, block), file->size() - input.size());
  }
  return true;
}

bool TriggerStream::validate_chunk(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  if (interval.end_event < interval.first_event || interval.end_time < interval.start_time ||
      (!chunk.time_offsets.empty() &&
       chunk.time_offsets.size() != interval.end_event - interval.first_event)) {
    errors_.add_error("run={}: the trigger chunk at first_event={} is inconsistent", run_,
                      interval.first_event);
    return false;
  }
  if (previous_ && (previous_->ends_run || previous_->interval.end_event != interval.first_event ||
                    previous_->interval.end_time != interval.start_time)) {
    errors_.add_error("run={}: the trigger chunk at first_event={} does not follow end_event={}",
                      run_, interval.first_event, previous_->interval.end_event);
  }
  previous_ = TriggerChunk{.interval = interval, .ends_run = chunk.ends_run};
  return true;
}

}  // namespace talvik
