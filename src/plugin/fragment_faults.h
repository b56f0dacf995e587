// The [[fault]] actions on fragments. They are applied between the source plug-in and the readout,
// which sees only a faulty source.
#pragma once

#include <memory>

#include "config/config.h"
#include "plugin/interface/fragment_source.h"

namespace talvik {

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

/// Wraps `plugin`, the source of readout `source`, if `config` has a fragment fault.
std::unique_ptr<FragmentSource> add_fragment_faults(std::unique_ptr<FragmentSource> plugin,
                                                    const Config& config, SourceId source);

}  // namespace talvik
