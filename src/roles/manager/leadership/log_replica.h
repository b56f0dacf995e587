#pragma once

#include <map>

#include "roles/manager/leadership/ledger_tail.h"
#include "roles/manager/leadership/watermark_table.h"
#include "roles/manager/manager_settings.h"
#include "wire/contact_messages.h"

namespace talvik {

/// Follows the outcome log as a standby, takes it over when the active manager stops writing, and
/// then writes to it. At most one operation is in flight, so the state that a new entry is built
/// from is always the committed one.
class LogReplica {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// The replica has become active, or has stopped being so.
    virtual void handle_role_change(Time now) = 0;
    /// Must make every connected node send its Witness again.
    virtual void request_witnesses() = 0;
    /// `is_recent` means that the entry was committed within about the last polling interval.
    virtual void handle_entry(const LedgerEntry& entry, bool is_recent, Time now) = 0;
  };

  /// `incarnation` must be random. It becomes the identity of a ledger that has none.
  LogReplica(const ManagerSettings& settings, uint16_t manager, uint64_t incarnation,
             OutcomeLog& log, Listener& listener);

  bool is_active() const { return active_; }
  /// Standby: true if its last read of the log has reached the head.
  bool is_current() const { return is_current_; }
  const LogHead& get_head() const { return head_; }
  const LedgerTail& get_tail() const { return tail_; }
  const LedgerState& get_state() const { return tail_.get_state(); }
  /// Why this replica does not take the log over; empty if it may.
  const std::string& get_refusal() const { return refusal_.empty() ? witness_refusal_ : refusal_; }
  /// Standby: returns the storage nodes whose witnesses a takeover waits for.
  std::vector<uint16_t> list_awaited_nodes(Time now) const;
  /// The nodes that hold another ledger.
  const std::set<NodeId>& get_foreign_nodes() const { return witnesses_.get_foreign_nodes(); }
  /// Why this replica last discarded an entry of its own, and resigned; empty if it never has.
  const std::string& get_entry_defect() const { return entry_defect_; }
  /// The time since the last write of this replica was confirmed. A standby can take over when it
  /// reaches `manager.failover_timeout`; the longer wait between runs is subtracted.
  Duration get_write_age(Time now) const;
  /// When the last successful write was first sent. Its answer may have been delayed by any time.
  Time get_confirmation_time() const { return confirmation_time_; }
  /// True if the failover timeout of a standby may have expired since `get_confirmation_time`.
  bool is_unconfirmed(Time now) const;

  void handle_witness(NodeId peer, const Witness& witness, Time now);
  void handle_node_disconnect(NodeId peer) { witnesses_.handle_disconnect(peer); }
  /// Standby: if `manager` is the active one, it has probably exited, so no timeout is awaited.
  void handle_manager_disconnect(uint16_t manager, Time now);
  /// Standby: takes it from the active manager.
  void handle_deferral(const TakeoverDeferral& deferral, Time now);
  /// Standby: polls the log. `is_well_connected` replicas take over sooner.
  Time advance_as_standby(bool is_well_connected, Time now);

  /// True if this manager is active and has no unresolved write.
  bool is_writable() const { return active_ && !write_ && !must_resign_; }
  /// True if `manager.commit_interval`, or more while events are late, has passed since the last
  /// entry.
  bool is_entry_due(Time now) const { return now >= get_next_entry_time(); }
  void set_oldest_event_age(Duration age) { oldest_event_age_ = age; }
  /// Writes an entry, and trims the log below `trim_sequence` as far as the checkpoint allows.
  /// An invalid entry is discarded instead, and `advance_writes` then resigns.
  void write_entry(LedgerEntry entry, uint64_t trim_sequence, Time now);
  /// Invites a standby to take over. Requires is_writable.
  void resign(Time now);
  /// Active: repeats an unresolved write, or writes a heartbeat if one is due.
  Time advance_writes(Time now);
  /// Active: takes the values of AdmissionControl.
  void set_queue_allowance(Duration allowance, double interval_factor);
  /// Active: returns what the standbys must be told now, if anything.
  std::optional<TakeoverDeferral> create_deferral(Time now);

 private:
  Time get_next_entry_time() const;
  int get_time_factor() const;
  Duration get_failover_timeout(Time now) const;
  void set_head(const LogHead& head, Time now);
  void handle_snapshot(LogSnapshot snapshot, Time now);
  bool apply_snapshot(LogSnapshot& snapshot, Time now);
  bool check_version(uint16_t version);
  void verify_witnesses();
  bool are_witnesses_overdue(Time now) const;
  bool check_witnesses(Time now);
  void prepare_write(std::optional<LedgerEntry> entry);
  void send_write(Time now);
  void handle_write_result(std::optional<LogHead> head, Time now);
  void set_active(bool active, Time now);
  void refuse_log(std::string reason);

  const ManagerSettings& settings_;
  uint16_t manager_;
  LedgerId new_ledger_id_;
  OutcomeLog& log_;
  Listener& listener_;
  LedgerTail tail_;
  LogHead head_;
  bool active_ = false;
  std::string refusal_;          // Final.
  std::string witness_refusal_;  // Further witnesses can end it.
  std::string entry_defect_;
  bool must_resign_ = false;

  bool has_operation_ = false;
  Time operation_time_;            // The start of the last operation.
  std::optional<LogWrite> write_;  // Repeated byte for byte until its result is known.
  Time write_time_;
  Time first_send_time_ = kNever;  // Of `write_`.
  Time confirmation_time_;
  Time entry_time_;       // The start of the last write with an entry.
  Time checkpoint_time_;  // From which the interval to the next checkpoint counts.
  Duration oldest_event_age_{};
  double interval_factor_ = 1;
  Duration queue_allowance_{};
  Duration write_allowance_{};  // The highest `queue_allowance_` since `write_time_`.
  Duration sent_deferral_{};
  Time deferral_time_;  // When that was sent.

  std::optional<Time> read_time_;  // The end of the last successful read.
  std::optional<Time>
      current_time_;         // Of the last one that reached the head. A lost claim keeps it.
  bool is_current_ = false;  // The tail had reached the head at that time.
  bool needs_checkpoint_ = true;
  Duration idle_time_{};          // Observed time without a change of the head.
  bool has_seen_writer_ = false;  // Otherwise this is a cold start, which needs witnesses.
  Time presumed_exit_end_time_;   // Until then, the manager of `head_` is presumed to have exited.
  std::pair<uint64_t, Time> deferral_end_;  // With its epoch.
  std::optional<Time> start_time_;
  std::deque<Time> epoch_times_;  // When the last few epochs were first seen.

  WatermarkTable witnesses_{settings_.members, tail_};
  // A witness is judged only by a read that started after it arrived.
  std::map<NodeId, Witness> new_witnesses_;
  std::map<NodeId, Witness> checked_witnesses_;
};

}  // namespace talvik
