#include "http/server.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/path_alias.h"
#include "base/system.h"
#include "config/syntax/ipv4.h"
#include "http/tls.h"

namespace talvik {
namespace {

void set_error(httplib::Response& response, int status, const std::string& message) {
  response.status = status;
  set_json_body(response, {{"error", resolve_path_alias(message)}});
}

void describe_exception(const httplib::Request& /*request*/, httplib::Response& response,
                        const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const HttpError& error) {
    set_error(response, error.status, error.what());
  } catch (const InputError& error) {
    set_error(response, 400, error.what());
  } catch (const std::exception& error) {
    set_error(response, 500, error.what());
  }
}

void describe_library_error(const httplib::Request& request, httplib::Response& response) {
  if (!response.body.empty()) return;
  set_error(
      response, response.status,
      response.status == 404
          ? fmt::format("no route for {} {}", request.method, request.path)
          : fmt::format("the request is malformed, or exceeds {} bytes of headers or {} of body",
                        HttpConnection::kMaxHeaderSize, HttpConnection::kMaxBodySize));
}

// The library would answer a browser with Brotli at its slowest setting.
void disable_compression(httplib::Request& request) { request.headers.erase("Accept-Encoding"); }

/// cpp-httplib matches the path and a form's headers with std::regex, which takes up to 1 kB of
/// stack for each character. A thread has 2 MiB under `ulimit -s unlimited`.
void check_regex_inputs(const httplib::Request& request) {
  constexpr size_t kMaxPathSize = 512;
  if (request.path.size() > kMaxPathSize) {
    throw HttpError(414, fmt::format("the path has {} bytes; the limit is {}", request.path.size(),
                                     kMaxPathSize));
  }
  if (request.is_multipart_form_data())
    throw HttpError(415, "multipart/form-data is not supported");
}

void check_body_headers(const httplib::Request& request) {
  if (request.has_header("Content-Encoding")) {
    throw HttpError(415, "Content-Encoding is not supported");
  }
  if (const auto size = request.get_header_value<uint64_t>("Content-Length");
      size > HttpConnection::kMaxBodySize) {
    throw HttpError(413, fmt::format("Content-Length={} exceeds the limit of {} bytes", size,
                                     HttpConnection::kMaxBodySize));
  }
}

std::string create_content_security_policy(const Config& config) {
  std::string policy =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
      "connect-src 'self'";
  for (uint16_t index = 0; index < config.cluster.managers; ++index) {
    std::string source = get_http_origin(config, {Role::kManager, index});
    // The grammar of a source has no underscore, so a wildcard replaces the labels that have one.
    if (const size_t underscore = source.rfind('_'); underscore != std::string::npos) {
      const size_t host_start = source.find("//") + 2;
      source.replace(host_start, source.find_first_of(".:", underscore) - host_start, "*");
    }
    policy += " " + source;
  }
  return policy;
}

}  // namespace

std::string format_json_body(const nlohmann::json& body) {
  return body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

void set_json_body(httplib::Response& response, const nlohmann::json& body) {
  response.set_content(format_json_body(body), "application/json");
}

HttpServer::HttpServer(const Config& config, NodeId node, size_t thread_count)
    : policy_(config, node),
      cluster_tag_(compute_cluster_tag(config)),
      tls_context_(create_server_context(config.security.tls_directory)),
      thread_count_(thread_count) {
  set_default_headers({{"Cache-Control", "no-store"},
                       {"X-Content-Type-Options", "nosniff"},
                       {"Content-Security-Policy", create_content_security_policy(config)}});
  set_pre_routing_handler(
      [this](const auto& request, auto& response) { return screen_request(request, response); });
  set_exception_handler(describe_exception);
  set_error_handler(Handler(describe_library_error));
  set_tcp_nodelay(true);
  bind_port(config, node);
}

void HttpServer::bind_port(const Config& config, NodeId node) {
  // The library's default, SO_REUSEPORT, would let two clusters share the port.
  set_socket_options([](socket_t descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  });
  set_address_family(AF_INET);
  const NodeConfig& settings = config.nodes.at(node);
  if (!bind_to_port(settings.endpoint.host, settings.http_port)) {
    throw InputError(fmt::format("{} cannot listen on {}: {}", format_node_id(node),
                                 get_http_origin(config, node),
                                 std::generic_category().message(errno)));
  }
  socket_ = FileDescriptor(svr_sock_);
  sockaddr_in address{};
  socklen_t address_size = sizeof address;
  getsockname(svr_sock_, reinterpret_cast<sockaddr*>(&address), &address_size);
  if ((config.security.api_token.empty() || !tls_context_) &&
      !is_loopback_address(ntohl(address.sin_addr.s_addr))) {
    throw InputError(
        fmt::format("{} listens off loopback on {}, which requires security.api_token_file and "
                    "security.tls_directory",
                    format_node_id(node), settings.endpoint.host));
  }
  ::listen(svr_sock_, SOMAXCONN);  // The library's backlog is 5.
}

void HttpServer::add_public_file(const std::string& path, std::string_view content,
                                 const char* content_type) {
  public_files_[path] = {content, content_type};
}

void HttpServer::require_role(const httplib::Request& request, TokenRole role,
                              std::string_view action) const {
  const TokenRole actual =
      policy_.find_role(request.get_header_value("Authorization")).value_or(TokenRole::kRead);
  if (actual == role || actual == TokenRole::kAdmin) return;
  throw HttpError(403, fmt::format("{} needs the {} token, but this is the {} token", action,
                                   get_token_role_name(role), get_token_role_name(actual)));
}

void HttpServer::start() {
  listener_.emplace(socket_.get(), tls_context_.get(), thread_count_,
                    [this](HttpConnection& connection) {
                      bool closed_by_peer = false;
                      process_request(connection, !connection.is_persistent(), closed_by_peer,
                                      disable_compression);
                    });
}

HttpServer::HandlerResponse HttpServer::screen_request(const httplib::Request& request,
                                                       httplib::Response& response) const {
  const std::string host = request.get_header_value("Host");
  if (!policy_.allows_host(host)) {
    throw HttpError(403, fmt::format("Host={} is not a loopback name", host));
  }
  if (request.has_header(kClusterHeader) &&
      request.get_header_value(kClusterHeader) != cluster_tag_) {
    throw HttpError(421, "the port belongs to a cluster with another cluster.name");
  }
  if (request.has_header("Origin")) {
    const std::string origin = request.get_header_value("Origin");
    if (!policy_.allows_origin(origin, host)) {
      throw HttpError(403, fmt::format("Origin={} is not a manager of this cluster", origin));
    }
    response.set_header("Access-Control-Allow-Origin", origin);
  }
  if (request.method == "OPTIONS") {
    response.status = 204;
    response.set_header("Access-Control-Allow-Headers", "Authorization, Content-Type");
    response.set_header("Access-Control-Max-Age", "600");
    return HandlerResponse::Handled;
  }
  if (const auto file = public_files_.find(request.path);
      file != public_files_.end() && request.method == "GET") {
    response.set_content(file->second.content.data(), file->second.content.size(),
                         file->second.content_type);
    return HandlerResponse::Handled;
  }
  if (!policy_.allows_authorization(request.method, request.get_header_value("Authorization"))) {
    response.set_header("WWW-Authenticate", "Bearer");
    throw HttpError(401,
                    "the API token is missing or wrong; it is in " + policy_.describe_token_file());
  }
  check_body_headers(request);
  check_regex_inputs(request);
  return HandlerResponse::Unhandled;
}

}  // namespace talvik
