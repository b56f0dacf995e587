#pragma once

#include <filesystem>

#include "base/disk.h"
#include "service/data/data_server.h"
#include "wire/mount_messages.h"

namespace talvik {

/// Wraps a trigger or storage node, and has the manager compare its mounts with those in the
/// ledger. The report precedes the role's first status on the same connection, so `server` knows of
/// a missing mount before the ledger can place a batch on this process.
class MountChecker final : public Node {
 public:
  /// `queue` works in the node's `directory`. The references must outlive the checker.
  /// `on_result` runs once `server` knows whether a mount is missing, which may be in this call.
  MountChecker(Node& role, Transport& transport, DataServer& server,
               const std::filesystem::path& directory, std::unique_ptr<DiskQueue> queue,
               std::function<void()> on_result);

  void handle_connect(NodeId peer, Time now) override { role_.handle_connect(peer, now); }
  void handle_disconnect(NodeId peer, Time now) override { role_.handle_disconnect(peer, now); }
  void handle_membership(const Membership& members, Time now) override {
    role_.handle_membership(members, now);
  }
  PayloadTarget get_payload_target(const Frame& frame, Time now) override {
    return role_.get_payload_target(frame, now);
  }
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override { return role_.advance(now); }

 private:
  void handle_result(const MountResult& result);

  Node& role_;
  Transport& transport_;
  DataServer& server_;
  std::filesystem::path directory_;
  std::unique_ptr<DiskQueue> queue_;
  MountReport report_;
  bool has_result_;
  std::function<void()> on_result_;
};

}  // namespace talvik
