#include <fmt/core.h>

#include <charconv>

#include "config/sections.h"

namespace talvik {
namespace {

uint64_t parse_sample(std::string_view text) {
  constexpr size_t kDigitCount = 16;
  uint64_t sample = 0;
  const char* end = text.data() + text.size();
  if (text.size() == kDigitCount && std::from_chars(text.data(), end, sample, 16).ptr == end)
    return sample;
  throw InputError("must be the 16 hexadecimal digits that `talvik playback prepare` printed");
}

}  // namespace

void read_playback(TableReader& table, Config& config) {
  const std::initializer_list<std::string_view> keys{"directory", "sample", "run", "blocks"};
  const bool is_present = std::ranges::any_of(keys, [&](auto key) { return table.contains(key); });
  if (is_present) table.require_keys(keys);
  PlaybackConfig playback;
  table.read_path("directory", playback.directory);
  table.read_value("sample", playback.sample, parse_sample);
  std::optional<RunNumber> run;
  table.read_integer("run", run, 1);
  table.read_integer("run_unix_time_ns", playback.run_unix_time_ns);
  table.read_value("blocks", playback.blocks, parse_index_list);
  if (!is_present) return;
  playback.run = *run;
  config.playback = playback;
  // The generator and the files replace the detector, whose tables may stay in the cluster file.
  config.trigger.plugin.clear();
  config.fragments.plugin.clear();
  for (FragmentGroup& group : config.fragments.groups) group.plugin.clear();
}

}  // namespace talvik
