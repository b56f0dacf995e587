// The readable forms of API responses, for a terminal.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace talvik {

/// `document` is the body of GET /v1/status.
std::string format_status_text(const std::string& document);
/// `document` is the body of GET /v1/runs/RUN/events/EVENT.
std::string format_event_text(const std::string& document);
/// These take the elements of GET /v1/runs and of GET /v1/log.
std::string format_runs_text(const nlohmann::json& runs);
std::string format_log_text(const nlohmann::json& entries);

}  // namespace talvik
