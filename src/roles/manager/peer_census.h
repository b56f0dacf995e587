#pragma once

#include <set>

#include "roles/manager/manager_settings.h"

namespace talvik {

/// Finds out whether a standby hears more nodes than an active manager that hears under half.
///
/// An open connection proves little, because a partition or a power loss closes it only seconds
/// later. So the standbys ask every node for a Witness, and count the answers.
class PeerCensus {
 public:
  /// The references must outlive it.
  PeerCensus(const ManagerSettings& settings, Transport& transport)
      : settings_(settings), transport_(transport) {}

  /// The nodes that are neither managers nor retired.
  size_t count_peers() const;
  /// Takes any message of another manager. Returns false if it is malformed.
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);

  void handle_witness(NodeId peer);
  /// Returns the time by which it must be called again.
  Time advance_as_standby(Time now);

  /// Call it periodically on the active manager, which hears `responsive_count` peers.
  bool check_for_better_standby(size_t responsive_count, Time now);

 private:
  void poll_peers();

  const ManagerSettings& settings_;
  Transport& transport_;

  Time request_time_ = kNever;  // Of the active manager's next request.
  size_t standby_count_ = 0;    // The highest answer since the last check.

  NodeId requester_;
  Time answer_time_ = kNever;
  std::set<NodeId> witnesses_;
};

}  // namespace talvik
