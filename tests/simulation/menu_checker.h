// Checks the promises about prescales and path counts. It shares no logic with the manager.
#pragma once

#include <deque>
#include <map>

#include "ledger/records.h"
#include "simulation/simulator.h"

namespace talvik::simulation {

class MenuChecker {
 public:
  explicit MenuChecker(Simulator& simulator) : simulator_(simulator) {}

  void check_record(const LedgerRecord& record);
  /// Returns the paths that must keep `event`, whose outcome is being committed.
  PathList add_outcome(EventNumber event, const PathList& fired);
  bool has_reduced_streams() const { return run_.has_reduced_streams; }

 private:
  struct Run {
    RunNumber number = 0;
    bool has_reduced_streams = false;
    std::map<EventNumber, std::vector<double>> prescales;  // By the event from which they apply.
    std::deque<PrescaleChange> unstarted_changes;
    std::multimap<uint32_t, EventNumber> starts;  // By luminosity block.
    EventNumber decided_end = 0;
    std::map<EventNumber, std::pair<PathList, PathList>> results;  // Fired and kept.
    std::map<uint32_t, std::vector<PathCount>> block_counts;
    std::vector<PathCount> total_counts;
  };

  void check_start(const PrescaleStart& start);
  void check_block(const TriggerInterval& block);
  std::vector<PathCount> count_results(EventNumber first_event, EventNumber end_event) const;

  Simulator& simulator_;
  Run run_;
};

}  // namespace talvik::simulation
