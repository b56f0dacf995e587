#include "transport/payload_reader.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <utility>

namespace talvik {
namespace {

// A part and the socket's copy of it fit in a second-level cache.
constexpr size_t kPartSize = 256 << 10;

}  // namespace

PayloadReader::PayloadReader(const PayloadTarget& target, size_t size, ByteView start)
    : size_(size) {
  if (target.action == PayloadTarget::kReceive) {
    buffer_ = target.buffer;
    verify_ = target.verify;
    std::copy_n(start.data(), start.size(), buffer_);
  }
  add_received_bytes(start.size());
}

SocketProgress PayloadReader::read_part(int socket) {
  // On a TCP socket, MSG_TRUNC discards the bytes without writing to the buffer, so all threads
  // share it. AddressSanitizer still requires a buffer of the length that recv is given.
  static std::array<uint8_t, kPartSize> discard_buffer;
  const size_t part_size = std::min(get_remaining_size(), kPartSize);
  if (part_size == 0) return SocketProgress::kComplete;
  const ssize_t size = buffer_ != nullptr
                           ? recv(socket, buffer_ + received_size_, part_size, 0)
                           : recv(socket, discard_buffer.data(), part_size, MSG_TRUNC);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return SocketProgress::kFailed;
  if (size > 0) add_received_bytes(size);
  if (get_remaining_size() == 0) return SocketProgress::kComplete;
  return std::cmp_equal(size, part_size) ? SocketProgress::kReady : SocketProgress::kBlocked;
}

void PayloadReader::add_received_bytes(size_t size) {
  received_size_ += size;
  if (verify_ == nullptr) return;
  const std::optional<size_t> verified_size = verify_({buffer_, received_size_}, verified_size_);
  verified_size_ = verified_size.value_or(verified_size_);
  if (!verified_size) verify_ = nullptr;
}

}  // namespace talvik
