#include "http/listener.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "base/log.h"

namespace talvik {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kAcceptRetryInterval = 50ms;
constexpr size_t kMaxWaitingCount = 512;
constexpr size_t kMaxWaitingBytes = 16 << 20;
constexpr size_t kMaxDispatchedCount = 128;
/// Less than kMaxWaitingCount, so that each new connection is read before a later one displaces it.
constexpr size_t kMaxAcceptsPerPoll = 32;

}  // namespace

HttpListener::HttpListener(int socket, SSL_CTX* tls_context, size_t worker_count,
                           RequestHandler handler)
    : socket_(socket),
      tls_context_(tls_context),
      handler_(std::move(handler)),
      wakeup_([] {
        const int descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
        check_system_call(descriptor >= 0, "eventfd");
        return descriptor;
      }()),
      workers_(worker_count) {
  fcntl(socket_, F_SETFL, O_NONBLOCK);
  thread_ = std::thread([this] {
    while (!stopping_) poll_sockets();
  });
}

HttpListener::~HttpListener() {
  stopping_ = true;
  eventfd_write(wakeup_.get(), 1);
  thread_.join();
  workers_.shutdown();
}

void HttpListener::poll_sockets() {
  const Time now = get_monotonic_time();
  const bool is_accepting = now >= accept_time_;
  std::vector<pollfd> entries = {{wakeup_.get(), POLLIN, 0},
                                 {is_accepting ? socket_ : -1, POLLIN, 0}};
  Time deadline = is_accepting ? now + 1h : accept_time_;
  for (const Waiting& waiting : waiting_) {
    entries.push_back({waiting.connection->socket(), waiting.connection->get_poll_events(), 0});
    deadline = std::min(deadline, waiting.deadline);
  }
  const int timeout_ms = static_cast<int>(std::max(deadline - now, 0ns) / 1ms) + 1;
  if (poll(entries.data(), entries.size(), timeout_ms) < 0) {
    std::this_thread::sleep_for(kAcceptRetryInterval);
  }

  auto entry = entries.begin() + 2;
  for (auto waiting = waiting_.begin(); waiting != waiting_.end(); ++entry) {
    const bool remains = (entry->revents == 0 || handle_event(*waiting)) && now < waiting->deadline;
    waiting = remains ? std::next(waiting) : waiting_.erase(waiting);
  }
  if (eventfd_t count = 0; entries[0].revents != 0 && eventfd_read(wakeup_.get(), &count) == 0) {
    const std::lock_guard lock(mutex_);
    waiting_.splice(waiting_.end(), answered_);
  }
  if (entries[1].revents != 0) accept_connections();
  enforce_limits();
}

void HttpListener::accept_connections() {
  for (size_t count = 0; count < kMaxAcceptsPerPoll; ++count) {
    FileDescriptor socket(accept4(socket_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (socket) {
      waiting_.push_back(
          {std::make_shared<HttpConnection>(std::move(socket), tls_context_, stopping_),
           get_monotonic_time() + kRequestTimeout});
      continue;
    }
    // Without a free descriptor, accept fails even if no connection is pending.
    if (errno == EAGAIN || count > 0) return;
    if ((errno == EMFILE || errno == ENFILE) && waiting_.size() > kMaxAcceptsPerPoll) {
      return waiting_.pop_front();
    }
    spdlog::warn("cannot accept an HTTP connection: {}", std::generic_category().message(errno));
    accept_time_ = get_monotonic_time() + kAcceptRetryInterval;
    return;
  }
}

bool HttpListener::handle_event(Waiting& waiting) {
  if (waiting.phase == Phase::kClose) return waiting.connection->discard_input();
  if (waiting.phase == Phase::kResponse) return advance_response(waiting);
  const HttpConnection::Progress progress = waiting.connection->receive_request();
  if (progress == HttpConnection::Progress::kComplete && dispatched_count_ < kMaxDispatchedCount) {
    ++dispatched_count_;
    workers_.enqueue([this, connection = waiting.connection] { serve_request(connection); });
  }
  return progress == HttpConnection::Progress::kWaiting;
}

bool HttpListener::advance_response(Waiting& waiting) {
  const HttpConnection::Progress progress = waiting.connection->send_response();
  if (progress != HttpConnection::Progress::kComplete)
    return progress == HttpConnection::Progress::kWaiting;
  const bool is_persistent = waiting.connection->finish_response();
  waiting.phase = is_persistent ? Phase::kRequest : Phase::kClose;
  waiting.deadline = get_monotonic_time() + (is_persistent ? kRequestTimeout : kLingerTimeout);
  return true;
}

void HttpListener::serve_request(const std::shared_ptr<HttpConnection>& connection) {
  if (!stopping_) handler_(*connection);
  Waiting waiting{connection, get_monotonic_time() + kRequestTimeout, Phase::kResponse};
  const bool is_open = advance_response(waiting);
  --dispatched_count_;
  if (!is_open) return;
  const std::lock_guard lock(mutex_);
  answered_.push_back(std::move(waiting));
  eventfd_write(wakeup_.get(), 1);
}

void HttpListener::enforce_limits() {
  while (waiting_.size() > kMaxWaitingCount) waiting_.pop_front();
  size_t buffered_size = 0;
  for (const Waiting& waiting : waiting_) buffered_size += waiting.connection->get_buffered_size();
  for (; buffered_size > kMaxWaitingBytes; waiting_.pop_front()) {
    buffered_size -= waiting_.front().connection->get_buffered_size();
  }
}

}  // namespace talvik
