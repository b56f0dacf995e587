// Checks what the cluster does about a failed source. It shares no logic with the manager.
#pragma once

#include "simulation/event_checker.h"

namespace talvik::simulation {

class RecoveryChecker {
 public:
  /// What the injected faults did to one source in the last `duration`.
  struct Sample {
    Duration duration;
    bool is_unreachable = false;   ///< By the active manager and all filters that it hears.
    bool has_failed_path = false;  ///< To the trigger, the active manager, or all those filters.
    bool is_dead = false;          ///< Its readout is stopped or paused.
    /// The trigger cannot have acted: its hardware fires while the node cannot lower the limit.
    bool is_trigger_impaired = false;
  };

  RecoveryChecker(Simulator& simulator, const Config& config, const EventChecker& events);

  void observe_source(SourceId index, const Sample& sample);
  /// The trigger has received a credit of `source`.
  void observe_credit(SourceId source) { sources_[source].exempt_time = simulator_.get_time(); }
  /// A readout has sent `credit`.
  void observe_grant(const TriggerCredit& credit) {
    granted_end_ = std::max(granted_end_, {credit.run, credit.limit});
  }

  /// Checks what a manager proposes against what was true when it did.
  void check_proposal(const LedgerEntry& entry) const;
  /// Call it before EventChecker sees `record`, which is one of `entry`.
  void check_record(const LedgerEntry& entry, const LedgerRecord& record);
  /// `firing_time` is a lower bound of the simulated time at which `event` fired.
  void check_trigger(EventNumber event, Duration firing_time) const;

  /// True if `source` is masked for the next trigger.
  bool is_masked(SourceId source) const;
  /// Counts them since `source` last worked for a minute, which ends the backoff.
  uint32_t count_automatic_masks(SourceId source) const {
    return sources_[source].automatic_mask_count;
  }
  /// True if an operator's latest mask of `source` covers the next trigger.
  bool has_operator_mask(SourceId source) const;
  /// True if the manager must end the mask of `source` by itself.
  bool has_automatic_mask(SourceId source) const { return sources_[source].has_automatic_mask; }
  uint64_t get_automatic_step_count() const { return automatic_step_count_; }

 private:
  using Outages = std::map<Duration, Duration>;  // End time and duration.
  struct Source {
    Outages outages;
    Outages path_outages;    // Includes `outages`.
    Duration exempt_time{};  // The last time at which the trigger needed no hold for it.
    uint32_t automatic_mask_count = 0;
    std::optional<Duration> unmask_time;  // Of the first unmask since the last automatic mask.
    bool has_automatic_mask = false;
    bool had_automatic_mask = false;  // Before the latest command.
    // The run and event at which an operator's latest mask begins and ends.
    std::pair<RunNumber, EventNumber> mask_start;
    std::pair<RunNumber, EventNumber> mask_end;
    std::optional<std::pair<RunNumber, EventNumber>> scheduled_end;  // The earliest pending one.
  };

  Duration get_recent_outage_time(const Outages& outages) const;
  bool is_desynchronized(SourceId source) const;
  bool is_masked_for_granted_events(SourceId source) const;
  FailurePolicy get_policy(SourceId source) const;
  void check_automatic_unmask(const LedgerEntry& entry, const SourceChange& unmask) const;
  void check_automatic_mask(SourceId source) const;
  void check_automatic_resync() const;
  void update_schedule(const SourceChange& change, bool is_automatic_step);
  void update_backoff(const SourceChange& change, bool is_automatic_step);

  Simulator& simulator_;
  const Config& config_;
  const EventChecker& events_;
  std::vector<Source> sources_;
  std::pair<RunNumber, EventNumber> granted_end_;  // The highest limit of any credit.
  uint64_t automatic_step_count_ = 0;
};

}  // namespace talvik::simulation
