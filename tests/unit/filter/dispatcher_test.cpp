#include "roles/filter/pool/dispatcher.h"

#include <gmock/gmock.h>

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DispatcherTest : public testing::Test {
 protected:
  /// The filters 0 to 2 have two slots each, of which the builder uses `used_counts`.
  void send_demand(uint16_t builder, std::vector<WaitingEvents> waiting,
                   std::array<uint16_t, 3> used_counts = {}, uint64_t grant_sequence = 0) {
    SlotDemand demand{grant_sequence, std::move(waiting)};
    for (uint16_t filter = 0; filter < 3; ++filter)
      demand.filters.push_back({filter, 2, used_counts[filter]});
    dispatcher.handle_demand(builder, std::move(demand));
  }

  Dispatcher dispatcher;
};

TEST_F(DispatcherTest, grant_own_slots_of_builder_first) {
  send_demand(1, {{0, 3}});
  EXPECT_THAT(dispatcher.grant_slots()[1].filters, ElementsAre(1, 1, 0));
}

TEST_F(DispatcherTest, grant_last_slot_to_oldest_event_of_all_builders) {
  send_demand(0, {{20, 1}}, {2, 1, 0});
  send_demand(1, {{10, 1}}, {0, 1, 1});
  std::map<uint16_t, SlotGrant> grants = dispatcher.grant_slots();
  EXPECT_THAT(grants[1].filters, ElementsAre(2));
  EXPECT_THAT(grants[0].filters, IsEmpty());
}

TEST_F(DispatcherTest, count_grant_that_crossed_a_demand) {
  send_demand(0, {{0, 2}});
  ASSERT_THAT(dispatcher.grant_slots()[0].filters, ElementsAre(0, 0));
  send_demand(0, {{0, 2}, {2, 1}});
  EXPECT_THAT(dispatcher.grant_slots()[0].filters, ElementsAre(1));
}

TEST_F(DispatcherTest, grant_again_what_the_builder_did_not_use) {
  send_demand(0, {{0, 1}});
  const uint64_t sequence = dispatcher.grant_slots()[0].sequence;
  send_demand(0, {{0, 1}}, {}, sequence);
  EXPECT_THAT(dispatcher.grant_slots()[0].filters, ElementsAre(0));
}

TEST_F(DispatcherTest, grant_spare_events_only_from_long_queue) {
  send_demand(0, {{0, 3}}, {2, 2, 2});
  EXPECT_THAT(dispatcher.grant_slots(), IsEmpty());
  send_demand(0, {{0, 100}}, {2, 2, 2});
  EXPECT_THAT(dispatcher.grant_slots()[0].filters, ElementsAre(0, 1, 2));
}

TEST_F(DispatcherTest, grant_further_events_for_those_in_transit) {
  dispatcher.handle_demand(0, {0, {{0, 3}}, {{0, 2, 2}, {1, 2, 2}, {2, 2, 2}}, 50});
  EXPECT_THAT(dispatcher.grant_slots()[0].filters, ElementsAre(1, 2));
}

TEST_F(DispatcherTest, grant_no_slot_that_the_builder_cannot_use) {
  dispatcher.handle_demand(0, {0, {{0, 100}}, {{0, 0, 0}, {1, 0, 0}}});
  EXPECT_THAT(dispatcher.grant_slots(), IsEmpty());
}

TEST_F(DispatcherTest, free_slots_of_removed_builder) {
  send_demand(0, {}, {2, 2, 2});
  send_demand(1, {{0, 1}});
  ASSERT_THAT(dispatcher.grant_slots(), IsEmpty());
  dispatcher.remove_builder(0);
  const SlotGrant grant = dispatcher.grant_slots()[1];
  EXPECT_THAT(grant.filters, ElementsAre(1));
  send_demand(1, {}, {}, grant.sequence);
  EXPECT_TRUE(dispatcher.is_idle());
}

}  // namespace
}  // namespace talvik
