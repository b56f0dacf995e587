// The [[fault]] actions on fragments. The testbed applies them, and the audit recomputes them.
#pragma once

#include "config/config.h"
#include "format/fragment.h"

namespace talvik {

bool is_fragment_fault(const FaultConfig& fault);

/// The faults that affect one fragment.
struct FragmentFaults {
  Duration delay{};
  bool drop = false;
  bool duplicate = false;
  bool reorder = false;
  bool corrupt = false;                  ///< After the checksum is computed.
  bool corrupt_before_checksum = false;  ///< No checksum can expose this.
  bool misnumber = false;
};

/// Decides faults as a pure function of the configuration, the source and the trigger.
class FragmentFaultSchedule {
 public:
  /// `config` must outlive the schedule.
  explicit FragmentFaultSchedule(const Config& config) : config_(config) {}

  FragmentFaults find_faults(SourceId source, const talvik_trigger& trigger);

 private:
  struct Window {
    FaultConfig fault;
    std::vector<bool> sources;  // Indexed by source id.
    Duration latest_end;        // Of this and all earlier windows.
  };

  void load_run(RunNumber run);

  const Config& config_;
  std::optional<RunNumber> run_;
  std::vector<Window> windows_;  // Of run_, sorted by start time.
};

/// Changes the bytes of `fragment` as `faults` demands.
void damage_fragment(FragmentHeader& fragment, const FragmentFaults& faults);

}  // namespace talvik
