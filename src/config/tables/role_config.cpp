#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "config/preferred_filters.h"
#include "config/sections.h"
#include "format/fragment.h"

namespace talvik {
namespace {

constexpr uint64_t kPageSize = 4096;
constexpr uint64_t kMinDerivedBufferSize = 4 << 20;
constexpr uint64_t kMinDerivedBufferFragments = 64;
constexpr uint64_t kMinBufferFragments = 4;
constexpr double kMaxDerivedBufferSize = 0x1p40;
/// The mappings of all sources of a process must fit its address space.
constexpr double kMaxExtensionSize = 0x1p38;
/// FragmentLocation addresses event memory in 2^32 words of 8 bytes.
constexpr uint64_t kMaxFilterMemory = 32ULL << 30;
/// Covers the location tables and the alignment of a filter's blocks.
constexpr uint64_t kFilterMemorySlack = 1 << 20;
/// A buffer that is derived from `buffer_time` is this much larger than the time needs.
constexpr double kReserveFactor = 1.5;
constexpr Duration kResidentTime = 750ms;
/// However low the rate, a filter that has work fills its slots and builds the next blocks.
constexpr double kResidentEventsPerSlot = 4;
constexpr double kMaxSlotResidentSize = 32 << 20;
/// What a block of one event needs beside its fragments. With less, it would be returned forever.
constexpr uint64_t kMinFilterOverhead = 4 << 10;
constexpr uint64_t kMinFilterOverheadPerSource = 256;

/// Credit always leaves room for `max_count` further large fragments, beside those that are held.
/// A chunk of the buffer needs room for one at its end, which takes up to a quarter of it.
void add_room_for_large_fragments(NodeConfig& readout) {
  constexpr uint64_t kMinChunkFragments = 4;
  const uint64_t fragment_size = get_fragment_size(readout.max_payload_size);
  const uint64_t usable_size =
      readout.buffer_size + 2 * fragment_size * readout.large_fragments.max_count;
  readout.buffer_size = round_up(usable_size * kMinChunkFragments / (kMinChunkFragments - 1) +
                                     2 * kMinChunkFragments * fragment_size,
                                 kPageSize);
  readout.reserve_size += readout.buffer_size - usable_size;
}

double get_mean_fragment_size(const Config& config, SourceId source) {
  const auto payload_size = static_cast<size_t>(get_mean_payload_size(config, source));
  return static_cast<double>(get_fragment_size(payload_size));
}

/// A `buffer_size` bounds the memory of its readout, unless `outage_time` `is_explicit` too.
void derive_extension_sizes(Config& config, bool is_explicit) {
  const double event_count = to_seconds(config.readout.outage_time) * config.load.rate;
  for (auto& [node, settings] : config.nodes) {
    if (node.role != Role::kReadout || (settings.buffer_size != 0 && !is_explicit)) continue;
    settings.extension_size = static_cast<uint64_t>(
        std::min(event_count * get_mean_fragment_size(config, node.index), kMaxExtensionSize));
  }
}

/// Sets every buffer size that is still 0 from `buffer_time`, within `total_buffer_limit`.
void derive_buffer_sizes(Config& config, uint64_t min_size) {
  const double event_count = to_seconds(config.readout.buffer_time) * config.load.rate;
  std::vector<std::pair<NodeConfig*, double>> demands;
  double total_size = 0;
  for (auto& [node, settings] : config.nodes) {
    if (node.role != Role::kReadout || settings.buffer_size != 0) continue;
    demands.emplace_back(&settings, event_count * get_mean_fragment_size(config, node.index));
    total_size += kReserveFactor * demands.back().second;
  }
  const auto limit = static_cast<double>(config.readout.total_buffer_limit.value_or(UINT64_MAX));
  const double scale = total_size > limit ? limit / total_size : 1;
  for (const auto& [settings, demand] : demands) {
    const auto size =
        static_cast<uint64_t>(std::min(kReserveFactor * demand * scale, kMaxDerivedBufferSize));
    const LargeFragments large = settings->large_fragments;
    const uint64_t fragments_size =
        kMinDerivedBufferFragments *
        get_fragment_size(large.max_count > 0 ? large.threshold_size : settings->max_payload_size);
    settings->buffer_size = round_up(std::max({size, min_size, fragments_size}), kPageSize);
    if (large.max_count > 0) add_room_for_large_fragments(*settings);
    if (size < std::max(min_size, fragments_size) || static_cast<double>(size) <= demand) continue;
    settings->reserve_size += size - static_cast<uint64_t>(demand);
    settings->max_held_events = static_cast<uint64_t>(event_count);
  }
}

void read_scheduling(TableReader& table, SchedulingConfig& scheduling) {
  table.read_integer("nice", scheduling.nice, 0, 19);
  bool pin_to_core = false;
  table.read_boolean("pin_to_core", pin_to_core);
  if (table.contains("pin_to_core")) scheduling.pin_to_core = pin_to_core;
}

}  // namespace

void check_buffer_size(const TableReader& table, uint64_t size, const NodeConfig& readout) {
  const uint64_t fragment_count =
      kMinBufferFragments + uint64_t{2} * readout.large_fragments.max_count;
  const uint64_t min_size = fragment_count * get_fragment_size(readout.max_payload_size);
  if (size >= min_size) return;
  table.fail("buffer_size", fmt::format("must be at least {}B, for {} fragments of maximum size",
                                        min_size, fragment_count));
}

void read_readout(TableReader& table, Config& config) {
  ReadoutConfig& readout = config.readout;
  table.read_duration("buffer_time", readout.buffer_time, 1ms, 1h);
  table.read_size("buffer_size", readout.buffer_size, 1);
  table.read_duration("outage_time", readout.outage_time, 0s, 10min);
  table.read_size("total_buffer_limit", readout.total_buffer_limit, 1);
  table.read_duration("gap_timeout", readout.gap_timeout, 1ms);
  table.read_duration("coalescing_interval", readout.coalescing_interval, 0s, 20ms);
  read_scheduling(table, readout.scheduling);
  table.read_boolean("zero_copy", readout.zero_copy);
  for (auto& [node, settings] : config.nodes) {
    if (!readout.buffer_size || node.role != Role::kReadout || settings.buffer_size != 0) continue;
    check_buffer_size(table, *readout.buffer_size, settings);
    settings.buffer_size = *readout.buffer_size;
  }
  derive_extension_sizes(config, table.contains("outage_time"));
  derive_buffer_sizes(config, table.contains("buffer_time") ? 0 : kMinDerivedBufferSize);
}

void read_manager(TableReader& table, Config& config) {
  ManagerConfig& manager = config.manager;
  table.read_duration("latency_limit", manager.latency_limit, 10ms, 1h);
  table.read_duration("source_timeout", manager.source_timeout, 10ms);
  table.read_duration("auto_mask_after", manager.auto_mask_after);
  table.read_boolean("auto_resync", manager.auto_resync);
  table.read_duration("failover_timeout", manager.failover_timeout, 30ms);
  table.read_duration("commit_interval", manager.commit_interval, 0s, 1s);
  table.read_duration("hedge_timeout", manager.hedge_timeout, 1ms);
  table.read_duration("flush_timeout", manager.flush_timeout);
  table.read_integer("block_events", manager.block_events, 0, UINT16_MAX);
}

void read_filter(TableReader& table, Config& config) {
  FilterConfig& filter = config.filter;
  const uint64_t min_memory = 2 * get_max_event_size(config) + kMinFilterOverhead +
                              kMinFilterOverheadPerSource * config.cluster.readouts;
  if (min_memory > kMaxFilterMemory) {
    table.fail("memory", fmt::format("two events of maximum size need {}, above the limit of "
                                     "32GiB; lower fragments.mean_size or fragments.max_size",
                                     format_size(min_memory)));
  }
  filter.memory = std::clamp(round_up(min_memory + kFilterMemorySlack, kPageSize), filter.memory,
                             kMaxFilterMemory);
  table.read_size("memory", filter.memory, 1, kMaxFilterMemory);
  if (filter.memory < min_memory) {
    table.fail("memory",
               fmt::format("must be at least {}B, for two events of maximum size", min_memory));
  }
  double event_size = 0;
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    event_size += get_mean_payload_size(config, source);
  }
  const auto get_resident_size = [&](uint16_t filter_count) {
    const double size =
        std::max(to_seconds(kResidentTime) * get_mean_byte_rate(config) / filter_count,
                 std::min(kResidentEventsPerSlot * config.selection.slots * event_size,
                          kMaxSlotResidentSize));
    return static_cast<uint64_t>(std::min(size, static_cast<double>(filter.memory)));
  };
  filter.resident_memory = get_resident_size(config.cluster.filters);
  table.read_size("resident_memory", filter.resident_memory, 0, filter.memory);
  filter.preferred_resident_memory =
      table.contains("resident_memory")
          ? filter.resident_memory
          : get_resident_size(std::min(config.cluster.filters, kPreferredFilterCount));
  table.read_size("preferred_resident_memory", filter.preferred_resident_memory, 0, filter.memory);
  table.read_duration("coalescing_interval", filter.coalescing_interval, 0s, 20ms);
  read_scheduling(table, filter.scheduling);
  table.read_boolean("shaping", filter.shaping);
}

}  // namespace talvik
