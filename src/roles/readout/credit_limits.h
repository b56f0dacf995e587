#pragma once

#include <utility>

#include "base/moving_average.h"
#include "plugin/interface/fragment_source.h"
#include "roles/readout/buffer_settings.h"
#include "roles/readout/chunk_pool.h"

namespace talvik {

/// The events for which a readout promises room. No limit ever decreases.
class CreditLimits {
 public:
  struct Occupancy {
    EventNumber base_limit = 0;     ///< The limit that needs no free slot.
    EventNumber read_end = 0;       ///< SourceProperties::max_unread_fragments counts from here.
    uint64_t held_count = 0;        ///< Of fragments.
    EventNumber requested_end = 0;  ///< Filters have requested the lower events.
    const MovingAverage& mean_size;
  };

  /// The references must outlive it.
  CreditLimits(const BufferSettings& settings, const SourceProperties& properties,
               const ChunkPool& pool, EventNumber first_event);

  /// There is room for each lower event, whatever its size.
  EventNumber get_capacity_end() const { return capacity_end_; }
  /// Like get_credit_limit, without the limit on unread fragments.
  EventNumber get_accepted_end() const { return accepted_end_; }
  /// The lower events may be triggered: their fragments survive even if the readout is paused now.
  EventNumber get_credit_limit() const { return credit_limit_; }

  /// True if the base of the buffer alone lacks the room that has been promised.
  bool needs_extension() const { return needs_extension_; }

  /// With `count`, the buffer may hold so many fragments, also in its extension. Returns true
  /// if that is a change.
  bool set_extended_count(std::optional<uint64_t> count) {
    return std::exchange(extended_count_, count) != count;
  }
  void raise_limits(const Occupancy& occupancy);

 private:
  const BufferSettings& settings_;
  const SourceProperties& properties_;
  const ChunkPool& pool_;
  uint64_t reserved_slot_count_;  // What the large fragments may need beyond one slot each.
  EventNumber capacity_end_;
  EventNumber accepted_end_;
  EventNumber credit_limit_;
  std::optional<uint64_t> extended_count_;
  bool needs_extension_ = false;
};

}  // namespace talvik
