#pragma once

#include <map>

#include "format/histogram_cells.h"
#include "plugin/interface/selection_pool.h"
#include "wire/filter_messages.h"
#include "wire/histogram_messages.h"
#include "wire/manager_messages.h"

namespace talvik {

/// Holds the fills of each event that this filter has built, until the manager says whether that
/// attempt has won. It sums those that have for each luminosity block, and sends the sums to two
/// storage nodes. It never repeats a report, so a failure can omit an event, but not double it.
class HistogramAccumulator {
 public:
  /// The references must outlive it.
  HistogramAccumulator(Transport& transport, const SelectionPool& selection, Membership members)
      : transport_(transport), selection_(selection), members_(std::move(members)) {}

  void set_members(const Membership& members) { members_ = members; }
  void set_connected(uint16_t storage_node, bool is_connected);
  void handle_status(const ManagerStatus& status, Time now);

  /// Returns false if the selection has booked nothing. The block then needs no add_event.
  bool add_block(const Assignment& assignment, uint64_t selection_id);
  /// `verdict` is null if the event is stored without a selection.
  void add_event(AttemptId attempt, uint32_t index, const Verdict* verdict);
  void handle_wins(const WinningEvents& wins, Time now);
  /// Sends the sums that are due. Returns the time of the next call.
  Time advance(Time now);

 private:
  struct HeldEvent {
    enum State : uint8_t { kAbsent, kSelected, kUnselected };
    State state = kAbsent;
    Bytes fills;
  };
  struct HeldAttempt {
    EventRange range;
    uint32_t luminosity_block = 0;
    std::vector<HeldEvent> events;
  };
  struct StorageConnection {
    bool has_layout = false;
    std::optional<Time> writable_time;  // Of the last status that has called the node writable.
    uint32_t end_block = 0;  // It may have reports of the lower blocks, so it gets all of theirs.
  };
  struct OpenSums {
    HistogramSums sums;
    Time send_time;
  };

  HistogramSums& get_sums(uint32_t luminosity_block, Time now);
  /// Returns up to two of the nodes that have been writable since `min_time`.
  std::vector<uint16_t> choose_storage_nodes(Time min_time) const;
  /// Returns false if it reaches no writable storage node.
  bool send_sums(uint32_t luminosity_block, const HistogramSums& sums);
  void release_attempts(const ReleaseState& released);

  Transport& transport_;
  const SelectionPool& selection_;
  Membership members_;
  std::map<uint16_t, StorageConnection> connections_;  // By storage node.
  std::vector<uint16_t> writable_nodes_;  // This and the next are of the latest status.
  Time status_time_;
  RunNumber run_ = 0;
  std::shared_ptr<const HistogramLayout> layout_;  // Of `run_`; null before its first block.
  std::map<AttemptId, HeldAttempt> attempts_;
  size_t held_bytes_ = 0;              // Of the fills in `attempts_`.
  std::map<uint32_t, OpenSums> sums_;  // By luminosity block.
};

}  // namespace talvik
