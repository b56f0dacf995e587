#include "control/server.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "control/command_json.h"
#include "control/routes.h"
#include "control/status_json.h"
#include "control/target_proxy.h"
#include "http/server.h"

namespace talvik {

using httplib::Request;
using httplib::Response;

class ControlServer::Implementation {
 public:
  Implementation(const Config& config, uint16_t manager, EventLoop& loop, ControlTarget& target)
      : config_(config),
        manager_(manager),
        proxy_(loop, target),
        server_(config, {Role::kManager, manager}) {
    server_.Get(kStatusPath, std::bind_front(&Implementation::serve_status, this));
    server_.Post(kCommandsPath,
                 HttpServer::Handler(std::bind_front(&Implementation::serve_command, this)));
    server_.start();
  }
  ~Implementation() { proxy_.close(); }

 private:
  ClusterStatus get_status() const {
    std::optional<ClusterStatus> status = proxy_.get_status();
    if (!status) throw HttpError(503, "the manager's event loop does not respond");
    return std::move(*status);
  }

  [[noreturn]] void redirect_to_active(const ClusterStatus& status, const Request& request,
                                       Response& response) const {
    if (!status.refusal.empty()) throw HttpError(503, status.refusal);
    if (status.epoch == 0 || status.active_manager == manager_ ||
        status.active_manager >= config_.cluster.managers) {
      throw HttpError(503, "standby; no active manager is known");
    }
    const NodeId active{Role::kManager, status.active_manager};
    response.set_header("Location", get_http_origin(config_, active) + request.target);
    throw HttpError(307, fmt::format("standby; {} was last active", format_node_id(active)));
  }

  void serve_status(const Request& request, Response& response) const {
    ClusterStatus status = get_status();
    if (!status.active) redirect_to_active(status, request, response);
    if (status.commit_age > config_.manager.failover_timeout) {
      response.set_header(kUnconfirmedEpochHeader, std::to_string(status.epoch));
    }
    if (request.get_param_value("nodes") != "all") {
      status.readouts.clear();
      status.filters.clear();
      status.storage_nodes.clear();
    }
    set_json_body(response, encode_status(status));
  }

  void serve_command(const Request& request, Response& response) const {
    // A browser sends this type to another origin only after a preflight request.
    if (!request.get_header_value("Content-Type").starts_with("application/json")) {
      throw HttpError(415, "Content-Type must be application/json");
    }
    Command command = decode_command(request.body, config_);
    command.unix_time_ns = Duration(std::chrono::system_clock::now().time_since_epoch()).count();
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
  HttpServer server_;
};

ControlServer::ControlServer(const Config& config, uint16_t manager, EventLoop& loop,
                             ControlTarget& target)
    : implementation_(std::make_unique<Implementation>(config, manager, loop, target)) {}

ControlServer::~ControlServer() = default;

}  // namespace talvik
