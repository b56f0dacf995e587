#pragma once

#include "wire/pull_messages.h"

namespace talvik {

/// Says which consecutive sources share a readout process, and so one connection. A source that the
/// layout lacks counts as a process of its own.
class ReadoutLayout {
 public:
  /// Each source has a process of its own.
  explicit ReadoutLayout(uint16_t source_count);
  /// `first_sources` has the lowest source of the process of each source.
  explicit ReadoutLayout(std::vector<SourceId> first_sources);

  size_t get_source_count() const { return first_sources_.size(); }
  size_t get_process_count() const { return process_count_; }
  NodeId get_peer(SourceId source) const {
    return {Role::kReadout, source < first_sources_.size() ? first_sources_[source] : source};
  }
  /// The `source_offset` of the messages of `source`.
  uint16_t get_offset(SourceId source) const { return source - get_peer(source).index; }
  /// Follows the last source of the process of `source`.
  SourceId get_end_source(SourceId source) const;
  /// Returns `frame` with the source of its message as the peer, or nothing if it is malformed.
  std::optional<Frame> resolve_sender(Frame frame) const;

 private:
  std::vector<SourceId> first_sources_;
  size_t process_count_ = 0;
};

}  // namespace talvik
