#pragma once

#include "roles/storage/placement.h"
#include "roles/storage/staging_area.h"

namespace talvik::storage {

/// Restores missing batches, each from its other holder or else from any peer that has it.
class BatchFetcher {
 public:
  BatchFetcher(Context& context, const SegmentWriter& writer, StagingArea& staging)
      : context_(context), writer_(writer), staging_(staging) {}

  /// `placement.other_holder` must be set.
  void add_batch(const BatchKey& key, const Placement& placement);
  size_t get_pending_count() const { return waiting_.size() + requested_.size(); }
  /// Returns the number of batches that no peer supplied since the last call.
  uint64_t take_failure_count() { return std::exchange(failure_count_, 0); }

  /// `arrival` is `std::nullopt` if `peer` sent no valid batch.
  void handle_response(NodeId peer, const BatchKey& key,
                       std::optional<StagingArea::Arrival> arrival, Time now);
  /// Extends the timeouts: `size_bytes` from `peer` begin to arrive.
  void handle_payload_start(NodeId peer, uint64_t size_bytes, Time now);
  void handle_disconnect(NodeId peer);
  Time advance(Time now);

 private:
  struct Fetch {
    BatchKey key;
    Placement placement;
    std::vector<uint16_t> asked_peers;  ///< The last one has the outstanding request.
    Time deadline;
  };
  std::optional<uint16_t> select_peer(const Fetch& fetch) const;

  Context& context_;
  const SegmentWriter& writer_;
  StagingArea& staging_;
  std::deque<Fetch> waiting_;
  std::vector<Fetch> requested_;
  uint64_t failure_count_ = 0;
  Time next_request_time_;
};

}  // namespace talvik::storage
