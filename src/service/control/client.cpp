#include "service/control/client.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/system.h"
#include "http/client.h"
#include "service/control/command_json.h"
#include "service/control/routes.h"
#include "service/control/status_json.h"

namespace talvik {
namespace {

constexpr Duration kFirstAttemptTimeout = 300ms;
constexpr Duration kMaxAttemptTimeout = 5s;
constexpr Duration kMinRetryInterval = 20ms;
constexpr Duration kOverloadRetryInterval = 200ms;

const char* get_detail_parameter(StatusDetail detail) {
  if (detail == StatusDetail::kSummary) return "";
  return detail == StatusDetail::kStorage ? "&nodes=map" : "&nodes=all";
}

bool is_from_active_manager(int status) { return status != 307 && status != 421 && status != 503; }

RunNumber find_intended_run(const Command& command, const ClusterStatus& status) {
  const RunScope scope = get_command_spec(command.kind).run_scope;
  if (scope == RunScope::kNext) return status.run + 1;
  return scope == RunScope::kCurrent || command.from_event ? status.run : 0;
}

CommandResult decode_result(const ApiResponse& response) {
  if (response.status != 200) {
    return {response.status == 412 ? CommandResult::kExpired : CommandResult::kRefused,
            get_error_message(response.status, response.body)};
  }
  const auto result = nlohmann::json::parse(response.body);
  return {CommandResult::kCommitted, result.at("message"), result.at("run"), result.at("event")};
}

}  // namespace

class ControlClient::Implementation {
 public:
  explicit Implementation(const Config& config)
      : config_(config), failures_(config.cluster.managers) {}

  /// Asks the managers in turn until one answers as the active one. A paused manager accepts the
  /// connection and stays silent, so attempts start with a short timeout, which grows in case the
  /// active manager is merely slow.
  std::optional<ApiResponse> send_request(const std::string& path, const std::string& body,
                                          Time deadline, Duration attempt_timeout) {
    attempt_timeout_ = attempt_timeout;
    while (true) {
      std::optional<ApiResponse> response = ask_each_manager(path, body, deadline);
      if (response && response->status != kOverloadStatus) return response;
      const Duration interval =
          std::max(retry_interval_, response ? kOverloadRetryInterval : kMinRetryInterval);
      if (get_monotonic_time() + interval >= deadline) return std::nullopt;
      std::this_thread::sleep_for(interval);
    }
  }

  std::optional<ApiResponse> request_status(Duration timeout, StatusDetail detail) {
    const std::string path =
        fmt::format("{}?known_epoch={}{}", kStatusPath, known_epoch_, get_detail_parameter(detail));
    std::optional<ApiResponse> response = send_request(path, {}, get_monotonic_time() + timeout,
                                                       get_status_attempt_timeout(config_, detail));
    if (!response || response->status != 200) return std::nullopt;
    known_epoch_ = response->epoch;  // The manager has confirmed a lower one.
    return response;
  }

  /// No attempt can be committed after a refusal: the manager of `epoch` remembers it, and each
  /// attempt has expired in any other epoch.
  std::optional<ApiResponse> send_command(const Command& command, uint64_t epoch, Time deadline) {
    return send_request(fmt::format("{}?epoch={}", kCommandsPath, epoch), encode_command(command),
                        deadline, kFirstAttemptTimeout);
  }

  void set_retry_interval(Duration interval) { retry_interval_ = interval; }

  std::string describe_failure() const {
    std::string text = "no active manager answered";
    for (const std::string& failure : failures_) {
      if (!failure.empty()) text += "\n  " + failure;
    }
    return text;
  }

 private:
  /// Prefers a manager that commits; otherwise returns the active one with the highest epoch.
  std::optional<ApiResponse> ask_each_manager(const std::string& path, const std::string& body,
                                              Time deadline) {
    std::optional<ApiResponse> best_response;
    uint64_t best_epoch = 0;
    for (size_t count = 0; count < failures_.size(); ++count) {
      if (count > 0 && get_monotonic_time() >= deadline) break;
      if (const httplib::Result result = ask_manager(path, body, deadline);
          result && is_from_active_manager(result->status)) {
        ApiResponse response{result->status, result->body,
                             result->has_header(kUnconfirmedEpochHeader),
                             result->get_header_value<uint64_t>(kEpochHeader)};
        known_epoch_ = std::max(known_epoch_, response.epoch);
        if (!response.is_unconfirmed) return response;
        if (const auto epoch = result->get_header_value<uint64_t>(kUnconfirmedEpochHeader);
            epoch >= best_epoch) {
          best_epoch = epoch;
          best_response = std::move(response);
        }
      }
      manager_ = (manager_ + 1) % failures_.size();
    }
    return best_response;
  }

  httplib::Result ask_manager(const std::string& path, const std::string& body, Time deadline) {
    const NodeId node{Role::kManager, manager_};
    const Time start = get_monotonic_time();
    const Duration timeout = std::clamp<Duration>(deadline - start, 50ms, attempt_timeout_);
    httplib::Result result = send_http_request(config_, node, path, timeout, body);
    failures_[manager_] = describe_http_failure(config_, node, result);
    if (result && (result->status == 401 || result->status == 403)) {
      throw InputError(failures_[manager_]);
    }
    if (!result && get_monotonic_time() - start >= timeout) {
      attempt_timeout_ = std::min(attempt_timeout_ * 3 / 2, kMaxAttemptTimeout);
    }
    return result;
  }

  Config config_;
  std::vector<std::string> failures_;  // Indexed by manager.
  uint16_t manager_ = 0;               // The next one to ask.
  Duration attempt_timeout_{};
  Duration retry_interval_{};
  uint64_t known_epoch_ = 0;
};

// The manager does the work of an attempt even if the client has given up on it.
Duration get_status_attempt_timeout(const Config& config, StatusDetail detail) {
  const Duration time_per_node = detail == StatusDetail::kNodes ? 1000us : 250us;
  return std::min<Duration>(kFirstAttemptTimeout + std::ssize(config.nodes) * time_per_node,
                            kMaxAttemptTimeout);
}

ControlClient::ControlClient(const Config& config)
    : implementation_(std::make_unique<Implementation>(config)) {}

ControlClient::~ControlClient() = default;

void ControlClient::set_retry_interval(Duration interval) {
  implementation_->set_retry_interval(interval);
}

std::optional<ClusterStatus> ControlClient::get_status(Duration timeout, StatusDetail detail) {
  const std::optional<ApiResponse> response = implementation_->request_status(timeout, detail);
  if (!response) return std::nullopt;
  ClusterStatus status = decode_status(nlohmann::json::parse(response->body));
  status.is_unconfirmed = response->is_unconfirmed;
  return status;
}

std::optional<std::string> ControlClient::get_status_document(Duration timeout,
                                                              StatusDetail detail) {
  std::optional<ApiResponse> response = implementation_->request_status(timeout, detail);
  if (!response) return std::nullopt;
  return std::move(response->body);
}

CommandResult ControlClient::submit_command(Command command, Duration timeout) {
  if (command.request_id == 0) command.request_id = draw_system_random() | 1;
  const Time deadline = get_monotonic_time() + timeout;
  bool has_expired_attempt = false;
  // A command that is left in the socket of a paused manager could run at any later time, so it
  // is sent first to a manager that has just answered.
  while (const std::optional<ClusterStatus> status = get_status(deadline - get_monotonic_time())) {
    if (command.run == 0) command.run = find_intended_run(command, *status);
    const auto response = implementation_->send_command(command, status->epoch, deadline);
    if (!response) break;
    CommandResult result = decode_result(*response);
    // A manager that does not know the target cannot tell what its predecessor has committed.
    if (has_expired_attempt && response->status == 400) result.status = CommandResult::kNotActive;
    if (result.status != CommandResult::kExpired) return result;
    if (get_monotonic_time() >= deadline) break;
    has_expired_attempt = true;
  }
  return {CommandResult::kNotActive, describe_failure()};
}

CommandResult ControlClient::submit_deletion(Command command, const ReceiptCheck& check_receipt,
                                             Duration timeout) {
  command.request_id = draw_system_random() | 1;
  Time deadline = get_monotonic_time() + timeout;
  while (const std::optional<ClusterStatus> status = get_status(deadline - get_monotonic_time())) {
    // `status` is older than `status_time`, so the expiry is never late.
    const Time status_time = get_monotonic_time();
    const std::optional<Time> expiry_time = check_receipt();
    if (!expiry_time) return {CommandResult::kExpired, "the verification has expired"};
    deadline += get_monotonic_time() - status_time;  // The check of a long run can be slow.
    command.expiry = {status->epoch, status->epoch_age + (*expiry_time - status_time)};
    const auto response = implementation_->send_command(command, status->epoch, deadline);
    if (!response) break;
    CommandResult result = decode_result(*response);
    if (result.status != CommandResult::kExpired || get_monotonic_time() >= deadline) return result;
  }
  return {CommandResult::kNotActive, describe_failure()};
}

std::optional<ApiResponse> ControlClient::get_resource(const std::string& path, Duration timeout) {
  const Time deadline = get_monotonic_time() + timeout;
  // The resource may be slow, so the active manager is located with a fast request first.
  if (!get_status_document(timeout)) return std::nullopt;
  return implementation_->send_request(path, {}, deadline, kMaxAttemptTimeout);
}

std::string ControlClient::describe_failure() const { return implementation_->describe_failure(); }

}  // namespace talvik
