#pragma once

#include <httplib.h>

#include <optional>

#include "base/system.h"

namespace talvik {

/// The socket of an HTTP client, with or without TLS. It buffers a whole request without
/// blocking, and cpp-httplib then parses that buffer: the library itself would hold a thread while
/// it waits for a client, and limits neither the headers nor a chunked body.
class HttpConnection : public httplib::Stream {
 public:
  static constexpr size_t kMaxHeaderSize = 32 << 10;
  static constexpr size_t kMaxBodySize = 1 << 20;
  /// `write` waits for the peer only beyond this. It exceeds each response that needs no token.
  static constexpr size_t kMaxUnsentSize = 64 << 10;

  enum class Progress : uint8_t {
    kWaiting,   ///< Call again once get_poll_events occur.
    kComplete,  ///< The request is buffered, or is cut off at a limit and will be refused.
    kClosed,
  };

  /// `socket` must be non-blocking. `tls_context` is null for plain HTTP. A write that waits for
  /// the peer fails once `stopping` is set.
  HttpConnection(FileDescriptor socket, SSL_CTX* tls_context, const std::atomic<bool>& stopping);

  Progress receive_request();
  int16_t get_poll_events() const { return poll_events_; }
  size_t get_buffered_size() const { return request_.size() + unsent_.size(); }
  /// Sends what `write` has buffered, without blocking.
  Progress send_response();

  /// True if the buffered request is a GET that asks for `Connection: keep-alive`, and has no body.
  /// Otherwise a second request could be the unread body of a refused one, without its Origin.
  bool is_persistent() const { return is_persistent_; }
  /// Ends the response and frees the request. Returns true if a further request may follow.
  bool finish_response();
  /// Returns false once the peer has closed. Closing a socket with unread input resets the
  /// connection, and the peer could lose the response.
  bool discard_input();

  bool is_readable() const override { return consumed_size_ < request_.size(); }
  bool is_writable() const override { return true; }
  ssize_t read(char* destination, size_t size) override;
  ssize_t write(const char* source, size_t size) override;
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_.get(); }

 private:
  /// These return the number of bytes, or 0 if the call would block, or -1 on a failure or close.
  ssize_t receive_bytes(std::span<char> buffer);
  ssize_t send_bytes(std::string_view bytes);
  ssize_t convert_tls_result(int result);

  bool is_request_complete();

  FileDescriptor socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  const std::atomic<bool>& stopping_;
  int16_t poll_events_;
  std::string request_;
  std::string unsent_;
  std::optional<size_t> expected_size_;  // Known once the headers are complete.
  bool is_chunked_ = false;
  bool is_persistent_ = false;
  size_t consumed_size_ = 0;
};

}  // namespace talvik
