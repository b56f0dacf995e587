#include "transport/io_thread.h"

#include <sys/socket.h>

#include "support/loop_runner.h"

namespace talvik {
namespace {

constexpr MessageType kType = MessageType::kAssignment;
constexpr size_t kMaxQueuedSize = 8 << 20;

/// One end of a socket pair is on the thread; a test may put the other there too.
class IoThreadTest : public testing::Test, protected LoopRunner {
 protected:
  IoThreadTest() {
    std::array<int, 2> pair{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
    local = FileDescriptor(pair[0]);
    remote = FileDescriptor(pair[1]);
    add_connection(local);
  }

  void add_connection(const FileDescriptor& socket) {
    thread.add_connection({socket.get()}, FrameReader(socket.get()), FrameWriter(socket.get()));
  }
  FrameReader::Result wait_for_end() {
    thread.flush();
    wait_until([&] { return last_result != FrameReader::kOpen; });
    return last_result;
  }

  FileDescriptor local;
  FileDescriptor remote;
  std::vector<Bytes> bodies;
  FrameReader::Result last_result = FrameReader::kOpen;
  IoThread thread{get_loop(), kMaxQueuedSize,
                  [this](auto, FrameReader::Result result, MessageType, ByteView body, Time) {
                    last_result = result;
                    if (result == FrameReader::kOpen) bodies.emplace_back(body.begin(), body.end());
                  }};
};

TEST_F(IoThreadTest, deliver_frames_in_order_through_a_full_socket) {
  add_connection(remote);
  std::vector<Bytes> expected;
  for (size_t index = 0; index < 2000; ++index) {
    thread.send_frame({local.get()}, kType, expected.emplace_back(index, index));
    if (index % 100 == 99) thread.flush();
  }
  wait_until([&] { return bodies.size() == expected.size(); });
  EXPECT_TRUE(bodies == expected);
}

TEST_F(IoThreadTest, send_queued_frames_before_closing) {
  add_connection(remote);
  thread.send_frame({local.get()}, kType, Bytes{1});
  thread.remove_connection(std::move(local));
  wait_until([&] { return bodies.size() == 1; });
  EXPECT_EQ(wait_for_end(), FrameReader::kClosed);
}

TEST_F(IoThreadTest, reject_frame_with_payload) {
  const Bytes payload(10);
  FrameWriter writer(remote.get());
  ASSERT_TRUE(writer.write_frame(kType, {}, std::array{ByteView(payload)}, {}));
  ASSERT_TRUE(writer.flush());
  EXPECT_EQ(wait_for_end(), FrameReader::kMalformed);
}

TEST_F(IoThreadTest, end_connection_whose_peer_does_not_read) {
  for (int index = 0; index < 10; ++index) thread.send_frame({local.get()}, kType, Bytes(1 << 20));
  wait_until([&] {
    thread.send_frame({local.get()}, kType, {});
    thread.flush();
    return last_result != FrameReader::kOpen;
  });
  EXPECT_EQ(last_result, FrameReader::kSendQueueFull);
}

}  // namespace
}  // namespace talvik
