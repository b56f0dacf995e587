// The [readout], [manager] and [filter] tables.
#pragma once

#include <optional>

#include "base/types.h"

namespace talvik {

/// The keys `nice` and `pin_to_core`. Only the launcher reads them, and it chooses the defaults.
struct SchedulingConfig {
  std::optional<int> nice;
  std::optional<bool> pin_to_core;
};

struct ReadoutConfig {
  /// Credit reserves the maximum fragment size, by default 4 times the mean, so a readout can be
  /// silent for about a third of this time without dead time (journal/failure-costs.md).
  Duration buffer_time = 2s;
  std::optional<uint64_t> buffer_size;  ///< Replaces `buffer_time`. See NodeConfig::buffer_size.
  Duration outage_time = 30s;           ///< See NodeConfig::extension_size.
  /// Scales down the buffers derived from `buffer_time` so that their sum fits.
  std::optional<uint64_t> total_buffer_limit;
  Duration gap_timeout = 100ms;    ///< A fragment is lost this long after a later one has arrived.
  Duration coalescing_interval{};  ///< See EventLoop::set_coalescing_interval.
  SchedulingConfig scheduling;
  bool zero_copy = true;  ///< Send large responses with sendfile.
};

inline constexpr Duration kDefaultLatencyLimit = 250ms;

struct ManagerConfig {
  /// The time from a trigger to the commit of its outcome that 99.9% of events should stay within.
  Duration latency_limit = kDefaultLatencyLimit;
  Duration source_timeout = 5s;
  std::optional<Duration> auto_mask_after;
  bool auto_resync = true;
  Duration failover_timeout = 100ms;  ///< A standby takes over after this long without a write.
  Duration commit_interval = 3ms;     ///< The shortest time between two ledger entries.
  Duration hedge_timeout = 90ms;      ///< A filter whose report is this late is silent.
  Duration flush_timeout = 20ms;      ///< The longest wait for a block to fill.
  uint32_t block_events = 0;          ///< A fixed block size; 0 means adaptive.
};

struct FilterConfig {
  uint64_t memory = 384 << 20;  ///< The default grows to hold two events of maximum size.
  /// The part of `memory` that is allocated at start. Default: the filter's share of 0.75 s of
  /// data.
  uint64_t resident_memory = 0;
  uint64_t preferred_resident_memory = 0;  ///< Replaces it for some (preferred_filters.h).
  Duration coalescing_interval{};          ///< As for the readout.
  SchedulingConfig scheduling;             ///< The selection inherits it.
  bool shaping = true;
};

}  // namespace talvik
