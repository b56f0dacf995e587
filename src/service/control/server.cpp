#include "service/control/server.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <semaphore>
#include <thread>

#include "config/menu_file.h"
#include "config/syntax/node_list.h"
#include "http/server.h"
#include "plugin/selection/menu_setup.h"
#include "service/control/archive_query.h"
#include "service/control/cluster_monitor.h"
#include "service/control/command_json.h"
#include "service/control/console_files.h"
#include "service/control/diagnosis.h"
#include "service/control/metrics.h"
#include "service/control/routes.h"
#include "service/control/shared_result.h"
#include "service/control/status_document.h"
#include "service/control/status_summary.h"
#include "service/data/shift_queries.h"

namespace talvik {
namespace {

using httplib::Request;
using httplib::Response;

constexpr ptrdiff_t kMaxArchiveQueries = 8;
constexpr ptrdiff_t kMaxDetailRequests = 16;  // For each of `nodes=map` and `nodes=all`.
/// The threads beyond these limits are left to commands and summaries.
constexpr size_t kThreadCount = kMaxArchiveQueries + 2 * kMaxDetailRequests + 16;
constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kConfirmationPollInterval = 10ms;

struct StatusAnswer {
  ClusterStatus status;
  std::string body;
};

/// The requests for one kind of document with node detail, which has 1 MB at 1,900 nodes.
struct DetailRequests {
  std::counting_semaphore<> permits{kMaxDetailRequests};
  SharedResult<StatusAnswer> answer;
};

/// Returns a handle that releases the permit. Throws HttpError with `status` if there is none.
std::shared_ptr<void> acquire_permit(std::counting_semaphore<>& permits, int status) {
  if (!permits.try_acquire()) throw HttpError(status, "too many queries are in progress");
  return {&permits, [](std::counting_semaphore<>* semaphore) { semaphore->release(); }};
}

/// Repeats `query` while it throws OutdatedStatus, for kConfirmationTimeout from its first failure.
/// Its argument is the time of this call.
template <class Query>
auto repeat_while_outdated(const Query& query) {
  const Time request_time = get_monotonic_time();
  Time deadline = kNever;
  while (true) {
    try {
      return query(request_time);
    } catch (const OutdatedStatus&) {
      if (get_monotonic_time() >= deadline) throw;
      deadline = std::min(deadline, get_monotonic_time() + kConfirmationTimeout);
    }
    std::this_thread::sleep_for(kConfirmationPollInterval);
  }
}

void set_epoch_headers(const ClusterStatus& status, const Request& request, Response& response) {
  response.headers.erase(kEpochHeader);
  response.headers.erase(kUnconfirmedEpochHeader);
  if (!status.active) return;
  response.set_header(kEpochHeader, std::to_string(status.epoch));
  // The result of a command is always confirmed.
  if (status.is_unconfirmed && request.method != "POST")
    response.set_header(kUnconfirmedEpochHeader, std::to_string(status.epoch));
}

uint64_t parse_optional_integer(const Request& request, const char* name) {
  return request.has_param(name) ? parse_parameter<uint64_t>(request.get_param_value(name), name)
                                 : 0;
}

NodeDetail parse_node_detail(const std::string& text) {
  if (text.empty() || text == "none") return NodeDetail::kNone;
  if (text == "map") return NodeDetail::kMap;
  if (text == "all") return NodeDetail::kAll;
  throw InputError(fmt::format("nodes={} is not one of none, map, all", text));
}

/// The commands that load a library, or that delete without a receipt, are the admin's.
TokenRole get_required_role(const Command& command) {
  switch (command.kind) {
    case Command::kStart:
    case Command::kPause:
    case Command::kResume:
    case Command::kStop:
    case Command::kMask:
    case Command::kUnmask:
    case Command::kDrain:
    case Command::kUndrain:
    case Command::kResync:
    case Command::kPrescale:
    case Command::kRestart:
    case Command::kCancelRestart:
      return TokenRole::kShift;
    case Command::kPrune:
    case Command::kPruneBlocks:
    case Command::kRetireRun:
    case Command::kAddDestination:
    case Command::kRecordTransfer:
      return command.force ? TokenRole::kAdmin : TokenRole::kTransfer;
    default:
      return TokenRole::kAdmin;
  }
}

/// Returns why the health of the nodes speaks against `command`, or an empty string.
std::string find_refusal_reason(const Command& command, const ClusterStatus& status) {
  if (command.kind == Command::kStart && !is_run_in_progress(status)) {
    std::vector<std::string> reasons = status.unmet_start_conditions;
    if (const std::optional<std::string> path = find_changed_file(status.menu)) {
      reasons.push_back(
          fmt::format("{} differs from the menu's on the host of manager:{}; if that file is the "
                      "new one, run `talvik ctl apply`",
                      *path, status.active_manager));
    }
    return fmt::to_string(fmt::join(reasons, "; "));
  }
  if (command.kind != Command::kUnmask) return {};
  IndexList sources = command.get_target_indices();
  std::erase_if(sources, [&](SourceId source) {
    return get_detailed_state(status.readouts.at(source)) != "masked_down";
  });
  if (sources.empty()) return {};
  return format_nodes(Role::kReadout, sources) +
         " not delivering fragments, so events would wait and then be stored incomplete";
}

}  // namespace

class ControlServer::Implementation {
 public:
  Implementation(const Config& config, uint16_t manager, EventLoop& loop, ControlTarget& target)
      : config_(config),
        manager_(manager),
        proxy_(loop, target),
        monitor_(config, manager, proxy_),
        server_(config, {Role::kManager, manager}, kThreadCount) {
    server_.Get(kStatusPath, bind_handler(&Implementation::serve_status));
    server_.Post(kCommandsPath, bind_handler(&Implementation::serve_command));
    server_.Get("/v1/history", bind_handler(&Implementation::serve_history));
    server_.Get(R"(/v1/runs/(\d{1,30})/events/(\d{1,30}))",
                bind_archive_handler(&Implementation::serve_event));
    server_.Get(R"(/v1/runs/(\d{1,30})/summary)",
                bind_archive_handler(&Implementation::serve_run_summary));
    server_.Get(R"(/v1/runs/(\d{1,30})/latency)",
                bind_archive_handler(&Implementation::serve_run_latency));
    server_.Get(R"(/v1/runs/(\d{1,30})/histograms)",
                bind_archive_handler(&Implementation::serve_run_histograms));
    for (const char* path : kShiftQueryPaths) {
      server_.Get(path, bind_archive_handler(&Implementation::serve_shift_query));
    }
    server_.Get(kCommandsPath, [](const Request&, Response& response) {
      set_json_body(response, create_commands_document());
    });
    server_.Get(kStandbyStatePath, std::bind_front(&Implementation::serve_standby_state, this));
    server_.Get("/v1/paths", bind_handler(&Implementation::serve_paths));
    server_.Get("/metrics", bind_handler(&Implementation::serve_metrics));
    for (const ConsoleFile& file : get_console_files()) {
      server_.add_public_file(file.path, file.content, file.content_type);
    }
    server_.start();
  }
  ~Implementation() { proxy_.close(); }

  void set_members(const Config& members) { members_ = std::make_shared<const Config>(members); }

 private:
  HttpServer::Handler bind_handler(void (Implementation::*method)(const Request&, Response&)
                                       const) {
    return std::bind_front(method, this);
  }

  HttpServer::Handler bind_archive_handler(void (Implementation::*method)(const Request&, Response&)
                                               const) {
    return [this, method](const Request& request, Response& response) {
      const std::shared_ptr<void> permit = acquire_permit(archive_permits_, 503);
      (this->*method)(request, response);
    };
  }

  ClusterStatus get_status() const {
    std::optional<ClusterStatus> status = monitor_.get_status();
    if (!status) throw HttpError(503, "the manager's event loop does not respond");
    return std::move(*status);
  }

  ClusterStatus get_active_status(const Request& request, Response& response) const {
    ClusterStatus status = get_status();
    set_epoch_headers(status, request, response);
    if (!status.active) redirect_to_active(status, request, response);
    return status;
  }

  /// Returns a status with everything that any manager had committed before the call.
  ClusterStatus get_confirmed_status(const Request& request, Response& response) const {
    return repeat_while_outdated([&](Time request_time) {
      ClusterStatus status = get_active_status(request, response);
      check_confirmation(status, request_time);
      return status;
    });
  }

  /// Returns a status that has reached `run`, or else proves that `run` has not started.
  ClusterStatus get_status_for_run(uint64_t run, const Request& request, Response& response) const {
    ClusterStatus status = get_active_status(request, response);
    if (run > status.run) return get_confirmed_status(request, response);
    return status;
  }

  [[noreturn]] void redirect_to_active(const ClusterStatus& status, const Request& request,
                                       Response& response) const {
    if (!status.refusal.empty()) throw HttpError(503, status.refusal);
    if (const std::optional<Finding> failure = find_etcd_failure(status.etcd)) {
      throw HttpError(503, fmt::format("standby; {}. {}", failure->message, failure->advice));
    }
    if (status.epoch == 0 || status.active_manager == manager_ ||
        status.active_manager >= config_.cluster.managers) {
      throw HttpError(503, "standby; no active manager is known");
    }
    const NodeId active{Role::kManager, status.active_manager};
    response.set_header("Location", get_http_origin(config_, active) + request.target);
    throw HttpError(307, fmt::format("standby; {} was last active", format_node_id(active)));
  }

  StatusAnswer create_status_answer(NodeDetail detail) const {
    ClusterStatus status = get_status();
    std::string body = format_json_body(create_status_document(
        *members_.load(), status, monitor_.get_history().get_recent_activity(), detail));
    return {std::move(status), std::move(body)};
  }

  void serve_status(const Request& request, Response& response) const {
    const NodeDetail detail = parse_node_detail(request.get_param_value("nodes"));
    const uint64_t known_epoch = parse_optional_integer(request, "known_epoch");
    DetailRequests* requests = detail == NodeDetail::kAll   ? &node_requests_
                               : detail == NodeDetail::kMap ? &map_requests_
                                                            : nullptr;
    const auto permit = requests ? acquire_permit(requests->permits, kOverloadStatus) : nullptr;
    const auto answer = repeat_while_outdated([&](Time request_time) {
      const auto create_answer = [&] { return create_status_answer(detail); };
      auto result = requests ? requests->answer.get_fresh_value(create_answer)
                             : std::make_shared<const StatusAnswer>(create_answer());
      const ClusterStatus& status = result->status;
      set_epoch_headers(status, request, response);
      if (!status.active && request.get_param_value("local") != "true")
        redirect_to_active(status, request, response);
      // Either this manager was replaced, or `restore-log` has lowered the epoch.
      if (status.active && status.epoch < known_epoch) check_confirmation(status, request_time);
      return result;
    });
    // The permit also covers the transmission.
    response.set_content_provider(
        answer->body.size(), "application/json",
        [answer, permit](size_t offset, size_t size, httplib::DataSink& sink) {
          const std::string_view part = std::string_view(answer->body).substr(offset, size);
          return sink.write(part.data(), part.size());
        });
  }

  void serve_history(const Request& request, Response& response) const {
    get_active_status(request, response);
    set_json_body(response, create_history_document(monitor_.get_history().get_samples()));
  }

  void serve_event(const Request& request, Response& response) const {
    const auto run = parse_parameter<RunNumber>(request.matches[1], "run");
    const auto event = parse_parameter<EventNumber>(request.matches[2], "event");
    const auto query = [&](Time request_time) {
      return query_event(*members_.load(), get_active_status(request, response), run, event,
                         request_time);
    };
    set_json_body(response, repeat_while_outdated(query));
  }

  void serve_run_summary(const Request& request, Response& response) const {
    const auto run = parse_parameter<RunNumber>(request.matches[1], "run");
    set_json_body(response,
                  query_run_summary(*members_.load(), get_status_for_run(run, request, response),
                                    run, request.params));
  }

  void serve_run_latency(const Request& request, Response& response) const {
    const auto run = parse_parameter<RunNumber>(request.matches[1], "run");
    set_json_body(response, query_run_latency(*members_.load(),
                                              get_status_for_run(run, request, response), run));
  }

  void serve_run_histograms(const Request& request, Response& response) const {
    const auto run = parse_parameter<RunNumber>(request.matches[1], "run");
    set_json_body(response,
                  query_run_histograms(*members_.load(), get_status_for_run(run, request, response),
                                       run, request.params));
  }

  void serve_shift_query(const Request& request, Response& response) const {
    ClusterStatus status =
        get_status_for_run(parse_optional_integer(request, "first_run"), request, response);
    try {
      if (status.is_unconfirmed) status = get_confirmed_status(request, response);
      response.headers.erase(kUnconfirmedEpochHeader);
    } catch (const OutdatedStatus&) {  // NOLINT(bugprone-empty-catch): the header marks the list.
    }
    set_json_body(response,
                  forward_shift_query(*members_.load(), status, request.path, request.params));
  }

  void serve_paths(const Request& request, Response& response) const {
    set_json_body(response, create_paths_document(get_active_status(request, response),
                                                  monitor_.get_history().get_recent_activity()));
  }

  void serve_standby_state(const Request& request, Response& response) {
    const auto standby = parse_parameter<uint16_t>(request.get_param_value("manager"), "manager");
    get_active_status(request, response);
    const Bytes state = monitor_.share_state(standby);
    response.set_content({state.begin(), state.end()}, "application/octet-stream");
  }

  void serve_metrics(const Request& /*request*/, Response& response) const {
    response.set_content(format_metrics(get_status(), monitor_.get_history().get_recent_activity()),
                         "text/plain; version=0.0.4");
  }

  void prepare_command(Command& command, const ClusterStatus& status) const {
    if (command.kind == Command::kConfigure) {
      command.menu = load_menu_request(parse_menu_file(config_, command.argument, "menu"));
    }
    if (command.kind == Command::kApply) {
      if (!command.selection_hash.empty() && command.selection_hash != status.menu.selection_hash) {
        throw HttpError(409, fmt::format("manager:{} has another [selection] than this cluster "
                                         "file; reload it with this file first",
                                         manager_));
      }
      command.menu = load_applied_request(*members_.load(), status.menu);
    }
    if (command.is_deletion()) {
      command.recorded_blocks = query_recorded_blocks(*members_.load(), status, command);
    }
  }

  /// During a reload the managers know different nodes, so only the active one may refuse a target.
  Command decode_request(const Request& request, Response& response) const {
    try {
      return decode_command(request.body, *members_.load());
    } catch (const InputError&) {
      const uint64_t epoch = parse_optional_integer(request, "epoch");
      if (get_active_status(request, response).epoch != epoch && epoch != 0)
        throw HttpError(412, fmt::format("the command has expired with epoch={}", epoch));
      throw;
    }
  }

  void serve_command(const Request& request, Response& response) const {
    // A browser sends this type to another origin only after a preflight request.
    if (!request.get_header_value("Content-Type").starts_with("application/json")) {
      throw HttpError(415, "Content-Type must be application/json");
    }
    Command command = decode_request(request, response);
    server_.require_role(request, get_required_role(command), describe_command(command));
    command.epoch = parse_optional_integer(request, "epoch");
    command.unix_time_ns = get_unix_time().count();
    const Time request_time = get_monotonic_time();
    const ClusterStatus status = get_active_status(request, response);
    if (const std::optional<EpochTime>& expiry = command.expiry) {
      // `status` is not older than `request_time`, so the deadline is never late.
      command.deadline = expiry->epoch == status.epoch
                             ? request_time + (expiry->epoch_age - status.epoch_age)
                             : Time::min();
    }
    // Each repetition during an outage would take one more entry of the command queue.
    if (command.kind == Command::kRecordNotices && status.commit_age > kReportTimeout) {
      throw HttpError(409, "the outcome log is unavailable");
    }
    // Only the command queue knows whether an earlier attempt was committed.
    std::exception_ptr preparation_failure;
    try {
      prepare_command(command, status);
    } catch (const std::exception& error) {
      preparation_failure = std::current_exception();
      command.preparation_error = error.what();
    }
    if (!command.force) command.refusal_reason = find_refusal_reason(command, status);
    if (!command.refusal_reason.empty() && status.epoch_age < kReportTimeout) {
      throw HttpError(
          503, "this manager is new, and still waits for reports: " + command.refusal_reason);
    }
    const std::optional<CommandResult> result = proxy_.submit_command(command);
    if (!result) throw HttpError(503, "the command is not committed yet; it may still take effect");
    if (result->status == CommandResult::kNotActive) {
      get_active_status(request, response);
      throw HttpError(503, result->message);
    }
    if (result->status != CommandResult::kCommitted &&
        get_confirmed_status(request, response).epoch != status.epoch) {
      throw HttpError(503, "this manager was replaced while it checked the command");
    }
    if (result->status == CommandResult::kRefused) {
      if (preparation_failure) std::rethrow_exception(preparation_failure);
      throw HttpError(409, result->message);
    }
    if (result->status == CommandResult::kExpired) throw HttpError(412, result->message);
    set_json_body(response,
                  {{"run", result->run}, {"event", result->event}, {"message", result->message}});
  }

  const Config& config_;
  std::atomic<std::shared_ptr<const Config>> members_{std::make_shared<const Config>(config_)};
  uint16_t manager_;
  TargetProxy proxy_;
  ClusterMonitor monitor_;
  std::counting_semaphore<> archive_permits_{kMaxArchiveQueries};
  mutable DetailRequests map_requests_;
  mutable DetailRequests node_requests_;
  HttpServer server_;
};

ControlServer::ControlServer(const Config& config, uint16_t manager, EventLoop& loop,
                             ControlTarget& target)
    : implementation_(std::make_unique<Implementation>(config, manager, loop, target)) {}

void ControlServer::set_members(const Config& members) { implementation_->set_members(members); }

ControlServer::~ControlServer() = default;

}  // namespace talvik
