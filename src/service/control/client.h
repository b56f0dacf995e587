#pragma once

#include <memory>

#include "config/config.h"
#include "wire/control.h"

namespace talvik {

enum class StatusDetail : uint8_t {
  kSummary,  ///< Without `readouts`, `filters` and `storage_nodes`.
  kStorage,  ///< Without `readouts` and `filters`.
  kNodes,
};

/// Returns the time that a manager gets for the first attempt of a request for the status.
Duration get_status_attempt_timeout(const Config& config, StatusDetail detail);

struct ApiResponse {
  int status = 0;  ///< The HTTP status code.
  std::string body;
  bool is_unconfirmed = false;  ///< See ClusterStatus::is_unconfirmed.
  uint64_t epoch = 0;           ///< Of the manager; 0 if the response names none.
};

/// A client of the HTTP API that finds the active manager and follows a failover, also from a
/// manager that is paused or cut off. Each call blocks for about `timeout` at most, and throws
/// InputError if the token is refused. A status is never older than an earlier answer, unless the
/// outcome log was restored. Not thread-safe.
class ControlClient {
 public:
  explicit ControlClient(const Config& config);
  ~ControlClient();

  /// Sets the pause after every manager has been asked in vain. It is at least 20 ms.
  void set_retry_interval(Duration interval);

  /// Returns `std::nullopt` if no active manager answers within `timeout`.
  std::optional<ClusterStatus> get_status(Duration timeout,
                                          StatusDetail detail = StatusDetail::kSummary);
  /// Like get_status, but returns the JSON text, which also has rates, the diagnosis and alarms.
  std::optional<std::string> get_status_document(Duration timeout,
                                                 StatusDetail detail = StatusDetail::kSummary);

  /// Repeats `command` with one `request_id` (drawn if 0) until it is committed or refused. After
  /// `timeout` the result is kNotActive, and the command may still take effect, but only in the
  /// run that was current at the call, unless it names another.
  CommandResult submit_command(Command command, Duration timeout);

  /// Like submit_command, but calls `check_receipt` once an active manager has answered, and has
  /// that manager refuse `command` after the time that it returns. Repeats both after such a
  /// refusal. The result is kExpired if `check_receipt` fails.
  CommandResult submit_deletion(Command command, const ReceiptCheck& check_receipt,
                                Duration timeout);

  /// Sends GET `path` to the active manager. Returns `std::nullopt` after `timeout`.
  std::optional<ApiResponse> get_resource(const std::string& path, Duration timeout);

  /// Describes what each manager answered during the last call that timed out.
  std::string describe_failure() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace talvik
