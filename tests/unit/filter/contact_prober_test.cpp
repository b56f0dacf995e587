#include <gmock/gmock.h>

#include "roles/filter/pull/fragment_puller.h"

namespace talvik {
namespace {

using testing::ElementsAre;

class ContactProberTest : public testing::Test, public Transport {
 protected:
  void send_frame(NodeId peer, MessageType type, ByteView /*body*/,
                  std::span<const ByteView> /*payload*/) override {
    if (type == PullProbe::kType) probed_sources.push_back(peer.index);
  }
  void disconnect(NodeId /*peer*/) override {}
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }
  Time get_stale_datagram_time(NodeId peer) const override {
    return peer.index == 2 ? stale_time : Time{};
  }
  Time get_payload_progress_time(NodeId /*peer*/, Time /*now*/) override { return progress_time; }

  std::vector<SourceId> probed_sources;
  Time progress_time;
  Time stale_time;
  Time now = Time{} + 1h;
  Bytes bytes = Bytes(1 << 16);
  EventMemory memory{bytes};
  AttemptList attempts;
  NodeCounters counters;
  FragmentPuller puller{{}, 250ms, ReadoutLayout(4), *this, memory, attempts, counters, 1};
};

TEST_F(ContactProberTest, count_echo_and_datagram_of_closed_connection_as_contact) {
  for (const SourceId source : {0, 1, 3}) puller.handle_connect(source);
  puller.handle_status({.source_count = 4, .probed_sources = {0, 1, 2}});
  EXPECT_FALSE(puller.probe_sources(now));
  EXPECT_THAT(probed_sources, ElementsAre(0, 1));

  stale_time = now + 1ms;
  ASSERT_TRUE(puller.handle_response({{Role::kReadout, 0}, PullEcho::kType, encode(PullEcho{})},
                                     stale_time));
  ReadoutContacts contacts =
      puller.probe_sources(puller.get_probe_deadline()).value_or(ReadoutContacts{});
  EXPECT_THAT(contacts.reached_sources, ElementsAre(0, 2));
  EXPECT_THAT(contacts.missed_sources, ElementsAre(1));

  contacts = puller.probe_sources(puller.get_probe_deadline()).value_or(ReadoutContacts{});
  EXPECT_THAT(contacts.missed_sources, ElementsAre(0, 1, 2));
}

TEST_F(ContactProberTest, count_part_of_response_as_contact) {
  puller.handle_connect(0);
  puller.handle_status({.source_count = 4, .probed_sources = {0}});
  puller.probe_sources(now);
  progress_time = now + 1ms;
  const auto list_reached_sources = [&] {
    return puller.probe_sources(puller.get_probe_deadline())
        .value_or(ReadoutContacts{})
        .reached_sources;
  };
  EXPECT_THAT(list_reached_sources(), ElementsAre(0));
  EXPECT_THAT(list_reached_sources(), ElementsAre());
}

TEST_F(ContactProberTest, block_on_missed_source_while_events_before_its_mask_need_it) {
  puller.handle_connect(0);
  ManagerStatus status{.source_count = 4,
                       .masked_sources = {0, 1, 2, 3},
                       .unneeded_sources = {1, 2, 3},
                       .probed_sources = {0}};
  puller.handle_status(status);
  puller.probe_sources(now);
  puller.probe_sources(puller.get_probe_deadline());
  EXPECT_EQ(puller.find_blocking_source(), std::nullopt);
  puller.probe_sources(puller.get_probe_deadline());
  EXPECT_EQ(puller.find_blocking_source(), 0);
  status.unneeded_sources = status.masked_sources;
  puller.handle_status(status);
  EXPECT_EQ(puller.find_blocking_source(), std::nullopt);
}

}  // namespace
}  // namespace talvik
