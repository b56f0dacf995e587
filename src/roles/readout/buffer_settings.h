#pragma once

#include "config/tables/cluster_config.h"
#include "format/fragment.h"
#include "format/trigger_type.h"

namespace talvik {

struct BufferSettings {
  SourceId source = 0;
  uint32_t max_payload_size = 0;
  uint64_t max_held_events = UINT32_MAX;
  Duration source_timeout{};
  Duration gap_timeout{};
  AnsweredTypes answered_types;
  LargeFragments large_fragments;

  /// The memory that the credit for one event stands for.
  size_t get_slot_size() const {
    return get_fragment_size(large_fragments.max_count > 0 ? large_fragments.threshold_size
                                                           : max_payload_size);
  }
};

/// Returns 0 unless `first` is below `end`.
constexpr uint64_t count_events(EventNumber first, EventNumber end) {
  return end - std::min(first, end);
}

}  // namespace talvik
