#pragma once

#include "roles/common/manager_follower.h"
#include "roles/filter/block_selector.h"
#include "roles/filter/filter_settings.h"
#include "roles/filter/pool/pool_member.h"
#include "roles/filter/pull/fragment_puller.h"
#include "wire/filter_messages.h"
#include "wire/load_meter.h"
#include "wire/manager_messages.h"

namespace talvik {

/// Builds the blocks that the manager assigns, selects their events, stores the kept ones, and
/// reports each event's outcome.
class Filter final : public Node {
 public:
  /// `seed` must differ at each start of each filter. The references must outlive the filter, and
  /// `selection` must not call back after its destruction.
  Filter(const FilterSettings& settings, uint16_t index, uint64_t seed, Transport& transport,
         SelectionPool& selection);

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  void handle_membership(const Membership& members, Time /*now*/) override {
    puller_.set_filter_count(members.filter_count);
    writer_.handle_membership(members);
    histograms_.set_members(members);
  }
  PayloadTarget get_payload_target(const Frame& frame, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

 private:
  void handle_manager_status(NodeId peer, const ManagerStatus& status, Time now);
  bool is_current(uint64_t epoch, RunNumber run);
  void handle_assignment(const Assignment& assignment, Time now);
  void cancel_attempt(Attempt& attempt);
  void send_held_blocks();
  Time report_contacts(Time now);
  bool has_urgent_status(size_t unbuilt_count) const;
  [[nodiscard]] bool restart_oversized_event();
  bool needs_guest_memory() const;
  bool is_selection_stalled() const { return selector_.is_stalled() || pool_.is_stalled(); }
  std::optional<NodeId> find_blocking_node() const;
  uint16_t count_blocking_nodes() const;
  Time get_report_time(size_t unbuilt_count) const;
  bool is_status_stale(Time now) const;
  void send_status(Time now);

  Transport& transport_;
  SelectionPool& selection_;
  ManagerFollower manager_;
  MenuFollower menus_{selection_, manager_};
  NodeCounters counters_;
  LoadMeter load_meter_{transport_};
  EventMemory memory_;
  AttemptList attempts_;  // Ordered by first event.
  FragmentPuller puller_;
  BatchWriter writer_;
  ReportSender sender_;
  EventSampler sampler_{transport_};
  HistogramAccumulator histograms_;
  PoolMember pool_;
  BlockSelector selector_;
  RunNumber run_ = 0;
  FilterExclusion exclusion_;
  FilterStatus status_;                     // As last sent.
  std::optional<SourceId> slowest_source_;  // At that time.
  bool is_polled_ = false;  // The manager has asked for a status since `status_time_`.
  Time status_time_;
};

}  // namespace talvik
