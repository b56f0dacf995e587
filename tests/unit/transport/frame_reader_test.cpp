#include "transport/frame_reader.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/system.h"

namespace talvik {
namespace {

struct DiscardingHandler : FrameHandler {
  size_t get_max_body_size() const override { return 0; }
  bool is_closing() const override { return false; }
  PayloadTarget get_payload_target(const FrameHeader&, ByteView) override {
    return {.action = PayloadTarget::kDiscard};
  }
  bool handle_frame(const FrameHeader&, ByteView) override {
    ++frame_count;
    return true;
  }

  int frame_count = 0;
};

// Unlike a TCP socket, a Unix socket writes the bytes that MSG_TRUNC discards to the buffer.
TEST(FrameReaderTest, discard_payload_without_writing_beyond_the_scratch_buffer) {
  constexpr size_t kScratchSize = 64;
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor sender(sockets[0]);
  const FileDescriptor receiver(sockets[1]);
  const Bytes payload(4096, 1);
  const FrameHeader header = make_frame_header({}, {}, payload.size());
  ASSERT_EQ(write(sender.get(), &header, sizeof header), ssize_t{sizeof header});
  ASSERT_EQ(write(sender.get(), payload.data(), payload.size()), std::ssize(payload));

  Bytes memory(payload.size());
  DiscardingHandler handler;
  FrameReader reader(receiver.get());
  EXPECT_EQ(reader.read_frames(handler, MutableByteView(memory).first(kScratchSize)),
            FrameReader::kOpen);
  EXPECT_EQ(handler.frame_count, 1);
  EXPECT_EQ(std::count(memory.begin() + kScratchSize, memory.end(), 1), 0);
}

}  // namespace
}  // namespace talvik
