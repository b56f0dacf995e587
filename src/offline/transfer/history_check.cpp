#include "offline/transfer/history_check.h"

namespace talvik {
namespace {

[[noreturn]] void throw_conflict(RunNumber run, size_t block, const std::filesystem::path& path) {
  throw std::runtime_error(fmt::format(
      "run={} luminosity_block={} differs from the ledger in {}, and the files there may be the "
      "only copies of their events; if the cluster was restored from a backup, use another "
      "destination",
      run, block, path.string()));
}

/// Returns `std::nullopt` unless `directory` has readable records of the whole run of `start`.
std::optional<RunIndex> try_read_recorded_run(const RunDirectory& directory,
                                              const RunStart& start) {
  try {
    RunIndex run =
        Ledger(open_data_directory(directory.get_records_path())).read_run_index(start.run);
    if (encode(run.start) != encode(start) || run.state != RunState::kStopped) return std::nullopt;
    return run;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace

void check_same_history(const RunDirectory& directory, const LuminosityBlockDescription& expected) {
  const TriggerInterval& interval = expected.block.interval;
  const uint32_t block = interval.luminosity_block;
  bool has_header = false;
  for (const std::string& stream : expected.list_streams()) {
    const StreamFilePointer file = try_open_stream_file(
        directory.get_path() / get_stream_file_path(expected.start.run, block, stream));
    if (!file) continue;
    const LuminosityBlockDescription& found = file->get_header().description;
    if (found.start.run != expected.start.run || found.block.interval.luminosity_block != block)
      continue;  // A misplaced file says nothing about this block.
    if (encode(found.block) != encode(expected.block))
      throw_conflict(expected.start.run, block, file->get_path());
    has_header = true;
  }
  if (has_header) return;
  // These files have no checksum, so they count only if the block has no stream file.
  std::optional<LuminosityBlockManifest> manifest;
  std::optional<uint32_t> block_count;
  try {
    manifest = directory.read_manifest(block);
    block_count = directory.read_block_count();
  } catch (const std::runtime_error&) {
    if (!manifest) return;
  }
  if (manifest && (manifest->first_event != interval.first_event ||
                   manifest->end_event != interval.end_event)) {
    throw_conflict(expected.start.run, block, directory.get_manifest_path(block));
  }
  if (!manifest && block_count && block >= *block_count)
    throw_conflict(expected.start.run, block, directory.get_completion_path());
}

void check_same_history(const RunDirectory& directory, const RunIndex& run) {
  const std::vector<LuminositySummary>& blocks = run.luminosity_blocks;
  for (uint32_t block = 0; block < blocks.size(); ++block)
    check_same_history(directory, describe_block(run, block));
  for (const uint32_t block : directory.list_blocks()) {
    if (block >= blocks.size())
      throw_conflict(run.start.run, block, directory.get_manifest_path(block));
  }
  const std::optional<RunIndex> recorded = try_read_recorded_run(directory, run.start);
  if (!recorded) return;
  const auto [own, other] = std::ranges::mismatch(
      blocks, recorded->luminosity_blocks,
      [](const auto& first, const auto& second) { return encode(first) == encode(second); });
  if (own != blocks.end() || other != recorded->luminosity_blocks.end())
    throw_conflict(run.start.run, own - blocks.begin(), directory.get_records_path());
}

}  // namespace talvik
