#include "offline/transfer/frame_compressor.h"

#include <fmt/core.h>
#include <zstd.h>

#include <utility>

namespace talvik {
namespace {

// Small events compress only together. But one event is read, or damaged, with its whole frame.
constexpr size_t kMinFrameSize = 256 << 10;
constexpr size_t kMaxPendingFrameCount = 8;

size_t check_result(size_t result) {
  if (ZSTD_isError(result) == 0) return result;
  throw std::runtime_error(fmt::format("zstd compression failed: {}", ZSTD_getErrorName(result)));
}

}  // namespace

void FrameCompressor::end_event() {
  ++open_frame_.event_count;
  if (open_frame_.input.size() < kMinFrameSize) return;
  pending_frames_.push_back(
      std::async(std::launch::async, compress_frame, std::exchange(open_frame_, {}), level_));
  if (pending_frames_.size() > kMaxPendingFrameCount) open_frame_ = deliver_oldest_frame();
}

void FrameCompressor::finish_frames() {
  while (!pending_frames_.empty()) deliver_oldest_frame();
  Frame last_frame = std::exchange(open_frame_, {});
  if (last_frame.event_count > 0) deliver_frame(compress_frame(std::move(last_frame), level_));
}

FrameCompressor::Frame FrameCompressor::compress_frame(Frame frame, int level) {
  if (!frame.context) {
    frame.context.reset(ZSTD_createCCtx(), ZSTD_freeCCtx);
    if (!frame.context) throw std::bad_alloc();
    check_result(ZSTD_CCtx_setParameter(frame.context.get(), ZSTD_c_compressionLevel, level));
    // Products have no checksum of their own.
    check_result(ZSTD_CCtx_setParameter(frame.context.get(), ZSTD_c_checksumFlag, 1));
  }
  frame.output.resize(std::max(frame.output.size(), ZSTD_compressBound(frame.input.size())));
  frame.output_size =
      check_result(ZSTD_compress2(frame.context.get(), frame.output.data(), frame.output.size(),
                                  frame.input.data(), frame.input.size()));
  return frame;
}

FrameCompressor::Frame FrameCompressor::deliver_frame(Frame frame) {
  handle_frame_({frame.output.data(), frame.output_size}, std::exchange(frame.event_count, 0));
  frame.input.clear();
  return frame;
}

FrameCompressor::Frame FrameCompressor::deliver_oldest_frame() {
  Frame frame = pending_frames_.front().get();
  pending_frames_.pop_front();
  return deliver_frame(std::move(frame));
}

}  // namespace talvik
