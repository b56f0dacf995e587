// The readable forms of API responses, for a terminal.
#pragma once

#include <string>

namespace talvik {

/// `document` is the body of GET /v1/status.
std::string format_status_text(const std::string& document);
/// `document` is the body of GET /v1/runs/RUN/events/EVENT.
std::string format_event_text(const std::string& document);

}  // namespace talvik
