#include "roles/trigger/record/synced_record.h"

namespace talvik {
namespace {

constexpr size_t kMaxReportedBlocks = 16;

}  // namespace

SyncedRecord::SyncedRecord(const TriggerControl& control)
    : blocks_{.open = {control.pending_blocks.open.run, control.next_block}} {}

bool SyncedRecord::add_chunk(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  if (get_start_position(interval) != blocks_.open.get_end()) return false;
  if (chunk.time_offsets.empty() &&
      (interval.first_event < interval.end_event || chunk.replaces_damage)) {
    if (lost_records_.empty() || lost_records_.back().end != interval.first_event) {
      lost_records_.push_back({interval.first_event});
    }
    lost_records_.back().end = interval.end_event;
  }
  // A chunk without a checksum is in no file: recover_record does not rewrite a closed one.
  if (chunk.replaces_damage && chunk.checksum == 0)
    unreadable_records_.push_back({interval.first_event, interval.end_event});
  TriggerProgress progress = blocks_.open;
  progress.interval.extend(interval);
  progress.uncertainty += chunk.uncertainty;
  if (chunk.replaces_damage && interval.first_event < interval.end_event)
    progress.uncertainty.flags |= Uncertainty::kTimesLost;
  if (interval.end_time > interval.start_time) progress.ends_in_pause = interval.paused_time > 0ns;
  progress.ends_luminosity_block = chunk.ends_luminosity_block;
  progress.ends_run = chunk.ends_run;
  progress.checksum = chunk.checksum;
  if (!chunk.replaces_damage) progress.corrections = chunk.corrections;
  blocks_.add_progress(progress);
  return true;
}

void SyncedRecord::adopt_progress(const TriggerProgress& committed) {
  if (committed.get_end() != blocks_.open.get_end()) return;
  const uint8_t loss_flag = blocks_.open.uncertainty.flags & Uncertainty::kTimesLost;
  blocks_ = {.open = committed};
  blocks_.open.uncertainty.flags |= loss_flag;
}

void SyncedRecord::release_committed(const TriggerControl& control) {
  blocks_.release_below(control.pending_blocks.open.interval.luminosity_block);
  unreadable_records_.clear();
  std::erase_if(lost_records_,
                [&](EventInterval events) { return events.end <= control.state.lost_record_end; });
}

void SyncedRecord::fill_status(TriggerStatus& status) const {
  status.luminosity_block_count = get_open_block().luminosity_block;
  status.lost_records = lost_records_;
  status.unreadable_records = unreadable_records_;
  std::copy_n(blocks_.closed.begin(), std::min(blocks_.closed.size(), kMaxReportedBlocks),
              std::back_inserter(status.progress));
  if (status.progress.size() < kMaxReportedBlocks) status.progress.push_back(blocks_.open);
}

}  // namespace talvik
