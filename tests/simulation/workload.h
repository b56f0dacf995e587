// The fragments and verdicts of a simulation. They are pure functions, so any copy can be checked.
#pragma once

#include <map>

#include "plugin/interface/fragment_source.h"
#include "plugin/interface/selection_pool.h"
#include "simulation/process.h"

namespace talvik::simulation {

enum class FragmentFault : uint8_t {
  kNone,
  kRepeat,
  kDelay,  ///< By less than `readout.gap_timeout`, which reorders it.
  // The next ones may make the event incomplete.
  kLate,
  kDrop,
  kCorrupt,
  kMisnumber,  ///< Stamped with the next event number, with a valid checksum.
};

/// With Workload::has_trigger_types, source 1 answers only these types, and source 2 the second.
inline constexpr TriggerType kForwardType = 1;
inline constexpr TriggerType kCalibrationType = 2;
inline constexpr uint32_t kCalibrationSizeFactor = 8;
inline constexpr uint32_t kMaxCalibrationsInFlight = 2;

struct Workload {
  uint64_t seed = 0;
  uint32_t max_payload_size = 64;
  double large_fraction = 0.1;  ///< Of the events: all fragments have the maximum size.
  double fault_fraction = 0;    ///< Of the fragments of source 0.
  /// The run and event from which no fragment has a fault.
  std::pair<RunNumber, EventNumber> fault_end{UINT32_MAX, UINT64_MAX};
  double accept_fraction = 0.2;
  double error_fraction = 0;
  Duration max_selection_time = 1ms;  ///< Of one job.
  Duration event_selection_time{};    ///< Added to the selection of each event.
  double slow_fraction = 0;           ///< Of the jobs: they take up to 400 ms.
  double long_fraction = 0;           ///< Of the events: each attempt takes up to 1.5 s.
  bool has_filter_verdicts = false;   ///< Each filter draws other verdicts.
  /// The selection of this filter fails on each event from this one on.
  std::optional<std::pair<uint16_t, EventNumber>> failing_filter;
  /// If set: the selection of an event does not end while this returns true.
  std::function<bool(uint16_t filter, EventNumber event)> should_hold;
  bool has_flow_control = false;  ///< Of the sources that take their triggers from the readout.
  bool are_sources_stalled = false;
  /// Of the slow sources: the least time between two fragments.
  std::map<SourceId, Duration> fragment_intervals;
  bool has_trigger_types = false;    ///< The selection then reports conditions too.
  bool has_histograms = false;       ///< See HistogramChecker.
  bool has_reduced_streams = false;  ///< The first run configures create_reduced_menu.

  bool answers_type(SourceId source, TriggerType type) const;
  /// Of any trigger type.
  uint32_t get_largest_payload_size() const {
    return max_payload_size * (has_trigger_types ? kCalibrationSizeFactor : 1);
  }
  FragmentFault get_fault(SourceId source, RunNumber run, EventNumber event) const;
  Verdict get_verdict(RunNumber run, EventNumber event, uint16_t filter) const;
  bool is_long(RunNumber run, EventNumber event) const;
  /// Writes the header and the payload, without faults.
  void write_fragment(SourceId source, const talvik_trigger& trigger, FragmentHeader* output) const;
  /// True if `fragment` is what write_fragment produces for its own stamp.
  bool is_authentic(const FragmentHeader& fragment) const;
};

/// Only this path keeps whole events in create_reduced_menu.
inline constexpr uint16_t kPhysicsPath = 0;
/// Its records have only kRecordSource. Those of the other paths have only the products.
inline constexpr uint16_t kPartialPath = 2;
inline constexpr SourceId kRecordSource = 1;
MenuRequest create_reduced_menu();

/// What the simulated plug-ins report to the checker.
class WorkloadObserver {
 public:
  virtual ~WorkloadObserver() = default;
  virtual void observe_trigger(SourceId source, const talvik_trigger& trigger) = 0;
  /// The readout has taken the intact fragment of `trigger`.
  virtual void observe_fragment(SourceId source, const talvik_trigger& trigger) = 0;
  /// The selection on `filter` has got `context`.
  virtual void check_context(RunNumber run, EventNumber event, uint16_t filter,
                             const EventContext& context) = 0;
  /// `fragments` are the input of a selection, by source; null for an absent one.
  virtual void check_input(RunNumber run, EventNumber event,
                           std::span<const FragmentHeader* const> fragments) = 0;
};

/// All references must outlive the result.
std::unique_ptr<FragmentSource> create_source(const Workload& workload, SourceId source,
                                              WorkloadObserver& observer);
std::unique_ptr<SelectionPool> create_selection(const Workload& workload, size_t memory_size,
                                                uint32_t slot_count, Simulator& simulator,
                                                Process& process, WorkloadObserver& observer);

}  // namespace talvik::simulation
