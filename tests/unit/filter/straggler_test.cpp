#include <gtest/gtest.h>

#include "config/load.h"
#include "format/fragment.h"
#include "roles/filter/fragment_puller.h"
#include "wire/pull_messages.h"

namespace talvik {
namespace {

constexpr uint16_t kSourceCount = 8;
constexpr SourceId kStraggler = 5;

/// Records the requests of a puller, and answers them with empty fragments.
class StragglerTest : public testing::Test, public Transport {
 protected:
  void send_frame(NodeId peer, MessageType /*type*/, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    requests[peer.index].push_back(decode<FragmentRequest>(body).value());
  }
  void disconnect(NodeId /*peer*/) override { ADD_FAILURE(); }
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  /// Builds two blocks for which the straggler answers 50 ms late.
  void detect_straggler() {
    for (SourceId source = 0; source < kSourceCount; ++source) puller.handle_connect(source);
    puller.handle_status({.run = 1, .source_count = kSourceCount});
    for (int block = 0; block < 2; ++block) {
      assign_block();
      for (SourceId source = 0; source < kSourceCount; ++source) {
        if (source != kStraggler) answer_requests(source);
      }
      now += 50ms;
      answer_requests(kStraggler);
      ASSERT_TRUE(attempts.back()->builder->is_complete());
      attempts.clear();
    }
  }

  void assign_block() {
    attempts.emplace_back(std::make_shared<Attempt>())->assignment = {
        .run = 1, .events = {next_event++, 1}, .estimated_bytes = 1000};
    puller.advance(now);
  }

  void answer_requests(SourceId source) {
    for (const FragmentRequest& request : std::exchange(requests[source], {})) {
      const Bytes body = encode(FragmentResponse{1, request.events});
      const Frame frame{
          {Role::kReadout, source}, FragmentResponse::kType, body, sizeof(FragmentHeader)};
      auto* header = new (puller.get_payload_target(frame).buffer) FragmentHeader{};
      header->run = 1;
      header->event = request.events.first;
      header->source = source;
      header->checksum = compute_fragment_checksum(*header);
      ASSERT_TRUE(puller.handle_response(frame, now));
    }
    puller.advance(now);
  }

  Config config = parse_config("cluster.readouts = 8\nfilter.blocks = 2");
  Time now{1s};
  EventNumber next_event = 0;
  std::array<std::vector<FragmentRequest>, kSourceCount> requests;
  Bytes storage = Bytes(1 << 20);
  EventMemory memory{storage};
  AttemptList attempts;
  NodeCounters counters;
  FragmentPuller puller{config, *this, memory, attempts, counters, 1};
};

TEST_F(StragglerTest, ask_other_sources_only_after_straggler_and_within_credits) {
  detect_straggler();
  for (int block = 0; block < 3; ++block) assign_block();
  EXPECT_EQ(requests[kStraggler].size(), 3);
  EXPECT_EQ(requests[0].size(), 0);
  EXPECT_EQ(puller.count_waiting_attempts(), 3);

  answer_requests(kStraggler);
  EXPECT_EQ(requests[0].size(), 2);
  EXPECT_EQ(puller.count_waiting_attempts(), 0);
  attempts.front()->phase = Attempt::kEnded;
  puller.advance(now);
  EXPECT_EQ(requests[0].size(), 3);
}

TEST_F(StragglerTest, ask_all_sources_at_once_without_mitigation) {
  config.filter.straggler_mitigation = false;
  detect_straggler();
  assign_block();
  EXPECT_EQ(requests[0].size(), 1);
  EXPECT_EQ(puller.count_waiting_attempts(), 0);
}

}  // namespace
}  // namespace talvik
