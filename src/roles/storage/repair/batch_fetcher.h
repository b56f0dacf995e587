#pragma once

#include "roles/storage/intake/staging_area.h"
#include "roles/storage/peer_messages.h"
#include "roles/storage/repair/placement.h"

namespace talvik::storage {

/// By run and other holder.
using LostEventTable = std::map<std::pair<RunNumber, uint16_t>, LostEvents>;

inline void add_lost_events(LostEventTable& table, const LostEvents& events) {
  const LostEvents none{events.run, events.other_holder};
  table.try_emplace({events.run, events.other_holder}, none).first->second.add_events(events);
}

inline void erase_lost_events(LostEventTable& table, uint16_t other_holder) {
  std::erase_if(table,
                [&](const auto& entry) { return entry.second.other_holder == other_holder; });
}

/// Restores missing batches, each from its other holder or else from any peer that has it.
/// Has the holders of a surplus copy, which was relocated away from here, verify theirs.
class BatchFetcher {
 public:
  BatchFetcher(Context& context, const SegmentWriter& writer, StagingArea& staging)
      : context_(context), writer_(writer), staging_(staging) {}

  /// The batches that were not restored.
  struct Failures {
    uint64_t batch_count = 0;
    bool has_present_batch = false;  ///< A probe has found one on a peer.
    LostEventTable
        lost_events;  ///< No peer has them, and their other holder is down or denies them.
    LostEventTable unknown_events;    ///< Their other holder is up, and has given no final answer.
    uint64_t kept_surplus_count = 0;  ///< The surplus copies that a holder has not confirmed.
  };

  /// Without `placement.other_holder`, this node has a surplus copy. Then, with `is_probe`, or if
  /// the disk has no room, it only asks whether a peer has the batch, which `storage.repair_rate`
  /// does not limit.
  void add_batch(const BatchKey& key, const Placement& placement, bool is_probe);
  /// Only probes for the batches that are not yet requested.
  void stop_fetching() { is_fetching_stopped_ = true; }
  /// Includes the batches that have arrived, until they are synced.
  size_t get_pending_count() const { return waiting_.size() + requested_.size() + unsynced_count_; }
  bool has_surplus_probes() const { return surplus_count_ > 0; }
  size_t get_missing_count() const { return get_pending_count() - surplus_count_; }
  /// Returns the failures since the last call, and ends the effect of stop_fetching.
  Failures take_failures() {
    is_fetching_stopped_ = false;
    return std::exchange(failures_, {});
  }
  /// Returns the surplus copies that both holders have confirmed since the last call.
  std::set<BatchKey> take_removable_keys() { return std::exchange(removable_keys_, {}); }
  void discard_lost_events(uint16_t other_holder) {
    erase_lost_events(failures_.lost_events, other_holder);
  }

  /// `arrival` is `std::nullopt` if `peer` sent no valid batch.
  void handle_response(NodeId peer, const FetchResponse& response,
                       std::optional<StagingArea::Arrival> arrival, Time now);
  /// Extends the timeouts: `size_bytes` from `peer` begin to arrive.
  void handle_payload_start(NodeId peer, uint64_t size_bytes, Time now);
  void handle_disconnect(NodeId peer);
  Time advance(Time now);

 private:
  struct Fetch {
    BatchKey key;
    Placement placement;
    bool is_probe = false;
    std::vector<uint16_t> asked_peers;  ///< The last one has the outstanding request.
    Time deadline;
    bool is_absent_on_other_holder = false;
    size_t confirmation_count = 0;  ///< Of a surplus copy; two for each holder.
  };
  void record_failure(const Fetch& fetch);
  void finish_surplus_probe(const Fetch& fetch);
  std::optional<uint16_t> select_peer(const Fetch& fetch, Time now) const;

  Context& context_;
  const SegmentWriter& writer_;
  StagingArea& staging_;
  std::deque<Fetch> waiting_;
  std::vector<Fetch> requested_;
  size_t unsynced_count_ = 0;
  uint64_t unsynced_bytes_ = 0;
  /// A peer whose answer timed out is not asked until then, because its disk may hang.
  std::map<uint16_t, Time> retry_times_;
  Failures failures_;
  std::set<BatchKey> removable_keys_;
  size_t surplus_count_ = 0;  // In `waiting_` and `requested_`.
  bool is_fetching_stopped_ = false;
  uint64_t largest_size_ = 0;  // Of the batches fetched so far.
  Time next_request_time_;
};

}  // namespace talvik::storage
