// A playback file holds the payloads of one source for the events of a sample
// (docs/internals/formats.md): a record with a PlaybackHeader, one record for each event, and an
// empty record that ends it.
#pragma once

#include <filesystem>
#include <map>

#include "base/codec.h"

namespace talvik {

/// Which recorded events a cluster plays back (docs/guides/detector-and-selection.md).
struct Playback {
  uint64_t sample = 0;  ///< Random. It tells the files of one sample from those of another.
  RunNumber run = 0;
  std::vector<uint16_t> blocks;  ///< Luminosity blocks of `run`; ascending and not empty.
  TALVIK_FIELDS(sample, run, blocks)

  /// Returns the element of `blocks` whose events the `luminosity_block` of a playback run has.
  uint32_t get_original_block(uint64_t luminosity_block) const {
    return blocks[luminosity_block % blocks.size()];
  }
};

struct PlaybackHeader {
  uint64_t sample = 0;
  RunNumber run = 0;
  SourceId source = 0;
  uint16_t source_count = 0;
  TALVIK_FIELDS(sample, run, source, source_count)
};

std::filesystem::path get_playback_path(const std::filesystem::path& directory, SourceId source);

void append_playback_header(Bytes& output, const PlaybackHeader& header);
void append_playback_payload(Bytes& output, uint32_t luminosity_block, ByteView payload);
void append_playback_end(Bytes& output);

struct PlaybackFileView {
  PlaybackHeader header;
  std::map<uint32_t, std::vector<ByteView>> payloads;  ///< By luminosity block, in event order.
};

/// Returns views into `input`, or `std::nullopt` if it is damaged or truncated.
[[nodiscard]] std::optional<PlaybackFileView> parse_playback_file(ByteView input);

}  // namespace talvik
