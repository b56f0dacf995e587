#include "roles/readout/raw_fragment_sender.h"

#include "format/raw_fragments.h"

namespace talvik {
namespace {

// Between two writes of one batch, and between two batches that are not full during a run.
constexpr Duration kWriteInterval = 1s;

}  // namespace

void RawFragmentSender::discard_batches() {
  queue_.discard_batches();
  sent_contents_.reset();
}

void RawFragmentSender::handle_commit(const RawCommit& commit) {
  if (commit.contents != sent_contents_) return;
  sent_contents_.reset();
  queue_.remove_oldest_batch();
}

Time RawFragmentSender::send_due_batch(const ManagerStatus& status, bool is_final, Time now) {
  if (queue_.is_empty() || filters_.empty() || status.writable_storage.size() < 2) return kNever;
  const bool is_urgent = !sent_contents_ && (is_final || queue_.has_closed_batch());
  if (!is_urgent && send_time_ && now < *send_time_ + kWriteInterval)
    return *send_time_ + kWriteInterval;
  const Bytes fragments = queue_.close_oldest_batch();
  const ByteView payload = fragments;
  // Each further filter writes a further copy, so a slow storage must not get one each second.
  retry_count_ = sent_contents_ ? retry_count_ + 1 : 0;
  if (std::has_single_bit(retry_count_)) ++next_filter_;
  sent_contents_ = {status.run, source_, static_cast<uint32_t>(split_raw_fragments(payload).size()),
                    static_cast<uint32_t>(payload.size()), compute_crc64(payload)};
  const uint16_t filter = *std::next(filters_.begin(), next_filter_ % std::ssize(filters_));
  transport_.send({Role::kFilter, filter}, RawWrite{*sent_contents_}, {&payload, 1});
  send_time_ = now;
  return now + kWriteInterval;
}

}  // namespace talvik
