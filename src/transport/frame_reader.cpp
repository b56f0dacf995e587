#include "transport/frame_reader.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace talvik {
namespace {

constexpr size_t kMaxDiscardSize = size_t{1} << 20;

bool has_failed(ssize_t receive_result) {
  return receive_result == 0 || (receive_result < 0 && errno != EAGAIN);
}

}  // namespace

FrameReader::Result FrameReader::read_frames(FrameHandler& handler, MutableByteView scratch) {
  if (payload_remaining_ > 0) return read_payload(handler);
  const ssize_t size = recv(socket_, scratch.data(), scratch.size(), 0);
  if (has_failed(size)) return kClosed;
  ByteView input = scratch.first(std::max<ssize_t>(size, 0));
  const bool was_partial = !partial_.empty();
  if (was_partial) {
    Encoder(partial_).write_bytes(input);
    input = partial_;
  }
  const Result result = parse_frames(handler, input);
  if (was_partial) {
    const ptrdiff_t start = input.data() - partial_.data();
    partial_.resize(start + input.size());
    partial_.erase(partial_.begin(), partial_.begin() + start);
  } else {
    partial_.assign(input.begin(), input.end());
  }
  return result == kOpen && payload_remaining_ > 0 ? read_payload(handler) : result;
}

// Leaves in `input` what partial_ must keep.
FrameReader::Result FrameReader::parse_frames(FrameHandler& handler, ByteView& input) {
  while (!handler.is_closing()) {
    const FrameStatus status = parse_frame(input, handler.get_max_body_size(), header_);
    if (status != FrameStatus::kComplete) {
      return status == FrameStatus::kIncomplete ? kOpen : kMalformed;
    }
    const ByteView body = input.subspan(sizeof header_, header_.body_size);
    ByteView rest = input.subspan(sizeof header_ + body.size());
    if (header_.payload_size > 0) {
      const PayloadTarget target = handler.get_payload_target(header_, body);
      if (target.action == PayloadTarget::kReject) return kMalformed;
      if (target.action == PayloadTarget::kDefer) return kDeferred;
      if (handler.is_closing()) break;
      const size_t size = std::min<size_t>(rest.size(), header_.payload_size);
      payload_cursor_ = target.action == PayloadTarget::kReceive
                            ? std::copy_n(rest.data(), size, target.buffer)
                            : nullptr;
      payload_remaining_ = header_.payload_size - size;
      if (payload_remaining_ > 0) {
        input = body;
        return kOpen;
      }
      rest = rest.subspan(size);
    }
    if (!handler.handle_frame(header_, body)) return kMalformed;
    input = rest;
  }
  return kClosed;
}

FrameReader::Result FrameReader::read_payload(FrameHandler& handler) {
  // On a TCP socket, MSG_TRUNC discards the bytes without writing to the buffer, so all threads
  // share it. AddressSanitizer still requires a buffer of the length that recv is given.
  static std::array<uint8_t, kMaxDiscardSize> discard_buffer;
  const ssize_t size = payload_cursor_ != nullptr
                           ? recv(socket_, payload_cursor_, payload_remaining_, 0)
                           : recv(socket_, discard_buffer.data(),
                                  std::min(payload_remaining_, kMaxDiscardSize), MSG_TRUNC);
  if (size <= 0) return has_failed(size) ? kClosed : kOpen;
  if (payload_cursor_ != nullptr) payload_cursor_ += size;
  payload_remaining_ -= size;
  if (payload_remaining_ > 0) return kOpen;
  const bool is_valid = handler.handle_frame(header_, partial_);
  partial_.clear();
  return is_valid ? kOpen : kMalformed;
}

}  // namespace talvik
