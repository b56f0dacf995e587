#pragma once

#include <algorithm>
#include <atomic>

#include "format/fragment.h"

namespace talvik {

/// Makes the earlier stores reach the memory before the later ones, as a later process sees them.
/// All stores that a killed thread has executed do reach it, so only the compiler needs a barrier.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

/// A part of a readout's memory, and the directory of its fragments. Both outlive the process.
/// Whichever instruction a kill interrupts, the directory lists each fragment that is still held.
/// It may also list released ones, whose bytes stay intact until their entries are gone.
class Chunk {
 public:
  /// The entries are in the order of their offsets.
  struct Entry {
    EventNumber event;
    uint32_t word_offset;
    uint32_t word_count;  ///< 0 if the entry is erased.
  };

  /// `entries` has room for one entry for each FragmentHeader that fits in `bytes`. The chunk holds
  /// nothing until `clear` or `rewrite_directory`, whatever the directory lists.
  Chunk(MutableByteView bytes, uint64_t& entry_count, Entry* entries)
      : bytes_(bytes), entry_count_(&entry_count), entries_(entries) {}

  MutableByteView get_bytes() const { return bytes_; }
  /// The rest of the chunk, which the next fragments may use.
  MutableByteView get_free_bytes() const { return bytes_.subspan(used_size); }
  size_t get_held_size() const { return held_size_; }
  std::span<Entry> get_entries() const {
    return {entries_, std::min<size_t>(*entry_count_, bytes_.size() / sizeof(FragmentHeader))};
  }

  /// Returns an empty view if `entry` is erased, or is damaged so that it can be no fragment.
  MutableByteView find_fragment(const Entry& entry) const {
    const size_t offset = entry.word_offset * kWordSize;
    const size_t size = entry.word_count * kWordSize;
    if (size < sizeof(FragmentHeader) || offset + size > bytes_.size()) return {};
    return bytes_.subspan(offset, size);
  }

  /// `fragment` lies in this chunk, after all its other fragments.
  void add_fragment(EventNumber event, ByteView fragment) {
    const uint64_t count = *entry_count_;
    entries_[count] = {event, get_word_offset(fragment),
                       static_cast<uint32_t>(fragment.size() / kWordSize)};
    order_stores();
    *entry_count_ = count + 1;
    held_size_ += fragment.size();
  }

  /// Leaves the entry of `fragment`, unless it was the last one that is held.
  void remove_fragment(ByteView fragment) {
    held_size_ -= fragment.size();
    if (held_size_ == 0) clear();
  }

  /// Keeps a later process from finding `fragment`, which is held.
  void erase_entry(ByteView fragment) {
    order_stores();
    std::ranges::lower_bound(get_entries(), get_word_offset(fragment), {}, &Entry::word_offset)
        ->word_count = 0;
  }

  /// Erases all entries. It holds no fragment.
  void clear() {
    *entry_count_ = 0;
    order_stores();
  }

  /// Calls `handler(event, fragment)` for each entry that is plausible. It returns where the
  /// fragment is now, which may be earlier in this chunk, or an empty view to drop it.
  template <class Handler>
  void rewrite_directory(Handler&& handler) {
    uint64_t count = 0;
    used_size = held_size_ = 0;
    const uint8_t* previous_end = bytes_.data();
    for (Entry& entry : get_entries()) {
      const MutableByteView old = find_fragment(entry);
      const ByteView fragment =
          !old.empty() && old.data() >= previous_end ? handler(entry.event, old) : ByteView();
      if (fragment.empty()) {
        entry.word_count = 0;
      } else {
        move_entry(entry, entries_[count++], get_word_offset(fragment));
        previous_end = old.data() + old.size();
        used_size = get_word_offset(fragment) * kWordSize + fragment.size();
        held_size_ += fragment.size();
      }
      order_stores();
    }
    *entry_count_ = count;
    order_stores();
  }

  size_t used_size = 0;  ///< From the start of the chunk, with the gaps between the fragments.

 private:
  static constexpr size_t kWordSize = 8;

  // `target` is `entry`, or is erased.
  static void move_entry(Entry& entry, Entry& target, uint32_t word_offset) {
    order_stores();
    target.word_offset = word_offset;
    if (&target == &entry) return;
    target.event = entry.event;
    order_stores();
    target.word_count = entry.word_count;
    order_stores();
    entry.word_count = 0;
  }

  uint32_t get_word_offset(ByteView fragment) const {
    return static_cast<uint32_t>(static_cast<size_t>(fragment.data() - bytes_.data()) / kWordSize);
  }

  MutableByteView bytes_;
  uint64_t* entry_count_;
  Entry* entries_;
  size_t held_size_ = 0;
};

}  // namespace talvik
