// Decides which authenticated peers a node works with.
#pragma once

#include "config/shared_settings.h"
#include "wire/node.h"

namespace talvik {

/// Tells two processes with one NodeId apart. The earlier process compares less.
struct ProcessIdentity {
  int64_t start_unix_time_ns = 0;
  uint64_t nonce = 0;
  int32_t process_id = 0;
  std::string host_name;
  TALVIK_FIELDS(start_unix_time_ns, nonce, process_id, host_name)
  auto operator<=>(const ProcessIdentity&) const = default;
};

/// What a dialer states about itself in the handshake.
struct NodeProfile {
  Build build;  ///< A manager leaves out the versions below that of its ledger.
  ProcessIdentity process;
  std::string address;  ///< "HOST:PORT", or empty for a node that does not listen.
  std::vector<SharedSetting> settings;
  TALVIK_FIELDS(build, process, address, settings)
};

class Admission {
 public:
  /// `config` must outlive it.
  Admission(const Config& config, NodeId self);

  const ClusterConfig& get_cluster() const { return config_.cluster; }
  NodeId get_self() const { return self_; }
  const NodeProfile& get_profile(Role peer) const {
    return profiles_.at(static_cast<size_t>(peer));
  }
  /// Replaces the nodes of the constructor's `config`. `nodes` must stay valid until the next call.
  void set_members(const std::map<NodeId, NodeConfig>& nodes) { members_ = &nodes; }
  const std::map<NodeId, NodeConfig>& get_members() const { return *members_; }

  /// See Transport::require_version.
  void require_version(uint16_t version);
  /// Returns why this node has no cluster version in common with the `build` of `peer`, or "".
  std::string find_version_conflict(NodeId peer, const Build& build) const;

  /// True if `peer` could dial this node, now or after a reload.
  bool is_possible_dialer(NodeId peer) const;
  /// Returns why the authenticated `peer` is refused, or "" if it is admitted. `is_connected` tells
  /// whether the process that was last admitted as `peer` still has its connection.
  ///
  /// A new process replaces that one at once, because a machine that lost power closes nothing. If
  /// a replaced process dials again, both are alive, and only the earlier of them is admitted.
  std::string admit_peer(NodeId peer, const NodeProfile& profile, bool is_connected);

  /// Logs `reason` unless it is the current refusal between this node and `peer`.
  void record_refusal(NodeId peer, const std::string& reason, Time now);
  /// Returns the refusals of the last few seconds; a refused dialer repeats its attempt sooner.
  std::vector<RefusedPeer> list_refusals(Time now) const;

 private:
  struct Refusal {
    std::string reason;
    Time time;
  };

  std::string find_disagreement(NodeId peer, const NodeProfile& profile) const;

  const Config& config_;
  NodeId self_;
  const std::map<NodeId, NodeConfig>* members_;
  std::array<NodeProfile, kRoleCount> profiles_;
  std::map<NodeId, std::vector<ProcessIdentity>> admitted_processes_;  // The latest is last.
  std::map<NodeId, Refusal> refusals_;
};

}  // namespace talvik
