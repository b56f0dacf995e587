#include "net/frame_writer.h"

#include <sys/socket.h>

#include <cerrno>
#include <climits>
#include <utility>

namespace talvik {
namespace {

constexpr size_t kMaxIdleCapacity = 4096;

}  // namespace

bool FrameWriter::write_frame(MessageType type, ByteView body, std::span<const ByteView> payload) {
  size_t payload_size = 0;
  for (const ByteView part : payload) payload_size += part.size();
  Encoder encoder(queue_);
  encoder.write_bytes(view_object(make_frame_header(type, body, payload_size)));
  encoder.write_bytes(body);

  size_t part_offset = 0;
  for (bool is_full = false; !payload.empty() && !is_full;) {
    std::array<iovec, IOV_MAX> vectors;  // NOLINT(*-member-init): 16 KiB, filled below.
    const size_t part_count = std::min(payload.size(), vectors.size() - 1);
    vectors[0] = {queue_.data() + sent_size_, get_queued_size()};
    for (size_t index = 0; index < part_count; ++index) {
      vectors[index + 1] = {const_cast<uint8_t*>(payload[index].data()), payload[index].size()};
    }
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = part_count + 1};
    const int flags = MSG_NOSIGNAL | (part_count < payload.size() ? MSG_MORE : 0);
    const ssize_t result = sendmsg(socket_, &message, flags);
    if (result < 0 && errno != EAGAIN) return false;

    part_offset = std::max<ssize_t>(result, 0);
    const size_t queued_size = std::min(part_offset, get_queued_size());
    sent_size_ += queued_size;
    part_offset -= queued_size;
    size_t sent_count = 0;
    while (sent_count < part_count && part_offset >= payload[sent_count].size()) {
      part_offset -= payload[sent_count++].size();
    }
    payload = payload.subspan(sent_count);
    is_full = sent_count < part_count;
  }
  for (const ByteView part : payload) {
    encoder.write_bytes(part.subspan(std::exchange(part_offset, 0)));
  }
  return true;
}

bool FrameWriter::flush() {
  if (get_queued_size() > 0) {
    const ssize_t result = send(socket_, &queue_[sent_size_], get_queued_size(), MSG_NOSIGNAL);
    if (result < 0) return errno == EAGAIN;
    sent_size_ += result;
  }
  if (sent_size_ >= get_queued_size()) {
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(sent_size_));
    sent_size_ = 0;
    if (queue_.empty() && queue_.capacity() > kMaxIdleCapacity) queue_.shrink_to_fit();
  }
  return true;
}

}  // namespace talvik
