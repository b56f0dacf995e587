#include "offline/reader/events/batch_finder.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/system.h"
#include "wire/message_types.h"

namespace talvik {
namespace {

constexpr size_t kMaxCachedSegments = 256;
/// Keeps a run with many lost batches from listing its segments for each of them.
constexpr Duration kMinListingInterval = 200ms;

/// Each request to a silent node takes a whole timeout.
constexpr Duration kListingRetryDelay = 5s;

void check_against_outcome(const BatchView& batch, const BlockOutcome& outcome) {
  const auto matches = [&](const KeptEvent& kept, const StoredEventView& event) {
    return event.header.event == outcome.first_event + kept.index &&
           event.header.flags == kept.flags && event.header.paths == kept.paths &&
           std::ranges::equal(event.trailer.high_paths, kept.high_paths);
  };
  // A reader may know only some parts of a KeptEvents.
  bool is_equal = outcome.batch_events || outcome.kept.size() == batch.events.size();
  auto event = batch.events.begin();
  for (const KeptEvent& kept : outcome.kept) {
    event = std::find_if(event, batch.events.end(), std::bind_front(matches, std::cref(kept)));
    is_equal &= event != batch.events.end();
  }
  if (!is_equal) throw std::runtime_error("the batch contradicts the ledger");
}

}  // namespace

BatchFinder::BatchFinder(const Dataset& dataset, RunNumber run, EventInterval events, Scope scope) {
  events.first -= std::min<EventNumber>(events.first, kMaxBlockEvents);
  for (const auto& [node, files] : dataset.storage_nodes)
    catalogs_.try_emplace(node, files, run, events, scope);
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

std::optional<std::pair<uint16_t, BatchLocation>> BatchFinder::find_best_copy(
    const BlockOutcome& outcome, bool refresh) {
  for (const uint16_t node : rank_nodes(outcome)) {
    Catalog& catalog = catalogs_.at(node);
    try {
      if (const auto location = catalog.locate_batch(outcome, refresh)) return {{node, *location}};
    } catch (const std::runtime_error&) {
      catalog.failed = true;
    }
  }
  return std::nullopt;
}

bool BatchFinder::is_published(const BlockOutcome& outcome) {
  return find_best_copy(outcome, false) || find_best_copy(outcome, true);
}

std::vector<FetchedBatch> BatchFinder::fetch_batches(
    const std::vector<const BlockOutcome*>& outcomes) {
  std::vector<FetchedBatch> results(outcomes.size());
  std::map<std::tuple<uint16_t, EventNumber, EventNumber, uint64_t>, std::vector<Request>>
      by_segment;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    if (const auto copy = find_best_copy(*outcomes[index], false)) {
      const SegmentName& name = copy->second.segment;
      by_segment[{copy->first, name.lowest_event, name.highest_event, name.segment_id}].push_back(
          {*outcomes[index], copy->second, results[index]});
    }
  }
  for (const auto& [segment, requests] : by_segment) {
    catalogs_.at(std::get<0>(segment)).read_batches(requests);
  }
  // Returns true if it has read some batches.
  const auto retry_failures = [&] {
    bool has_progress = false;
    for (size_t index = 0; index < outcomes.size(); ++index) {
      if (results[index].memory) continue;
      results[index] = try_every_copy(*outcomes[index]);
      has_progress |= results[index].memory != nullptr;
    }
    return has_progress;
  };
  retry_failures();
  // Only a new listing proves a failure: a node may have returned, or published a segment, since.
  while (std::ranges::count(results, nullptr, &FetchedBatch::memory) > 0) {
    for (auto& [node, catalog] : catalogs_) catalog.expire_listing();
    if (!retry_failures()) break;
  }
  return results;
}

FetchedBatch BatchFinder::try_every_copy(const BlockOutcome& outcome) {
  std::string failures;
  for (const uint16_t node : rank_nodes(outcome)) {
    Catalog& catalog = catalogs_.at(node);
    FetchedBatch result{.failure = "no readable segment has the batch"};
    try {
      if (const auto location = catalog.locate_batch(outcome, true)) {
        catalog.read_batches({{outcome, *location, result}});
      }
    } catch (const std::runtime_error& error) {
      result.failure = error.what();
    }
    if (result.memory) return result;
    if (std::ranges::count(outcome.storage_nodes, node) > 0) {
      failures += fmt::format("; storage:{}: {}", node, result.failure);
    }
  }
  return {
      .failure = fmt::format(
          "run={}: the kept events from {} to {} have no good copy on storage nodes {} and {}{}",
          outcome.run, outcome.get_batch_events().first, outcome.get_batch_events().end - 1,
          outcome.storage_nodes[0], outcome.storage_nodes[1], failures)};
}

void BatchFinder::Catalog::read_batches(const std::vector<Request>& requests) {
  std::vector<ByteRange> ranges;
  uint64_t total_size = 0;
  for (const Request& request : requests) {
    ranges.push_back({request.location.entry.offset, round_up(request.location.entry.size, 8)});
    total_size += ranges.back().size;
  }
  const std::shared_ptr<ReadBuffer> buffer = acquire_read_buffer();
  const MutableByteView bytes = buffer->allocate_bytes(total_size);
  try {
    files_->read_segment_ranges(run_, requests.front().location.segment, ranges, bytes);
  } catch (const std::runtime_error& error) {
    failed = true;
    for (const Request& request : requests) request.result.failure = error.what();
    return;
  }
  uint64_t offset = 0;
  for (const auto& [outcome, location, result] : requests) {
    try {
      result.view = verify_batch(bytes.subspan(offset, location.entry.size), run_, location);
      check_against_outcome(result.view, outcome);
      result.memory = buffer;
    } catch (const std::runtime_error& error) {
      failed = true;
      result.failure = error.what();
    }
    offset += round_up(location.entry.size, 8);
  }
}

std::optional<BatchLocation> BatchFinder::Catalog::locate_batch(const BlockOutcome& outcome,
                                                                bool refresh) {
  const EventNumber first_event = outcome.get_batch_events().first;
  for (const SegmentFile& file : find_segments(first_event, refresh)) {
    const Entries entries = load_entries(file);
    auto entry = std::ranges::lower_bound(*entries, first_event, {}, &SegmentEntry::first_event);
    for (; entry != entries->end() && entry->first_event == first_event; ++entry) {
      if (entry->batch_id == outcome.batch_id) return BatchLocation{file.name, *entry};
    }
  }
  return locate_staged_batch(outcome);
}

std::optional<BatchLocation> BatchFinder::Catalog::locate_staged_batch(
    const BlockOutcome& outcome) {
  const std::lock_guard lock(mutex_);
  for (auto [next, end] = staged_batches_.equal_range(outcome.get_batch_events().first);
       next != end; ++next) {
    const StagedBatch& batch = next->second;
    if (batch.entry.batch_id == outcome.batch_id)
      return BatchLocation{batch.get_segment_name(), batch.entry};
  }
  return std::nullopt;
}

void BatchFinder::Catalog::expire_listing() {
  const std::lock_guard lock(mutex_);
  listing_time_ = get_monotonic_time() - kMinListingInterval;
}

std::vector<SegmentFile> BatchFinder::Catalog::find_segments(EventNumber first_event,
                                                             bool refresh) {
  const std::lock_guard lock(mutex_);
  if (!listing_time_ || (refresh && get_monotonic_time() - *listing_time_ >= kMinListingInterval)) {
    try {
      // Staged files come first, so that one that is published meanwhile is in either list.
      if (refresh && scope_ == Scope::kStagedToo) {
        staged_batches_.clear();
        for (const StagedBatch& batch : files_->list_staged_batches(run_, first_events_)) {
          staged_batches_.emplace(batch.entry.first_event, batch);
        }
      }
      segments_ = files_->list_segments(run_, first_events_);
    } catch (const std::runtime_error&) {
      listing_time_ = get_monotonic_time() + kListingRetryDelay;
      listing_error_ = std::current_exception();
      throw;
    }
    listing_error_ = nullptr;
    listing_time_ = get_monotonic_time();
    cached_entries_.clear();
    highest_events_.clear();
    EventNumber highest = 0;
    for (const SegmentFile& file : segments_) {
      highest_events_.push_back(highest = std::max(highest, file.name.highest_event));
    }
  }
  if (refresh && listing_error_) std::rethrow_exception(listing_error_);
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
