#include "transport/frame_writer.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

constexpr size_t kMaxIdleCapacity = 4096;
// Small payloads wait for the flush, so that several share one write and one wake-up of the peer.
constexpr size_t kMaxBufferedPayloadSize = 32 << 10;
constexpr size_t kMaxBufferedSize = 256 << 10;
// Below this size per part, copying costs less than the additional system calls.
constexpr size_t kMinSpliceSize = 16 << 10;

bool contains_parts(ByteView memory, std::span<const ByteView> parts) {
  return std::ranges::all_of(parts, [&](ByteView part) {
    return std::greater_equal()(part.data(), memory.data()) &&
           std::less()(part.data(), memory.data() + memory.size());
  });
}

}  // namespace

void FrameWriter::write_frame(MessageType type, ByteView body, size_t payload_size) {
  if (2 * sent_size_ >= queue_.size()) {
    queue_.erase(queue_.begin(),
                 queue_.begin() + static_cast<ptrdiff_t>(std::exchange(sent_size_, 0)));
  }
  Encoder encoder(queue_);
  encoder.write_bytes(view_object(make_frame_header(type, body, payload_size)));
  encoder.write_bytes(body);
}

bool FrameWriter::write_frame(MessageType type, ByteView body, std::span<const ByteView> payload,
                              const Options& options) {
  std::vector<ByteView> parts(payload.begin(), payload.end());
  UnsentBytes bytes{.parts = parts};
  const size_t payload_size = bytes.get_size();
  write_frame(type, body, payload_size);
  if (payload_size == 0) return true;
  if (options.delivery == Delivery::kCopy && payload_size <= kMaxBufferedPayloadSize &&
      queue_.size() < kMaxBufferedSize) {
    for (const ByteView part : payload) Encoder(queue_).write_bytes(part);
    return true;
  }
  bytes.head = get_unsent_frames();

  auto ownership =
      options.delivery == Delivery::kBorrow ? SendBacklog::kBorrowed : SendBacklog::kCopied;
  if (options.delivery == Delivery::kReference && options.memory != nullptr &&
      contains_parts(options.memory->get_bytes(), payload)) {
    ownership = SendBacklog::kReferenced;
    if (payload_size >= kMinSpliceSize * payload.size()) bytes.memory = options.memory;
  }
  // A copy into fresh memory costs this thread as much as the socket's own copy.
  const bool is_delegating = options.is_delegating && ownership != SendBacklog::kCopied;
  const SocketProgress progress =
      is_delegating || get_backlog_size() > 0 ? SocketProgress::kBlocked : bytes.send_to(socket_);
  if (progress == SocketProgress::kBlocked) get_backlog().add_segment(bytes, ownership, payload);
  clear_queue();
  return progress != SocketProgress::kFailed;
}

void FrameWriter::release_payload(std::span<const ByteView> payload) {
  if (backlog_) backlog_->release_payload(payload);
}

bool FrameWriter::flush() {
  if (is_delegated() && !queue_.empty()) {
    backlog_->add_segment({get_unsent_frames()}, SendBacklog::kCopied);
    clear_queue();
  }
  if (is_delegated()) return true;
  SocketProgress progress = SocketProgress::kComplete;
  while (get_backlog_size() > 0) {
    progress = backlog_->send_segment(socket_);
    if (progress != SocketProgress::kReady) break;
  }
  if (progress == SocketProgress::kComplete) {
    UnsentBytes bytes{get_unsent_frames()};
    progress = bytes.send_to(socket_);
    sent_size_ = queue_.size() - bytes.head.size();
    if (bytes.head.empty()) clear_queue();
  }
  return progress != SocketProgress::kFailed;
}

SendBacklog& FrameWriter::get_backlog() {
  if (!backlog_) backlog_ = std::make_shared<SendBacklog>();
  return *backlog_;
}

void FrameWriter::clear_queue() {
  queue_.clear();
  sent_size_ = 0;
  if (queue_.capacity() > kMaxIdleCapacity) queue_.shrink_to_fit();
}

}  // namespace talvik
