#include "offline/export/playback_sample.h"

#include <fmt/core.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "base/paths.h"
#include "base/system.h"
#include "config/load.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"
#include "offline/transfer/output_file.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr size_t kWriteSize = 256 << 10;

struct SourceFile {
  explicit SourceFile(const fs::path& path) : file(path) {}
  void flush_buffer() {
    file.append_bytes(buffer);
    buffer.clear();
  }

  OutputFile file;
  Bytes buffer;
};

bool can_play_event(const StoredEvent& event) {
  return !event.reduced && event.missing_sources.empty() && event.trigger_type == 0 &&
         event.luminosity_block.value_or(UINT32_MAX) <= UINT16_MAX;
}

PreparedSample write_files(const RunReader& run, const SampleOptions& options) {
  const RunInfo& info = run.get_info();
  PreparedSample sample{
      {{draw_system_random(), info.run}, fs::absolute(options.directory), info.unix_time_ns}};
  std::deque<SourceFile> files;
  for (SourceId source = 0; source < info.source_count; ++source) {
    append_playback_header(files.emplace_back(get_playback_path(options.directory, source)).buffer,
                           {sample.playback.sample, info.run, source, info.source_count});
  }
  std::set<uint16_t> blocks;
  const std::unique_ptr<EventReader> reader = run.open_events(options.span, options.stream);
  while (const std::optional<StoredEvent> event = reader->read_event()) {
    if (!can_play_event(*event)) {
      ++sample.skipped_count;
      continue;
    }
    ++sample.event_count;
    blocks.insert(*event->luminosity_block);
    for (size_t source = 0; source < files.size(); ++source) {
      const ByteView payload = event->fragments.at(source);
      sample.payload_bytes += payload.size();
      append_playback_payload(files[source].buffer, *event->luminosity_block, payload);
      if (files[source].buffer.size() >= kWriteSize) files[source].flush_buffer();
    }
  }
  if (blocks.empty()) {
    throw InputError(fmt::format(
        "run={} has no such event to play back; {} lack a fragment or have a trigger type other "
        "than 0",
        info.run, sample.skipped_count));
  }
  sample.playback.blocks.assign(blocks.begin(), blocks.end());
  for (SourceFile& file : files) {
    append_playback_end(file.buffer);
    file.flush_buffer();
    file.file.finish_file();
  }
  replace_file(options.directory / "playback.toml", format_playback_table(sample.playback));
  return sample;
}

}  // namespace

PreparedSample prepare_sample(const RunReader& run, const SampleOptions& options) {
  if (is_playback_run(run.get_info().plugins)) {
    throw InputError(
        fmt::format("run={} is itself a playback; prepare its original run", run.get_info().run));
  }
  if (fs::exists(fs::symlink_status(options.directory)))
    throw InputError(options.directory.string() + " already exists");
  create_durable_directories(options.directory);
  try {
    return write_files(run, options);
  } catch (...) {
    std::error_code ignored;
    fs::remove_all(options.directory, ignored);
    throw;
  }
}

std::optional<PlaybackConfig> find_playback(const std::string& plugins,
                                            const std::string& configuration) {
  if (!is_playback_run(plugins)) return std::nullopt;
  return parse_recorded_config(configuration, "the recorded configuration").playback;
}

std::string format_playback_table(const PlaybackConfig& playback) {
  return fmt::format(
      "[playback]\ndirectory = {}\nsample = \"{:016x}\"\nrun = {}\nrun_unix_time_ns = {}\nblocks = "
      "\"{}\"\n",
      nlohmann::json(playback.directory.string()).dump(), playback.sample, playback.run,
      playback.run_unix_time_ns.value_or(0), format_index_list(playback.blocks));
}

}  // namespace talvik
