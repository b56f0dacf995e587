#include "offline/reader/transferred/luminosity_block_files.h"

#include <fmt/core.h>

namespace talvik {
namespace {

LuminosityBlockFiles read_block_files(const RunDirectory& directory, uint32_t block) {
  LuminosityBlockFiles files{.numbers = {block, block + uint64_t{1}}};
  try {
    std::optional<LuminosityBlockManifest> listed = directory.read_manifest(block);
    if (!listed)
      throw std::runtime_error(directory.get_manifest_path(block).string() + " is missing");
    const auto manifest = std::make_shared<LuminosityBlockManifest>(std::move(*listed));
    files.events = {manifest->first_event, manifest->end_event};
    for (const ManifestFile& file : manifest->files) {
      files.openers[file.stream] = [=] { return directory.open_file(*manifest, file); };
    }
  } catch (const std::runtime_error& error) {
    files.gap = error.what();
  }
  return files;
}

/// Returns the first event of `after`, which follows `before`, if it can be proved. Either may be
/// null. A manifest has no checksum, so it takes two that agree, or the header of a stream file.
std::optional<EventNumber> find_boundary(const LuminosityBlockFiles* before,
                                         const LuminosityBlockFiles* after) {
  if (before != nullptr && after != nullptr && before->gap.empty() && after->gap.empty() &&
      before->events.end == after->events.first) {
    return after->events.first;
  }
  if (const StreamFilePointer file = before != nullptr ? before->try_open_any_file() : nullptr) {
    return file->get_header().description.block.interval.end_event;
  }
  if (const StreamFilePointer file = after != nullptr ? after->try_open_any_file() : nullptr) {
    return file->get_header().description.block.interval.first_event;
  }
  return std::nullopt;
}

/// Sets the events of each of `blocks` to the range between the nearest proved boundaries.
void set_proved_events(std::vector<LuminosityBlockFiles>& blocks) {
  std::map<size_t, EventNumber> boundaries{{0, 0}, {blocks.size(), UINT64_MAX}};
  for (size_t index = 0; index <= blocks.size(); ++index) {
    const std::optional<EventNumber> boundary = find_boundary(
        index > 0 ? &blocks[index - 1] : nullptr, index < blocks.size() ? &blocks[index] : nullptr);
    if (boundary) boundaries[index] = *boundary;
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    const auto end = boundaries.upper_bound(index);
    blocks[index].events = {std::prev(end)->second, end->second};
  }
}

}  // namespace

StreamFilePointer LuminosityBlockFiles::try_open_any_file() const {
  for (const auto& [stream, open_file] : openers) {
    try {
      return open_file();
    } catch (const std::runtime_error&) {
      // Whoever reads the events of this stream gets the error.
    }
  }
  return nullptr;
}

std::vector<LuminosityBlockFiles> list_block_files(const RunDirectory& directory,
                                                   std::optional<uint32_t> block_count) {
  const std::string path = directory.get_path();
  std::vector<LuminosityBlockFiles> blocks;
  uint64_t next_block = 0;
  const auto add_gap = [&](uint32_t end_block) {
    if (next_block >= end_block) return;
    blocks.push_back({.numbers = {next_block, end_block},
                      .gap = fmt::format("{} lacks the luminosity blocks {} to {}", path,
                                         next_block, end_block - 1)});
  };
  for (const uint32_t block : directory.list_blocks()) {
    add_gap(block);
    next_block = blocks.emplace_back(read_block_files(directory, block)).numbers.end;
  }
  if (block_count) {
    add_gap(*block_count);
  } else {
    blocks.push_back(
        {.gap = fmt::format(
             "the transfer to {} is not complete: it lacks any luminosity blocks from {} on", path,
             next_block)});
  }
  set_proved_events(blocks);
  return blocks;
}

}  // namespace talvik
