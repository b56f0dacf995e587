// A prescale change races with assignment, a hedge and a failover. The MenuChecker compares each
// committed verdict with the ledger's prescales, and their first event with the luminosity block's.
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

  /// Submits a change, and loses each write from the first one with a `Record` on, for 350 ms.
  /// The events of several luminosity blocks are assigned without the change meanwhile.
  template <class Record>
  void stall_change() {
    const auto is_held = std::make_shared<bool>(false);
    cluster->get_log().choose_fault = [is_held](uint16_t, const LogWrite* write) {
      *is_held |= has_record<Record>(write);
      return *is_held ? LogFault::kLoseRequest : LogFault::kNone;
    };
    change_prescales();
    wait_for("the record is sent to the log", [&] { return *is_held; });
    cluster->on_send = [this](const Message& message) {
      if (const auto assignment = message.decode_as<Assignment>())
        assigned_end = std::max(assigned_end, assignment->events.get_end());
      if (const auto status = message.decode_as<TriggerStatus>(); status && status->run_time)
        clock_origin = simulator.get_time() - *status->run_time;
    };
    simulator.run_for(350ms);
    cluster->on_send = nullptr;
  }

  /// Commits the stalled `Record`, but no later write until the next set_log_fault.
  template <class Record>
  void commit_stalled_record() {
    cluster->get_log().choose_fault = [](uint16_t, const LogWrite* write) {
      return has_record<Record>(write) ? LogFault::kNone : LogFault::kLoseRequest;
    };
    ASSERT_TRUE(simulator.run_until([&] { return !get_records<Record>().empty(); },
                                    kProgressTimeout, 100us));
    commit_time = simulator.get_time() - clock_origin;
  }

  void expect_block_after_commit() {
    set_log_fault(LogFault::kNone);
    EXPECT_GT(finish_with_one_start(), assigned_end);
    EXPECT_GT(get_records<PrescaleChange>().at(0).luminosity_block * 100ms, commit_time);
  }

  EventNumber finish_with_one_start() {
    wait_for("the change starts", [&] { return !get_records<PrescaleStart>().empty(); });
    finish_test();
    const std::vector<PrescaleStart> starts = get_records<PrescaleStart>();
    EXPECT_EQ(starts.size(), 1);
    return starts.empty() ? UINT64_MAX : starts.front().first_event;
  }

  EventNumber assigned_end = 0;
  Duration clock_origin{};  // The simulated time at which the run clock was 0.
  Duration commit_time{};
  size_t checkpoint_bytes = 0;
};

TEST_P(MenuRace, ApplyLateRequestFromBlockAfterItsCommit) {
  start_farm(1);
  stall_change<PrescaleRequest>();
  commit_stalled_record<PrescaleRequest>();
  expect_block_after_commit();
}

TEST_P(MenuRace, ApplyLateRequestFromBlockAfterItsCommitAlthoughManagerFails) {
  start_farm(GetParam() % 2 == 0 ? 1 : 3);
  stall_change<PrescaleRequest>();
  const NodeId leader = cluster->get_leader();
  commit_stalled_record<PrescaleRequest>();
  restart_node(leader, StopMode::kKill);
  expect_block_after_commit();
}

TEST_P(MenuRace, ApplyLateRequestFromBlockAfterItsCommitAlthoughTriggerNodeFails) {
  start_farm(1);
  stall_change<PrescaleRequest>();
  cluster->stop_node(kTriggerId, StopMode::kKill);
  if (GetParam() % 2 == 0) cluster->start_node(kTriggerId);
  simulator.run_for(600ms);
  commit_stalled_record<PrescaleRequest>();
  set_log_fault(LogFault::kNone);
  simulator.run_for(300ms);
  if (GetParam() % 2 != 0) {
    EXPECT_TRUE(cluster->has_pending_commands());
    cluster->start_node(kTriggerId);
  }
  expect_block_after_commit();
}

TEST_P(MenuRace, RefuseVerdictsAssignedBeforeLateChange) {
  start_farm(1);
  stall_change<PrescaleChange>();
  commit_stalled_record<PrescaleChange>();
  set_log_fault(LogFault::kNone);
  EXPECT_LT(finish_with_one_start(), assigned_end);
}

TEST_P(MenuRace, RefuseRepeatedVerdictsOfOldMenuAfterRestartOrFailover) {
  start_farm(GetParam() % 2 == 0 ? 1 : 3);
  stall_change<PrescaleChange>();
  const NodeId leader = cluster->get_leader();
  commit_stalled_record<PrescaleChange>();
  restart_node(leader, StopMode::kKill);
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

TEST_P(MenuRace, LimitCheckpointRateWithLargeMenu) {
  constexpr size_t kMenuSize = 300'000;
  start_farm(1);
  cluster->submit_command(
      {.kind = Command::kConfigure, .menu = {{.parameters = std::string(kMenuSize, ' ')}}});
  wait_for("the menu is committed", [&] { return get_records<MenuRecord>().size() == 2; });
  cluster->get_log().on_commit = [this, check = cluster->get_log().on_commit](const auto& write) {
    checkpoint_bytes += write.checkpoint.size();
    check(write);
  };
  simulator.run_for(4s);
  EXPECT_GT(checkpoint_bytes, kMenuSize);
  EXPECT_LT(checkpoint_bytes, 2 * kMenuSize);
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, MenuRace, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace talvik::simulation
