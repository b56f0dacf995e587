// Checks the promises about triggers, fragments and outcomes. It shares no logic with the manager.
#pragma once

#include <map>
#include <set>

#include "config/config.h"
#include "ledger/ledger_file.h"
#include "simulation/kept_verdict_checker.h"
#include "simulation/menu_checker.h"
#include "simulation/network.h"
#include "simulation/trigger_hardware.h"
#include "simulation/workload.h"
#include "support/memory_disk.h"
#include "wire/filter_messages.h"
#include "wire/pull_messages.h"
#include "wire/raw_messages.h"
#include "wire/trigger_messages.h"

namespace talvik::simulation {

/// The wall clocks read this at the simulated time 0.
inline constexpr Duration kInitialUnixTime = 500'000h;

/// Bit i stands for source i.
using SourceSet = uint32_t;

struct EventHistory {
  std::optional<int64_t> trigger_time_ns;   ///< Set once a readout has received the trigger.
  std::optional<TriggerType> trigger_type;  ///< Likewise.
  /// Of the trigger that `is_replaced`. It may have reached only a filter, in an assignment.
  TriggerType original_type = 0;
  bool is_decided = false;
  bool lacks_stamp = false;  ///< A manager has assigned it without its trigger's record.
  bool lacks_type = false;   ///< Likewise, also by an assignment whose result cannot commit.
  bool is_replaced = false;  ///< The generator has lost it, and sent it again with another stamp.
  /// The filter and context of each selection. After the outcome, only those of its filter.
  std::vector<std::pair<uint16_t, EventContext>> selections;
  /// The time and type of the trigger that a readout has received, unless it was a substitute.
  std::optional<std::pair<int64_t, TriggerType>> original_trigger;
  SourceSet triggered_sources = 0;  ///< Their present process has received the trigger.
  SourceSet holding_sources = 0;    ///< Their buffer has taken the fragment.
  /// Their process has ended, which excuses no loss: it held the fragment, or its exit was planned.
  SourceSet recovered_sources = 0;
  SourceSet outdated_sources = 0;  ///< They have received it with a stamp that was replaced.
  SourceSet current_sources = 0;   ///< The `holding_sources` whose fragment has the current stamp.
  /// The hardware fired it beyond their credit, in an overrun or after they were down or masked.
  SourceSet uncredited_sources = 0;
};

struct RunHistory {
  RunState state = RunState::kRunning;
  EventNumber first_event = 0;
  EventNumber decided_below = 0;
  std::vector<EventHistory> events;              ///< From `first_event` on.
  TriggerInterval luminosity;                    ///< The last committed block.
  std::map<uint32_t, Duration> type_dead_times;  ///< The run's sum at the end of each block.
  std::map<uint32_t, Bytes>
      closed_totals;  ///< By block: its progress, without the marks of a loss.
  uint64_t paused_vetoed_count = 0;
  uint64_t vetoed_count = 0;  ///< Of the committed blocks.
  Duration inactive_time{};   ///< Their dead and paused time.
  Duration
      unmeasured_time{};    ///< Of that: with this reason, or paused in a block that lacks a count.
  Duration powered_time{};  ///< The run time that the ledger had before the hardware lost power.
  Duration start_time{};    ///< The simulated time of the RunStart's commit.
  Duration stop_time{};     ///< The simulated time at which `state` became kStopped.
  Duration command_time{};  ///< The simulated time that the RunStart names.
  bool is_count_lower_bound = false;  ///< The ledger says so.
  bool has_lost_start_time = false;   ///< A manager that missed that commit has been active.
  uint32_t luminosity_block_count = 0;
  uint32_t resync_count = 0;
  uint32_t trigger_stop_count = 0;
  uint64_t accepted_count = 0;
  uint64_t reduced_count = 0;  ///< A part of `rejected_count`.
  uint64_t rejected_count = 0;
  uint64_t incomplete_count = 0;
  SourceSet excluded_sources = 0;  ///< Down or masked at any time in the run.
  /// By restarted readout: the first event that its process can receive. UINT64_MAX until its
  /// first credit.
  std::map<SourceId, EventNumber> restart_events;
  bool has_lost_record = false;      ///< A fault has changed or removed one of its trigger files.
  bool has_damaged_record = false;   ///< Such a fault has corrupted a byte.
  Duration record_loss_time{};       ///< The simulated time of the latest such fault.
  EventNumber lost_record_end = 0;   ///< `reserved_end` at the last restart after that fault.
  EventNumber lost_decided_end = 0;  ///< After the highest event that was decided at that restart.
  /// The sums of the committed UnknownTypeCount records, by luminosity block.
  std::map<uint32_t, uint64_t> unknown_type_counts;
  /// The luminosity blocks with a corrupt byte. The whole time of a damaged chunk counts as dead.
  std::set<uint32_t> damaged_blocks;
  EventNumber counter_origin = 0;  ///< Of the latest resync.
  bool is_resync_requested = false;
  /// They were desynchronized before it, and their readouts have sent no credit that follows it.
  SourceSet unreset_sources = 0;
  EventNumber reserved_end = 0;
  uint64_t trigger_incarnation = 0;
  std::map<uint32_t, uint64_t> trigger_checksums;  // By luminosity block.
  std::vector<TriggerRestart> trigger_restarts;
  std::set<std::pair<uint32_t, std::string>> conditions;  ///< The recorded blocks and versions.
  /// The source and the stamp of each fragment in a committed RawBatch, or in observe_raw_loss.
  std::set<std::pair<SourceId, int64_t>> raw_fragments;
  /// The source and the number of each fragment from before the hardware started the run again.
  std::set<std::pair<SourceId, EventNumber>> stale_fragments;

  /// The run clock read 0 no earlier than this simulated time.
  Duration get_earliest_origin() const { return has_lost_start_time ? command_time : start_time; }
};

class EventChecker final : public WorkloadObserver {
 public:
  EventChecker(Simulator& simulator, const Config& config, const Workload& workload);

  RunNumber get_run() const { return runs_.size() - 1; }
  /// Run 0 is an empty, stopped run.
  const RunHistory& get_history(RunNumber run) const { return runs_.at(run); }
  bool is_decided(RunNumber run, EventNumber event) const;
  bool is_masked(SourceId source, EventNumber event) const;
  /// The readout's last TriggerCredit.
  const TriggerCredit& get_credit(SourceId source) const { return credits_[source]; }
  /// The sources whose event numbers an injected fault may have shifted since the last resync.
  SourceSet get_desynchronized_sources() const;
  /// By the steps of the hardware's clock.
  Duration get_skipped_time(RunNumber run) const {
    return hardware_ != nullptr ? hardware_->get_run(run).skipped_time : 0ns;
  }
  /// The sources whose readouts hold an intact fragment of `event` under its true number.
  SourceSet get_witnesses(RunNumber run, EventNumber event);
  SourceSet get_down_sources() const { return down_sources_; }

  /// Called when a trigger of the current run is first seen.
  std::function<void(const talvik_trigger&)> on_trigger;

  /// Makes the log of `hardware` the truth about each run.
  void attach_hardware(TriggerHardware& hardware);

  void observe_trigger(SourceId source, const talvik_trigger& trigger) override;
  void observe_fragment(SourceId source, const talvik_trigger& trigger) override;
  void check_input(RunNumber run, EventNumber event,
                   std::span<const FragmentHeader* const> fragments) override {
    check_event(run, event, fragments, /*is_stored=*/false);
  }
  /// `fragments` are those of a committed batch if `is_stored`, and otherwise of a selection.
  void check_event(RunNumber run, EventNumber event,
                   std::span<const FragmentHeader* const> fragments, bool is_stored = true);
  void check_context(RunNumber run, EventNumber event, uint16_t filter,
                     const EventContext& context) override;
  void observe_credit(SourceId source, const TriggerCredit& credit);
  void observe_raw_write(const RawWrite& write, ByteView payload) {
    raw_payloads_[write.contents].assign(payload.begin(), payload.end());
  }
  /// The readout is about to exit, and claims that it misses no fragment.
  void observe_held_exit(SourceId source);
  void observe_readout_stop(SourceId source);
  /// The stopped readout's buffer has lost the fragments that carry the numbers `events`.
  void observe_buffer_loss(SourceId source, EventInterval events);
  /// Likewise for the unsaved raw fragment with `stamp_ns`.
  void observe_raw_loss(SourceId source, int64_t stamp_ns) {
    runs_.back().raw_fragments.emplace(source, stamp_ns);
  }
  void observe_trigger_stop() { ++runs_.back().trigger_stop_count; }
  void observe_lost_start_time(RunNumber run) { runs_.at(run).has_lost_start_time = true; }
  /// The trigger's `disk` has replaced one that had `previous_files`.
  void observe_disk_replacement(const MemoryFileSystem::FileMap& previous_files,
                                const MemoryFileSystem& disk);
  /// A fault has changed or removed `path` on the trigger's disk.
  void observe_record_loss(const std::string& path);
  /// The same, for a corrupt byte.
  void observe_record_damage(const std::string& path);

  KeptVerdictChecker& get_kept_verdicts() { return kept_verdicts_; }
  void check_assignment(const Assignment& assignment);
  void check_response(SourceId source, const FragmentResponse& response, ByteView payload);
  void check_release(RunNumber run, const ReleaseState& released);
  void check_record(const LedgerRecord& record);
  /// Compares the stopped runs with the trigger's durable record.
  void check_trigger_record(const MemoryFileSystem& disk);
  /// Compares each time that a reader would take from `disk` with the time that was sent.
  void check_trigger_times(const MemoryFileSystem& disk);

 private:
  /// Events of one source, from one SourceChange to the next.
  struct Outage {
    SourceId source;
    EventNumber first_event;
    EventNumber end_event = UINT64_MAX;
    EventNumber issued_end = 0;  ///< The lower events had been issued when its end was committed.
  };

  static bool is_covered(const std::vector<Outage>& outages, SourceId source, EventNumber event);
  void end_outages(std::vector<Outage>& outages, const SourceChange& change) const;
  SourceSet get_excluded_sources(RunNumber run, EventNumber event) const;
  EventHistory& get_event(RunNumber run, EventNumber event);
  bool may_skip_trigger(SourceId source, EventNumber event);
  bool precedes_record_loss(RunNumber number, EventNumber event);
  bool may_lose_hardware_records(RunNumber run) const;
  bool follows_misnumbered_fragment(SourceId source, RunNumber run, EventNumber event) const;
  void check_trigger(const talvik_trigger& trigger);
  bool may_replace_trigger(RunNumber number, EventNumber event);
  void replace_trigger(const talvik_trigger& trigger);
  void check_chunk_times(const TriggerChunk& chunk);
  void add_reservation(const TriggerReservation& reservation);
  void check_restart(const TriggerRestart& restart);
  void check_outcome(const BlockOutcome& outcome);
  bool has_unverified_stamp(const BlockOutcome& outcome, uint32_t index);
  bool has_conflicting_stamps(const BlockOutcome& outcome, uint32_t index);
  void check_verdict(const BlockOutcome& outcome, uint32_t index);
  bool is_type_correct(const EventHistory& event, TriggerType type, bool may_be_unknown) const;
  void check_selected_type(RunNumber run, EventNumber event);
  bool is_justified(SourceId source, EventNumber event, MissingReason reason);
  void start_run(const RunStart& start);
  void change_state(const RunStateChange& change);
  void check_progress(const TriggerProgress& progress);
  void check_luminosity_block(const LuminosityBlock& block);
  void check_unknown_type_count(const TriggerInterval& block);
  void check_selected_block(EventNumber event, uint32_t luminosity_block);
  void check_closed_block(const TriggerProgress& progress);
  void check_offered_count(const TriggerInterval& interval);
  EventNumber get_fragment_number(SourceId source, EventNumber event) const;
  bool holds_lagging_fragment(SourceId source, EventNumber event) const;
  bool may_omit_event(EventNumber event);
  void add_raw_batch(const RawBatch& batch);
  void check_raw_tail();
  void check_hardware_counters();
  void change_source(const SourceChange& change);

  Simulator& simulator_;
  const Config& config_;
  const Workload& workload_;
  TriggerHardware* hardware_ = nullptr;
  MenuChecker menus_{simulator_};
  KeptVerdictChecker kept_verdicts_{simulator_};
  std::vector<RunHistory> runs_;
  std::vector<TriggerCredit> credits_;
  SourceSet down_sources_ = 0;
  std::vector<Outage> masks_;
  std::vector<Outage> down_outages_;
  std::vector<Outage> gaps_;
  std::vector<std::pair<SourceId, EventNumber>> unexplained_losses_;  // Of the open run.
  std::map<RawContents, Bytes> raw_payloads_;
  EventHistory invalid_event_;
};

}  // namespace talvik::simulation
