#include "roles/readout/buffer_extension.h"

namespace talvik {
namespace {

// The allowance begins once this fraction of the base is held.
constexpr uint64_t kMinUsualDivisor = 4;
// Freeing memory delays the requests, so it is done in steps.
constexpr size_t kReleaseStepSize = 4 << 20;
constexpr Duration kReleaseInterval = 5ms;
constexpr Duration kAllocationRetryInterval = 100ms;

}  // namespace

BufferExtension::BufferExtension(const ReadoutSettings& settings, MutableByteView memory,
                                 ChunkPool& pool, PageAllocator* allocator)
    : layout_(settings.layout),
      max_held_events_(settings.buffer.max_held_events),
      capacity_bytes_(layout_.get_base_size() - settings.reserve_size),
      memory_(memory),
      pool_(pool),
      allocator_(layout_.get_extension_size() > 0 ? allocator : nullptr),
      state_(*reinterpret_cast<State*>(layout_.get_extension_state(memory).data())),
      allocated_size_(layout_.get_chunk_count() * layout_.get_chunk_size()) {
  pool.set_reserve_offset(capacity_bytes_);
}

void BufferExtension::handle_release(const FragmentBuffer& buffer) {
  state_.usual_count = count_events(state_.allowance, buffer.get_held_count());
}

Time BufferExtension::advance(FragmentBuffer& buffer, bool is_outage, Time now) {
  if (allocator_ == nullptr) return kNever;
  if (buffer.get_run() != 0) update_allowance(buffer, is_outage);
  if (allowance_bytes_ > 0 && buffer.get_run() != 0) return allocate_chunk(buffer, now);
  if (!buffer.has_credit_in_extension()) pool_.set_usable_size(0);
  return release_chunks(now);
}

void BufferExtension::update_allowance(FragmentBuffer& buffer, bool is_outage) {
  const uint64_t held_count = buffer.get_held_count();
  const uint64_t mean_size =
      std::max(pool_.get_held_bytes() / std::max<uint64_t>(held_count, 1), sizeof(FragmentHeader));
  const uint64_t base_count = std::min(max_held_events_, capacity_bytes_ / mean_size);
  state_.allowance =
      std::min(state_.allowance, count_events(base_count / kMinUsualDivisor, held_count));
  if (is_outage) {
    const uint64_t arrived_count =
        count_events(std::max(state_.usual_count, base_count / kMinUsualDivisor), held_count);
    state_.allowance = std::min(arrived_count, layout_.get_extension_size() / mean_size);
  }
  allowance_bytes_ = state_.allowance * mean_size;
  // Slots beyond the free fraction of the count limit would back no credit.
  const uint64_t base_slot_count = pool_.count_empty_base_slots();
  const uint64_t free_count = count_events(held_count, base_count + state_.allowance);
  const uint64_t divisor = std::max<uint64_t>(base_count, 1);
  min_free_slot_count_ = std::min(round_up(base_slot_count * free_count, divisor) / divisor,
                                  base_slot_count - base_slot_count / kMinUsualDivisor);
  buffer.set_extended_count(state_.allowance > 0 ? std::optional(base_count + state_.allowance)
                                                 : std::nullopt);
}

// Credit must never count on memory that is not allocated: other readouts may take it first.
Time BufferExtension::allocate_chunk(FragmentBuffer& buffer, Time now) {
  pool_.set_usable_size(pool_.get_capacity_bytes());
  const size_t size = pool_.get_usable_size();
  const size_t chunk_size = layout_.get_chunk_size();
  if (pool_.get_free_slot_count() >= min_free_slot_count_ ||
      size / chunk_size == layout_.get_chunk_count()) {
    return kNever;
  }
  if (now < step_time_) return step_time_;
  allocated_size_ = std::max(allocated_size_, size + chunk_size);
  if (!allocator_->allocate_pages(memory_.subspan(size, chunk_size)))
    return step_time_ = now + kAllocationRetryInterval;
  pool_.set_usable_size(size + chunk_size);
  buffer.update_limits();
  return now;
}

Time BufferExtension::release_chunks(Time now) {
  const size_t min_size = std::max(pool_.get_capacity_bytes(), layout_.get_base_size());
  if (allocated_size_ <= min_size) return kNever;
  if (now < step_time_) return step_time_;
  allocated_size_ -= std::min(allocated_size_ - min_size, kReleaseStepSize);
  const size_t end = layout_.get_base_size() + layout_.get_extension_size();
  allocator_->release_pages(memory_.first(end).subspan(allocated_size_));
  allocator_->release_pages(layout_.get_directories_from(memory_, allocated_size_));
  return step_time_ = now + kReleaseInterval;
}

}  // namespace talvik
