// The manager uses no more filters than the load needs, and adds them in a fixed order. The first
// ones in that order are *preferred*: they may carry the whole load, so they need more memory
// ready.
#pragma once

#include "config/config.h"

namespace talvik {

inline constexpr uint16_t kPreferredFilterCount = 32;

/// Neighbouring indices share machines and racks. Multiples of the golden ratio order the indices
/// so that the first few, however many, are evenly spaced.
inline uint32_t get_spread_position(uint16_t filter) { return filter * 2'654'435'769U; }

/// True for about kPreferredFilterCount filters.
inline bool is_preferred_filter(uint64_t filter_count, uint16_t filter) {
  return get_spread_position(filter) * filter_count >> 32 < kPreferredFilterCount;
}

/// The part of the filter's event memory that is allocated at start.
inline uint64_t get_resident_memory(const Config& config, uint16_t filter) {
  return is_preferred_filter(config.cluster.filters, filter)
             ? config.filter.preferred_resident_memory
             : config.filter.resident_memory;
}

}  // namespace talvik
