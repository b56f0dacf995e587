#include "roles/readout/raw_fragment_queue.h"

#include "format/fragment.h"

namespace talvik {
namespace {

constexpr size_t kBatchSizeBytes = 1 << 20;
constexpr size_t kMaxSizeBytes = 64 << 20;

}  // namespace

void RawFragmentQueue::add_fragment(ByteView fragment) {
  if (size_bytes_ >= kMaxSizeBytes) return;
  if (batches_.empty() || batches_.back().is_closed) batches_.emplace_back();
  Batch& batch = batches_.back();
  const size_t end_offset = batch.fragments.size() + fragment.size();
  const auto* header = reinterpret_cast<const FragmentHeader*>(fragment.data());
  batch.fragments.insert(batch.fragments.end(), fragment.data(),
                         fragment.data() + sizeof *header + header->payload_size);
  batch.fragments.resize(end_offset);
  ++batch.fragment_count;
  batch.is_closed = end_offset >= kBatchSizeBytes;
  size_bytes_ += fragment.size();
}

const RawFragmentQueue::Batch& RawFragmentQueue::close_oldest_batch() {
  batches_.front().is_closed = true;
  return batches_.front();
}

void RawFragmentQueue::remove_oldest_batch() {
  size_bytes_ -= batches_.front().fragments.size();
  batches_.pop_front();
}

}  // namespace talvik
