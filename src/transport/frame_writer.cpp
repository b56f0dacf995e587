#include "transport/frame_writer.h"

#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <utility>

namespace talvik {
namespace {

constexpr size_t kMaxIdleCapacity = 4096;
// Below this size per part, copying costs less than the additional system calls.
constexpr size_t kMinSpliceSize = 16 << 10;

bool can_splice(std::span<const ByteView> payload, size_t payload_size, ByteView memory) {
  return payload_size >= kMinSpliceSize * payload.size() &&
         std::ranges::all_of(payload, [&](ByteView part) {
           return std::greater_equal()(part.data(), memory.data()) &&
                  std::less()(part.data(), memory.data() + memory.size());
         });
}

}  // namespace

bool FrameWriter::write_frame(MessageType type, ByteView body, std::span<const ByteView> payload,
                              const SharedMemory* memory) {
  size_t payload_size = 0;
  for (const ByteView part : payload) payload_size += part.size();
  if (sent_size_ >= get_queued_size()) {
    queue_.erase(queue_.begin(),
                 queue_.begin() + static_cast<ptrdiff_t>(std::exchange(sent_size_, 0)));
  }
  Encoder encoder(queue_);
  encoder.write_bytes(view_object(make_frame_header(type, body, payload_size)));
  encoder.write_bytes(body);

  if (payload.empty()) return true;

  const ssize_t result = memory != nullptr && can_splice(payload, payload_size, memory->get_bytes())
                             ? splice_parts(payload, *memory)
                             : copy_parts(payload);
  if (result < 0 && errno != EAGAIN) return false;
  size_t sent_size = std::max<ssize_t>(result, 0);
  const size_t sent_from_queue = std::min(sent_size, get_queued_size());
  sent_size_ += sent_from_queue;
  sent_size -= sent_from_queue;
  // A batch has thousands of parts; growing by doubling would copy and fault it in twice.
  const size_t needed_size = queue_.size() + payload_size - sent_size;
  if (needed_size > 2 * queue_.capacity()) queue_.reserve(needed_size);
  for (const ByteView part : payload) {
    const size_t sent_from_part = std::min(sent_size, part.size());
    encoder.write_bytes(part.subspan(sent_from_part));
    sent_size -= sent_from_part;
  }
  return true;
}

ssize_t FrameWriter::splice_parts(std::span<const ByteView> payload, const SharedMemory& memory) {
  ssize_t total = send(socket_, &queue_[sent_size_], get_queued_size(), MSG_NOSIGNAL | MSG_MORE);
  if (std::cmp_not_equal(total, get_queued_size())) return total;
  for (const ByteView part : payload) {
    off_t offset = part.data() - memory.get_bytes().data();
    const ssize_t size = sendfile(socket_, memory.get_descriptor(), &offset, part.size());
    total += std::max<ssize_t>(size, 0);
    if (std::cmp_not_equal(size, part.size())) break;  // The next flush reports any failure.
  }
  return total;
}

ssize_t FrameWriter::copy_parts(std::span<const ByteView> payload) {
  std::array<iovec, IOV_MAX> vectors;  // NOLINT(*-member-init): 16 KiB, filled below.
  vectors[0] = {&queue_[sent_size_], get_queued_size()};
  size_t count = 1;
  size_t expected_total = get_queued_size();
  ssize_t total = 0;
  for (const ByteView& part : payload) {
    vectors[count++] = {const_cast<uint8_t*>(part.data()), part.size()};
    expected_total += part.size();
    const bool is_last = &part == &payload.back();
    if (count < vectors.size() && !is_last) continue;
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = std::exchange(count, 0)};
    const ssize_t size = sendmsg(socket_, &message, MSG_NOSIGNAL | (is_last ? 0 : MSG_MORE));
    if (size < 0) return total > 0 ? total : size;
    total += size;
    if (std::cmp_not_equal(total, expected_total)) break;
  }
  return total;
}

bool FrameWriter::flush() {
  if (get_queued_size() > 0) {
    const ssize_t result = send(socket_, &queue_[sent_size_], get_queued_size(), MSG_NOSIGNAL);
    if (result < 0) return errno == EAGAIN;
    sent_size_ += result;
  }
  if (get_queued_size() == 0) {
    queue_.clear();
    sent_size_ = 0;
    if (queue_.capacity() > kMaxIdleCapacity) queue_.shrink_to_fit();
  }
  return true;
}

}  // namespace talvik
