#pragma once

#include <map>
#include <set>

#include "roles/manager/manager_settings.h"
#include "wire/contact_messages.h"

namespace talvik {

/// Finds a standby that reaches more of the cluster than the active manager does.
///
/// An open connection proves little, because a partition or a power loss closes it only seconds
/// later. So the managers ask the nodes for a Witness. The standbys first poll only the nodes that
/// the active manager misses. If one of those answers, the next census polls all nodes.
class ReachabilityPoll {
 public:
  /// The references must outlive it. `index` is that of this manager.
  ReachabilityPoll(const ManagerSettings& settings, uint16_t index, Transport& transport)
      : settings_(settings), index_(index), transport_(transport) {}

  /// The nodes that are neither managers nor retired.
  size_t count_peers() const;
  std::vector<NodeId> list_peers() const;
  /// The time of the last message from `peer`.
  Time get_contact_time(NodeId peer) const;
  /// Takes any message of another manager. Returns false if it is malformed.
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);
  /// Call it for each message of a node that is no manager.
  void handle_contact(NodeId peer, Time now);
  /// This manager has become active, or has stopped being so.
  void handle_role_change(Time now);

  /// Returns the time by which it must be called again.
  Time advance_as_standby(Time now);
  /// True if the last active manager has just named another standby as its successor.
  bool has_other_successor(Time now) const { return now < succession_end_time_; }

  /// Call it periodically on the active manager, which has handled the messages that were sent
  /// `receive_delay` ago. No run needs `masked_sources`. If it returns a standby, it has announced
  /// that successor, and the manager must resign.
  std::optional<uint16_t> find_successor(const std::vector<SourceId>& masked_sources,
                                         Duration receive_delay, Time now);

 private:
  struct Contacts {
    std::vector<NodeId> heard_peers;   // Sorted.
    std::vector<NodeId> missed_peers;  // Sorted. Only those that a run needs.
  };

  Contacts list_contacts(const std::vector<SourceId>& masked_sources, Time processed_time) const;
  bool is_better(const std::set<NodeId>& standby_peers, const Contacts& contacts) const;
  void request_census(const Contacts& contacts, Time now);
  void send_to_standbys(const auto& message);
  void record_succession(Time now);

  const ManagerSettings& settings_;
  uint16_t index_;
  Transport& transport_;
  std::array<std::vector<Time>, kRoleCount> contact_times_;  // By role and index.

  // As the active manager.
  Time role_time_;
  Time request_time_;  // The earliest for the next request.
  uint64_t request_id_ = 0;
  std::map<uint16_t, std::set<NodeId>> results_;  // Of the last request, by standby.
  std::set<NodeId> reachable_peers_;  // Missed peers that a standby reached in the census before.

  // As a standby.
  NodeId requester_;
  CensusRequest request_;
  Time poll_start_time_;
  Time answer_time_ = kNever;
  Time succession_end_time_;

  // Every manager keeps these, so that the back-off outlasts a failover.
  Time succession_time_;
  Duration succession_backoff_{};
};

}  // namespace talvik
