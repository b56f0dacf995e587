#pragma once

#include <list>
#include <thread>

#include "http/connection.h"

namespace talvik {

/// Accepts connections and receives their requests on one thread, which also sends the ends of the
/// responses, so that an idle or slow client occupies no worker. At its limits on connections and
/// buffered bytes, and when the process runs out of descriptors, it closes the connection that has
/// waited longest. No error ends it.
class HttpListener {
 public:
  using RequestHandler = std::function<void(HttpConnection&)>;

  /// Calls `handler` on one of `worker_count` threads for each complete request. `socket` must be
  /// listening; it and `tls_context`, which may be null, must outlive the listener.
  HttpListener(int socket, SSL_CTX* tls_context, size_t worker_count, RequestHandler handler);
  /// Waits for the running handlers.
  ~HttpListener();

 private:
  enum class Phase : uint8_t {
    kRequest,
    kResponse,  ///< The client has yet to take the end of the response.
    kClose,     ///< The client has yet to close the connection.
  };
  /// A connection that waits for its client.
  struct Waiting {
    std::shared_ptr<HttpConnection> connection;
    Time deadline;
    Phase phase = Phase::kRequest;
  };

  void poll_sockets();
  void accept_connections();
  /// Returns false if the connection no longer waits.
  bool handle_event(Waiting& waiting);
  /// Returns false if the connection has failed.
  static bool advance_response(Waiting& waiting);
  void serve_request(const std::shared_ptr<HttpConnection>& connection);
  void enforce_limits();

  int socket_;
  SSL_CTX* tls_context_;
  RequestHandler handler_;
  FileDescriptor wakeup_;
  std::atomic<bool> stopping_ = false;
  std::atomic<size_t> dispatched_count_ = 0;
  std::list<Waiting> waiting_;  // The oldest first.
  Time accept_time_;            // After an error, `socket_` is not polled before this.
  std::mutex mutex_;
  std::list<Waiting> answered_;  // Guarded by `mutex_`; on the way back to `waiting_`.
  httplib::ThreadPool workers_;
  std::thread thread_;
};

}  // namespace talvik
