#include "service/control/server.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <charconv>

#include "config/node_list.h"
#include "service/control/archive_query.h"
#include "service/control/command_json.h"
#include "service/control/console_files.h"
#include "service/control/diagnosis.h"
#include "service/control/metrics.h"
#include "service/control/routes.h"
#include "service/control/status_document.h"
#include "service/control/status_summary.h"
#include "service/control/target_proxy.h"
#include "service/http/server.h"

namespace talvik {
namespace {

using httplib::Request;
using httplib::Response;

constexpr Duration kSampleInterval = 1s;

Duration get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

NodeDetail parse_node_detail(const std::string& text) {
  if (text.empty() || text == "none") return NodeDetail::kNone;
  if (text == "map") return NodeDetail::kMap;
  if (text == "all") return NodeDetail::kAll;
  throw InputError(fmt::format("nodes={} is not one of none, map, all", text));
}

/// Returns why the health of the nodes speaks against `command`, or an empty string.
std::string find_objection(const Command& command, const ClusterStatus& status) {
  if (command.kind == Command::kStart && !is_run_in_progress(status)) {
    return fmt::to_string(fmt::join(status.start_obstacles, "; "));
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

template <class Number>
Number parse_path_number(const char* name, const std::string& digits) {
  Number number = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), number).ec != std::errc()) {
    throw InputError(
        fmt::format("{}={} exceeds {}", name, digits, std::numeric_limits<Number>::max()));
  }
  return number;
}

}  // namespace

class ControlServer::Implementation {
 public:
  Implementation(const Config& config, uint16_t manager, EventLoop& loop, ControlTarget& target)
      : config_(config),
        manager_(manager),
        proxy_(loop, target),
        server_(config, {Role::kManager, manager}) {
    server_.Get(kStatusPath, bind_handler(&Implementation::serve_status));
    server_.Post(kCommandsPath, bind_handler(&Implementation::serve_command));
    server_.Get("/v1/history", bind_handler(&Implementation::serve_history));
    server_.Get(R"(/v1/runs/(\d{1,30})/events/(\d{1,30}))",
                bind_handler(&Implementation::serve_event));
    server_.Get(R"(/v1/runs/(\d{1,30})/summary)", bind_handler(&Implementation::serve_run_summary));
    server_.Get("/metrics", bind_handler(&Implementation::serve_metrics));
    for (const ConsoleFile& file : get_console_files()) {
      server_.add_public_file(file.path, file.content, file.content_type);
    }
    server_.start();
    sampler_ = std::jthread(std::bind_front(&Implementation::record_history, this));
  }
  ~Implementation() { proxy_.close(); }

 private:
  HttpServer::Handler bind_handler(void (Implementation::*method)(const Request&, Response&)
                                       const) {
    return std::bind_front(method, this);
  }

  void record_history(const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop_token.stop_requested()) {
      std::optional<ClusterStatus> status = proxy_.get_status();
      history_.add_status(std::move(status), get_monotonic_time(), to_seconds(get_unix_time()));
      stop_condition.wait_for(lock, stop_token, kSampleInterval, [] { return false; });
    }
  }

  ClusterStatus get_status() const {
    std::optional<ClusterStatus> status = proxy_.get_status();
    if (!status) throw HttpError(503, "the manager's event loop does not respond");
    // A new manager knows the committed outcomes before the trigger has reported to it.
    status->triggered = std::max(status->triggered, count_decided_events(*status));
    return std::move(*status);
  }

  ClusterStatus get_active_status(const Request& request, Response& response) const {
    ClusterStatus status = get_status();
    if (!status.active) redirect_to_active(status, request, response);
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

  void serve_status(const Request& request, Response& response) const {
    const NodeDetail detail = parse_node_detail(request.get_param_value("nodes"));
    ClusterStatus status = request.get_param_value("local") == "true"
                               ? get_status()
                               : get_active_status(request, response);
    if (status.active && status.commit_age > config_.manager.failover_timeout) {
      response.set_header(kUnconfirmedEpochHeader, std::to_string(status.epoch));
    }
    set_json_body(response, create_status_document(config_, std::move(status),
                                                   history_.get_recent_activity(), detail));
  }

  void serve_history(const Request& request, Response& response) const {
    get_active_status(request, response);
    set_json_body(response, create_history_document(history_.get_samples()));
  }

  void serve_event(const Request& request, Response& response) const {
    const auto run = parse_path_number<RunNumber>("run", request.matches[1]);
    const auto event = parse_path_number<EventNumber>("event", request.matches[2]);
    set_json_body(response, query_event(config_, get_active_status(request, response), run, event));
  }

  void serve_run_summary(const Request& request, Response& response) const {
    const auto run = parse_path_number<RunNumber>("run", request.matches[1]);
    set_json_body(response, query_run_summary(config_, get_active_status(request, response), run));
  }

  void serve_metrics(const Request& /*request*/, Response& response) const {
    response.set_content(format_metrics(get_status(), history_.get_recent_activity()),
                         "text/plain; version=0.0.4");
  }

  void serve_command(const Request& request, Response& response) const {
    // A browser sends this type to another origin only after a preflight request.
    if (!request.get_header_value("Content-Type").starts_with("application/json")) {
      throw HttpError(415, "Content-Type must be application/json");
    }
    Command command = decode_command(request.body, config_);
    command.unix_time_ns = get_unix_time().count();
    const ClusterStatus status = get_active_status(request, response);
    if (!command.force) command.objection = find_objection(command, status);
    if (!command.objection.empty() && status.epoch_age < kReportTimeout) {
      throw HttpError(503,
                      "this manager is new, and still waits for reports: " + command.objection);
    }
    const std::optional<CommandResult> result = proxy_.submit_command(command);
    if (!result) throw HttpError(503, "the command is not committed yet; it may still take effect");
    if (result->status == CommandResult::kNotActive) {
      redirect_to_active(get_status(), request, response);
    }
    if (result->status == CommandResult::kRefused) throw HttpError(409, result->message);
    set_json_body(response,
                  {{"run", result->run}, {"event", result->event}, {"message", result->message}});
  }

  const Config& config_;
  uint16_t manager_;
  TargetProxy proxy_;
  ActivityHistory history_;
  HttpServer server_;
  std::jthread sampler_;
};

ControlServer::ControlServer(const Config& config, uint16_t manager, EventLoop& loop,
                             ControlTarget& target)
    : implementation_(std::make_unique<Implementation>(config, manager, loop, target)) {}

ControlServer::~ControlServer() = default;

}  // namespace talvik
