#pragma once

#include "roles/common/manager_follower.h"
#include "roles/common/run_time_bound.h"
#include "roles/trigger/broadcaster.h"
#include "roles/trigger/generator.h"
#include "roles/trigger/recorder.h"
#include "wire/manager_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Stands in for the trigger hardware: offers triggers, records them durably, and sends
/// them once the ledger has their count.
class Trigger final : public Node {
 public:
  /// `incarnation` must differ at each start. The other arguments must outlive the trigger.
  Trigger(const Config& config, uint64_t incarnation, Transport& transport, DiskQueue& disk);

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

 private:
  /// What the trigger knows of the current run.
  struct Run {
    RunNumber number = 0;
    uint64_t previous_incarnation = 0;  // The record is compared with the lineage of this process.
    bool is_read = false;               // The record on disk has been read.
    bool is_record_missing = false;
    std::optional<EventInterval> damaged_events;
    bool has_reservation = false;  // The ledger names this process.
    bool finished = false;
    bool was_paused = false;           // In the last synced chunk.
    EventNumber triggered_end = 0;     // The highest that any manager has stated.
    RunTimeBound kept_clock;           // Of the previous process, from the managers and readouts.
    std::optional<Time> clock_origin;  // Unset with `generator` if no node kept the clock.
    std::optional<Generator> generator;
    std::deque<TriggerInterval> closed_blocks;  // Synced, and not yet committed.
    TriggerInterval open_block;                 // Synced.
    std::deque<std::pair<Time, Broadcaster::Limit>> delayed_limits;
    EventNumber extended_limit = 0;     // Outlasts a stall, while the credit catches up.
    std::optional<NodeId> stall_cause;  // Until the credit has caught up.
    std::optional<NodeId> busy_cause;
  };

  void handle_manager_status(NodeId peer, const ManagerStatus& status, Time now);
  void open_run(const ManagerStatus& status);
  void reopen_run_if_outdated(const ManagerStatus& status);
  void restore_run(const RecoveredRecord& record, Time now);
  void add_synced_chunk(const TriggerChunk& chunk);
  std::optional<TriggerClaim> create_claim() const;
  EventNumber get_known_end() const;
  void start_clock(Time now);
  void recover_events();
  void offer_triggers(Broadcaster::Limit limit, Time now);
  EventNumber extend_limit(EventNumber credit_limit);
  NodeId find_busy_cause(Broadcaster::Limit limit, Time now);
  void send_status(Time now);

  const Config& config_;
  uint64_t incarnation_;
  Transport& transport_;
  ManagerFollower manager_;
  Broadcaster broadcaster_;
  Recorder recorder_;
  uint64_t buffer_event_count_;
  NodeCounters counters_;
  Run run_;
  Time tick_time_;
};

}  // namespace talvik
