#include "offline/reader/batch_finder.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/system.h"

namespace talvik {
namespace {

constexpr size_t kMaxCachedSegments = 256;
/// Keeps a run with many lost batches from listing its segments for each of them.
constexpr Duration kMinListingInterval = 1s;

}  // namespace

BatchFinder::BatchFinder(const Dataset& dataset, RunNumber run) {
  for (const auto& [node, files] : dataset.storage_nodes) catalogs_.try_emplace(node, files, run);
}

std::vector<uint16_t> BatchFinder::rank_nodes(const BlockOutcome& outcome) const {
  // The batch id spreads the reads over both holders. Another node may have a copy as well, from a
  // relocation that is more recent than this reader's ledger.
  const uint16_t preferred = outcome.storage_nodes.at(outcome.batch_id % 2);
  std::multimap<std::tuple<bool, bool, bool>, uint16_t> ranking;
  for (const auto& [node, catalog] : catalogs_) {
    const bool holder = std::ranges::count(outcome.storage_nodes, node) > 0;
    ranking.emplace(std::tuple(!holder, catalog.failed.load(), node != preferred), node);
  }
  std::vector<uint16_t> nodes;
  nodes.reserve(ranking.size());
  for (const auto& [rank, node] : ranking) nodes.push_back(node);
  return nodes;
}

BatchView BatchFinder::fetch_batch(const BlockOutcome& outcome, ReadBuffer& buffer) {
  std::string failures;
  for (const bool refresh : {false, true}) {
    for (const uint16_t node : rank_nodes(outcome)) {
      Catalog& catalog = catalogs_.at(node);
      try {
        return catalog.fetch_batch(outcome, refresh, buffer);
      } catch (const std::runtime_error& error) {
        if (std::ranges::count(outcome.storage_nodes, node) == 0) continue;
        catalog.failed = true;
        if (refresh) failures += fmt::format("; storage:{}: {}", node, error.what());
      }
    }
  }
  throw std::runtime_error(fmt::format(
      "run={}: the kept events from {} to {} have no good copy on storage nodes {} and {}{}",
      outcome.run, outcome.first_event, outcome.first_event + outcome.event_count - 1,
      outcome.storage_nodes[0], outcome.storage_nodes[1], failures));
}

BatchView BatchFinder::Catalog::fetch_batch(const BlockOutcome& outcome, bool refresh,
                                            ReadBuffer& buffer) {
  const BatchLocation location = locate_batch(outcome, refresh);
  const MutableByteView bytes = buffer.allocate_bytes(location.entry.size);
  files_->read_segment(run_, location.segment, location.entry.offset, bytes);
  BatchView batch = verify_batch(bytes, run_, location);
  const auto matches = [&](const KeptEvent& kept, const StoredEventView& event) {
    return event.header.event == outcome.first_event + kept.index &&
           event.header.flags == kept.flags && event.header.paths == kept.paths;
  };
  if (!std::ranges::equal(outcome.kept, batch.events, matches)) {
    throw std::runtime_error("the batch contradicts the ledger");
  }
  return batch;
}

BatchLocation BatchFinder::Catalog::locate_batch(const BlockOutcome& outcome, bool refresh) {
  for (const SegmentFile& file : find_segments(outcome.first_event, refresh)) {
    const Entries entries = load_entries(file);
    auto entry =
        std::ranges::lower_bound(*entries, outcome.first_event, {}, &SegmentEntry::first_event);
    for (; entry != entries->end() && entry->first_event == outcome.first_event; ++entry) {
      if (entry->batch_id == outcome.batch_id) return {file.name, *entry};
    }
  }
  throw std::runtime_error("no readable segment has the batch");
}

std::vector<SegmentFile> BatchFinder::Catalog::find_segments(EventNumber first_event,
                                                             bool refresh) {
  const std::lock_guard lock(mutex_);
  if (!listing_time_ || (refresh && get_monotonic_time() - *listing_time_ >= kMinListingInterval)) {
    listing_time_ = get_monotonic_time();
    segments_ = files_->list_segments(run_);
    cached_entries_.clear();
    highest_events_.clear();
    EventNumber highest = 0;
    for (const SegmentFile& file : segments_) {
      highest_events_.push_back(highest = std::max(highest, file.name.highest_event));
    }
  }
  std::vector<SegmentFile> found;
  auto file = segments_.begin() +
              (std::ranges::lower_bound(highest_events_, first_event) - highest_events_.begin());
  for (; file != segments_.end() && file->name.lowest_event <= first_event; ++file) {
    if (file->name.covers(first_event)) found.push_back(*file);
  }
  return found;
}

BatchFinder::Catalog::Entries BatchFinder::Catalog::load_entries(const SegmentFile& file) {
  std::unique_lock lock(mutex_);
  const auto cached = cached_entries_.find(encode(file));
  if (cached != cached_entries_.end()) return cached->second;
  lock.unlock();
  const auto entries = std::make_shared<std::vector<SegmentEntry>>();
  try {
    *entries = read_segment_index(*files_, run_, file).entries;
    std::ranges::sort(*entries, {}, &SegmentEntry::first_event);
  } catch (const std::runtime_error&) {
    failed = true;  // The other copies of its batches are read instead.
  }
  lock.lock();
  if (cached_entries_.size() >= kMaxCachedSegments) cached_entries_.clear();
  return cached_entries_[encode(file)] = entries;
}

}  // namespace talvik
