#include "plugin/playback_source.h"

#include <fmt/core.h>

#include <deque>

#include "base/paths.h"

namespace talvik {
namespace {

class PlaybackSource final : public FragmentSource {
 public:
  PlaybackSource(const Config& config, SourceId source)
      : playback_(*config.playback),
        block_length_(config.trigger.luminosity_block),
        source_(source),
        path_(get_playback_path(playback_.directory, source)) {
    std::optional<std::string> contents = read_file_if_exists(path_);
    if (!contents) throw_defect("does not exist; see `talvik playback prepare`");
    contents_ = std::move(*contents);
    std::optional<PlaybackFileView> file = parse_playback_file(view_text(contents_));
    if (!file) throw_defect("is damaged or truncated");
    file_ = std::move(*file);
    check_file(config);
  }

  SourceProperties get_properties() const override {
    return {.has_flow_control = true, .name = "playback", .version = "1"};
  }

  void add_triggers(std::span<const talvik_trigger> triggers, Time /*now*/) override {
    pending_.insert(pending_.end(), triggers.begin(), triggers.end());
  }

  // The payload depends only on the trigger, so all sources agree, also after a restart.
  bool read_fragment(FragmentHeader* fragment, Time /*now*/) override {
    if (pending_.empty()) return false;
    const talvik_trigger trigger = pending_.front();
    pending_.pop_front();
    const std::vector<ByteView>& payloads =
        file_.payloads.at(playback_.get_original_block(Duration(trigger.time_ns) / block_length_));
    const ByteView payload = payloads[trigger.event % payloads.size()];
    *fragment = {.payload_size = static_cast<uint32_t>(payload.size()),
                 .event = trigger.event,
                 .trigger_time_ns = trigger.time_ns,
                 .run = trigger.run,
                 .source = source_};
    std::ranges::copy(payload, reinterpret_cast<uint8_t*>(fragment + 1));
    fragment->checksum = compute_fragment_checksum(*fragment);
    return true;
  }

 private:
  [[noreturn]] void throw_defect(std::string_view defect) const {
    throw InputError(fmt::format("playback file {} {}", path_.string(), defect));
  }

  void check_file(const Config& config) const {
    const auto describe = [](const PlaybackHeader& header) {
      return fmt::format("sample={:016x} run={} source={} of {}", header.sample, header.run,
                         header.source, header.source_count);
    };
    const PlaybackHeader expected{playback_.sample, playback_.run, source_,
                                  config.cluster.readouts};
    if (encode(file_.header) != encode(expected))
      throw_defect(fmt::format("has {}; expected {}", describe(file_.header), describe(expected)));
    const uint32_t max_size = config.nodes.at({Role::kReadout, source_}).max_payload_size;
    for (const uint32_t block : playback_.blocks) {
      if (!file_.payloads.contains(block))
        throw_defect(fmt::format("has no event of luminosity_block={}", block));
      const size_t size = std::ranges::max(file_.payloads.at(block), {}, &ByteView::size).size();
      if (size > max_size) {
        throw_defect(
            fmt::format("has a payload of {} bytes, above fragments.max_size={}", size, max_size));
      }
    }
  }

  PlaybackConfig playback_;
  Duration block_length_;
  SourceId source_;
  std::filesystem::path path_;
  std::string contents_;
  PlaybackFileView file_;  // Of `contents_`.
  std::deque<talvik_trigger> pending_;
};

}  // namespace

std::unique_ptr<FragmentSource> create_playback_source(const Config& config, SourceId source) {
  return std::make_unique<PlaybackSource>(config, source);
}

}  // namespace talvik
