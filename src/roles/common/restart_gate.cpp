#include "roles/common/restart_gate.h"

namespace talvik {

RestartReport RestartGate::answer_request(const RestartRequest& request, Time now) {
  RestartReport report = responder_.answer_request(request);
  if (request.action == RestartRequest::kRestart && responder_.get_accepted_id() == request.id)
    process_.request_stop(now);
  report.is_ready = process_.is_ready();
  return report;
}

bool RestartGate::handle_message(const Frame& frame, Time now) {
  if (frame.type != RestartRequest::kType || frame.peer.role != Role::kManager)
    return role_.handle_message(frame, now);
  return dispatch_message<RestartRequest>(frame, [&](const RestartRequest& request) {
    transport_.send(frame.peer, answer_request(request, now));
  });
}

}  // namespace talvik
