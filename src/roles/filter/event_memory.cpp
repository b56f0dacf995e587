#include "roles/filter/event_memory.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr size_t kAlignment = 64;

}  // namespace

EventMemory::EventMemory(MutableByteView memory)
    : memory_(memory), free_extents_{{memory.data(), memory.size()}} {}

MutableByteView EventMemory::allocate(size_t size) {
  size = round_up(size, kAlignment);
  const auto extent =
      std::ranges::find_if(free_extents_, [&](const auto& entry) { return entry.second >= size; });
  if (extent == free_extents_.end()) return {};
  const auto [address, free_size] = *extent;
  free_extents_.erase(extent);
  if (free_size > size) free_extents_.emplace(address + size, free_size - size);
  extent_bytes_ += size;
  peak_bytes_ = std::max(peak_bytes_, get_used_bytes());
  return {address, size};
}

MutableByteView EventMemory::allocate_guest(size_t size) {
  const MutableByteView extent = allocate(size);
  guest_bytes_ += extent.size();
  return extent;
}

void EventMemory::release_guest(MutableByteView extent) {
  guest_bytes_ -= extent.size();
  release(extent);
}

void EventMemory::add_product_bytes(size_t size) {
  product_bytes_ += size;
  peak_bytes_ = std::max(peak_bytes_, get_used_bytes());
}

void EventMemory::set_retained_bytes(size_t size) {
  retained_bytes_ = size;
  peak_bytes_ = std::max(peak_bytes_, get_used_bytes());
}

void EventMemory::release(MutableByteView extent) {
  extent_bytes_ -= extent.size();
  size_t size = extent.size();
  auto next = free_extents_.upper_bound(extent.data());
  if (next != free_extents_.end() && next->first == extent.data() + size) {
    size += next->second;
    next = free_extents_.erase(next);
  }
  if (next != free_extents_.begin() &&
      std::prev(next)->first + std::prev(next)->second == extent.data()) {
    std::prev(next)->second += size;
  } else {
    free_extents_.emplace_hint(next, extent.data(), size);
  }
}

}  // namespace talvik
