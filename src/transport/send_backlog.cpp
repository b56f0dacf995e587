#include "transport/send_backlog.h"

#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <utility>

namespace talvik {
namespace {

struct SendResult {
  ssize_t sent_size;
  size_t offered_size;
};

SendResult send_vectors(int socket, ByteView head, std::span<const ByteView> parts, bool has_more) {
  std::array<iovec, IOV_MAX> vectors;  // NOLINT(*-member-init): 16 KiB, filled below.
  vectors[0] = {const_cast<uint8_t*>(head.data()), head.size()};
  const size_t count = std::min(parts.size(), vectors.size() - 1);
  size_t size = head.size();
  for (size_t index = 0; index < count; ++index) {
    vectors[index + 1] = {const_cast<uint8_t*>(parts[index].data()), parts[index].size()};
    size += parts[index].size();
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count + 1};
  has_more |= count < parts.size();
  return {sendmsg(socket, &message, MSG_NOSIGNAL | (has_more ? MSG_MORE : 0)), size};
}

SendResult send_next_bytes(int socket, const UnsentBytes& bytes) {
  if (bytes.memory == nullptr) return send_vectors(socket, bytes.head, bytes.parts, false);
  if (!bytes.head.empty()) return send_vectors(socket, bytes.head, {}, !bytes.parts.empty());
  const ByteView part = bytes.parts.front();
  off_t offset = part.data() - bytes.memory->get_bytes().data();
  return {sendfile(socket, bytes.memory->get_descriptor(), &offset, part.size()), part.size()};
}

/// Removes up to `size` bytes from the start of `bytes`, and returns the rest of `size`.
size_t remove_prefix(ByteView& bytes, size_t size) {
  const size_t removed_size = std::min(size, bytes.size());
  bytes = bytes.subspan(removed_size);
  return size - removed_size;
}

}  // namespace

size_t UnsentBytes::get_size() const {
  size_t size = head.size();
  for (const ByteView part : parts) size += part.size();
  return size;
}

SocketProgress UnsentBytes::send_to(int socket) {
  while (!head.empty() || !parts.empty()) {
    const auto [sent_size, offered_size] = send_next_bytes(socket, *this);
    if (sent_size < 0) return errno == EAGAIN ? SocketProgress::kBlocked : SocketProgress::kFailed;
    for (size_t size = remove_prefix(head, sent_size); !parts.empty(); parts = parts.subspan(1)) {
      size = remove_prefix(parts.front(), size);
      if (!parts.front().empty()) break;
    }
    if (std::cmp_less(sent_size, offered_size)) return SocketProgress::kBlocked;
  }
  return SocketProgress::kComplete;
}

void SendBacklog::Segment::copy_bytes(UnsentBytes bytes) {
  Bytes copy;
  copy.reserve(bytes.get_size());
  copy.insert(copy.end(), bytes.head.begin(), bytes.head.end());
  for (const ByteView part : bytes.parts) copy.insert(copy.end(), part.begin(), part.end());
  buffer = std::move(copy);
  unsent = {buffer};
}

void SendBacklog::add_segment(const UnsentBytes& bytes, Ownership ownership,
                              std::span<const ByteView> payload) {
  Segment segment;
  segment.copy_bytes(ownership == kCopied ? bytes : UnsentBytes{bytes.head});
  if (ownership != kCopied) {
    segment.parts.assign(bytes.parts.begin(), bytes.parts.end());
    segment.unsent = {segment.buffer, segment.parts, bytes.memory};
  }
  if (ownership == kBorrowed) segment.borrowed_payload = payload.data();
  size_ += bytes.get_size();
  const std::lock_guard lock(list_mutex_);
  segments_.push_back(std::move(segment));
}

void SendBacklog::release_payload(std::span<const ByteView> payload) {
  const auto is_borrower = [&](const Segment& segment) {
    return segment.borrowed_payload == payload.data() && !payload.empty();
  };
  std::unique_lock list_lock(list_mutex_);
  if (std::ranges::none_of(segments_, is_borrower)) return;
  list_lock.unlock();
  const std::lock_guard send_lock(send_mutex_);
  list_lock.lock();
  for (Segment& segment : segments_) {
    if (!is_borrower(segment)) continue;
    segment.copy_bytes(segment.unsent);
    segment.borrowed_payload = nullptr;
    retained_size_ += segment.retained_size = segment.buffer.size();
  }
}

SocketProgress SendBacklog::send_segment(int socket) {
  const std::lock_guard send_lock(send_mutex_);
  std::list<Segment> sent_segments;  // Freed without list_mutex_.
  std::unique_lock list_lock(list_mutex_);
  SocketProgress progress = SocketProgress::kComplete;
  if (!segments_.empty()) {
    Segment& segment = segments_.front();
    list_lock.unlock();
    const size_t size = segment.unsent.get_size();
    progress = segment.unsent.send_to(socket);
    const size_t sent_size = size - segment.unsent.get_size();
    list_lock.lock();
    size_ -= sent_size;
    if (progress == SocketProgress::kComplete) {
      retained_size_ -= segment.retained_size;
      sent_segments.splice(sent_segments.end(), segments_, segments_.begin());
      if (!segments_.empty()) return SocketProgress::kReady;
    }
  }
  // With list_mutex_ held, a segment is either seen above, or added after the delegation's end.
  if (progress != SocketProgress::kBlocked) is_delegated_ = false;
  return progress;
}

}  // namespace talvik
