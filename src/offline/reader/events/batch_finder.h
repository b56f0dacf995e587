#pragma once

#include <atomic>
#include <mutex>

#include "offline/reader/events/segment_reader.h"

namespace talvik {

/// A verified batch, or the reason why no copy is good.
struct FetchedBatch {
  BatchView view;
  std::shared_ptr<const ReadBuffer> memory;  ///< Null after a failure.
  std::string failure;
};

/// Reads the batches of one run from whichever storage node has a good copy. Thread-safe.
class BatchFinder {
 public:
  enum class Scope : uint8_t { kPublished, kStagedToo };

  /// It finds only the batches that overlap `events`.
  BatchFinder(const Dataset& dataset, RunNumber run, EventInterval events,
              Scope scope = Scope::kPublished);

  /// Returns the batch of each of `outcomes`. It reads each segment with one request.
  std::vector<FetchedBatch> fetch_batches(const std::vector<const BlockOutcome*>& outcomes);
  /// True if a segment's index lists the batch. The answer may be outdated by a fraction of a
  /// second.
  bool is_published(const BlockOutcome& outcome);

 private:
  struct Request {
    const BlockOutcome& outcome;
    BatchLocation location;
    FetchedBatch& result;
  };

  /// The segments of one storage node.
  class Catalog {
   public:
    Catalog(NodeFilesPointer files, RunNumber run, EventInterval first_events, Scope scope)
        : files_(std::move(files)), run_(run), first_events_(first_events), scope_(scope) {}

    /// With `refresh`, lists the segments again: a running node adds and replaces files.
    /// Throws std::runtime_error if the node is unreachable.
    std::optional<BatchLocation> locate_batch(const BlockOutcome& outcome, bool refresh);
    /// Sets the result of each of `requests`, which are all for one segment.
    void read_batches(const std::vector<Request>& requests);
    /// Makes the next `refresh` ask the node, however recent the last listing or its failure is.
    void expire_listing();

    /// Set by a failure, so that a node that is gone or silent is asked last from then on.
    std::atomic<bool> failed = false;

   private:
    using Entries = std::shared_ptr<const std::vector<SegmentEntry>>;

    /// Returns the segments whose names cover `first_event`.
    std::vector<SegmentFile> find_segments(EventNumber first_event, bool refresh);
    std::optional<BatchLocation> locate_staged_batch(const BlockOutcome& outcome);
    /// Returns the index of `file`, sorted by first event; empty if it is unreadable.
    Entries load_entries(const SegmentFile& file);

    NodeFilesPointer files_;
    RunNumber run_;
    EventInterval first_events_;
    Scope scope_;
    std::mutex mutex_;  ///< Guards the members below.
    std::optional<Time> listing_time_;
    std::exception_ptr listing_error_;  ///< Set if the last listing failed.
    std::vector<SegmentFile> segments_;
    std::multimap<EventNumber, StagedBatch> staged_batches_;  ///< By first event; set by a refresh.
    std::vector<EventNumber> highest_events_;  ///< Element i is the maximum over segments 0 to i.
    std::map<Bytes, Entries> cached_entries_;  ///< By encoded SegmentFile.
  };

  std::vector<uint16_t> rank_nodes(const BlockOutcome& outcome) const;
  std::optional<std::pair<uint16_t, BatchLocation>> find_best_copy(const BlockOutcome& outcome,
                                                                   bool refresh);
  FetchedBatch try_every_copy(const BlockOutcome& outcome);

  std::map<uint16_t, Catalog> catalogs_;
};

}  // namespace talvik
