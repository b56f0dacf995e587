#pragma once

#include <httplib.h>

#include <array>

#include "base/types.h"

namespace talvik {

/// The socket of one HTTP request, with limits on the request's total size and duration.
/// cpp-httplib 0.11 limits neither the headers nor a chunked body, and only the time per read.
class BoundedStream : public httplib::Stream {
 public:
  static constexpr size_t kMaxRequestSize = 32 << 10;

  /// Does not own `descriptor`. A wait for the peer ends early once `stopping` is set.
  BoundedStream(int descriptor, const std::atomic<bool>& stopping);

  bool is_readable() const override;
  bool is_writable() const override;
  ssize_t read(char* destination, size_t size) override;
  ssize_t write(const char* source, size_t size) override;
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return descriptor_; }

  /// Ends the response, and briefly discards input: closing a socket with unread input resets the
  /// connection, and the peer could lose the response.
  void finish_response();

 private:
  bool wait_for_socket(int16_t poll_events, Time deadline) const;

  int descriptor_;
  const std::atomic<bool>& stopping_;
  Time read_deadline_;
  std::array<char, kMaxRequestSize> request_{};
  size_t received_size_ = 0;
  size_t consumed_size_ = 0;
};

}  // namespace talvik
