#pragma once

#include <atomic>
#include <mutex>

#include "offline/reader/segment_reader.h"

namespace talvik {

/// Reads the batches of one run from whichever storage node has a good copy. Thread-safe.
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
    using Entries = std::shared_ptr<const std::vector<SegmentEntry>>;

    BatchLocation locate_batch(const BlockOutcome& outcome, bool refresh);
    /// Returns the segments whose names cover `first_event`.
    std::vector<SegmentFile> find_segments(EventNumber first_event, bool refresh);
    /// Returns the index of `file`, sorted by first event; empty if it is unreadable.
    Entries load_entries(const SegmentFile& file);

    NodeFilesPointer files_;
    RunNumber run_;
    std::mutex mutex_;  ///< Guards the members below.
    std::optional<Time> listing_time_;
    std::vector<SegmentFile> segments_;
    std::vector<EventNumber> highest_events_;  ///< Element i is the maximum over segments 0 to i.
    std::map<Bytes, Entries> cached_entries_;  ///< By encoded SegmentFile.
  };

  std::vector<uint16_t> rank_nodes(const BlockOutcome& outcome) const;

  std::map<uint16_t, Catalog> catalogs_;
};

}  // namespace talvik
