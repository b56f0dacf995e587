#pragma once

#include "roles/common/manager_follower.h"
#include "roles/common/run_time_bound.h"
#include "roles/readout/buffer_extension.h"
#include "roles/readout/buffer_recovery.h"
#include "roles/readout/evidence_server.h"
#include "roles/readout/raw_fragment_sender.h"
#include "roles/readout/readout_settings.h"
#include "roles/readout/report_pacer.h"
#include "roles/readout/request_server.h"
#include "roles/readout/source_controller.h"
#include "roles/readout/trigger_queue.h"
#include "wire/load_meter.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Holds one source's fragments from their arrival until their outcome is committed.
class Readout final : public Node, private FragmentStore {
 public:
  /// `memory` is the fragment buffer, with `settings.layout`. It is zero-filled, or as a previous
  /// process has left it. It and the other references must outlive the readout.
  /// `previous` is the readout of the preceding source in the same process, if there is one. The
  /// first of them has the filters' connections for all, so each needs `advance` after the others'
  /// calls too, and none may be used after another one is destroyed.
  Readout(const ReadoutSettings& settings, Transport& transport, FragmentSource& fragment_source,
          MutableByteView memory, PageAllocator& allocator, Readout* previous = nullptr);

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

  /// True if handle_source_input must follow when SourceProperties::descriptor becomes readable.
  /// Otherwise the readout polls the source, or cannot read it now.
  bool is_waiting_for_source() const;
  void handle_source_input() { read_time_ = Time{}; }
  bool has_manager() const { return manager_.is_connected(); }
  bool is_masked() const {
    return std::ranges::binary_search(manager_.get_status().masked_sources, settings_.source);
  }
  /// True if a run is open, and the source is not masked for all of its undecided events.
  bool is_needed_by_run() const;
  /// Asks the trigger for a hold, which lasts until the next process of this source grants credit.
  void request_exit(Time now);
  /// Likewise, but the request and its hold end unless it is repeated within 1 s.
  void request_restart(Time now);
  /// True after either request, unless it has_unsaved_raw_fragments, or awaits_fragments while it
  /// is connected to the trigger. It waits for at most 1 s, except that request_restart waits
  /// without a limit for the fragments of a working source that the run needs.
  bool can_exit(Time now) const;
  /// False if no run is open, or it has all fragments up to a hold of the trigger.
  bool awaits_fragments() const;
  bool has_unsaved_raw_fragments() const {
    return is_buffer_current() && !raw_.get_queue().is_empty();
  }

 private:
  /// Only a valid fragment ends kSilent.
  enum class SourceState : uint8_t { kUnverified, kValid, kSilent };

  FragmentLookup find_fragment(RunNumber run, EventNumber event,
                               std::optional<Duration> stamp) const override;
  EventNumber get_gap_end(RunNumber run) const override;
  bool is_source_down() const override;
  void handle_waiting_request(RunNumber run, EventRange events, Time now) override;
  void handle_stamped_request(RunNumber run, EventNumber pending_event) override;

  bool has_position() const { return buffer_->get_run() != 0; }
  /// True if the buffer's fragments are of `run_`, although they may be those of a previous
  /// process.
  bool is_buffer_current() const {
    const ManagerStatus& status = manager_.get_status();
    return has_position() || (status.run == run_ && recovery_.has_run(status));
  }
  bool is_taking_data() const { return has_position() && !controller_.get_target().is_stopped; }
  void update_source_state();
  void cancel_restart();
  bool should_repeat_hold(Time now);
  bool enter_run(RunNumber run);
  void create_buffer(RunNumber run, EventNumber first_event,
                     std::optional<FragmentBuffer::Contents> contents = {});
  void handle_manager_status(NodeId peer, const ManagerStatus& status, Time now);
  bool has_unresolved_triggers() const;
  void answer_evidence_request(Time now);
  bool handle_evidence_message(const Frame& frame, Time now);
  void handle_query(const TriggerBatch& query, Time now);
  void apply_query(const TriggerBatch& query, Time now);
  void handle_triggers(const TriggerBatch& batch, std::span<const Duration> times,
                       std::span<const TriggerType> types, Time now);
  void fire_triggers(Time now);
  void read_source(Time now);
  void release_events(std::span<const EventInterval> new_events, Time now);
  void reconnect_silent_source();
  bool handle_raw_message(const Frame& frame);
  Time save_raw_fragments(Time now);
  ReportPacer create_pacer() const;
  Time send_credit_if_due(Time now);
  Time send_status_if_due(Time now);

  BufferSettings settings_;
  uint64_t capacity_bytes_;
  Transport& transport_;
  Transport& filter_transport_;
  Readout* next_ = nullptr;  // In the same process.
  FragmentSource& source_;
  SourceProperties properties_;
  SourceController controller_;
  ManagerFollower manager_;
  RequestServer server_;
  EvidenceServer evidence_{transport_};
  ChunkPool pool_;
  RawFragmentSender raw_{settings_.source, filter_transport_, pool_.get_raw_area()};
  BufferRecovery recovery_;
  BufferExtension extension_;
  NodeCounters counters_;
  LoadMeter load_meter_{transport_};

  RunNumber run_ = 0;
  RunTimeBound run_clock_;
  std::optional<Time>
      start_time_;              // Set if a manager that it already followed has started the run.
  RunTimeBound manager_clock_;  // Dates a status that has waited in the network or a socket.
  ReleasedEvents released_;
  // Always set. It discards all new fragments until the trigger has given a position in `run_`.
  std::optional<FragmentBuffer> buffer_;
  SourceState source_state_ = SourceState::kUnverified;  // It outlasts a resync.
  TriggerQueue triggers_;
  EventNumber firing_limit_ = 0;  // Later triggers wait for a request or the next `advance`.
  EventNumber fired_end_ = 0;     // A request or a release has shown that the lower events fired.
  EventNumber gap_end_ = 0;
  EventNumber freed_below_ = 0;   // See ReadoutStatus.
  bool has_reconnected_ = false;  // See reconnect_silent_source.
  Time read_time_ = kNever;       // Of the next read that no other work prompts.
  Time last_read_time_;
  bool is_polling_ = false;  // The source's descriptor does not wake this node.
  Duration poll_interval_{};

  bool is_catching_up_ = false;  // With the generator's triggers that have waited in an outage.

  bool has_query_ = false;  // The trigger has asked for credit on this connection.
  std::optional<TriggerBatch> deferred_query_;       // Its resync waits for the announced triggers.
  std::optional<EvidenceRequest> evidence_request_;  // Not yet answered.
  EventNumber granted_limit_ = 0;
  bool has_requested_triggers_ = false;  // In the last credit.
  bool is_credit_due_ = false;
  Time credit_time_;
  Time exit_deadline_ = kNever;             // Set by request_exit.
  Time restart_expiry_time_ = kNever;       // Set by request_restart.
  std::optional<EventNumber> final_count_;  // The trigger fires only the lower events.
  Time hold_time_;                          // When `final_count_` was set.
  EventNumber repeated_hold_end_ = 0;       // The buffer's received end at the last repeated hold.
  Time next_hold_time_;                     // The earliest after a repeated hold.
  int silent_hold_count_ = 0;               // The repeated holds with that end.
  bool is_status_due_ = false;
  bool has_reported_lag_ = false;  // `status_` lacks events that had fired before the previous one.
  EventNumber status_fired_end_ = 0;  // ManagerStatus::fired_end at `status_time_`.
  Time answer_time_ = kNever;         // Of the answer to the last ManagerStatus.
  Time status_time_;
  ReadoutStatus status_;  // The last one sent.
};

}  // namespace talvik
