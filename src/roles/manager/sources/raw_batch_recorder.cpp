#include "roles/manager/sources/raw_batch_recorder.h"

#include <utility>

#include "format/raw_fragments.h"

namespace talvik {

bool RawBatchRecorder::handle_report(const RawReport& report) {
  const RawBatch& batch = report.batch;
  if (!is_valid_raw_event(batch.first_event) || batch.storage_nodes[0] == batch.storage_nodes[1] ||
      batch.contents.source >= settings_.source_count) {
    return false;
  }
  reports_.push_back(report);
  return true;
}

void RawBatchRecorder::collect_records(std::vector<LedgerRecord>& records) {
  for (const RawReport& report : std::exchange(reports_, {})) {
    const auto has_copy = [&](size_t index) {
      const StorageState node = ledger_.get_storage(report.batch.storage_nodes.at(index));
      return node.up && node.incarnation == report.storage_incarnations.at(index);
    };
    // A transfer may have taken a closed block, and storage nodes drop its uncommitted batches.
    const bool is_block_open =
        get_raw_batch_block(report.batch.first_event) >= ledger_.luminosity.luminosity_block;
    if (report.batch.contents.run == ledger_.run && ledger_.is_run_open() && is_block_open &&
        has_copy(0) && has_copy(1))
      records.emplace_back(report.batch);
  }
}

void RawBatchRecorder::handle_commit(const LedgerEntry& entry, Time now) {
  if (!std::exchange(was_count_final_, is_count_final(ledger_))) progress_time_ = now;
  for (const LedgerRecord& record : entry.records) {
    const auto* batch = std::get_if<RawBatch>(&record);
    if (batch == nullptr) continue;
    transport_.send({Role::kReadout, batch->contents.source}, RawCommit{batch->contents});
    progress_time_ = now;
  }
}

uint64_t RawBatchRecorder::count_unsaved_bytes() const {
  uint64_t size_bytes = 0;
  for (SourceId source = 0; source < settings_.source_count; ++source) {
    if (const PeerState<ReadoutStatus>& readout = sources_.get_peer(source); readout.connected)
      size_bytes += readout.status.raw_bytes;
  }
  return size_bytes;
}

// A readout that has raw fragments, or may have some because an outcome lacks its source or the
// count is a lower bound, is awaited as it is for an undecided event. Any other one gets a timeout.
bool RawBatchRecorder::may_stop_run(Time now) const {
  if (!is_count_final(ledger_)) return false;
  const bool is_lower_bound = ledger_.pending_blocks.open.corrections.dispute.has_value();
  for (SourceId source = 0; source < ledger_.source_count && source < settings_.source_count;
       ++source) {
    const PeerState<ReadoutStatus>& readout = sources_.get_peer(source);
    if (readout.status.saved_run == ledger_.run) continue;
    const bool has_fragments = readout.status.raw_bytes > 0 || readout.status.has_raw_tail;
    const bool is_awaited =
        ledger_.is_down(source)
            ? has_fragments && readout.has_reported_within(settings_.source_timeout, now)
            : has_fragments || is_lower_bound || missing_events_.has_unacknowledged_events(source);
    if (is_awaited && !ledger_.is_masked(source, ledger_.decided_below)) return false;
    if (now < progress_time_ + settings_.source_timeout &&
        (sources_.is_responsive(source, now) || sources_.is_awaiting_first_status(source, now)))
      return false;
  }
  return true;
}

}  // namespace talvik
