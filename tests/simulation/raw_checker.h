#pragma once

#include "simulation/event_checker.h"

namespace talvik::simulation {

/// Checks that a raw batch has each fragment that a readout held although its outcome lacks it.
class RawChecker {
 public:
  RawChecker(Simulator& simulator, const EventChecker& events)
      : simulator_(simulator), events_(events) {}

  /// Call it after EventChecker::check_record.
  void check_record(const LedgerRecord& record);
  /// Fails for the unsaved fragments of the stopped runs. `hardware` may be null.
  void check_stopped_runs(const TriggerHardware* hardware);

 private:
  struct Fragment {
    RunNumber run;
    SourceId source;
    EventNumber event;
  };

  void check_stop(RunNumber run);

  Simulator& simulator_;
  const EventChecker& events_;
  std::set<SourceId> down_sources_;
  std::set<SourceId> masked_sources_;  // At any time in the run.
  std::vector<Fragment> missing_fragments_;
  std::vector<Fragment> unsaved_fragments_;
};

}  // namespace talvik::simulation
