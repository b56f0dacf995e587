#pragma once

#include <functional>
#include <map>
#include <set>

#include "wire/disk_messages.h"
#include "wire/node.h"

namespace talvik {

/// Wraps a trigger or storage node, and withholds each ManagerStatus until its sender has accepted
/// the node's disk. Until then the role behaves as if it were cut off from the managers: it takes
/// no part in a run, and a storage node still hands its batches to its peers.
class DiskGate final : public Node {
 public:
  /// `role` is null if the directory is not formatted. It and `transport` must outlive the gate.
  /// `on_result` gets each changed DiskResult::refusal.
  DiskGate(Node* role, Transport& transport, DiskReport report,
           std::function<void(const std::string&)> on_result);

  /// If set, it gets each higher cluster version before the role does.
  std::function<void(uint16_t)> on_version;

  bool is_refused() const { return role_ == nullptr || (refusal_ && !refusal_->empty()); }

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  void handle_membership(const Membership& members, Time now) override;
  PayloadTarget get_payload_target(const Frame& frame, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override { return role_ != nullptr ? role_->advance(now) : kNever; }

 private:
  bool handle_result(NodeId manager, const DiskResult& result, Time now);
  bool pass_message(const Frame& frame, Time now);

  Node* role_;
  Transport& transport_;
  DiskReport report_;
  std::function<void(const std::string&)> on_result_;
  std::optional<std::string> refusal_;  // Of the latest result.
  /// Each manager is asked, because a deposed one may not know that the disk has been replaced.
  std::set<NodeId> accepting_managers_;
  std::map<NodeId, Bytes> withheld_statuses_;
  uint16_t version_ = kOldestClusterVersion;
};

}  // namespace talvik
