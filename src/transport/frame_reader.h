#pragma once

#include "transport/payload_reader.h"
#include "wire/frame_header.h"

namespace talvik {

/// Receives the frames of one connection.
class FrameHandler {
 public:
  virtual ~FrameHandler() = default;
  virtual size_t get_max_body_size() const = 0;
  /// After this returns true, the reader calls nothing and writes to no payload buffer.
  virtual bool is_closing() const = 0;
  virtual PayloadTarget get_payload_target(const FrameHeader& header, ByteView body) = 0;
  /// Returns true if the handler has another thread continue `payload`. It then must not call
  /// FrameReader::read_frames until that thread has stopped.
  virtual bool delegate_payload(PayloadReader& /*payload*/) { return false; }
  virtual bool handle_frame(const FrameHeader& header, ByteView body) = 0;
};

/// The receiving half of a non-blocking socket. A payload goes straight from the socket to the
/// buffer that the handler names, except for the bytes that arrive in the read of its header.
class FrameReader {
 public:
  /// Only an IoThread, which also writes to the socket, reports kSendQueueFull.
  enum Result : uint8_t { kOpen, kDeferred, kClosed, kMalformed, kSendQueueFull };

  explicit FrameReader(int socket) : socket_(socket) {}

  /// Reads at most `scratch.size()` bytes of headers and bodies, and delivers the complete frames.
  [[nodiscard]] Result read_frames(FrameHandler& handler, MutableByteView scratch);

  /// The wire version in the last header.
  uint16_t get_version() const { return header_.version; }
  bool is_in_payload() const { return is_in_payload_; }
  /// Of the frame that is being delivered; see Frame::verified_size.
  size_t get_verified_size() const { return payload_.get_verified_size(); }

 private:
  Result parse_frames(FrameHandler& handler, ByteView& input);
  Result read_payload(FrameHandler& handler);

  int socket_;
  Bytes partial_;  // The start of the next frame; or, during a payload, the body of its frame.
  FrameHeader header_;
  PayloadReader payload_;
  bool is_in_payload_ = false;
};

}  // namespace talvik
