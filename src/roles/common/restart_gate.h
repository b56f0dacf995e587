#pragma once

#include "wire/restart_responder.h"

namespace talvik {

/// Wraps a role, and answers the managers' RestartRequest in its stead.
class RestartGate final : public Node {
 public:
  struct Process {
    std::function<void(Time)> request_stop;  ///< Called for each request that it accepts.
    std::function<bool()> is_ready = [] { return true; };  ///< See RestartReport.
  };

  /// The references must outlive the gate.
  RestartGate(Node& role, Transport& transport, RestartResponder& responder, Process process)
      : role_(role), transport_(transport), responder_(responder), process_(std::move(process)) {}

  /// For the active manager's request to its own process.
  RestartReport answer_request(const RestartRequest& request, Time now);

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
  Node& role_;
  Transport& transport_;
  RestartResponder& responder_;
  Process process_;
};

}  // namespace talvik
