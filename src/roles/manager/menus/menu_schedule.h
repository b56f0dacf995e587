#pragma once

#include <map>

#include "ledger/ledger_state.h"
#include "roles/manager/run_control/run_clock.h"
#include "wire/menu_messages.h"

namespace talvik {

/// Tells which menu each undecided event of the run has, and counts path results.
///
/// A committed PrescaleChange names a luminosity block. Until its PrescaleStart is committed too,
/// its first event follows from the trigger records, so assignment need not wait for a commit. If
/// that event turns out to be another one, the outcomes that cite the wrong menu are refused.
class MenuSchedule {
 public:
  /// The references must outlive it.
  MenuSchedule(const LedgerState& ledger, const RunClock& clock, Transport& transport,
               uint64_t epoch);

  /// Call it after each entry has been applied to the ledger state.
  void handle_commit();

  /// Returns the first event after `event` that may have another menu, or has another
  /// luminosity block.
  EventNumber find_boundary(EventNumber event) const;
  uint32_t get_luminosity_block(EventNumber event) const;
  /// True if all `events` have the menu `menu_id`.
  bool has_menu(EventInterval events, uint64_t menu_id) const;
  /// Returns the id of the menu of `event`, which it sends to `filter` unless that has it.
  uint64_t announce_menu(uint16_t filter, EventNumber event);
  void reset_announcement(uint16_t filter);

  /// Adds each PrescaleStart below `durable_end`, and returns the event below which outcomes may
  /// follow in the same entry.
  EventNumber collect_starts(std::vector<LedgerRecord>& records, EventNumber durable_end) const;
  /// Counts the paths of an outcome that the next entry commits.
  void count_paths(EventNumber event, PathView fired, PathView kept);
  /// Counts those of `events`, whose verdicts the next entry commits, that have no known type.
  void count_unknown_types(EventInterval events);
  /// The number of path counts that the next `collect_counts` packs.
  size_t get_uncollected_count() const { return uncollected_count_; }
  void collect_counts(std::vector<LedgerRecord>& records);

 private:
  struct Version {
    size_t index = 0;  // See RunMenu.
    EventNumber end_event = UINT64_MAX;
  };

  std::vector<EventNumber> find_first_events() const;
  Version find_version(EventNumber event) const;

  const LedgerState& ledger_;
  const RunClock& clock_;
  Transport& transport_;
  uint64_t epoch_;
  std::optional<std::pair<uint64_t, uint32_t>> revision_;  // Of the MenuState that `menus_` shows.
  std::vector<std::pair<uint64_t, CompactMenu>> menus_;    // By version, with their ids.
  std::vector<std::optional<uint64_t>> announced_ids_;     // By filter.
  std::map<uint32_t, std::vector<PathCount>> counts_;      // By luminosity block.
  std::map<uint32_t, uint64_t> unknown_type_counts_;       // Likewise.
  size_t uncollected_count_ = 0;
};

}  // namespace talvik
