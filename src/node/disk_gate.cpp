#include "node/disk_gate.h"

#include <utility>

#include "wire/manager_messages.h"

namespace talvik {

DiskGate::DiskGate(Node* role, Transport& transport, DiskReport report,
                   std::function<void(const std::string&)> on_result)
    : role_(role),
      transport_(transport),
      report_(std::move(report)),
      on_result_(std::move(on_result)) {}

void DiskGate::handle_connect(NodeId peer, Time now) {
  if (role_ != nullptr) role_->handle_connect(peer, now);
}

void DiskGate::handle_disconnect(NodeId peer, Time now) {
  accepting_managers_.erase(peer);
  withheld_statuses_.erase(peer);
  if (role_ != nullptr) role_->handle_disconnect(peer, now);
}

void DiskGate::handle_membership(const Membership& members, Time now) {
  if (role_ != nullptr) role_->handle_membership(members, now);
}

PayloadTarget DiskGate::get_payload_target(const Frame& frame, Time now) {
  return role_ != nullptr ? role_->get_payload_target(frame, now)
                          : PayloadTarget{PayloadTarget::kDiscard};
}

bool DiskGate::handle_message(const Frame& frame, Time now) {
  if (frame.peer.role == Role::kManager && frame.type == DiskResult::kType) {
    return dispatch_message<DiskResult>(
        frame, [&](const DiskResult& result) { return handle_result(frame.peer, result, now); });
  }
  if (frame.peer.role == Role::kManager && frame.type == ManagerStatus::kType &&
      !accepting_managers_.contains(frame.peer)) {
    withheld_statuses_[frame.peer].assign(frame.body.begin(), frame.body.end());
    transport_.send(frame.peer, report_);
    return true;
  }
  return role_ == nullptr || pass_message(frame, now);
}

bool DiskGate::pass_message(const Frame& frame, Time now) {
  if (version_ < kNewestClusterVersion && on_version && frame.peer.role == Role::kManager) {
    std::ignore = dispatch_message<ManagerStatus>(frame, [this](const ManagerStatus& status) {
      if (status.cluster_version > version_) on_version(version_ = status.cluster_version);
    });
  }
  return role_->handle_message(frame, now);
}

bool DiskGate::handle_result(NodeId manager, const DiskResult& result, Time now) {
  if (std::exchange(refusal_, result.refusal) != result.refusal) on_result_(result.refusal);
  const auto status = withheld_statuses_.extract(manager);
  if (is_refused()) return true;
  accepting_managers_.insert(manager);
  return !status || pass_message({manager, ManagerStatus::kType, status.mapped()}, now);
}

}  // namespace talvik
