#include "offline/reader/luminosity/trigger_stream.h"

#include <algorithm>

namespace talvik {

TriggerTime find_trigger_time(const TriggerFile& file, EventNumber event) {
  const auto chunk = std::ranges::partition_point(file.chunks, [event](const TriggerChunk& other) {
    return other.interval.end_event <= event;
  });
  if (chunk == file.chunks.end() || chunk->interval.first_event > event) return {};
  return get_trigger_time(*chunk, event);
}

TriggerStream::TriggerStream(const Dataset& dataset, const Ledger& ledger, TriggerIndex index,
                             ErrorList& errors)
    : dataset_(dataset),
      was_retired_(ledger.is_retired(index.run)),
      files_(dataset, std::move(index), ledger.get_node_errors()),
      block_count_(files_.count_blocks()),
      errors_(errors) {}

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
  if (!is_exhausted_) check_not_retired();
  is_exhausted_ = true;
  return times;
}

void TriggerStream::read_remaining_chunks() {
  while (read_next_block()) {
  }
}

bool TriggerStream::read_next_block() {
  if (next_block_ >= block_count_) return false;
  const uint32_t block = next_block_;
  TriggerFile file = files_.read_file(block);
  if (!file.is_whole) check_not_retired();
  ++next_block_;
  chunks_ = std::move(file.chunks);
  chunk_index_ = 0;
  bool closed = !chunks_.empty() && chunks_.back().ends_luminosity_block;
  if (loss_handler_ && !file.is_whole) {
    if (std::optional<TriggerChunk> replacement = loss_handler_(block)) {
      chunks_ = {std::move(*replacement)};
      closed = true;
      file.is_damaged = false;
    }
  }
  for (const TriggerChunk& chunk : chunks_) {
    if (file.is_damaged) previous_.reset();
    check_continuity(chunk);
    if (observer_) observer_(chunk);
  }
  if (!closed) previous_.reset();
  return true;
}

void TriggerStream::check_not_retired() const {
  try {
    if (was_retired_ || !Ledger(dataset_).is_retired(files_.get_index().run)) return;
  } catch (const std::runtime_error&) {
    return;  // The caller reports an unreadable ledger.
  }
  throw InputError(
      fmt::format("run={} is retired since this reader was opened; read its transferred files",
                  files_.get_index().run));
}

// Only events that the trigger recovered from its peers may follow the end of a run.
void TriggerStream::check_continuity(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  if (previous_ && ((previous_->ends_run && (!chunk.ends_run || !chunk.time_offsets.empty())) ||
                    previous_->interval.end_event != interval.first_event ||
                    previous_->interval.end_time != interval.start_time)) {
    errors_.add_error("run={}: the trigger chunk at first_event={} does not follow end_event={}",
                      chunk.run, interval.first_event, previous_->interval.end_event);
  }
  previous_ = TriggerChunk{.interval = interval, .ends_run = chunk.ends_run};
}

}  // namespace talvik
