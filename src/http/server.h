#pragma once

#include <httplib.h>
#include <nlohmann/json_fwd.hpp>

#include "http/access_policy.h"
#include "http/listener.h"

namespace talvik {

/// Thrown by a handler to answer with `status` and the body {"error": message}.
struct HttpError : std::runtime_error {
  HttpError(int status, const std::string& message) : runtime_error(message), status(status) {}
  int status;
};

/// Replaces invalid UTF-8 in the strings of `body`.
std::string format_json_body(const nlohmann::json& body);
void set_json_body(httplib::Response& response, const nlohmann::json& body);

/// The HTTP server on the `http_port` of a node. It speaks HTTPS if `security.tls_directory` is
/// set, applies the AccessPolicy, and limits the size and duration of requests.
/// Every error has a JSON body; an InputError from a handler has status 400.
/// Declare it after the data that its handlers use: its destructor waits for them.
class HttpServer : public httplib::Server {
 public:
  /// Throws InputError if the port cannot be bound, or if it is off loopback without a token and
  /// TLS.
  HttpServer(const Config& config, NodeId node, size_t thread_count = 16);

  /// Serves `content`, which must outlive the server, at `path` without requiring the token.
  void add_public_file(const std::string& path, std::string_view content, const char* content_type);
  /// Throws HttpError unless the token of `request` has `role`, or is the admin token.
  void require_role(const httplib::Request& request, TokenRole role, std::string_view action) const;
  /// Starts the threads. Add every handler first.
  void start();

 private:
  struct PublicFile {
    std::string_view content;
    const char* content_type;
  };

  void bind_port(const Config& config, NodeId node);
  HandlerResponse screen_request(const httplib::Request& request,
                                 httplib::Response& response) const;

  AccessPolicy policy_;
  std::string cluster_tag_;
  std::map<std::string, PublicFile> public_files_;
  std::shared_ptr<SSL_CTX> tls_context_;
  size_t thread_count_;
  FileDescriptor socket_;
  std::optional<HttpListener> listener_;
};

}  // namespace talvik
