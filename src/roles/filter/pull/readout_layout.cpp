#include "roles/filter/pull/readout_layout.h"

#include <numeric>

namespace talvik {

ReadoutLayout::ReadoutLayout(uint16_t source_count)
    : first_sources_(source_count), process_count_(source_count) {
  std::iota(first_sources_.begin(), first_sources_.end(), 0);
}

ReadoutLayout::ReadoutLayout(std::vector<SourceId> first_sources)
    : first_sources_(std::move(first_sources)) {
  for (size_t source = 0; source < first_sources_.size(); ++source)
    process_count_ += first_sources_[source] == source ? 1 : 0;
}

SourceId ReadoutLayout::get_end_source(SourceId source) const {
  if (source >= first_sources_.size()) return source + 1;
  return std::ranges::upper_bound(first_sources_, source) - first_sources_.begin();
}

std::optional<Frame> ReadoutLayout::resolve_sender(Frame frame) const {
  const auto add_offset = [&](const auto& message) {
    if (message.source_offset >= get_end_source(frame.peer.index) - frame.peer.index) return false;
    frame.peer.index += message.source_offset;
    return true;
  };
  const bool is_valid = dispatch_message<FragmentResponse>(frame, add_offset) ||
                        dispatch_message<PullEcho>(frame, add_offset);
  return is_valid ? std::optional(frame) : std::nullopt;
}

}  // namespace talvik
