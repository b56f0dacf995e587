#include "reader/batch_finder.h"

#include <fmt/core.h>

#include <algorithm>

namespace talvik {
namespace {

/// Threads request batches slightly out of order, so some passed segments stay open.
constexpr size_t kMinOpenSegments = 16;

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
  const std::lock_guard lock(mutex_);
  if (refresh || !listed_) {
    listed_ = true;
    segments_.clear();
    open_segments_.clear();
    next_segment_ = 0;
    segments_ = files_->list_segments(run_);
  }
  open_segments(outcome.first_event);
  for (const auto& [name, entries] : open_segments_) {
    if (!name.covers(outcome.first_event)) continue;
    auto entry =
        std::ranges::lower_bound(entries, outcome.first_event, {}, &SegmentEntry::first_event);
    for (; entry != entries.end() && entry->first_event == outcome.first_event; ++entry) {
      if (entry->batch_id == outcome.batch_id) return {name, *entry};
    }
  }
  throw std::runtime_error("no readable segment has the batch");
}

void BatchFinder::Catalog::open_segments(EventNumber first_event) {
  if (open_segments_.size() >= 2 * kMinOpenSegments) {
    const auto passed = std::remove_if(
        open_segments_.begin(), open_segments_.end() - kMinOpenSegments,
        [&](const OpenSegment& segment) { return segment.name.highest_event < first_event; });
    open_segments_.erase(passed, open_segments_.end() - kMinOpenSegments);
  }
  for (; next_segment_ < segments_.size(); ++next_segment_) {
    const SegmentFile& file = segments_[next_segment_];
    if (file.name.lowest_event > first_event) return;
    const bool far_behind =
        next_segment_ + kMinOpenSegments < segments_.size() &&
        segments_[next_segment_ + kMinOpenSegments].name.lowest_event <= first_event;
    if (far_behind && file.name.highest_event < first_event) continue;
    try {
      std::vector<SegmentEntry> entries = read_segment_index(*files_, run_, file).entries;
      std::ranges::sort(entries, {}, &SegmentEntry::first_event);
      open_segments_.push_back({file.name, std::move(entries)});
    } catch (const std::runtime_error&) {
      failed = true;  // The other copies of its batches are read instead.
    }
  }
}

}  // namespace talvik
