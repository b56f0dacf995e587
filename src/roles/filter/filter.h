#pragma once

#include "roles/common/filter_heartbeat.h"
#include "roles/common/manager_follower.h"
#include "roles/filter/batch_writer.h"
#include "roles/filter/fragment_puller.h"
#include "wire/filter_messages.h"
#include "wire/manager_messages.h"

namespace talvik {

/// Builds the blocks that the manager assigns, selects their events, stores the kept ones, and
/// reports each block's outcome.
class Filter final : public Node {
 public:
  /// `seed` must differ at each start of each filter. The references must outlive the filter, and
  /// `selection` must not call back after its destruction.
  Filter(const Config& config, uint64_t seed, Transport& transport, SelectionPool& selection);

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  PayloadTarget get_payload_target(const Frame& frame, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

 private:
  void handle_manager_status(NodeId peer, const ManagerStatus& status, Time now);
  bool is_current(uint64_t epoch, RunNumber run);
  void handle_assignment(const Assignment& assignment, Time now);
  void release_below(EventNumber event);
  template <class Predicate>
  void end_attempts(Predicate&& predicate);

  void start_selection(const std::shared_ptr<Attempt>& attempt, Time now);
  void finish_selection(const std::shared_ptr<Attempt>& attempt,
                        std::span<const EventResult> results, Time now);
  void report_outcome(Attempt& attempt, Time now);
  std::optional<NodeId> find_blocking_node() const;
  void send_status(Time now);

  const Config& config_;
  Transport& transport_;
  SelectionPool& selection_;
  ManagerFollower manager_;
  FilterHeartbeat heartbeat_;
  NodeCounters counters_;
  EventMemory memory_;
  AttemptList attempts_;   // Ordered by first event.
  AttemptList selecting_;  // Keeps the memory of each attempt until its selection returns.
  FragmentPuller puller_;
  BatchWriter writer_;
  std::vector<OutcomeReport> reports_;  // Sent, and not known to be decided.
  RunNumber run_ = 0;
  Time check_time_;                   // Of the puller's next search for overdue readouts.
  std::optional<NodeId> blocked_on_;  // As last reported.
  bool needs_status_ = false;         // The next status may differ although the filter is idle.
};

}  // namespace talvik
