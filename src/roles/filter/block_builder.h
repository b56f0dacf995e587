#pragma once

#include "plugin/interface/selection_pool.h"
#include "roles/filter/event_memory.h"
#include "wire/filter_messages.h"

namespace talvik {

/// The fragments of one block in event memory, which it releases on destruction. For each source,
/// every event is resolved to a verified fragment or to a reason why it is missing.
class BlockBuilder {
 public:
  /// Check `has_table()` afterwards. `memory` must outlive the builder.
  BlockBuilder(const Assignment& assignment, uint16_t source_count, EventMemory& memory);
  BlockBuilder(const BlockBuilder&) = delete;
  BlockBuilder& operator=(const BlockBuilder&) = delete;
  ~BlockBuilder();

  bool has_table() const { return table_ != nullptr; }
  bool is_complete() const { return unresolved_source_count_ == 0; }
  uint16_t get_source_count() const { return static_cast<uint16_t>(next_indices_.size()); }
  /// The events from the first one that is unresolved for `source`; empty if none is.
  EventRange get_unresolved_events(SourceId source) const;
  /// The same for `events`, which are a part of the block.
  EventRange get_unresolved_events(SourceId source, EventRange events) const;
  /// The stamps of the triggers of `events`; negative where the trigger's record is lost.
  std::span<const Duration> get_trigger_times(EventRange events) const {
    return std::span(trigger_times_).subspan(events.first - events_.first, events.count);
  }
  /// True if a readout has said that the outcome of the event is committed. Such an event is in no
  /// missing range, kept list or selection job, and not in `payload_bytes`.
  bool is_released(uint32_t index) const { return has_released_events() && is_released_[index]; }
  bool has_released_events() const { return !is_released_.empty(); }
  size_t get_allocated_bytes() const { return allocated_bytes_; }

  /// Resolves each event to an empty fragment for the sources that do not answer its type in
  /// `types`, even if they are masked. `answered_types` is indexed by source. Returns false if
  /// event memory is exhausted.
  [[nodiscard]] bool add_empty_fragments(std::span<const TriggerType> types,
                                         std::span<const AnsweredTypes> answered_types);
  /// Returns room for a response, or null if event memory is exhausted.
  uint8_t* allocate_response(size_t size);
  /// Offers the room of a response that did not arrive to the next one.
  void recycle_response(MutableByteView response);
  /// Verifies the fragments of `events`, and
  /// returns the number of bad ones. A bad fragment proves nothing unless `is_copy`, because the
  /// readout may have reused its memory during the transfer. It is missing after two copies with a
  /// wrong checksum, or one with a wrong stamp. A placeholder is missing for `lost_reason`. See
  /// Frame for `verified_size`. Further sources may follow in `response`, after `used_size` bytes.
  /// That is all of `response` if its end is unknown because of a bad fragment.
  size_t add_response(SourceId source, EventRange events, MutableByteView response, bool is_copy,
                      MissingReason lost_reason = MissingReason::kLost, size_t verified_size = 0,
                      size_t* used_size = nullptr);
  /// Resolves the remaining events of `source` as missing.
  void abandon_source(SourceId source, MissingReason reason);

  /// Once complete: returns the outcome with its missing ranges and incomplete events, and fills
  /// `job` with the events that the selection decides. An event without a trigger record keeps no
  /// fragment if their stamps differ, or if it has only one and precedes a resync.
  BlockOutcome finish(SelectionJob& job);
  /// After `finish`: returns the fragment with its padding, or an empty view if it is missing.
  ByteView get_fragment(SourceId source, uint32_t index);

 private:
  FragmentLocation* get_row(SourceId source) { return table_ + size_t{source} * events_.count; }
  FragmentHeader* get_header(FragmentLocation location) const;
  void accept_fragment(FragmentLocation& location, const FragmentHeader& header, uint32_t index);
  void mark_missing(SourceId source, FragmentLocation& location, MissingReason reason);
  void drop_released_events();
  void skip_resolved_events(SourceId source);
  void find_unverified_events();
  void drop_conflicting_events();
  void collect_missing_ranges(SourceId source, BlockOutcome& outcome,
                              std::vector<bool>& incomplete);

  RunNumber run_;
  EventRange events_;
  EventNumber resync_event_;
  EventMemory& memory_;
  size_t slab_size_;
  std::vector<MutableByteView> extents_;
  MutableByteView slab_;  // The unused end of the last slab.
  std::vector<MutableByteView> recycled_responses_;
  size_t allocated_bytes_ = 0;

  // Until `finish`, the payload_size of an absent location is a FragmentState.
  FragmentLocation* table_ = nullptr;
  std::vector<uint32_t> next_indices_;  // By source: its first unresolved event.
  std::vector<bool> has_missing_;       // By source.
  std::vector<bool> is_released_;       // By event; empty if none is.
  size_t unresolved_source_count_;
  std::vector<Duration> trigger_times_;
  std::vector<std::optional<int64_t>> first_stamps_;  // By event: that of its first fragment.
  std::vector<uint32_t> conflicting_indices_;
  uint64_t payload_bytes_ = 0;
};

}  // namespace talvik
