#pragma once

#include <atomic>
#include <mutex>

#include "reader/segment_reader.h"

namespace talvik {

/// Reads the batches of one run from whichever storage node has a good copy. It caches the indexes
/// of the segments near the latest request, so requests should be in event order. Thread-safe.
class BatchFinder {
 public:
  BatchFinder(const Dataset& dataset, RunNumber run);

  /// Reads the batch of `outcome` into `buffer`. Throws std::runtime_error if no copy is good.
  BatchView fetch_batch(const BlockOutcome& outcome, ReadBuffer& buffer);

 private:
  /// The segments of one storage node.
  class Catalog {
   public:
    Catalog(NodeFilesPointer files, RunNumber run) : files_(std::move(files)), run_(run) {}

    /// Throws std::runtime_error if the node has no good copy. With `refresh`, lists the segments
    /// again: a running node replaces files.
    BatchView fetch_batch(const BlockOutcome& outcome, bool refresh, ReadBuffer& buffer);

    /// Set by a failure, so that a node that is gone or silent is asked last from then on.
    std::atomic<bool> failed = false;

   private:
    BatchLocation locate_batch(const BlockOutcome& outcome, bool refresh);
    /// Updates `open_segments_` for a request for `first_event`.
    void open_segments(EventNumber first_event);

    struct OpenSegment {
      SegmentName name;
      std::vector<SegmentEntry> entries;  ///< Sorted by first event.
    };

    NodeFilesPointer files_;
    RunNumber run_;
    std::mutex mutex_;  ///< Guards the members below.
    bool listed_ = false;
    std::vector<SegmentFile> segments_;
    size_t next_segment_ = 0;
    std::vector<OpenSegment> open_segments_;
  };

  std::vector<uint16_t> rank_nodes(const BlockOutcome& outcome) const;

  std::map<uint16_t, Catalog> catalogs_;
};

}  // namespace talvik
