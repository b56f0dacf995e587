#pragma once

#include <httplib.h>

#include "config/config.h"

namespace talvik {

/// Sends one request with the API token to the `http_port` of `node`: a POST if `json_body` is
/// not empty, and a GET otherwise. `timeout` applies to the connection and to each read and write.
/// Throws InputError if a credential that the request needs is unreadable.
httplib::Result send_http_request(const Config& config, NodeId node, const std::string& path,
                                  Duration timeout, const std::string& json_body = {});

/// Like a GET with send_http_request, but writes the body of a 200 response to `buffer`, and
/// advances `buffer` past it. A longer body makes the request fail.
httplib::Result download_http_body(const Config& config, NodeId node, const std::string& path,
                                   Duration timeout, MutableByteView& buffer);

/// Returns the "error" member of a JSON response body, or else a text with the status code.
std::string get_error_message(int status, const std::string& body);

/// Returns a text such as "storage:1 (http://10.0.0.7:7001): no connection" for a failed request.
std::string describe_http_failure(const Config& config, NodeId node, const httplib::Result& result);

}  // namespace talvik
