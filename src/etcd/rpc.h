// Unary gRPC calls with encoded messages. Only rpc.cpp includes gRPC's headers.
#pragma once

#include <functional>
#include <memory>

#include "etcd/etcd_endpoints.h"

namespace talvik {

struct RpcResult {
  std::optional<std::string> response;
  std::string error;  ///< Why `response` is absent.
};

/// One channel to each of several servers. A closed channel reconnects at its next call.
class RpcClient {
 public:
  struct Call;
  struct CallCanceller {
    void operator()(std::shared_ptr<Call>* call) const;
  };
  /// Cancels an unfinished call on destruction, which must precede that of the client.
  using CallHandle = std::unique_ptr<std::shared_ptr<Call>, CallCanceller>;
  using Callback = std::function<void(RpcResult)>;

  /// Blocking calls fail early once `is_interrupted`, if set, returns true.
  RpcClient(const std::vector<std::string>& addresses, const std::optional<TlsFiles>& tls,
            std::function<bool()> is_interrupted = {});
  ~RpcClient();

  /// `callback` runs exactly once, on the client's own thread, also after a cancellation.
  [[nodiscard]] CallHandle start_call(size_t server, const char* method, const std::string& request,
                                      Callback callback);
  /// Blocks for at most `timeout`.
  RpcResult call_server(size_t server, const char* method, const std::string& request,
                        Duration timeout);
  /// Calls all servers concurrently with an empty request, and blocks for at most `timeout`, or
  /// until `is_sufficient`, if set, returns true for the results so far.
  std::vector<RpcResult> call_all_servers(
      const char* method, Duration timeout,
      const std::function<bool(const std::vector<RpcResult>&)>& is_sufficient = {});
  /// Retries failed connections now, without waiting for their backoff.
  void reset_backoff();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Answers every call with the result of `handler`, which runs on the server's own thread.
/// With `tls`, it requires a client certificate. Throws InputError if it cannot bind `address`.
class RpcServer {
 public:
  using Handler = std::function<std::string(std::string_view method, std::string_view request)>;

  RpcServer(const std::string& address, const std::optional<TlsFiles>& tls, Handler handler);
  ~RpcServer();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace talvik
