// A prescale change races with assignment, a hedge and a failover. The MenuChecker compares each
// committed verdict with the ledger's prescales, and their first event with the luminosity block's.
#include <gtest/gtest-spi.h>

#include "simulation/race_fixture.h"

namespace talvik::simulation {
namespace {

template <class Record>
bool has_record(const LogWrite* write) {
  return write != nullptr && !write->entry.empty() &&
         std::ranges::any_of(
             decode<LedgerEntry>(write->entry).value().records,
             [](const LedgerRecord& record) { return std::holds_alternative<Record>(record); });
}

class MenuRace : public Race {
 protected:
  /// Unlike the generator, trigger hardware goes on while the log is unavailable.
  void start_farm(int manager_count) {
    start_cluster({"trigger.luminosity_block=100ms", "selection.slots=8",
                   fmt::format("cluster.managers={}", manager_count)},
                  {.accept_fraction = 0.7}, HardwareSettings{});
  }

  void change_prescales() {
    cluster->submit_command({.kind = Command::kPrescale, .argument = "0=0 1=2.5 69=2"});
  }

  /// Commits the change only after events of its luminosity block were assigned without it.
  /// Its PrescaleDelay does not commit until the next set_log_fault.
  void commit_change_late(const std::function<void()>& inject_fault = [] {}) {
    const auto is_held = std::make_shared<bool>(false);
    cluster->get_log().choose_fault = [is_held](uint16_t, const LogWrite* write) {
      *is_held |= has_record<PrescaleChange>(write);
      return *is_held ? LogFault::kLoseRequest : LogFault::kNone;
    };
    change_prescales();
    wait_for("the change is sent to the log", [&] { return *is_held; });
    cluster->on_send = [this](const Message& message) {
      if (const auto assignment = message.decode_as<Assignment>())
        assigned_end = std::max(assigned_end, assignment->events.get_end());
    };
    simulator.run_for(350ms);
    cluster->on_send = nullptr;
    inject_fault();
    cluster->get_log().choose_fault = [leader = cluster->get_leader()](uint16_t manager,
                                                                       const LogWrite* write) {
      return manager == leader.index && !has_record<PrescaleDelay>(write) ? LogFault::kNone
                                                                          : LogFault::kLoseRequest;
    };
    wait_for("the change is committed", [&] { return !get_records<PrescaleChange>().empty(); });
  }

  EventNumber finish_with_one_start() {
    wait_for("the change starts", [&] { return !get_records<PrescaleStart>().empty(); });
    finish_test();
    const std::vector<PrescaleStart> starts = get_records<PrescaleStart>();
    EXPECT_EQ(starts.size(), 1);
    return starts.empty() ? UINT64_MAX : starts.front().first_event;
  }

  EventNumber assigned_end = 0;
};

// The trigger falls silent after a status that overstates the block length, so the manager that
// assigned the events takes the change for punctual.
TEST_P(MenuRace, RefuseVerdictsAssignedBeforeLateChange) {
  start_farm(1);
  const NodeId manager = cluster->get_leader();
  const uint64_t epoch = cluster->get_status(manager).epoch;
  TriggerStatus status = cluster->get_status(manager).trigger.status;
  status.block_length = 1h;
  commit_change_late([&] {
    cluster->get_network().block_link(kTriggerId, manager);
    cluster->get_network().probe_node({kTriggerId, manager, TriggerStatus::kType, encode(status)});
  });
  set_log_fault(LogFault::kNone);
  simulator.run_for(20ms);
  cluster->get_network().unblock_link(kTriggerId, manager);
  EXPECT_LT(finish_with_one_start(), assigned_end);
  EXPECT_EQ(cluster->get_status(manager).epoch, epoch);
  // Expected failure: journal/bugs/04-09-late-prescale.md.
  const size_t delay_count = get_records<PrescaleDelay>().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(delay_count, 0), "delay_count");
}

TEST_P(MenuRace, MoveLateChangeAlthoughTriggerNodeHasFailed) {
  start_farm(1);
  Duration earliest_commit_time{};
  commit_change_late([&] {
    earliest_commit_time = get_run_time() + 600ms;
    cluster->stop_node(kTriggerId, StopMode::kKill);
    if (GetParam() % 2 == 0) cluster->start_node(kTriggerId);
    simulator.run_for(600ms);
  });
  set_log_fault(LogFault::kNone);
  ASSERT_TRUE(wait_for("it moves", [&] { return !get_records<PrescaleDelay>().empty(); }));
  EXPECT_GT(get_records<PrescaleDelay>().back().luminosity_block * 100ms, earliest_commit_time);
  if (GetParam() % 2 != 0) cluster->start_node(kTriggerId);
  EXPECT_GT(finish_with_one_start(), assigned_end);
}

TEST_P(MenuRace, RefuseRepeatedVerdictsOfOldMenuAfterRestart) {
  start_farm(1);
  commit_change_late();
  restart_node(cluster->get_leader(), StopMode::kKill);
  set_log_fault(LogFault::kNone);
  EXPECT_LT(finish_with_one_start(), assigned_end);
}

TEST_P(MenuRace, MoveLateChangeAndRefuseVerdictsAssignedWithIt) {
  start_farm(1);
  commit_change_late();
  simulator.run_for(350ms);
  set_log_fault(LogFault::kNone);
  ASSERT_TRUE(wait_for("it moves twice", [&] { return get_records<PrescaleDelay>().size() == 2; }));
  EXPECT_GT(get_records<PrescaleDelay>().back().luminosity_block * 100ms, get_run_time());
  EXPECT_GT(finish_with_one_start(), assigned_end);
  EXPECT_EQ(get_records<PrescaleDelay>().size(), 2);
}

TEST_P(MenuRace, RefuseRepeatedVerdictsOfOldMenuAfterFailover) {
  start_farm(3);
  commit_change_late();
  restart_node(cluster->get_leader(), StopMode::kKill);
  set_log_fault(LogFault::kNone);
  EXPECT_LT(finish_with_one_start(), assigned_end);
}

TEST_P(MenuRace, HedgeOldEventsWithOldMenuAfterBoundary) {
  start_farm(3);
  // The other filter uses the new menu before it gets the held event.
  const EventNumber held_event = get_seen_end() + 5;
  std::optional<uint16_t> holder;
  cluster->get_workload().should_hold = [&](uint16_t filter, EventNumber event) {
    if (event == held_event && !holder) holder = filter;
    return event == held_event && filter == holder;
  };
  ASSERT_TRUE(wait_for("the event is held", [&] { return holder.has_value(); }));
  Process& process = cluster->get_process({Role::kFilter, holder.value()});
  change_prescales();
  wait_for("the change starts", [&] { return !get_records<PrescaleStart>().empty(); });
  simulator.run_for(200ms);
  process.pause();
  wait_for("the hedge decides it", [&] { return cluster->get_run().decided_below > held_event; });
  cluster->get_workload().should_hold = [](uint16_t, EventNumber) { return false; };
  process.resume();
  EXPECT_GT(finish_with_one_start(), held_event);
}

INSTANTIATE_TEST_SUITE_P(Timing, MenuRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
