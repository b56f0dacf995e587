#include "transport/frame_reader.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

namespace talvik {
namespace {

constexpr int kMaxPartsPerRead = 16;

}  // namespace

FrameReader::Result FrameReader::read_frames(FrameHandler& handler, MutableByteView scratch) {
  if (is_in_payload_) return read_payload(handler);
  const ssize_t size = recv(socket_, scratch.data(), scratch.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return kClosed;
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
  return result == kOpen && is_in_payload_ ? read_payload(handler) : result;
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
    payload_ = {};
    if (header_.payload_size > 0) {
      const PayloadTarget target = handler.get_payload_target(header_, body);
      if (target.action == PayloadTarget::kReject) return kMalformed;
      if (target.action == PayloadTarget::kDefer) return kDeferred;
      if (handler.is_closing()) break;
      const size_t size = std::min<size_t>(rest.size(), header_.payload_size);
      payload_ = PayloadReader(target, header_.payload_size, rest.first(size));
      is_in_payload_ = size < header_.payload_size;
      if (is_in_payload_) {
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
  if (handler.delegate_payload(payload_)) return kDeferred;
  SocketProgress progress = SocketProgress::kReady;
  for (int count = 0; count < kMaxPartsPerRead && progress == SocketProgress::kReady; ++count)
    progress = payload_.read_part(socket_);
  if (progress == SocketProgress::kFailed) return kClosed;
  if (progress != SocketProgress::kComplete) return kOpen;
  is_in_payload_ = false;
  const bool is_valid = handler.handle_frame(header_, partial_);
  partial_.clear();
  return is_valid ? kOpen : kMalformed;
}

}  // namespace talvik
