#pragma once

#include <deque>
#include <functional>
#include <future>

#include "base/types.h"

struct ZSTD_CCtx_s;

namespace talvik {

/// Compresses consecutive events into zstd frames, several at a time on threads of their own.
class FrameCompressor {
 public:
  /// Takes each frame in order, with the number of its events, on the caller's thread.
  using FrameHandler = std::function<void(ByteView frame, size_t event_count)>;

  FrameCompressor(int level, FrameHandler handle_frame)
      : level_(level), handle_frame_(std::move(handle_frame)) {}

  /// The caller appends one event to these bytes, and then calls end_event.
  Bytes& get_input() { return open_frame_.input; }
  /// These two throw std::runtime_error if zstd fails.
  void end_event();
  void finish_frames();

 private:
  struct Frame {
    Bytes input;
    size_t event_count = 0;
    Bytes output;
    size_t output_size = 0;
    std::shared_ptr<ZSTD_CCtx_s> context;
  };

  static Frame compress_frame(Frame frame, int level);
  /// Returns the frame without its events, so that its memory can be used again.
  Frame deliver_frame(Frame frame);
  Frame deliver_oldest_frame();

  int level_;
  FrameHandler handle_frame_;
  Frame open_frame_;
  std::deque<std::future<Frame>> pending_frames_;
};

}  // namespace talvik
