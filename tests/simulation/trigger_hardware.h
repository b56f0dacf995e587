// Trigger hardware with the guarantees of talvik/trigger.h and no more, and its front ends.
#pragma once

#include <map>
#include <set>

#include "plugin/interface/fragment_source.h"
#include "plugin/interface/trigger_device.h"
#include "plugin/trigger/type_schedule.h"
#include "simulation/process.h"

namespace talvik::simulation {

struct HardwareSettings {
  Duration max_link_delay = 500us;  ///< One way, between the trigger node and the hardware.
  /// Further records are lost until the trigger node has acknowledged some.
  size_t record_capacity = SIZE_MAX;
  /// A front end's further fragments are lost until the readout has read some.
  uint64_t max_unread_fragments = UINT64_MAX;
  bool has_flow_control = false;
  Duration write_interval = 2ms;  ///< The least time between two writes of the plug-in.
};

/// Each function that is set may change what the plug-in's call returns.
struct PluginFaults {
  std::function<void(uint32_t kind, int& result)> on_trigger_transition;
  std::function<void(talvik_trigger_counters&, int& result)> on_counters;
  std::function<void(std::span<talvik_trigger_record>, size_t& count)> on_records;
  std::function<void(SourceId, uint32_t kind, TransitionResult&)> on_source_transition;
  std::function<void(SourceId, const talvik_fragment_batch&, size_t& count)> on_fragments;
};

/// The hardware's own log of a run.
struct HardwareRun {
  EventNumber first_event = 0;
  std::vector<int64_t> trigger_times_ns;
  uint64_t vetoed_count = 0;
  int64_t dead_time_ns = 0;  ///< Pauses included.
  Duration paused_time{};
  Duration skipped_time{};                  ///< By steps of the clock.
  std::set<EventNumber> unrecorded_events;  ///< Its record queue was full when they fired.
  std::vector<EventNumber> reset_events;    ///< The next event at each reset of the front ends.
  std::set<std::pair<SourceId, EventNumber>> missed_triggers;  ///< By the front ends.
  /// Of the `faulty_sources`: those that a stall has delayed, or whose read a fault has changed.
  std::set<std::pair<SourceId, EventNumber>> faulty_fragments;
  std::map<uint32_t, uint64_t> block_vetoed_counts;  ///< By luminosity block.
  /// Their records have left its queue, because a trigger process has acknowledged them.
  std::vector<EventNumber> acknowledged_events;
  size_t inherited_acknowledgement_count = 0;  ///< Of those, by earlier trigger processes.
  bool is_stopped = false;
  bool has_lost_power = false;  ///< While it held the counters of this run.

  EventNumber get_next_event() const { return first_event + trigger_times_ns.size(); }
};

/// It outlives the processes of the trigger and the readouts, and its clock drifts.
class TriggerHardware {
 public:
  /// Offers Poisson triggers at `rate` Hz.
  TriggerHardware(Simulator& simulator, const HardwareSettings& settings, double rate);

  TypeSchedule types{{}, 0};
  std::vector<AnsweredTypes> answered_types;  ///< See list_answered_types.
  /// Called for each trigger that fires, before the front ends get it.
  std::function<void(const talvik_trigger&)> on_fire;
  /// Called when a run starts again whose triggers the hardware has forgotten with its power.
  std::function<void()> on_repeated_start;
  /// Of each message between the trigger node and the hardware.
  double loss_probability = 0;
  /// Writes arrive, but their replies are lost.
  bool drops_replies = false;
  /// Of each write: it arrives up to 600 ms late, also if its process has stopped by then.
  double late_probability = 0;
  /// If set: a front end delivers only injected fragments, and completes no transition, while this
  /// returns true.
  std::function<bool(SourceId)> is_front_end_stalled;
  /// Fragments that the front end of their `source` delivers next.
  std::deque<Bytes> injected_fragments;
  PluginFaults plugin_faults;
  /// The plug-in has the optional function `get_paused_time`.
  bool reports_paused_time = true;
  /// The plug-in passes its first START of a run to the hardware after this time.
  Duration start_delay{};
  /// It fires this many events beyond its credit limit.
  uint64_t overrun_count = 0;
  /// It is busy unless it has more credit than this, as hardware with a busy level is.
  uint64_t credit_margin = 0;
  /// For the checkers: one bit for each source that may lose the fragments that a stall or
  /// `on_fragments` affects, and the events whose record has got a wrong time.
  uint64_t faulty_sources = 0;
  std::set<EventNumber> wrongly_stamped_events;
  /// For the checkers: `on_counters` reports no higher count.
  EventNumber frozen_count = UINT64_MAX;
  /// If set, and it returns true: the front end misses the trigger, and its counter lags until the
  /// next reset.
  std::function<bool(SourceId, EventNumber)> should_miss_trigger;

  /// The plug-in of a trigger process.
  std::unique_ptr<TriggerDevice> create_device(Process& trigger);
  /// The source of a readout process. It needs no triggers from the readout: once that has started
  /// or joined the run, the hardware passes them to `source`.
  std::unique_ptr<FragmentSource> create_front_end(Process& readout,
                                                   std::unique_ptr<FragmentSource> source);

  /// Offers triggers at `rate` Hz after the next one.
  void set_rate(double rate) { rate_ = rate; }
  /// Changes `credit_margin` at this instant, also if no trigger or write advances the counters.
  void set_credit_margin(uint64_t margin) {
    advance_counters();
    credit_margin = margin;
  }
  /// Forgets the run, its counters and records, and the fencing token.
  void lose_power();
  /// The clock of the hardware and its front ends skips `length`, which is not in its dead time.
  void step_clock(Duration length);
  /// True if an injected fault may have broken the contract of talvik/trigger.h.
  bool has_faulted() const { return has_faulted_; }
  bool has_corrupted_records() const { return has_corrupted_records_; }
  bool has_corrupted_counters() const { return has_corrupted_counters_; }
  /// The triggers that the front end of `source` missed, from the last reset up to `event`.
  size_t count_missed_triggers(SourceId source, RunNumber number, EventNumber event) const;
  bool is_counter_wrong(SourceId source, RunNumber run, EventNumber event) const {
    return count_missed_triggers(source, run, event) > 0;
  }
  bool is_fragment_faulty(SourceId source, RunNumber run, EventNumber event) const {
    return runs_.contains(run) && runs_.at(run).faulty_fragments.contains({source, event});
  }
  /// The end of the records up to `event` that the present trigger process has read.
  EventNumber find_read_end(RunNumber number, EventNumber event) const;
  EventNumber get_credit_limit() const { return credit_limit_; }

  /// An empty log if the hardware never started `run`.
  const HardwareRun& get_run(RunNumber run) { return runs_[run]; }
  const HardwareSettings& get_settings() const { return settings_; }

 private:
  class Device;
  class FrontEnd;

  struct Write {
    uint64_t fencing_token = 0;
    uint64_t run_id = 0;
    uint64_t number = 0;  // Orders the writes with one token.
    EventNumber credit_limit = 0;
    EventNumber acknowledged_end = 0;  // The process has the lower records.
    std::optional<talvik_trigger_transition> transition;
    talvik_trigger_counters initial_counters{};
    std::map<TriggerType, std::pair<EventNumber, uint32_t>> type_credits;
  };
  struct Reply {
    uint64_t write_number = 0;
    int result = TALVIK_OK;
    talvik_trigger_counters counters{};
    std::vector<talvik_trigger_record> records;
    Duration paused_time{};
  };

  std::optional<Reply> apply_write(const Write& write);
  int apply_transition(const talvik_trigger_transition& transition,
                       const talvik_trigger_counters& initial_counters);
  void offer_trigger();
  int64_t read_clock_ns() const;
  bool can_fire();
  void advance_counters();

  Simulator& simulator_;
  HardwareSettings settings_;
  double rate_;
  int64_t drift_ppm_;
  std::map<RunNumber, HardwareRun> runs_{{0, {.is_stopped = true}}};
  std::map<SourceId, FrontEnd*> front_ends_;
  std::deque<talvik_trigger_record> records_;
  std::pair<uint64_t, uint64_t> last_write_;  // Its token and number.
  Duration ready_time_{};
  std::vector<talvik_trigger_record> read_records_;  // By the present trigger process.
  bool has_faulted_ = false;
  bool has_corrupted_records_ = false;
  bool has_corrupted_counters_ = false;
  RunNumber run_ = 0;
  uint64_t run_id_ = 0;
  uint32_t mode_ = TALVIK_TRANSITION_STOP;  // PAUSE, HOLD, RESUME or STOP.
  uint32_t resync_count_ = 0;
  EventNumber credit_limit_ = 0;
  int64_t luminosity_block_ns_ = 1;
  int64_t clock_offset_ns_ = 0;
  int64_t time_ns_ = 0;  // Up to which the counters have advanced.
};

}  // namespace talvik::simulation
