#include "service/http/bounded_stream.h"

#include <poll.h>

#include "base/system.h"

namespace talvik {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kWriteTimeout = 10s;
constexpr Duration kLingerTimeout = 200ms;
constexpr int kStopCheckIntervalMs = 50;

}  // namespace

BoundedStream::BoundedStream(int descriptor, const std::atomic<bool>& stopping)
    : descriptor_(descriptor),
      stopping_(stopping),
      read_deadline_(get_monotonic_time() + kRequestTimeout) {}

bool BoundedStream::wait_for_socket(int16_t poll_events, Time deadline) const {
  pollfd entry{descriptor_, poll_events, 0};
  while (poll(&entry, 1, kStopCheckIntervalMs) <= 0) {
    if (stopping_ || get_monotonic_time() >= deadline) return false;
  }
  return true;
}

bool BoundedStream::is_readable() const {
  return consumed_size_ < received_size_ || wait_for_socket(POLLIN, read_deadline_);
}

bool BoundedStream::is_writable() const {
  return wait_for_socket(POLLOUT, get_monotonic_time() + kWriteTimeout);
}

ssize_t BoundedStream::read(char* destination, size_t size) {
  if (consumed_size_ == received_size_) {
    if (received_size_ == request_.size() || get_monotonic_time() >= read_deadline_ ||
        !is_readable()) {
      return -1;
    }
    const ssize_t count = recv(descriptor_, request_.data() + received_size_,
                               request_.size() - received_size_, MSG_DONTWAIT);
    if (count <= 0) return count;
    received_size_ += count;
  }
  size = std::min(size, received_size_ - consumed_size_);
  std::memcpy(destination, request_.data() + consumed_size_, size);
  consumed_size_ += size;
  return static_cast<ssize_t>(size);
}

ssize_t BoundedStream::write(const char* source, size_t size) {
  // cpp-httplib does not repeat every partial write.
  for (size_t offset = 0; offset < size;) {
    if (!is_writable()) return -1;
    const ssize_t count =
        send(descriptor_, source + offset, size - offset, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return -1;
    offset += std::max<ssize_t>(count, 0);
  }
  return static_cast<ssize_t>(size);
}

void BoundedStream::finish_response() {
  shutdown(descriptor_, SHUT_WR);
  const Time deadline = get_monotonic_time() + kLingerTimeout;
  while (get_monotonic_time() < deadline && wait_for_socket(POLLIN, deadline) &&
         recv(descriptor_, request_.data(), request_.size(), MSG_DONTWAIT) > 0) {
  }
}

}  // namespace talvik
