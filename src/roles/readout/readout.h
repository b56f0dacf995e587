#pragma once

#include "roles/common/manager_follower.h"
#include "roles/common/run_time_bound.h"
#include "roles/readout/fragment_buffer.h"
#include "roles/readout/request_server.h"
#include "wire/manager_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Holds one source's fragments from their trigger until their outcome is committed.
class Readout final : public Node, private FragmentStore {
 public:
  /// `memory` is the fragment buffer, 8-byte aligned. All arguments must outlive the readout.
  Readout(const Config& config, SourceId source, Transport& transport,
          FragmentSource& fragment_source, MutableByteView memory);

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

 private:
  bool enter_run(RunNumber run);
  void handle_manager_status(NodeId peer, const ManagerStatus& status, Time now);
  void handle_triggers(const TriggerBatch& batch, Time now);
  FragmentLookup find_fragment(RunNumber run, EventNumber event) const override;
  EventNumber get_gap_end(RunNumber run) const override;
  void handle_request_timeout(Time now) override;
  bool is_prompt(Time now) const;
  void send_credit(Time now);
  void send_status(Time now);

  const Config& config_;
  SourceId source_;
  Transport& transport_;
  FragmentSource& fragment_source_;
  MutableByteView memory_;
  ManagerFollower manager_;
  RequestServer server_;
  NodeCounters counters_;

  RunNumber run_ = 0;
  EventNumber released_below_ = 0;
  RunTimeBound run_clock_;
  std::optional<FragmentBuffer> buffer_;  // Set once the trigger has given a position in run_.
  bool has_query_ = false;                // The trigger has asked for credit on this connection.
  EventNumber granted_limit_ = 0;
  EventNumber reported_below_ = 0;
  EventNumber prompt_below_ = 0;  // In the last status.
  Time lag_end_time_;
  Time credit_time_;
  Time status_time_;
};

}  // namespace talvik
