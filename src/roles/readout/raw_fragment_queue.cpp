#include "roles/readout/raw_fragment_queue.h"

namespace talvik {
namespace {

constexpr size_t kBatchSizeBytes = 1 << 20;
/// An entry with this index says that its batch is being removed. The rest of that batch would
/// have other contents, so readers would not recognize it as a repetition.
constexpr uint32_t kTombstoneIndex = UINT32_MAX;

/// The directory of the area has this key in place of an event number.
uint64_t create_key(uint32_t batch_number, uint32_t index) {
  return uint64_t{batch_number} << 32 | index;
}

size_t get_unpadded_size(ByteView fragment) {
  return sizeof(FragmentHeader) +
         reinterpret_cast<const FragmentHeader*>(fragment.data())->payload_size;
}

void append_fragment(Bytes& output, ByteView fragment) {
  const size_t end_offset = output.size() + fragment.size();
  output.insert(output.end(), fragment.data(), fragment.data() + get_unpadded_size(fragment));
  output.resize(end_offset);
}

}  // namespace

void RawFragmentQueue::recover_batches() {
  std::multimap<uint64_t, ByteView> copies;
  area_.recover_fragments([&](uint64_t key, ByteView copy) {
    if (round_up(get_unpadded_size(copy), size_t{8}) != copy.size()) return false;
    copies.emplace(key, copy);
    return true;
  });
  for (const auto& [key, copy] : copies) {
    const auto batch_number = static_cast<uint32_t>(key >> 32);
    if (copies.contains(create_key(batch_number, kTombstoneIndex))) {
      area_.remove_copy(copy);
      continue;
    }
    Batch& batch = batches_[batch_number];
    batch.copies.push_back(copy);
    batch.size_bytes += copy.size();
    batch.is_closed = true;  // The previous process may have sent it.
    size_bytes_ += copy.size();
  }
}

void RawFragmentQueue::add_fragment(ByteView fragment) {
  if (is_empty() || batches_.rbegin()->second.is_closed)
    batches_.try_emplace(is_empty() ? 0 : batches_.rbegin()->first + 1);
  auto& [batch_number, batch] = *batches_.rbegin();
  const ByteView copy = area_.add_copy(
      create_key(batch_number, static_cast<uint32_t>(batch.copies.size())), fragment);
  if (copy.empty()) {
    append_fragment(batch.overflow, fragment);
  } else {
    batch.copies.push_back(copy);
  }
  batch.size_bytes += fragment.size();
  batch.is_closed = batch.size_bytes >= kBatchSizeBytes;
  size_bytes_ += fragment.size();
}

Bytes RawFragmentQueue::close_oldest_batch() {
  Batch& batch = batches_.begin()->second;
  batch.is_closed = true;
  Bytes fragments = batch.overflow;
  fragments.reserve(batch.size_bytes);
  for (const ByteView copy : batch.copies) append_fragment(fragments, copy);
  return fragments;
}

void RawFragmentQueue::remove_oldest_batch() {
  const auto oldest = batches_.extract(batches_.begin());
  const ByteView tombstone =
      area_.add_copy(create_key(oldest.key(), kTombstoneIndex), view_object(FragmentHeader{}));
  for (const ByteView copy : oldest.mapped().copies) area_.remove_copy(copy);
  if (!tombstone.empty()) area_.remove_copy(tombstone);
  size_bytes_ -= oldest.mapped().size_bytes;
}

void RawFragmentQueue::discard_batches() {
  while (!is_empty()) remove_oldest_batch();
}

}  // namespace talvik
