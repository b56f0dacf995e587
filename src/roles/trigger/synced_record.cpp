#include "roles/trigger/synced_record.h"

namespace talvik {
namespace {

constexpr size_t kMaxReportedBlocks = 16;

}  // namespace

SyncedRecord::SyncedRecord(const TriggerControl& control)
    : open_block_(control.next_block),
      vetoed_count_(control.vetoed_count),
      inactive_time_(control.inactive_time) {}

bool SyncedRecord::add_chunk(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  if (interval.luminosity_block != open_block_.luminosity_block ||
      interval.first_event != open_block_.end_event) {
    return false;
  }
  if (chunk.time_offsets.empty() &&
      (interval.first_event < interval.end_event || chunk.replaces_damage)) {
    if (lost_records_.empty() || lost_records_.back().end != interval.first_event) {
      lost_records_.push_back({interval.first_event});
    }
    lost_records_.back().end = interval.end_event;
  }
  vetoed_count_ += interval.vetoed_count;
  inactive_time_ += interval.paused_time;
  for (const DeadTime& dead_time : interval.dead_times) inactive_time_ += dead_time.duration;
  if (interval.end_time > interval.start_time) ends_in_pause_ = interval.paused_time > 0ns;
  open_block_.extend(interval);
  if (chunk.ends_luminosity_block) {
    closed_blocks_.push_back(open_block_);
    open_block_ = open_block_.start_next(true);
  }
  return true;
}

void SyncedRecord::release_committed(const TriggerControl& control) {
  while (!closed_blocks_.empty() &&
         closed_blocks_.front().luminosity_block < control.next_block.luminosity_block) {
    closed_blocks_.pop_front();
  }
  std::erase_if(lost_records_,
                [&](EventInterval events) { return events.end <= control.state.lost_record_end; });
}

void SyncedRecord::fill_status(TriggerStatus& status) const {
  status.luminosity_block_count = open_block_.luminosity_block;
  status.lost_records = lost_records_;
  status.totals = closed_blocks_.empty() ? open_block_ : closed_blocks_.front();
  for (size_t index = 0; index < closed_blocks_.size(); ++index) {
    const bool is_last = index + 1 == closed_blocks_.size();
    status.totals.extend(is_last ? open_block_ : closed_blocks_[index + 1]);
    if (index < kMaxReportedBlocks) status.uncommitted_blocks.push_back(closed_blocks_[index]);
  }
}

}  // namespace talvik
