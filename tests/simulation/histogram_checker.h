// Checks that histograms count only the attempt that the ledger has, and that once.
#pragma once

#include <map>

#include "format/histogram_cells.h"
#include "ledger/records.h"
#include "simulation/network.h"

namespace talvik::simulation {

/// The layout of a Workload with `has_histograms`.
std::shared_ptr<const HistogramLayout> get_simulated_layout();
/// They identify the event, and the filter that has selected it.
Bytes create_fills(EventNumber event, uint16_t filter);

class HistogramChecker {
 public:
  explicit HistogramChecker(Simulator& simulator) : simulator_(simulator) {}

  void add_entry(const LedgerEntry& entry);
  void check_message(const Message& message);

 private:
  struct DecidedEvent {
    EventNumber event = 0;
    std::optional<uint16_t> filter;  // Unset without a verdict.
    Duration report_time{};
    std::vector<NodeId> receivers;  // Of its report.
  };

  Simulator& simulator_;
  std::map<std::pair<RunNumber, size_t>, DecidedEvent> events_;  // The latest of each cell.
};

}  // namespace talvik::simulation
