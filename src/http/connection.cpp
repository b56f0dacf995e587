#include "http/connection.h"

#include <openssl/err.h>
#include <poll.h>

namespace talvik {
namespace {

constexpr Duration kWriteTimeout = 10s;
constexpr int kStopCheckIntervalMs = 50;
constexpr size_t kReceiveSize = 16 << 10;
constexpr size_t kMaxTlsWriteSize = 1 << 20;
constexpr std::string_view kHttpsRequiredResponse =
    "HTTP/1.1 400 Bad Request\r\nContent-Type: application/json\r\nContent-Length: 37\r\n\r\n"
    "{\"error\":\"this port requires HTTPS\"}\n";

ssize_t convert_socket_result(ssize_t result) {
  if (result > 0) return result;
  return result < 0 && (errno == EAGAIN || errno == EINTR) ? 0 : -1;
}

/// cpp-httplib matches a Range header with a recursive std::regex before any handler has checked
/// the token. No resource has ranges, so the header gets a name that the library ignores.
void rename_range_headers(std::span<char> headers) {
  constexpr std::string_view kPrefix = "\nrange:";
  for (size_t offset = 0; offset + kPrefix.size() <= headers.size(); ++offset) {
    if (strncasecmp(&headers[offset], kPrefix.data(), kPrefix.size()) == 0)
      headers[offset + 1] = 'X';
  }
}

}  // namespace

HttpConnection::HttpConnection(FileDescriptor socket, SSL_CTX* tls_context,
                               const std::atomic<bool>& stopping)
    : socket_(std::move(socket)), stopping_(stopping), poll_events_(POLLIN) {
  if (tls_context == nullptr) return;
  tls_.reset(SSL_new(tls_context));
  if (!tls_ || SSL_set_fd(tls_.get(), socket_.get()) != 1) throw std::bad_alloc();
  SSL_set_accept_state(tls_.get());
  SSL_set_mode(tls_.get(), SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);  // It may move to `unsent_`.
}

HttpConnection::Progress HttpConnection::receive_request() {
  std::array<char, kReceiveSize> buffer;
  do {
    const ssize_t size = receive_bytes(buffer);
    if (size <= 0) return size == 0 ? Progress::kWaiting : Progress::kClosed;
    request_.append(buffer.data(), size);
  } while (!is_request_complete());
  return Progress::kComplete;
}

// Only finds the end. If cpp-httplib reads the headers differently, it fails at the buffer's end.
bool HttpConnection::is_request_complete() {
  if (!expected_size_) {
    constexpr std::string_view kHeaderEnd = "\r\n\r\n";
    constexpr std::string_view kLengthPrefix = "\r\ncontent-length:";
    std::string headers = request_.substr(0, kMaxHeaderSize);
    const size_t end = headers.find(kHeaderEnd);
    if (end == std::string::npos) {
      request_.resize(headers.size());
      if (headers.size() == kMaxHeaderSize) rename_range_headers(request_);
      return headers.size() == kMaxHeaderSize;
    }
    headers.resize(end + kHeaderEnd.size());
    rename_range_headers(std::span(request_).first(headers.size()));
    is_chunked_ = strcasestr(headers.c_str(), "\r\ntransfer-encoding:") != nullptr;
    const char* length = strcasestr(headers.c_str(), kLengthPrefix.data());
    uint64_t body_size =
        length != nullptr ? std::strtoull(length + kLengthPrefix.size(), nullptr, 10) : 0;
    is_persistent_ = headers.starts_with("GET ") && headers.size() == request_.size() &&
                     headers.find('\0') == std::string::npos && length == nullptr && !is_chunked_ &&
                     strcasestr(headers.c_str(), "\r\nconnection: keep-alive\r\n") != nullptr;
    if (is_chunked_) body_size = kMaxBodySize;
    expected_size_ = headers.size() + (body_size <= kMaxBodySize ? body_size : 0);
  }
  request_.resize(std::min(request_.size(), *expected_size_));
  return request_.size() == *expected_size_ || (is_chunked_ && request_.ends_with("\r\n0\r\n\r\n"));
}

ssize_t HttpConnection::read(char* destination, size_t size) {
  if (!is_readable()) return -1;
  size = request_.copy(destination, size, consumed_size_);
  consumed_size_ += size;
  return static_cast<ssize_t>(size);
}

ssize_t HttpConnection::write(const char* source, size_t size) {
  // cpp-httplib does not repeat every partial write.
  Time deadline = get_monotonic_time() + kWriteTimeout;
  for (std::string_view rest(source, size); !rest.empty();) {
    const bool has_unsent = !unsent_.empty();
    const ssize_t sent_size = send_bytes(has_unsent ? unsent_ : rest);
    if (sent_size > 0) {
      has_unsent ? void(unsent_.erase(0, sent_size)) : rest.remove_prefix(sent_size);
      deadline = get_monotonic_time() + kWriteTimeout;
      continue;
    }
    if (sent_size < 0 || stopping_ || get_monotonic_time() >= deadline) {
      is_persistent_ = false;
      unsent_.clear();
      return -1;
    }
    if (unsent_.size() + rest.size() <= kMaxUnsentSize) {
      unsent_ += rest;
      break;
    }
    pollfd entry{socket_.get(), poll_events_, 0};
    poll(&entry, 1, kStopCheckIntervalMs);
  }
  return static_cast<ssize_t>(size);
}

HttpConnection::Progress HttpConnection::send_response() {
  while (!unsent_.empty()) {
    const ssize_t size = send_bytes(unsent_);
    if (size <= 0) return size == 0 ? Progress::kWaiting : Progress::kClosed;
    unsent_.erase(0, size);
  }
  return Progress::kComplete;
}

bool HttpConnection::finish_response() {
  std::string().swap(request_);
  expected_size_.reset();
  consumed_size_ = 0;
  poll_events_ = POLLIN;
  if (std::exchange(is_persistent_, false)) return true;
  if (tls_) SSL_shutdown(tls_.get());
  ERR_clear_error();
  shutdown(socket_.get(), SHUT_WR);
  return false;
}

bool HttpConnection::discard_input() {
  std::array<char, kReceiveSize> buffer;
  return convert_socket_result(recv(socket_.get(), buffer.data(), buffer.size(), 0)) >= 0;
}

ssize_t HttpConnection::receive_bytes(std::span<char> buffer) {
  if (!tls_) return convert_socket_result(recv(socket_.get(), buffer.data(), buffer.size(), 0));
  ERR_clear_error();
  const ssize_t size =
      convert_tls_result(SSL_read(tls_.get(), buffer.data(), static_cast<int>(buffer.size())));
  if (size < 0 && ERR_GET_REASON(ERR_peek_error()) == SSL_R_HTTP_REQUEST && discard_input()) {
    send(socket_.get(), kHttpsRequiredResponse.data(), kHttpsRequiredResponse.size(), MSG_NOSIGNAL);
  }
  return size;
}

ssize_t HttpConnection::send_bytes(std::string_view bytes) {
  poll_events_ = POLLOUT;
  if (!tls_) {
    return convert_socket_result(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
  }
  ERR_clear_error();
  const auto size = static_cast<int>(std::min(bytes.size(), kMaxTlsWriteSize));
  return convert_tls_result(SSL_write(tls_.get(), bytes.data(), size));
}

ssize_t HttpConnection::convert_tls_result(int result) {
  if (result > 0) return result;
  const int error = SSL_get_error(tls_.get(), result);
  if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) {
    SSL_set_quiet_shutdown(tls_.get(), 1);  // OpenSSL allows no I/O after a fatal error.
    return -1;
  }
  poll_events_ = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
  return 0;
}

}  // namespace talvik
