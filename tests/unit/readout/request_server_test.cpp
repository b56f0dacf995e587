#include "roles/readout/request_server.h"

#include <gmock/gmock.h>

namespace talvik {
namespace {

using testing::ElementsAre;

constexpr NodeId kFilter{Role::kFilter, 0};
constexpr NodeId kOtherFilter{Role::kFilter, 1};

class RequestServerTest : public testing::Test, public Transport, public FragmentStore {
 protected:
  FragmentLookup find_fragment(RunNumber /*run*/, EventNumber event,
                               std::optional<Duration> stamp) const override {
    last_stamp = stamp;
    return {event < states.size() ? states[event] : FragmentLookup::kPending, fragment};
  }
  EventNumber get_gap_end(RunNumber /*run*/) const override { return 0; }
  void handle_waiting_request(RunNumber /*run*/, EventRange events, Time /*now*/) override {
    fired_end = events.get_end();
    states.resize(std::max(states.size(), arrived_count), FragmentLookup::kHeld);
  }

  void send_frame(NodeId /*peer*/, MessageType type, ByteView body,
                  std::span<const ByteView> payload) override {
    if (type == PullEcho::kType) return echoes.push_back(decode<PullEcho>(body).value());
    responses.push_back(decode<FragmentResponse>(body).value());
    for (const ByteView part : payload) {
      for (size_t offset = 0; offset < part.size(); offset += sizeof(FragmentHeader)) {
        flags.push_back(reinterpret_cast<const FragmentHeader&>(part[offset]).flags);
      }
    }
  }
  void send_datagrams(NodeId /*peer*/, MessageType /*type*/, ByteView body,
                      std::span<const ByteView> payload) override {
    const FragmentResponse response =
        responses.emplace_back(decode<FragmentResponse>(body).value());
    PayloadRange& range = sent_ranges.emplace_back(PayloadRange{response.offset, response.offset});
    for (const ByteView part : payload) {
      for (const uint8_t byte : part) ASSERT_EQ(byte, fragment[range.end++ % fragment.size()]);
    }
  }
  void disconnect(NodeId /*peer*/) override {}
  bool is_congested(NodeId peer) override {
    return peer == kFilter && responses.size() >= max_response_count;
  }
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  template <class Message>
  bool deliver_message(const Message& message, NodeId filter = kFilter) {
    return server.handle_message({filter, Message::kType, encode(message)}, now);
  }

  Time now;
  std::vector<FragmentLookup::State> states;
  Bytes fragment = Bytes(sizeof(FragmentHeader));
  mutable std::optional<Duration> last_stamp;
  EventNumber fired_end = 0;
  size_t arrived_count = 0;  // At the source.
  std::vector<FragmentResponse> responses;
  size_t max_response_count = SIZE_MAX;
  std::vector<PayloadRange> sent_ranges;
  std::vector<uint16_t> flags;
  std::vector<PullEcho> echoes;
  RequestServer server{0, *this, *this};
};

TEST_F(RequestServerTest, answer_each_event_by_its_own_state) {
  states = {FragmentLookup::kReleased, FragmentLookup::kHeld, FragmentLookup::kLost};
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 3}, 1000}));
  EXPECT_THAT(flags, ElementsAre(kFragmentReleased, 0, kFragmentLost));
}

TEST_F(RequestServerTest, send_one_fragment_even_beyond_max_bytes) {
  states.assign(3, FragmentLookup::kHeld);
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 3}, 1}));
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 3}, 2 * sizeof(FragmentHeader)}));
  EXPECT_EQ(responses.at(0).events.count, 1);
  EXPECT_EQ(responses.at(1).events.count, 2);
}

TEST_F(RequestServerTest, send_requested_ranges_as_datagram_messages) {
  using Ranges = std::vector<PayloadRange>;
  states.assign(2, FragmentLookup::kHeld);
  fragment.resize(40'000);
  for (size_t index = 0; index < fragment.size(); ++index) fragment[index] = index % 251;
  const auto request_ranges = [&](const Ranges& ranges) {
    sent_ranges.clear();
    const Bytes body =
        encode(FragmentRequest{.events = {0, 2}, .max_bytes = 80'000, .ranges = ranges});
    const bool is_valid =
        server.handle_message({kFilter, FragmentRequest::kType, body, 0, DatagramPart{}}, {});
    return is_valid ? std::optional(sent_ranges) : std::nullopt;
  };
  constexpr uint32_t kLimit = kMaxDatagramPayloadSize;
  EXPECT_EQ(request_ranges({}), (Ranges{{0, kLimit}, {kLimit, 80'000}}));
  EXPECT_EQ(request_ranges({{5, 9}, {39'990, 40'010}, {79'000, 90'000}, {95'000, 96'000}}),
            (Ranges{{5, 9}, {39'990, 40'010}, {79'000, 80'000}}));
  EXPECT_EQ(request_ranges({{80'000, 90'000}}), (Ranges{{0, 1}}));
  EXPECT_EQ(responses.back().total_size, 80'000);
  EXPECT_EQ(request_ranges({{5, 5}}), std::nullopt);
  EXPECT_EQ(request_ranges({{5, 9}, {8, 12}}), std::nullopt);
}

TEST_F(RequestServerTest, hold_only_requests_that_may_wait) {
  states = {FragmentLookup::kPending};
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 2}, 1000, 7, true}));
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 2}, 1000, 8, false}));
  ASSERT_EQ(responses.size(), 1);
  EXPECT_EQ(responses[0].status, FragmentResponse::kNotYet);
  EXPECT_EQ(fired_end, 2);
  states.push_back(FragmentLookup::kHeld);
  server.answer_waiting_requests();
  EXPECT_EQ(responses.size(), 1);
  states[0] = FragmentLookup::kHeld;
  server.answer_waiting_requests();
  ASSERT_EQ(responses.size(), 2);
  EXPECT_EQ(responses[1].id, 7);
  EXPECT_TRUE(responses[1].has_waited);
}

TEST_F(RequestServerTest, serve_fragments_that_the_store_had_not_read) {
  arrived_count = 2;
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 2}, 1000}));
  ASSERT_EQ(responses.size(), 1);
  EXPECT_EQ(responses[0].status, FragmentResponse::kData);
  EXPECT_FALSE(responses[0].has_waited);
}

TEST_F(RequestServerTest, echo_lowest_awaited_event_of_that_filter) {
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 2}, 1000, 1, true}, kOtherFilter));
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {8, 2}, 1000, 1, true}));
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {4, 2}, 1000, 2, true}));
  ASSERT_TRUE(deliver_message(PullProbe{3}));
  server.handle_disconnect(kFilter);
  ASSERT_TRUE(deliver_message(PullProbe{4}));
  EXPECT_EQ(encode(echoes), encode(std::vector<PullEcho>{{3, 1, 5}, {4}}));
}

TEST_F(RequestServerTest, pass_stamps_to_store_and_reject_a_wrong_count) {
  states = {FragmentLookup::kHeld};
  ASSERT_TRUE(deliver_message(FragmentRequest{.events = {0, 1}, .trigger_times = {5ns}}));
  EXPECT_EQ(last_stamp, 5ns);
  EXPECT_FALSE(deliver_message(FragmentRequest{.events = {0, 2}, .trigger_times = {5ns}}));
  EXPECT_FALSE(deliver_message(FragmentRequest{.events = {0, 0}}));
}

TEST_F(RequestServerTest, answer_in_order_as_a_congested_connection_drains) {
  states.assign(3, FragmentLookup::kHeld);
  max_response_count = 1;
  for (EventNumber event = 0; event < 3; ++event)
    ASSERT_TRUE(deliver_message(FragmentRequest{1, {event, 1}, 1000}));
  ASSERT_TRUE(deliver_message(PullProbe{}));
  server.answer_deferred_messages({});
  ASSERT_EQ(responses.size(), 1);
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 1}, 1000}, kOtherFilter));
  ASSERT_EQ(responses.size(), 2);

  max_response_count = 3;
  server.answer_deferred_messages({});
  EXPECT_EQ(responses.back().events.first, 1);
  EXPECT_TRUE(echoes.empty());
  max_response_count = SIZE_MAX;
  server.answer_deferred_messages({});
  EXPECT_EQ(responses.back().events.first, 2);
  EXPECT_EQ(echoes.size(), 1);
}

TEST_F(RequestServerTest, queue_messages_in_order_if_requests_delay_the_reports) {
  states.assign(1000, FragmentLookup::kHeld);
  for (RequestId id = 0; id < 10; ++id, now += 30ms)
    ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 256}, 100'000, id}));
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 1}, 1000}, kOtherFilter));
  ASSERT_TRUE(deliver_message(PullProbe{}));
  EXPECT_EQ(responses.size(), 2);

  server.handle_disconnect(kOtherFilter);
  for (const size_t response_count : {4, 6, 8, 10}) {
    EXPECT_TRUE(server.has_queued_messages());
    EXPECT_TRUE(echoes.empty());
    server.answer_deferred_messages(now);
    ASSERT_EQ(responses.size(), response_count);
    EXPECT_EQ(responses.back().id, response_count - 1);
  }
  server.answer_deferred_messages(now);
  EXPECT_FALSE(server.has_queued_messages());
  EXPECT_EQ(echoes.size(), 1);
}

TEST_F(RequestServerTest, drop_deferred_requests_with_their_connection) {
  states = {FragmentLookup::kHeld};
  max_response_count = 0;
  ASSERT_TRUE(deliver_message(FragmentRequest{1, {0, 1}, 1000}));
  server.handle_disconnect(kFilter);
  max_response_count = SIZE_MAX;
  server.answer_deferred_messages({});
  EXPECT_TRUE(responses.empty());
}

}  // namespace
}  // namespace talvik
