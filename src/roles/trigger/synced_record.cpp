#include "roles/trigger/synced_record.h"

namespace talvik {
namespace {

constexpr size_t kMaxReportedBlocks = 16;

}  // namespace

SyncedRecord::SyncedRecord(const TriggerControl& control) : open_block_(control.next_block) {}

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
  status.totals = sum_blocks();
  std::copy_n(closed_blocks_.begin(), std::min(closed_blocks_.size(), kMaxReportedBlocks),
              std::back_inserter(status.uncommitted_blocks));
}

TriggerInterval SyncedRecord::sum_blocks() const {
  if (closed_blocks_.empty()) return open_block_;
  TriggerInterval totals = closed_blocks_.front();
  for (size_t index = 1; index < closed_blocks_.size(); ++index)
    totals.extend(closed_blocks_[index]);
  totals.extend(open_block_);
  return totals;
}

}  // namespace talvik
