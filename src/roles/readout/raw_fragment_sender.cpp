#include "roles/readout/raw_fragment_sender.h"

#include "format/raw_fragments.h"

namespace talvik {
namespace {

// Between two writes of one batch, and between two batches that are not full during a run.
constexpr Duration kWriteInterval = 1s;
// A batch that has waited for an outage says little about the time that the next one needs.
constexpr uint32_t kMaxExpectedBlockCount = 16;

}  // namespace

void RawFragmentSender::discard_batches() {
  queue_.discard_batches();
  sent_contents_.reset();
  elapsed_block_count_ = 0;
}

void RawFragmentSender::handle_commit(const RawCommit& commit) {
  if (commit.contents != sent_contents_) return;
  sent_contents_.reset();
  queue_.remove_oldest_batch();
}

// The batch must be committed before its luminosity block is, and uses space until that is pruned.
// So it takes the next block, or a later one if blocks are shorter than a write.
EventNumber RawFragmentSender::create_first_event(uint32_t closed_block_count, Time now) {
  const uint32_t expected_block_count =
      sent_contents_ ? elapsed_block_count_
                     : std::min(elapsed_block_count_, kMaxExpectedBlockCount);
  if (!sent_contents_) first_block_ = closed_block_count;
  // A previous process may have written to the same block.
  if (!send_time_) write_count_ = static_cast<uint32_t>(compute_crc64(view_object(now)));
  constexpr int kSourceBitCount = 8 * sizeof(SourceId);
  const uint64_t index = uint64_t{++write_count_} << kSourceBitCount | source_;
  return get_first_raw_event(uint64_t{closed_block_count} + 1 + expected_block_count) +
         index % (uint64_t{1} << kRawBatchIndexBitCount);
}

Time RawFragmentSender::send_due_batch(const ManagerStatus& status, bool is_final, Time now) {
  if (sent_contents_) elapsed_block_count_ = status.closed_block_count - first_block_;
  if (queue_.is_empty() || filters_.empty() || status.writable_storage.size() < 2) return kNever;
  const bool is_urgent = !sent_contents_ && (is_final || queue_.has_closed_batch());
  if (!is_urgent && send_time_ && now < *send_time_ + kWriteInterval)
    return *send_time_ + kWriteInterval;
  const Bytes fragments = queue_.close_oldest_batch();
  const ByteView payload = fragments;
  // Each further filter writes a further copy, so a slow storage must not get one each second.
  retry_count_ = sent_contents_ ? retry_count_ + 1 : 0;
  if (std::has_single_bit(retry_count_)) ++next_filter_;
  const EventNumber first_event = create_first_event(status.closed_block_count, now);
  sent_contents_ = {status.run, source_, static_cast<uint32_t>(split_raw_fragments(payload).size()),
                    static_cast<uint32_t>(payload.size()), compute_crc64(payload)};
  const uint16_t filter = *std::next(filters_.begin(), next_filter_ % std::ssize(filters_));
  transport_.send({Role::kFilter, filter}, RawWrite{*sent_contents_, first_event}, {&payload, 1});
  send_time_ = now;
  return now + kWriteInterval;
}

}  // namespace talvik
