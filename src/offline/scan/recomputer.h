#pragma once

#include "ledger/ledger_index.h"
#include "plugin/selection/selector.h"
#include "plugin/synthetic_oracle.h"

namespace talvik {

/// Returns the configuration that `start` records. Throws std::runtime_error if it is invalid.
Config parse_run_config(const RunStart& start);

bool is_fault_target(const Config& config, const FaultConfig& fault, NodeId node);

/// Which plug-ins of a run this program can repeat: the built-in ones, in the recorded version.
struct RecomputationScope {
  bool source = true;
  bool selection = true;
  bool has_other_version = false;    ///< A built-in plug-in is out of scope.
  std::string selection_parameters;  ///< Empty means those of the configuration.
};

/// Returns the mask of the `fired` paths that keep `event` under `menus`.
uint64_t apply_run_prescales(uint64_t fired, const RunMenu& menus, RunNumber run,
                             EventNumber event);

RecomputationScope find_recomputation_scope(const Config& config, const RunIndex& run);

/// Repeats the work of the built-in plug-ins. It never loads another plug-in, because the path of
/// that library would come from the audited files. Each thread needs its own.
class Recomputer {
 public:
  /// `config` must outlive it.
  Recomputer(const Config& config, const RecomputationScope& scope);

  /// Returns the first fragment that differs from the synthetic source's, or null.
  const FragmentHeader* find_wrong_fragment(const StoredEventView& event);
  /// Returns `std::nullopt` unless the selection is in scope and `event` has a fragment.
  std::optional<Verdict> select_stored_event(const StoredEventView& event);
  /// Generates the event without `masked_sources`. Both plug-ins must be in scope.
  Verdict select_generated_event(const talvik_trigger& trigger,
                                 std::span<const SourceId> masked_sources);

 private:
  uint16_t source_count_;
  bool has_trigger_types_;
  std::optional<SyntheticOracle> oracle_;
  std::optional<Selector> selector_;
};

}  // namespace talvik
