#include "wire/restart_responder.h"

#include <utility>

namespace talvik {

RestartReport RestartResponder::answer_request(const RestartRequest& request) {
  if (request.action == RestartRequest::kQuery || request.id == report_.started_id) return report_;
  if (request.action == RestartRequest::kCheck &&
      std::exchange(checking_id_, request.id) != request.id) {
    check_error_ = check_(request.cluster_version);
  }
  if (check_error_.valid() && check_error_.wait_for(0s) == std::future_status::ready) {
    report_.checked_id = checking_id_;
    report_.check_error = check_error_.get();
  }
  if (request.action == RestartRequest::kRestart && report_.checked_id == request.id &&
      report_.check_error.empty()) {
    accepted_id_ = request.id;
  }
  return report_;
}

}  // namespace talvik
