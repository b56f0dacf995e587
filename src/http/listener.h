#pragma once

#include <list>
#include <thread>

#include "http/connection.h"

namespace talvik {

/// Accepts connections and receives their requests on one thread, so that an idle or slow client
/// occupies no worker. At its limits on connections and buffered bytes, and when the process runs
/// out of descriptors, it closes the connection that has waited longest. No error ends it.
class HttpListener {
 public:
  using RequestHandler = std::function<void(HttpConnection&)>;

  /// Calls `handler` on one of `worker_count` threads for each complete request. `socket` must be
  /// listening; it and `tls_context`, which may be null, must outlive the listener.
  HttpListener(int socket, SSL_CTX* tls_context, size_t worker_count, RequestHandler handler);
  /// Waits for the running handlers.
  ~HttpListener();

 private:
  /// A connection that waits for its request, or for the client to close after the response.
  struct Waiting {
    std::shared_ptr<HttpConnection> connection;
    Time deadline;
    bool is_answered = false;
  };

  void poll_sockets();
  void accept_connections();
  /// Returns false if the connection no longer waits.
  bool handle_input(const Waiting& waiting);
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
