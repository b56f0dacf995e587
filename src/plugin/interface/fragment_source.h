// The boundary between the readout and its source. include/talvik/source.h has the contracts.
#pragma once

#include "format/fragment.h"
#include "talvik/source.hpp"
#include "wire/readout_messages.h"

namespace talvik {

/// The defaults are those of a plug-in of ABI 1.
struct SourceProperties {
  bool needs_triggers = true;  ///< It has `add_triggers`.
  bool has_flow_control = false;
  bool registers_memory = false;  ///< It has `register_memory`.
  uint64_t max_unread_fragments = UINT64_MAX;
  int descriptor = -1;
  size_t buffer_count = 1;
  std::string name;
  std::string version;
};

struct TransitionResult {
  enum Status : uint8_t { kDone, kPending, kFailed };
  Status status = kDone;
  std::string error;
};

class FragmentSource {
 public:
  virtual ~FragmentSource() = default;

  /// They never change.
  virtual SourceProperties get_properties() const { return {}; }
  /// Throws on failure.
  virtual void register_memory(MutableByteView /*memory*/) {}
  virtual TransitionResult apply_transition(const talvik_transition& /*transition*/, Time /*now*/) {
    return {};
  }
  virtual SourceHealth get_health() { return {}; }
  virtual void add_triggers(std::span<const talvik_trigger> /*triggers*/, Time /*now*/) {}

  /// A source overrides this or read_fragments. `fragment` has room for the maximum size.
  virtual bool read_fragment(FragmentHeader* /*fragment*/, Time /*now*/) { return false; }
  /// By default, stores the results of read_fragment back to back in the first buffer.
  virtual size_t read_fragments(const talvik_fragment_batch& batch, Time now) {
    return fill_batch(batch,
                      [&](FragmentHeader* fragment) { return read_fragment(fragment, now); });
  }
};

/// Reads at most one fragment of `source` into `fragment`, which has room for
/// `batch.max_fragment_size` bytes. The buffers and outputs of `batch` are not used.
inline bool read_one_fragment(FragmentSource& source, talvik_fragment_batch batch,
                              FragmentHeader* fragment, Time now) {
  const talvik_buffer buffer{fragment, batch.max_fragment_size};
  batch.struct_size = sizeof batch;
  batch.buffer_count = 1;
  batch.buffers = &buffer;
  batch.fragments = &fragment;
  batch.max_fragment_count = 1;
  return source.read_fragments(batch, now) > 0;
}

}  // namespace talvik
