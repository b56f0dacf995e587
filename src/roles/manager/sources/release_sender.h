#pragma once

#include "roles/manager/scheduling/indexed_set.h"
#include "roles/manager/sources/missing_event_tracker.h"

namespace talvik {

/// Sends the ManagerStatus, which releases fragments, to the readouts: to each in turn, so that no
/// burst delays the assignments, and sooner to one that runs out of room.
class ReleaseSender {
 public:
  explicit ReleaseSender(size_t source_count) : readouts_(source_count) {}

  /// `status` is of the current run.
  void handle_status(SourceId source, const ReadoutStatus& status);
  void discard_status(SourceId source);
  bool is_any_buffer_nearly_full() const { return !nearly_full_sources_.empty(); }
  /// Sends `status` to all readouts if `has_changed`, and otherwise to those that are due.
  /// `decided_count` events of its run have an outcome.
  void send_due_statuses(Transport& transport, const ManagerStatus& status,
                         const MissingEventTracker& missing_events, uint64_t decided_count,
                         bool has_changed, Time now);

 private:
  struct Readout {
    uint64_t released_count = 0;           // The decided events at its last ManagerStatus.
    std::optional<uint64_t> release_step;  // It gets the next one after more decisions than this.
    bool needs_all_gaps = false;
  };

  void update_due_count(SourceId source);

  std::vector<Readout> readouts_;
  IndexedSet<uint64_t> due_counts_;
  std::set<SourceId> nearly_full_sources_;
  int64_t turn_ = 0;  // The last one served. Turn T is that of readout T modulo their number.
};

}  // namespace talvik
