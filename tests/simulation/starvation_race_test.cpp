// A manager that is too busy to hear its readouts. The checkers run in all tests.
#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

class StarvationRace : public Race {
 protected:
  void SetUp() override { start_cluster({"cluster.readouts=3", "cluster.managers=1"}); }

  auto count_down_records() const {
    return std::ranges::count(get_records<SourceChange>(), SourceChange::kDown,
                              &SourceChange::kind);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, StarvationRace, testing::Range<uint64_t>(0, 4));

TEST_P(StarvationRace, DeclareNoHealthyReadoutDown) {
  const bool is_trigger_delayed = GetParam() % 2 == 0;
  cluster->get_network().should_delay = [=](const Message& message) {
    return message.receiver.role == Role::kManager &&
           (is_trigger_delayed || message.sender.role == Role::kReadout);
  };
  simulator.run_for(3s);
  EXPECT_EQ(count_down_records(), 0);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(StarvationRace, DeclareReadoutDownIfTheFiltersConfirmItsSilence) {
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == ReadoutStatus::kType;
  };
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  wait_for("the source is down", [&] { return count_down_records() > 0; });
  cluster->start_node(kReadout1);
  finish_test();
  EXPECT_EQ(count_down_records(), 1);
}

TEST_P(StarvationRace, KeepReadoutUpIfOnlyTheManagerMissesIt) {
  const NodeId manager = cluster->get_leader();
  cluster->get_network().block_link(kReadout1, manager);
  simulator.run_for(3s);
  cluster->get_network().unblock_link(kReadout1, manager);
  EXPECT_EQ(finish_test().incomplete_count, 0);
  EXPECT_EQ(count_down_records(), 0);
}

}  // namespace
}  // namespace talvik::simulation
