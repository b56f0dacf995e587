#pragma once

#include "roles/readout/fragment_buffer.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Keeps the BufferHeader, and finds the fragments that a previous process has left.
class BufferRecovery {
 public:
  /// `memory` has `layout`, and must outlive this object.
  BufferRecovery(MutableByteView memory, const BufferLayout& layout, SourceId source);

  /// Call it once, with the new pool of the memory. Returns nothing if that is empty, or is of
  /// another source or layout. The caller must not use the fragments unless has_run.
  std::optional<FragmentBuffer::Contents> recover_fragments(ChunkPool& pool);

  /// The run and the resync of the fragments in the pool.
  const BufferHeader& get_header() const { return header_; }
  /// `message` is a ManagerStatus or the trigger's query.
  bool has_run(const auto& message) const {
    return message.run == header_.run && message.run_id == header_.run_id &&
           message.ledger_id == header_.ledger_id;
  }
  /// Records that all fragments in the pool belong to the run and the resync of `query`.
  void write_header(const TriggerBatch& query);
  /// Records which fragments of `buffer` a later process need not doubt.
  void write_verified_end(const FragmentBuffer& buffer) {
    if (buffer.needs_verification()) verified_end_ = buffer.get_verified_end();
  }

 private:
  BufferHeader& header_;
  EventNumber& verified_end_;
  BufferHeader::Layout layout_;
};

}  // namespace talvik
