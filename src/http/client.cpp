#include "http/client.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <nlohmann/json.hpp>

#include "base/system.h"
#include "http/access_policy.h"
#include "http/local_token.h"
#include "http/tls.h"

namespace talvik {
namespace {

/// Less than the time after which HttpListener closes an idle connection.
constexpr Duration kMaxIdleTime = 5s;

httplib::Headers create_keep_alive_headers() { return {{"Connection", "keep-alive"}}; }

void set_timeouts(httplib::Client& client, Duration timeout) {
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
}

httplib::Client create_client(const Config& config, NodeId node, Duration timeout,
                              bool is_command) {
  // The library sends without MSG_NOSIGNAL, and only its server ignores the signal.
  std::signal(SIGPIPE, SIG_IGN);
  httplib::Client client(get_http_origin(config, node));
  if (!config.security.tls_directory.empty()) {
    // The library's own check would compare the certificate with the address.
    client.enable_server_certificate_verification(false);
    require_cluster_certificate(client.ssl_context(), config.security.tls_directory);
  }
  client.set_address_family(AF_INET);
  client.set_tcp_nodelay(true);
  set_timeouts(client, timeout);
  client.set_default_headers({{kClusterHeader, compute_cluster_tag(config)}});
  if (!config.security.api_token.empty()) {
    // A host that may only read must not learn a token that may do more.
    const std::string& token = config.security.api_token;
    client.set_bearer_token_auth(is_command ? token
                                            : derive_token(decode_token(token), TokenRole::kRead));
  } else if (is_command) {
    client.set_bearer_token_auth(read_local_token(get_local_token_path(config)));
  }
  return client;
}

/// Client::stop would wait for a connection attempt or a TLS handshake to time out. The descriptor
/// is duplicated because the library may close its own at any time.
void shut_down_on_stop(httplib::Client& client, const std::stop_token& stop_token) {
  auto callback = std::make_shared<std::optional<std::stop_callback<std::function<void()>>>>();
  client.set_socket_options([callback, stop_token](int socket) {
    auto duplicate = std::make_shared<FileDescriptor>(fcntl(socket, F_DUPFD_CLOEXEC, 0));
    callback->emplace(stop_token, [duplicate] { shutdown(duplicate->get(), SHUT_RDWR); });
  });
}

}  // namespace

std::unique_ptr<httplib::Client> HttpConnectionPool::take_idle_client() {
  const std::lock_guard lock(mutex_);
  std::erase_if(idle_clients_, [now = get_monotonic_time()](const IdleClient& idle) {
    return now >= idle.expiry_time;
  });
  if (idle_clients_.empty()) return nullptr;
  std::unique_ptr<httplib::Client> client = std::move(idle_clients_.back().client);
  idle_clients_.pop_back();
  return client;
}

httplib::Result HttpConnectionPool::run_request(
    Duration timeout, const std::function<httplib::Result(httplib::Client&)>& request) {
  const Time deadline = get_monotonic_time() + timeout;
  for (std::unique_ptr<httplib::Client> client = take_idle_client();; client.reset()) {
    if (stop_token_.stop_requested()) return {nullptr, httplib::Error::Canceled};
    const bool is_reused = client != nullptr;
    if (!is_reused) {
      client = std::make_unique<httplib::Client>(create_client(*config_, node_, timeout, false));
      client->set_keep_alive(true);
      if (stop_token_.stop_possible()) shut_down_on_stop(*client, stop_token_);
    }
    set_timeouts(*client, timeout);
    httplib::Result result = request(*client);
    if (result) {
      const std::lock_guard lock(mutex_);
      idle_clients_.push_back({std::move(client), get_monotonic_time() + kMaxIdleTime});
      return result;
    }
    if (!is_reused || get_monotonic_time() >= deadline) return result;
  }
}

httplib::Result HttpConnectionPool::get_resource(const std::string& path, Duration timeout) {
  return run_request(timeout, [&](httplib::Client& client) {
    return client.Get(path, create_keep_alive_headers());
  });
}

httplib::Result HttpConnectionPool::download_body(const std::string& path, Duration timeout,
                                                  MutableByteView& buffer) {
  return run_request(timeout, [&, whole_buffer = buffer](httplib::Client& client) {
    buffer = whole_buffer;
    bool is_success = false;
    std::string error_body;
    httplib::Result result = client.Get(
        path, create_keep_alive_headers(),
        [&](const httplib::Response& response) {
          is_success = response.status == 200;
          return true;
        },
        [&](const char* data, size_t size) {
          if (!is_success) return !error_body.append(data, size).empty();
          if (size > buffer.size()) return false;
          std::memcpy(buffer.data(), data, size);
          buffer = buffer.subspan(size);
          return true;
        });
    if (result) result->body = std::move(error_body);
    return result;
  });
}

httplib::Result send_http_request(const Config& config, NodeId node, const std::string& path,
                                  Duration timeout, const std::string& json_body) {
  httplib::Client client = create_client(config, node, timeout, !json_body.empty());
  return json_body.empty() ? client.Get(path) : client.Post(path, json_body, "application/json");
}

std::string get_error_message(int status, const std::string& body) {
  const auto document = nlohmann::json::parse(body, nullptr, false);
  if (document.contains("error") && document["error"].is_string()) return document["error"];
  return fmt::format("HTTP status {}", status);
}

std::string describe_http_failure(const Config& config, NodeId node,
                                  const httplib::Result& result) {
  std::string reason = "no response";
  if (result) {
    reason = get_error_message(result->status, result->body);
  } else if (result.error() == httplib::Error::Connection) {
    reason = "no connection";
  } else if (result.error() == httplib::Error::SSLConnection) {
    reason = "the TLS handshake timed out, or the certificate is not from security.tls_directory";
  }
  return fmt::format("{} ({}): {}", format_node_id(node), get_http_origin(config, node), reason);
}

}  // namespace talvik
