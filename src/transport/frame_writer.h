#pragma once

#include <memory>

#include "transport/send_backlog.h"
#include "wire/frame_header.h"

namespace talvik {

/// The sending half of a non-blocking socket. Methods return false if the socket has failed.
class FrameWriter {
 public:
  struct Options {
    Delivery delivery = Delivery::kCopy;
    /// With Delivery::kReference, a payload that lies in it is never copied. It may be null.
    const SharedMemory* memory = nullptr;
    /// The caller is going to delegate the backlog. A payload that needs no copy joins it whole.
    bool is_delegating = false;
  };

  explicit FrameWriter(int socket) : socket_(socket) {}

  /// Queues a frame without payload, so that several share one system call.
  void write_frame(MessageType type, ByteView body, size_t payload_size = 0);
  /// Writes a frame at once, and adds what the socket does not take to the backlog. A small kCopy
  /// payload is queued instead, until `flush`.
  [[nodiscard]] bool write_frame(MessageType type, ByteView body, std::span<const ByteView> payload,
                                 const Options& options);
  /// See Transport::release_payload.
  void release_payload(std::span<const ByteView> payload);
  [[nodiscard]] bool flush();

  size_t get_queued_size() const { return get_backlog_size() + queue_.size() - sent_size_; }
  size_t get_backlog_size() const { return backlog_ ? backlog_->get_size() : 0; }
  size_t get_retained_size() const { return backlog_ ? backlog_->get_retained_size() : 0; }
  bool is_delegated() const { return backlog_ && backlog_->is_delegated(); }
  /// It lives as long as the writer.
  SendBacklog& get_backlog();

 private:
  ByteView get_unsent_frames() const { return ByteView(queue_).subspan(sent_size_); }
  void clear_queue();

  int socket_;
  std::shared_ptr<SendBacklog> backlog_;  // It precedes `queue_`. Most connections have none.
  Bytes queue_;
  size_t sent_size_ = 0;
};

}  // namespace talvik
