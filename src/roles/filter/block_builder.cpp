#include "roles/filter/block_builder.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kMinSlabSize = 4 << 10;
constexpr size_t kMaxSlabSize = 2 << 20;
constexpr size_t kSlabsPerBlock = 16;
constexpr size_t kResponseAlignment = 64;

/// Why a location is absent. kMissing is followed by one value for each MissingReason.
enum FragmentState : uint32_t { kUnresolved, kBadOnce, kMissing };

bool is_present(FragmentLocation location) {
  return location.word_offset != FragmentLocation::kAbsent;
}

bool is_resolved(FragmentLocation location) {
  return is_present(location) || location.payload_size >= kMissing;
}

}  // namespace

BlockBuilder::BlockBuilder(const Assignment& assignment, uint16_t source_count, EventMemory& memory)
    : run_(assignment.run),
      events_(assignment.events),
      resync_event_(assignment.resync_event),
      memory_(memory),
      slab_size_(
          std::clamp(assignment.estimated_bytes / kSlabsPerBlock, kMinSlabSize, kMaxSlabSize)),
      next_indices_(source_count),
      has_missing_(source_count),
      unresolved_source_count_(source_count),
      trigger_times_(assignment.trigger_times),
      first_stamps_(events_.count) {
  trigger_times_.resize(events_.count, -1ns);
  const size_t location_count = size_t{source_count} * events_.count;
  table_ = reinterpret_cast<FragmentLocation*>(
      allocate_response(location_count * sizeof(FragmentLocation)));
  if (table_ == nullptr) return;
  std::uninitialized_fill_n(table_, location_count, FragmentLocation{});
  for (const SourceId source : assignment.masked_sources) {
    if (source < source_count) abandon_source(source, MissingReason::kMasked);
  }
}

BlockBuilder::~BlockBuilder() {
  for (const MutableByteView extent : extents_) memory_.release(extent);
}

EventRange BlockBuilder::get_unresolved_events(SourceId source) const {
  return {events_.first + next_indices_[source], events_.count - next_indices_[source]};
}

EventRange BlockBuilder::get_unresolved_events(SourceId source, EventRange events) const {
  const FragmentLocation* location =
      table_ + size_t{source} * events_.count + (events.first - events_.first);
  for (; events.count > 0 && is_resolved(*location); ++location)
    events = {events.first + 1, events.count - 1};
  return events;
}

bool BlockBuilder::add_empty_fragments(std::span<const TriggerType> types,
                                       std::span<const AnsweredTypes> answered_types) {
  std::vector<std::pair<SourceId, uint32_t>> unanswered;
  for (size_t source = 0; source < std::min<size_t>(answered_types.size(), get_source_count());
       ++source) {
    if (!answered_types[source].is_partial()) continue;
    for (uint32_t index = 0; index < events_.count; ++index) {
      if (trigger_times_[index] >= 0ns &&
          !answered_types[source].contains(get_trigger_type(types, index))) {
        unanswered.emplace_back(source, index);
      }
    }
  }
  if (unanswered.empty()) return true;
  auto* header = reinterpret_cast<FragmentHeader*>(
      allocate_response(unanswered.size() * sizeof(FragmentHeader)));
  if (header == nullptr) return false;
  for (const auto& [source, index] : unanswered) {
    *header = {.event = events_.first + index,
               .trigger_time_ns = trigger_times_[index].count(),
               .run = run_,
               .source = source};
    header->checksum = compute_fragment_checksum(*header);
    accept_fragment(get_row(source)[index], *header++, index);
    skip_resolved_events(source);
  }
  return true;
}

uint8_t* BlockBuilder::allocate_response(size_t size) {
  const auto recycled =
      std::ranges::find_if(recycled_responses_, [&](auto buffer) { return buffer.size() >= size; });
  if (recycled != recycled_responses_.end()) {
    uint8_t* buffer = recycled->data();
    // The sources of one response may come again in several.
    *recycled =
        recycled->subspan(std::min(round_up(size, alignof(FragmentHeader)), recycled->size()));
    if (recycled->empty()) recycled_responses_.erase(recycled);
    return buffer;
  }
  size = round_up(size, kResponseAlignment);
  if (size > slab_.size()) {
    MutableByteView extent =
        size > slab_size_ / 4 ? MutableByteView() : memory_.allocate(slab_size_);
    if (extent.empty()) extent = memory_.allocate(size);
    if (extent.empty()) return nullptr;
    extents_.push_back(extent);
    allocated_bytes_ += extent.size();
    if (extent.size() == size) return extent.data();
    slab_ = extent;
  }
  return std::exchange(slab_, slab_.subspan(size)).data();
}

void BlockBuilder::recycle_response(MutableByteView response) {
  if (!response.empty()) recycled_responses_.push_back(response);
}

size_t BlockBuilder::add_response(SourceId source, EventRange events, MutableByteView response,
                                  bool is_copy, MissingReason lost_reason, size_t verified_size,
                                  size_t* used_size) {
  FragmentLocation* row = get_row(source);
  size_t bad_count = 0;
  bool follows_bad_fragment = false;
  bool is_unused = true;
  const MutableByteView whole = response;
  const uint8_t* verified_end = response.data() + verified_size;
  for (EventNumber event = events.first; event < events.get_end(); ++event) {
    const auto index = static_cast<uint32_t>(event - events_.first);
    const auto* header = reinterpret_cast<const FragmentHeader*>(response.data());
    const bool is_framed = response.size() >= sizeof *header && header->event == event &&
                           header->run == run_ && header->source == source &&
                           get_fragment_size(header->payload_size) <= response.size();
    // The size in a bad fragment may be wrong; the next request starts after that fragment.
    if (!is_framed && follows_bad_fragment) break;
    follows_bad_fragment = !is_framed || (response.data() >= verified_end &&
                                          header->checksum != compute_fragment_checksum(*header));
    FragmentLocation& location = row[index];
    if (is_resolved(location)) {
      // It came in an earlier response.
    } else if (follows_bad_fragment) {
      ++bad_count;
      if (is_copy && location.payload_size++ == kBadOnce)
        mark_missing(source, location, MissingReason::kCorrupt);
    } else if (header->flags != 0) {
      if (header->flags == kFragmentReleased) {
        is_released_.resize(events_.count);
        is_released_[index] = true;
      }
      mark_missing(source, location, lost_reason);
    } else if (trigger_times_[index] >= 0ns &&
               trigger_times_[index].count() != header->trigger_time_ns) {
      ++bad_count;
      if (is_copy) mark_missing(source, location, MissingReason::kDesynchronized);
    } else {
      accept_fragment(location, *header, index);
      is_unused = false;
    }
    if (!is_framed) break;
    response = response.subspan(get_fragment_size(header->payload_size));
  }
  const size_t size = whole.size() - (follows_bad_fragment ? 0 : response.size());
  if (used_size != nullptr) *used_size = size;
  // A bad fragment arrives up to three times, and the filter may have room for only one.
  if (bad_count > 0 && is_unused) recycle_response(whole.first(size));
  skip_resolved_events(source);
  return bad_count;
}

void BlockBuilder::abandon_source(SourceId source, MissingReason reason) {
  for (FragmentLocation& location : std::span(get_row(source), events_.count)) {
    if (!is_resolved(location)) mark_missing(source, location, reason);
  }
  skip_resolved_events(source);
}

BlockOutcome BlockBuilder::finish(SelectionJob& job) {
  find_unverified_events();
  drop_conflicting_events();
  if (has_released_events()) drop_released_events();
  BlockOutcome outcome{.run = run_,
                       .first_event = events_.first,
                       .event_count = events_.count,
                       .payload_bytes = payload_bytes_};
  std::vector<bool> incomplete(events_.count);
  for (SourceId source = 0; source < get_source_count(); ++source) {
    if (has_missing_[source]) collect_missing_ranges(source, outcome, incomplete);
  }
  job = {run_, events_.first, events_.count, get_source_count(),
         static_cast<size_t>(reinterpret_cast<uint8_t*>(table_) - memory_.get_base())};
  for (uint32_t index = 0; index < events_.count; ++index) {
    if (incomplete[index]) {
      outcome.kept.push_back({index, kEventIncomplete});
    } else if (!is_released(index)) {
      job.event_indices.push_back(index);
    }
  }
  return outcome;
}

ByteView BlockBuilder::get_fragment(SourceId source, uint32_t index) {
  const FragmentLocation location = get_row(source)[index];
  if (!is_present(location)) return {};
  const MutableByteView fragment(reinterpret_cast<uint8_t*>(get_header(location)),
                                 get_fragment_size(location.payload_size));
  std::ranges::fill(fragment.subspan(sizeof(FragmentHeader) + location.payload_size), 0);
  return fragment;
}

FragmentHeader* BlockBuilder::get_header(FragmentLocation location) const {
  return reinterpret_cast<FragmentHeader*>(memory_.get_base() + size_t{location.word_offset} * 8);
}

void BlockBuilder::accept_fragment(FragmentLocation& location, const FragmentHeader& header,
                                   uint32_t index) {
  const ptrdiff_t offset = reinterpret_cast<const uint8_t*>(&header) - memory_.get_base();
  TALVIK_ASSERT(offset >= 0 && offset / 8 < FragmentLocation::kAbsent, "offset={}", offset);
  location = {static_cast<uint32_t>(offset / 8), header.payload_size};
  payload_bytes_ += header.payload_size;
  std::optional<int64_t>& first_stamp = first_stamps_[index];
  if (!first_stamp) first_stamp = header.trigger_time_ns;
  if (first_stamp != header.trigger_time_ns &&
      std::ranges::count(conflicting_indices_, index) == 0) {
    conflicting_indices_.push_back(index);
  }
}

void BlockBuilder::mark_missing(SourceId source, FragmentLocation& location, MissingReason reason) {
  location = {FragmentLocation::kAbsent, kMissing + static_cast<uint32_t>(reason)};
  has_missing_[source] = true;
}

void BlockBuilder::drop_released_events() {
  for (uint32_t index = 0; index < events_.count; ++index) {
    for (SourceId source = 0; is_released_[index] && source < get_source_count(); ++source) {
      const FragmentLocation location = std::exchange(get_row(source)[index], {});
      if (is_present(location)) payload_bytes_ -= location.payload_size;
    }
  }
}

void BlockBuilder::skip_resolved_events(SourceId source) {
  uint32_t& index = next_indices_[source];
  if (index == events_.count) return;
  const FragmentLocation* row = get_row(source);
  while (index < events_.count && is_resolved(row[index])) ++index;
  if (index == events_.count) --unresolved_source_count_;
}

// A single stamp has nothing to be compared with, and the resync says that it may be wrong.
void BlockBuilder::find_unverified_events() {
  for (uint32_t index = 0; index < events_.count && events_.first + index < resync_event_;
       ++index) {
    if (trigger_times_[index] >= 0ns) continue;
    size_t fragment_count = 0;
    for (SourceId source = 0; source < get_source_count() && fragment_count < 2; ++source)
      fragment_count += is_present(get_row(source)[index]) ? 1 : 0;
    if (fragment_count == 1) conflicting_indices_.push_back(index);
  }
}

// Without the trigger's record nothing shows which stamp is right: most front ends may have missed
// the same trigger.
void BlockBuilder::drop_conflicting_events() {
  for (const uint32_t index : conflicting_indices_) {
    for (SourceId source = 0; source < get_source_count(); ++source) {
      FragmentLocation& location = get_row(source)[index];
      if (!is_present(location)) continue;
      payload_bytes_ -= location.payload_size;
      mark_missing(source, location, MissingReason::kDesynchronized);
    }
  }
}

void BlockBuilder::collect_missing_ranges(SourceId source, BlockOutcome& outcome,
                                          std::vector<bool>& incomplete) {
  for (uint32_t index = 0; index < events_.count; ++index) {
    FragmentLocation& location = get_row(source)[index];
    if (is_present(location) || is_released(index)) continue;
    const auto reason =
        static_cast<MissingReason>(std::exchange(location.payload_size, 0) - kMissing);
    if (reason != MissingReason::kMasked) incomplete[index] = true;
    MissingRange* last = outcome.missing.empty() ? nullptr : &outcome.missing.back();
    if (last != nullptr && last->source == source && last->reason == reason &&
        last->first_index + last->count == index) {
      ++last->count;
    } else {
      outcome.missing.push_back({source, reason, index, 1});
    }
  }
}

}  // namespace talvik
