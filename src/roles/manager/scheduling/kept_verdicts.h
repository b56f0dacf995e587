#pragma once

#include <map>

#include "roles/manager/menus/menu_schedule.h"
#include "wire/filter_messages.h"

namespace talvik {

/// The first verdict of each event that a filter has kept, until its outcome is committed. A
/// rejection commits without storage, so a selection that is not deterministic would lose events if
/// a further attempt could change such a verdict (journal/bugs/second-selection-of-kept-event.md).
class KeptVerdicts {
 public:
  /// The references must outlive it.
  KeptVerdicts(const LedgerState& ledger, const RunClock& clock, const MenuSchedule& menus)
      : ledger_(ledger), clock_(clock), menus_(menus) {}

  /// Does nothing if `event` has a valid verdict.
  void add_verdict(const ProgressReport& report, EventNumber event, const KeptVerdict& kept);
  /// True if `event` has a valid verdict with other paths than `fired_paths`.
  bool contradicts_paths(EventNumber event, const PathList& fired_paths) const;
  /// Returns the end of the longest part of `events` whose verdicts fit into an Assignment.
  EventNumber find_block_end(EventInterval events) const;
  std::vector<KeptVerdict> list_verdicts(EventRange events) const;

  /// Call after `entry` has been applied to the ledger state.
  void handle_commit(const LedgerEntry& entry);
  void clear() { verdicts_.clear(); }

 private:
  struct Verdict {
    KeptVerdict kept;
    std::vector<SourceId> masked_sources;
    uint64_t menu_id = 0;
    uint64_t trigger_incarnation = 0;
  };

  bool is_valid(EventNumber event, const Verdict& verdict) const;

  const LedgerState& ledger_;
  const RunClock& clock_;
  const MenuSchedule& menus_;
  std::map<EventNumber, Verdict> verdicts_;
};

}  // namespace talvik
