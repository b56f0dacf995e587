#include "etcd/rpc.h"

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <condition_variable>
#include <fstream>
#include <thread>

#include "base/system.h"

namespace talvik {
namespace {

constexpr int kKeepaliveIntervalMs = 1000;
constexpr int kConnectionTimeoutMs = 3000;
constexpr int kReconnectIntervalMs = 100;
constexpr int kMaxServerRequestBytes = 1024;
constexpr Duration kInterruptPollInterval = 20ms;

std::string read_text(const std::filesystem::path& path) {
  std::ifstream input(path);
  return {std::istreambuf_iterator<char>(input), {}};
}

std::shared_ptr<grpc::Channel> create_channel(const std::string& address,
                                              const std::optional<TlsFiles>& tls) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kReconnectIntervalMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectIntervalMs);
  // Despite its name, this is the timeout of one connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, kConnectionTimeoutMs);
  // After a partition, a new connection is faster than TCP's retransmission backoff.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kConnectionTimeoutMs);
  const auto credentials =
      tls ? grpc::SslCredentials(
                {read_text(tls->authority), read_text(tls->key), read_text(tls->certificate)})
          : grpc::InsecureChannelCredentials();
  return grpc::CreateCustomChannel(address, credentials, arguments);
}

std::shared_ptr<grpc::ServerCredentials> create_server_credentials(
    const std::optional<TlsFiles>& tls) {
  if (!tls) return grpc::InsecureServerCredentials();
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = read_text(tls->authority);
  options.pem_key_cert_pairs.push_back({read_text(tls->key), read_text(tls->certificate)});
  return grpc::SslServerCredentials(options);
}

grpc::ByteBuffer create_buffer(const std::string& message) {
  const grpc::Slice slice(message);
  return {&slice, 1};
}

/// Collects the results of concurrent calls for a blocked caller.
class ResultCollector : public std::enable_shared_from_this<ResultCollector> {
 public:
  explicit ResultCollector(size_t count)
      : results_(count, {.error = "no response within the timeout"}), pending_count_(count) {}

  RpcClient::Callback create_callback(size_t index) {
    return [self = shared_from_this(), index](RpcResult result) {
      const std::lock_guard lock(self->mutex_);
      self->results_[index] = std::move(result);
      --self->pending_count_;
      self->changed_.notify_one();
    };
  }

  std::vector<RpcResult> wait_for_results(
      Duration timeout, const std::function<bool()>& is_interrupted,
      const std::function<bool(const std::vector<RpcResult>&)>& is_sufficient) {
    const Time deadline = get_monotonic_time() + timeout;
    std::unique_lock lock(mutex_);
    while (pending_count_ > 0 && get_monotonic_time() < deadline) {
      if ((is_interrupted && is_interrupted()) || (is_sufficient && is_sufficient(results_))) break;
      changed_.wait_for(lock, kInterruptPollInterval);
    }
    return results_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<RpcResult> results_;  // Guarded by mutex_.
  size_t pending_count_;            // Guarded by mutex_.
};

}  // namespace

struct RpcClient::Call {
  grpc::ClientContext context;
  std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
  grpc::ByteBuffer response;
  grpc::Status status;
  Callback callback;
  std::atomic<bool> finished = false;
  std::shared_ptr<Call> self;  // Keeps the call alive while the completion queue refers to it.

  RpcResult get_result() const {
    grpc::Slice slice;
    if (!status.ok() || !response.DumpToSingleSlice(&slice).ok()) {
      return {.error = status.error_message()};
    }
    return {.response = std::string(slice.begin(), slice.end())};
  }
};

void RpcClient::CallCanceller::operator()(std::shared_ptr<Call>* call) const {
  const std::unique_ptr<std::shared_ptr<Call>> owner(call);
  if (!(*call)->finished) (*call)->context.TryCancel();
}

struct RpcClient::State {
  std::vector<std::shared_ptr<grpc::Channel>> channels;
  std::function<bool()> is_interrupted;
  grpc::CompletionQueue queue;
  std::jthread thread;

  void complete_calls() {
    void* tag = nullptr;
    bool succeeded = false;
    while (queue.Next(&tag, &succeeded)) {
      const std::shared_ptr<Call> call = std::move(static_cast<Call*>(tag)->self);
      call->finished = true;
      call->callback(call->get_result());
    }
  }
};

RpcClient::RpcClient(const std::vector<std::string>& addresses, const std::optional<TlsFiles>& tls,
                     std::function<bool()> is_interrupted)
    : state_(std::make_unique<State>()) {
  for (const std::string& address : addresses) {
    state_->channels.push_back(create_channel(address, tls));
  }
  state_->is_interrupted = std::move(is_interrupted);
  state_->thread = std::jthread([state = state_.get()] { state->complete_calls(); });
}

RpcClient::~RpcClient() { state_->queue.Shutdown(); }

RpcClient::CallHandle RpcClient::start_call(size_t server, const char* method,
                                            const std::string& request, Callback callback) {
  const auto call = std::make_shared<Call>();
  call->self = call;
  call->callback = std::move(callback);
  call->reader =
      grpc::GenericStub(state_->channels.at(server))
          .PrepareUnaryCall(&call->context, method, create_buffer(request), &state_->queue);
  call->reader->StartCall();
  call->reader->Finish(&call->response, &call->status, call.get());
  return CallHandle(new std::shared_ptr<Call>(call));
}

RpcResult RpcClient::call_server(size_t server, const char* method, const std::string& request,
                                 Duration timeout) {
  const auto collector = std::make_shared<ResultCollector>(1);
  const CallHandle call = start_call(server, method, request, collector->create_callback(0));
  return collector->wait_for_results(timeout, state_->is_interrupted, {}).front();
}

std::vector<RpcResult> RpcClient::call_all_servers(
    const char* method, Duration timeout,
    const std::function<bool(const std::vector<RpcResult>&)>& is_sufficient) {
  const auto collector = std::make_shared<ResultCollector>(state_->channels.size());
  std::vector<CallHandle> calls(state_->channels.size());
  for (size_t server = 0; server < calls.size(); ++server) {
    calls[server] = start_call(server, method, {}, collector->create_callback(server));
  }
  return collector->wait_for_results(timeout, state_->is_interrupted, is_sufficient);
}

void RpcClient::reset_backoff() {
  for (const auto& channel : state_->channels) {
    grpc::experimental::ChannelResetConnectionBackoff(channel.get());
  }
}

struct RpcServer::State {
  /// The tag of its own acceptance, request and completion.
  struct Exchange {
    grpc::GenericServerContext context;
    grpc::GenericServerAsyncReaderWriter stream{&context};
    grpc::ByteBuffer request;
    int step = 0;
  };

  Handler handler;
  grpc::AsyncGenericService service;
  std::unique_ptr<grpc::ServerCompletionQueue> queue;
  std::unique_ptr<grpc::Server> server;
  std::mutex mutex;
  bool stopped = false;  // Guarded by mutex. Nothing may be started on a queue after its shutdown.
  std::jthread thread;

  void accept_call() {
    auto* exchange = new Exchange;
    service.RequestCall(&exchange->context, &exchange->stream, queue.get(), queue.get(), exchange);
  }

  void answer_calls() {
    void* tag = nullptr;
    bool succeeded = false;
    while (queue->Next(&tag, &succeeded)) {
      auto* exchange = static_cast<Exchange*>(tag);
      const std::lock_guard lock(mutex);
      const int step = exchange->step++;
      if (stopped || !succeeded || step == 2) {
        delete exchange;
      } else if (step == 0) {
        exchange->stream.Read(&exchange->request, tag);
        accept_call();
      } else {
        grpc::Slice request;
        std::ignore = exchange->request.DumpToSingleSlice(&request);
        const std::string response =
            handler(exchange->context.method(), std::string(request.begin(), request.end()));
        exchange->stream.WriteAndFinish(create_buffer(response), {}, grpc::Status::OK, tag);
      }
    }
  }
};

RpcServer::RpcServer(const std::string& address, const std::optional<TlsFiles>& tls,
                     Handler handler)
    : state_(std::make_unique<State>()) {
  state_->handler = std::move(handler);
  grpc::ServerBuilder builder;
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  builder.SetMaxReceiveMessageSize(kMaxServerRequestBytes);
  builder.AddListeningPort(address, create_server_credentials(tls));
  builder.RegisterAsyncGenericService(&state_->service);
  state_->queue = builder.AddCompletionQueue();
  state_->server = builder.BuildAndStart();
  if (!state_->server) {
    throw InputError("cannot listen on " + address +
                     ": the port is in use, or a file in security.tls_directory is invalid");
  }
  state_->accept_call();
  state_->thread = std::jthread([state = state_.get()] { state->answer_calls(); });
}

RpcServer::~RpcServer() {
  {
    const std::lock_guard lock(state_->mutex);
    state_->stopped = true;
  }
  state_->server->Shutdown(std::chrono::system_clock::now());
  state_->queue->Shutdown();
}

}  // namespace talvik
