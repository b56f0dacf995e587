#pragma once

#include "config/config.h"
#include "plugin/interface/fragment_source.h"
#include "roles/readout/chunk_pool.h"

namespace talvik {

/// The fragments of one source in one run. Each triggered event is pending, then held or lost,
/// then released.
class FragmentBuffer {
 public:
  /// Starts empty at `first_event`; lower events are lost. `memory` must outlive the buffer.
  FragmentBuffer(const Config& config, SourceId source, MutableByteView memory, RunNumber run,
                 EventNumber first_event);

  EventNumber get_next_event() const { return next_event_; }
  EventNumber get_resolved_below() const { return resolved_below_; }
  EventNumber get_gap_end() const { return gap_end_; }
  /// There is room for every event below this one, whatever its size. It never decreases.
  EventNumber get_credit_limit() const;
  bool has_pending_events() const { return pending_count_ > 0; }
  size_t get_held_bytes() const { return pool_.get_held_bytes(); }
  uint32_t get_mean_fragment_bytes() const { return static_cast<uint32_t>(mean_fragment_bytes_); }

  /// Marks as lost every pending or untriggered event below `event`.
  void skip_to(EventNumber event);
  /// Passes the triggers from get_next_event() on to `source`. They must be within the credit.
  void add_triggers(std::span<const Duration> times, FragmentSource& source, Time now);
  /// Takes the fragments that are ready, then marks the overdue events as lost. Returns the number
  /// of fragments that it discarded.
  size_t read_fragments(FragmentSource& source, Time now);
  void release_below(EventNumber event);

  /// Returns the fragment of a resolved, unreleased event, or an empty view if it is lost.
  ByteView find_fragment(EventNumber event) const {
    const Entry& entry = index_[event & (index_.size() - 1)];
    if (entry.event != event) return {};
    return {memory_.data() + size_t{entry.word_offset} * 8, entry.size};
  }

 private:
  struct Entry {
    EventNumber event = kNoEvent;
    Duration trigger_time{};
    uint32_t word_offset = 0;
    uint32_t size = 0;  // 0 while the event is pending.
  };
  struct Deadline {
    EventNumber end_event;
    Time time;
  };
  static constexpr EventNumber kNoEvent = UINT64_MAX;

  Entry* find_pending_entry(EventNumber event);
  size_t store_fragment(FragmentHeader& fragment);
  void resolve_below(EventNumber event);
  void expire_events(std::deque<Deadline>& deadlines, Time now);

  const Config& config_;
  SourceId source_;
  RunNumber run_;
  MutableByteView memory_;
  uint32_t max_payload_size_;
  ChunkPool pool_;
  std::vector<Entry> index_;  // A ring over event numbers; the size is a power of 2.
  std::vector<talvik_trigger> triggers_;
  uint64_t max_held_events_;
  EventNumber oldest_event_;
  EventNumber resolved_below_;
  EventNumber held_end_;
  EventNumber next_event_;
  EventNumber gap_end_;
  size_t pending_count_ = 0;
  double mean_fragment_bytes_ = 0;
  std::deque<Deadline> gap_deadlines_;
  std::deque<Deadline> source_deadlines_;
};

}  // namespace talvik
