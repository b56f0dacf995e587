#pragma once

#include "roles/manager/sources/mask_start_finder.h"
#include "roles/manager/sources/resync_monitor.h"
#include "roles/manager/sources/source_monitor.h"
#include "roles/manager/sources/unmask_backoff.h"
#include "roles/manager/sources/unmask_handshake.h"

namespace talvik {

/// Responds to failed sources without an operator: it resynchronizes them, holds the trigger, or
/// masks and later unmasks them (journal/failed-sources.md). It also carries out the scheduled
/// unmasks (journal/mask-rule.md). A source has failed while it is down,
/// or desynchronized with no resync due. Each step follows from the committed state, so a new
/// manager continues the recovery; only the timers start again.
class SourceRecovery {
 public:
  using Records = std::vector<LedgerRecord>;

  /// The references must outlive it. `operator_unmask` is the handshake of the operators' commands.
  SourceRecovery(const ManagerSettings& settings, const LedgerState& ledger, SourceMonitor& sources,
                 const UnmaskHandshake& operator_unmask, Time now);

  void handle_triggers(const TriggerSpan& span) { resyncs_.handle_triggers(span); }
  /// Call it after `entry` has been applied to the ledger.
  void handle_commit(const LedgerEntry& entry, Time now);
  /// Adds the records and the notice of at most one step to `records`. Their entry must not decide
  /// events or have another SourceChange.
  void collect_step(const TriggerStatus& trigger, Duration run_time, Records& records, Time now);
  /// Completes a requested resync if it can, and otherwise logs what that waits for. See
  /// collect_resync.
  void collect_reset(const TriggerStatus& trigger, Duration run_time, Records& records);
  /// Sets `failed_sources`, `unmask_sources` and `unmask_id`.
  void fill_control(TriggerControl& control) const;

 private:
  /// The context of `collect_step`.
  struct Step {
    const TriggerStatus& trigger;
    Duration run_time;
    Records& records;
    Time now;
    EventNumber next_trigger;  ///< A source is masked if it is so for this event.
  };
  using Failures = std::map<SourceId, SourceFailure::Cause>;
  using MaskStarts = std::map<SourceId, MaskStartFinder>;

  Failures find_failures(const Step& step) const;
  IndexList find_recovered_sources(const Step& step);
  SampleResult get_sample_result(SourceId source, const Step& step) const;
  IndexList list_due_unmasks(EventNumber event) const;
  bool may_end_scheduled_mask(SourceId source, const Step& step) const;
  bool are_all_sources_masked(const Step& step) const;
  bool is_silent(SourceId source) const;
  bool is_verified(SourceId source) const;
  bool may_mask(SourceId source, const IndexList& masked_sources, Time now) const;
  // Each returns true if it has begun or taken a step.
  bool collect_resync_request(const Failures& failures, const Step& step);
  bool collect_unattributed_resync(const Step& step);
  bool collect_masks(const Failures& failures, MaskStarts previous_starts, const Step& step);
  bool collect_holds(const Failures& failures, const Step& step) const;
  bool collect_releases(const Failures& failures, const Step& step) const;
  void collect_silent_sources(const Step& step) const;
  bool collect_unmasks(IndexList sources, const Step& step);
  bool collect_final_unmasks(const Step& step) const;
  void add_notice(const Step& step, Severity severity, std::string code, const IndexList& sources,
                  std::string_view text) const;

  const ManagerSettings& settings_;
  const LedgerState& ledger_;
  SourceMonitor& sources_;
  const UnmaskHandshake& operator_unmask_;
  UnmaskHandshake unmask_{ledger_};
  ResyncMonitor resyncs_;
  std::optional<BusyCause> resync_wait_cause_;  // The last one logged.
  MaskStarts mask_starts_;                      // Of the masks for which the last step waited.
  std::map<SourceId, UnmaskBackoff> probations_;
  // When each source last went down or was unmasked by an operator, or when this epoch began.
  std::map<SourceId, Time> down_times_;
};

}  // namespace talvik
