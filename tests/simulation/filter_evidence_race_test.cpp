// A filter as the only witness of a run's first events, after all other witnesses lost their power.
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

class FilterEvidenceRace : public HardwareFixture {
 protected:
  /// Restarts the hardware, the trigger, the readouts and the managers once a filter has requested
  /// events of run 2 that the ledger has not counted. The filters' messages are then delayed.
  void lose_power_after_first_request() {
    start_hardware({"manager.source_timeout=5s"});
    stop_run();
    cluster->get_network().should_delay = [](const Message& message) {
      const auto status = message.decode_as<TriggerStatus>();
      return status && status->totals.end_time > 0ns;
    };
    cluster->on_send = [this](const Message& message) {
      if (const auto request = message.decode_as<FragmentRequest>(); request && request->run == 2)
        assigned_end = request->events.get_end();
    };
    execute_command(*cluster, {Command::kStart});
    simulator.run_until([&] { return assigned_end > 0; }, 1s, 10us);
    ASSERT_GT(assigned_end, cluster->get_run().reserved_end);
    cluster->on_send = nullptr;
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kFilter || node.role == Role::kStorage) continue;
      cluster->stop_node(node, node == kTriggerId ? StopMode::kEmptyDisk : StopMode::kPowerLoss);
    }
    get_hardware().lose_power();
    cluster->get_network().should_delay = [](const Message& message) {
      return message.sender.role == Role::kFilter;
    };
    for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  }

  /// Expects that the hardware has not started the run again.
  void finish_interrupted_run() {
    wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
    EXPECT_TRUE(get_hardware().get_run(2).has_lost_power);
    EXPECT_TRUE(cluster->get_run().is_count_lower_bound);
  }

  EventNumber assigned_end = 0;
};

TEST_P(FilterEvidenceRace, CountEventsOfFilterThatReconnectsAfterTriggerRestart) {
  lose_power_after_first_request();
  simulator.run_for(3s);
  ASSERT_TRUE(get_hardware().get_run(2).has_lost_power);
  // Only the manager hears the filters, so no readout learns of their events.
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender.role == Role::kFilter && message.receiver.role == Role::kReadout;
  };
  wait_for("they are counted", [&] { return cluster->get_run().reserved_end >= assigned_end; });
  cluster->get_network().should_delay = nullptr;
  finish_interrupted_run();
  EXPECT_GE(cluster->get_run().decided_below, assigned_end);
  finish_test();
}

TEST_P(FilterEvidenceRace, ReuseNoNumberOfFilterThatStaysCutOff) {
  lose_power_after_first_request();
  finish_interrupted_run();
  EXPECT_EQ(cluster->get_run().decided_below, 0);
  cluster->get_network().should_delay = nullptr;
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, FilterEvidenceRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
