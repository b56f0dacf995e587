#pragma once

#include <map>

#include "base/random.h"
#include "roles/filter/replication/batch_replicator.h"
#include "wire/raw_messages.h"

namespace talvik {

/// Passes the raw fragments of the readouts to a replicator, at most one batch of each at a time.
class RawBatchWriter {
 public:
  /// `replicator` must outlive it. `seed` makes the ids of the batches.
  RawBatchWriter(BatchReplicator& replicator, uint64_t seed)
      : replicator_(replicator), random_(seed) {}

  PayloadTarget get_payload_target(const Frame& frame);
  /// Returns false if `frame` is malformed.
  [[nodiscard]] bool handle_write(const Frame& frame, Time now);
  void cancel_batches();
  /// Returns `std::nullopt` if `stored` is not a raw batch.
  std::optional<RawReport> take_report(const BatchReplicator::StoredBatch& stored);

 private:
  struct Batch {
    RawBatch record;
    Bytes bytes;
    ByteView view;  // Of `bytes`.
  };

  BatchReplicator& replicator_;
  Random random_;
  std::map<SourceId, Bytes> arrivals_;
  std::map<SourceId, Batch> batches_;
};

}  // namespace talvik
