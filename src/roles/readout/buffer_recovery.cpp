#include "roles/readout/buffer_recovery.h"

#include "base/log.h"

namespace talvik {
namespace {

/// A damaged entry may have any event number, which must not determine the size of the index. So an
/// entry that lies this far beyond all others counts only if its fragment is intact.
constexpr uint64_t kMaxUncheckedStep = 1024;

/// Returns the events that the window of the index should cover.
EventInterval find_window(const ChunkPool& pool, const RecoveredFragments& checker) {
  size_t count = 0;
  EventInterval events{UINT64_MAX, 0};
  pool.visit_chunks([&](const Chunk& chunk) {
    for (const Chunk::Entry& entry : chunk.get_entries()) {
      const ByteView fragment = chunk.find_fragment(entry);
      if (fragment.empty() || (entry.event >= events.end + kMaxUncheckedStep &&
                               !checker.is_intact(entry.event, fragment))) {
        continue;
      }
      ++count;
      events = {std::min(events.first, entry.event), std::max(events.end, entry.event + 1)};
    }
  });
  return {std::clamp(events.first, count_events(FragmentIndex::get_max_distance(count), events.end),
                     events.end),
          events.end};
}

}  // namespace

BufferRecovery::BufferRecovery(MutableByteView memory, const BufferLayout& layout, SourceId source)
    : header_(layout.get_header(memory)),
      verified_end_(layout.get_verified_end(memory)),
      layout_{kBufferLayoutVersion, source, layout.get_base_size(), layout.get_extension_size(),
              layout.get_max_fragment_size()} {}

std::optional<FragmentBuffer::Contents> BufferRecovery::recover_fragments(ChunkPool& pool) {
  const auto source = static_cast<SourceId>(layout_.source);
  if (header_.layout != layout_) {
    if (header_.layout != BufferHeader::Layout{})
      spdlog::warn("source={} discards a buffer of another source or layout", source);
    pool.discard_previous_fragments();
    write_header({});
    return std::nullopt;
  }
  pool.repair_interrupted_move();
  const EventInterval window = find_window(pool, {header_.run, source});
  FragmentBuffer::Contents contents{FragmentIndex(window.first),
                                    ConflictingFragments(pool.get_conflict_area()),
                                    {header_.run, source, window}};
  contents.unverified_events = {{verified_end_, UINT64_MAX}};
  pool.recover_fragments([&](EventNumber event, MutableByteView fragment) {
    if (event >= window.end || !contents.index.find_fragment(event).empty() ||
        (event < window.first && !contents.recovered.is_intact(event, fragment))) {
      return false;
    }
    contents.index.set_fragment(event, fragment);
    return true;
  });
  pool.get_conflict_area().recover_fragments([&](EventNumber event, ByteView copy) {
    if (contents.index.find_fragment(event).empty() || !contents.recovered.is_intact(event, copy))
      return false;
    contents.conflicts.adopt_copy(event, copy);
    return true;
  });
  if (contents.index.get_count() == 0) return std::nullopt;
  spdlog::info("source={} has found fragment_count={} of run={} in its buffer", source,
               contents.index.get_count(), header_.run);
  return contents;
}

void BufferRecovery::write_header(const TriggerBatch& query) {
  order_stores();
  header_ = {layout_, query.ledger_id, query.run_id, query.run, query.resync_count};
  order_stores();
}

}  // namespace talvik
