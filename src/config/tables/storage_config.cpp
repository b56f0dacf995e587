#include <algorithm>

#include "config/sections.h"

namespace talvik {
namespace {

constexpr uint64_t kMaxSize = uint64_t{1} << 50;
constexpr Duration kResidentTime = 500ms;

/// Parses a rate such as "200MB/s".
double parse_byte_rate(std::string_view text) {
  if (!text.ends_with("/s")) throw InputError("expected a size per second, such as \"200MB/s\"");
  text.remove_suffix(2);
  const uint64_t size = parse_size(text);
  if (size < 1000) throw InputError("must be at least 1kB/s");
  return static_cast<double>(size);
}

}  // namespace

void read_storage(TableReader& table, Config& config) {
  StorageConfig& storage = config.storage;
  table.read_duration("timeout", storage.timeout, 10ms);
  table.read_size("memory", storage.memory, 4096);
  const double write_rate = kCopyCount * config.load.kept_fraction * get_mean_byte_rate(config) /
                            config.cluster.storage_nodes;
  storage.resident_memory =
      std::min(static_cast<uint64_t>(write_rate * to_seconds(kResidentTime)), storage.memory / 2);
  table.read_size("reserved_space", storage.reserved_space, 0, kMaxSize);
  table.read_size("segment_size", storage.segment_size, 4096, kMaxSize);
  table.read_duration("segment_idle_time", storage.segment_idle_time);
  table.read_duration("segment_max_age", storage.segment_max_age);
  table.read_size("max_unsynced_size", storage.max_unsynced_size, 4096, kMaxSize);
  table.read_size("max_write_size", storage.max_write_size, 4096, kMaxSize);
  table.read_boolean("direct_io", storage.direct_io);
  table.read_boolean("preallocate", storage.preallocate);
  table.read_value("max_write_rate", storage.max_write_rate, parse_byte_rate);
  table.read_value("repair_rate", storage.repair_rate, parse_byte_rate);
  table.read_value("scrub_rate", storage.scrub_rate, parse_byte_rate);
  table.read_duration("scrub_interval", storage.scrub_interval, 10ms);
}

}  // namespace talvik
