// Also built with ThreadSanitizer, in tests/threads.
#include <gmock/gmock.h>

#include "base/random.h"
#include "format/fragment_verifier.h"
#include "support/loop_runner.h"
#include "support/reserved_port.h"
#include "transport/tcp_transport.h"
#include "wire/message_types.h"

namespace talvik {
namespace {

constexpr NodeId kReadoutId{Role::kReadout, 0};
constexpr NodeId kFilterId{Role::kFilter, 0};
constexpr MessageType kType = MessageType::kBatchWrite;
constexpr size_t kLargeSize = 48 << 20;  // Exceeds both socket buffers.

/// Returns valid fragments of `payload_size` bytes each.
Bytes create_fragments(size_t count, uint32_t payload_size, uint64_t seed = 1) {
  const size_t size = get_fragment_size(payload_size);
  Bytes bytes(count * size, static_cast<uint8_t>(seed));
  for (size_t index = 0; index < count; ++index) {
    auto& header = *reinterpret_cast<FragmentHeader*>(&bytes[index * size]);
    header = {.payload_size = payload_size, .event = seed + index};
    header.checksum = compute_fragment_checksum(header);
  }
  return bytes;
}

std::vector<ByteView> split_bytes(ByteView bytes, size_t part_size) {
  std::vector<ByteView> parts;
  for (size_t offset = 0; offset < bytes.size(); offset += part_size)
    parts.push_back(bytes.subspan(offset, std::min(part_size, bytes.size() - offset)));
  return parts;
}

struct PayloadNode final : Node {
  PayloadNode(const Config& config, NodeId id, EventLoop& loop) : transport(config, id, loop) {
    transport.attach(*this);
  }
  PayloadNode(const PayloadNode&) = delete;
  PayloadNode& operator=(const PayloadNode&) = delete;
  ~PayloadNode() override { get_threads().stop_threads(); }

  void handle_connect(NodeId /*peer*/, Time /*now*/) override { ++connect_count; }
  void handle_disconnect(NodeId /*peer*/, Time /*now*/) override { buffer = Bytes(); }
  PayloadTarget get_payload_target(const Frame& frame, Time /*now*/) override {
    buffer.resize(frame.payload_size);
    return {action, buffer.data(), verify_fragments};
  }
  bool handle_message(const Frame& frame, Time /*now*/) override {
    payloads.push_back(std::exchange(buffer, {}));
    verified_sizes.push_back(frame.verified_size);
    return true;
  }
  Time advance(Time /*now*/) override { return kNever; }
  PayloadThreads& get_threads() { return transport.get_payload_threads(); }

  TcpTransport transport;
  PayloadTarget::Action action = PayloadTarget::kReceive;
  int connect_count = 0;
  Bytes buffer;
  std::vector<Bytes> payloads;
  std::vector<size_t> verified_sizes;
};

/// The parameter is the number of each node's payload threads.
class PayloadTest : public testing::TestWithParam<size_t>, protected LoopRunner {
 protected:
  PayloadTest() {
    config_.nodes[kReadoutId].endpoint = {"127.0.0.1", port_.get_port()};
    config_.nodes[kFilterId].endpoint = {"127.0.0.1", 0};
    readout.emplace(config_, kReadoutId, get_loop()).transport.enable_zero_copy(memory);
    filter.emplace(config_, kFilterId, get_loop());
    for (PayloadNode* node : {&*readout, &*filter}) {
      node->get_threads().set_settings({.max_thread_count = GetParam(), .rate_per_thread = 1e-9});
      node->get_threads().record_payload(kLargeSize, get_monotonic_time());
      EXPECT_EQ(node->get_threads().get_thread_count(), GetParam());
    }
    wait_for_connection(1);
  }

  void wait_for_connection(int count) {
    wait_until([&] { return readout->connect_count == count && filter->connect_count == count; });
  }
  void send_to_filter(ByteView payload) {
    readout->transport.send_frame(kFilterId, kType, {}, std::array{payload});
  }

 private:
  ReservedPort port_;
  Config config_;

 protected:
  const SharedMemory memory = SharedMemory::create_memory("test", kLargeSize);
  std::optional<PayloadNode> readout;
  std::optional<PayloadNode> filter;
};

INSTANTIATE_TEST_SUITE_P(ThreadCounts, PayloadTest, testing::Values(0, 3));

TEST_P(PayloadTest, keep_order_and_content_of_random_frames_in_both_directions) {
  Random random(1);
  std::vector<Bytes> expected;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const uint32_t payload_size = 1U << random.draw_below(18);
    expected.push_back(create_fragments(random.draw_below(12), payload_size, seed));
    Bytes payload = expected.back();
    const std::vector<ByteView> parts = split_bytes(payload, 100 + random.draw_below(100'000));
    for (const auto& [node, peer] : {std::pair(&*readout, kFilterId), {&*filter, kReadoutId}}) {
      if (random.draw_below(2) == 0) {
        node->transport.send_frame(peer, kType, {}, parts);
      } else {
        node->transport.send_borrowed_frame(peer, kType, {}, parts);
      }
    }
    if (random.draw_below(4) != 0) wait_until([] { return true; });
    readout->transport.release_payload(kFilterId, parts);
    filter->transport.release_payload(kReadoutId, parts);
    std::ranges::fill(payload, 0);
  }
  for (PayloadNode* node : {&*readout, &*filter}) {
    wait_until([&] { return node->payloads.size() == expected.size(); });
    EXPECT_TRUE(node->payloads == expected);
    for (size_t index = 0; index < expected.size(); ++index)
      EXPECT_EQ(node->verified_sizes[index], expected[index].size()) << "index=" << index;
  }
  wait_until([&] { return readout->transport.get_retained_size(kFilterId) == 0; });
}

TEST_P(PayloadTest, verify_nothing_from_a_corrupt_fragment_on) {
  Bytes payload = create_fragments(100, 25'000);
  const size_t corrupt_offset = 70 * get_fragment_size(25'000);
  payload[corrupt_offset + 1000] ^= 1;
  send_to_filter(payload);
  wait_until([&] { return filter->payloads.size() == 1; });
  EXPECT_TRUE(filter->payloads[0] == payload);
  EXPECT_GT(filter->verified_sizes[0], 0);
  EXPECT_LE(filter->verified_sizes[0], corrupt_offset);
}

TEST_P(PayloadTest, verify_nothing_of_a_discarded_payload) {
  filter->action = PayloadTarget::kDiscard;
  send_to_filter(create_fragments(100, 25'000));
  send_to_filter({});
  wait_until([&] { return filter->payloads.size() == 2; });
  EXPECT_THAT(filter->verified_sizes, testing::ElementsAre(0, 0));
}

TEST_P(PayloadTest, keep_a_reference_to_what_the_socket_does_not_take) {
  const MutableByteView bytes = memory.get_bytes();
  filter->action = PayloadTarget::kDefer;
  readout->transport.send_frame_by_reference(kFilterId, kType, {}, split_bytes(bytes, 1 << 20));
  wait_until([&] { return !filter->buffer.empty(); });
  EXPECT_TRUE(readout->transport.is_congested(kFilterId));
  bytes.back() = 7;
  filter->action = PayloadTarget::kReceive;
  filter->transport.resume_receive(kReadoutId);
  wait_until([&] { return filter->payloads.size() == 1; });
  EXPECT_EQ(filter->payloads[0].back(), 7);
  wait_until([&] { return !readout->transport.is_congested(kFilterId); });
}

TEST_P(PayloadTest, use_no_memory_of_either_node_after_a_disconnection) {
  for (int count = 1; count <= 4; ++count) {
    Bytes payload(kLargeSize);
    const std::array parts{ByteView(payload)};
    readout->transport.send_borrowed_frame(kFilterId, kType, {}, parts);
    wait_until([&] { return !filter->buffer.empty() || !filter->payloads.empty(); });
    if (count % 2 == 0) {
      filter->transport.disconnect(kReadoutId);
      filter->buffer = Bytes();
    } else {
      readout->transport.disconnect(kFilterId);
      std::ranges::fill(payload, 1);
    }
    wait_for_connection(count + 1);
    for (const Bytes& received : std::exchange(filter->payloads, {}))
      EXPECT_TRUE(received == Bytes(kLargeSize));
  }
  const Bytes payload = create_fragments(100, 25'000);
  send_to_filter(payload);
  wait_until([&] { return filter->payloads.size() == 1; });
  EXPECT_TRUE(filter->payloads[0] == payload);
}

TEST(PayloadThreadsTest, follow_the_load_up_to_the_limit) {
  EventLoop loop;
  PayloadThreads threads(loop);
  threads.set_settings({.max_thread_count = 4});
  Time now = Time() + 1h;
  const auto run_load = [&](size_t payload_size, size_t bytes_per_second) {
    for (const Time end = now + 200ms; now < end;
         now += 1'000'000us * payload_size / bytes_per_second)
      threads.record_payload(payload_size, now);
    return std::pair(threads.get_thread_count(), threads.should_delegate(1 << 20));
  };
  EXPECT_EQ(run_load(1'000'000, 800'000'000), std::pair(0UL, false));
  EXPECT_EQ(run_load(20'000, 2'000'000'000), std::pair(0UL, false));
  EXPECT_EQ(run_load(1'000'000, 2'500'000'000), std::pair(3UL, true));
  EXPECT_FALSE(threads.should_delegate(20'000));
  EXPECT_EQ(run_load(1'000'000, 20'000'000'000), std::pair(4UL, true));
  EXPECT_EQ(run_load(1'000'000, 100'000'000), std::pair(4UL, false));
}

}  // namespace
}  // namespace talvik
