// The trigger stops for a failed source, and an automatic hold, mask or unmask meets a stop, a
// pause, a failover, an operator or another one.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "format/time_accounting.h"
#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

using Steps = std::vector<std::string>;

constexpr NodeId kReadout2{Role::kReadout, 2};
constexpr double kRateHz = 2000;
// Hardware with a busy level fires 4 triggers on average in the 2 ms between two writes.
constexpr uint64_t kMaxTestCount = 9;
constexpr const char* kOptionalGroup = R"(fragments.group=[{sources="1-2", required=false}])";
// The credit then lasts for 5 s, so that it is not what stops the trigger.
constexpr const char* kLargeBuffers = "readout.buffer_size=4MB";

class SourceFailureRace : public HardwareFixture {
 protected:
  Duration get_dead_time(BusyCause cause) {
    Duration total{};
    for (const auto& [charged_cause, duration] : get_status().dead_times) {
      if (charged_cause == cause) total += duration;
    }
    return total;
  }

  EventNumber get_next_event() { return get_hardware_run().get_next_event(); }
  Duration get_dead_time() { return Duration(get_hardware_run().dead_time_ns); }
  bool is_masked(NodeId readout) {
    return cluster->get_checker().get_events().is_masked(readout.index, UINT64_MAX - 1);
  }

  /// Returns the recovery steps in the ledger, such as "trigger_held readout:1".
  Steps get_steps() const {
    Steps steps;
    for (const Notice& notice : get_records<Notice>()) {
      steps.push_back(notice.node.empty() ? notice.code : notice.code + " " + notice.node);
    }
    return steps;
  }

  void wait_for_steps(size_t count) {
    wait_for("the recovery takes a step", [&] { return get_steps().size() >= count; });
  }

  void require_steps(const Steps& expected) {
    simulator.require(get_steps() == expected, "wrong steps: {}", fmt::join(get_steps(), ", "));
  }

  void require_hold(Duration duration, uint64_t max_count = 0) {
    const EventNumber first_event = get_next_event();
    simulator.run_for(duration);
    const uint64_t count = get_next_event() - first_event;
    simulator.require(count <= max_count, "unheld trigger: {} events fired", count);
  }

  void set_isolated(NodeId node, bool is_isolated) {
    const auto method = is_isolated ? &Network::block_link : &Network::unblock_link;
    for (const NodeId peer : cluster->get_nodes()) {
      (cluster->get_network().*method)(node, peer);
      (cluster->get_network().*method)(peer, node);
    }
  }

  /// Blocks or unblocks the links between `node` and all nodes of `role`.
  void set_blocked(Role role, bool is_blocked, NodeId node = kReadout1) {
    const auto method = is_blocked ? &Network::block_link : &Network::unblock_link;
    for (const NodeId peer : cluster->get_nodes()) {
      if (peer.role != role) continue;
      (cluster->get_network().*method)(node, peer);
      (cluster->get_network().*method)(peer, node);
    }
  }

  /// Makes readout:1 miss a trigger now, and the third one after each reset.
  void break_front_end() {
    get_hardware().faulty_sources = 1U << 1;
    get_hardware().should_miss_trigger = [this, first = get_next_event()](SourceId source,
                                                                          EventNumber event) {
      const std::vector<EventNumber>& resets = get_hardware_run().reset_events;
      return source == 1 && event == (resets.empty() ? first : resets.back()) + 2;
    };
  }

  /// Makes the source of readout:1 deliver nothing.
  void silence_source() {
    get_hardware().credit_margin = 0;
    get_hardware().faulty_sources = 1U << 1;
    get_faults().on_fragments = [this](SourceId source, const auto& /*batch*/, size_t& count) {
      if (source != 1) return;
      count = 0;
      cluster->get_checker().get_recovery().observe_source(
          source, {.duration = 10ms, .is_unreachable = true});
    };
  }

  /// Masks readout:1, and schedules its unmask `event_count` events ahead. Returns that event.
  EventNumber mask_until(uint64_t event_count) {
    execute_command(*cluster, {Command::kMask, kReadout1});
    const EventNumber end_event = get_seen_end() + event_count;
    schedule_change(Command::kUnmask, end_event);
    return end_event;
  }

  /// Returns the event of the last unmask, which must closely follow `scheduled_event`.
  EventNumber get_mask_end(EventNumber scheduled_event) {
    EventNumber event = 0;
    for (const SourceChange& change : get_records<SourceChange>()) {
      if (change.kind == SourceChange::kUnmask) event = change.event;
    }
    EXPECT_GE(event, scheduled_event);
    EXPECT_LE(event, scheduled_event + 0.3 * kRateHz);
    return event;
  }

  auto count_mask_records() const {
    return std::ranges::count(get_records<SourceChange>(), SourceChange::kMask,
                              &SourceChange::kind);
  }

  void command_filters(Command::Kind kind) {
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kFilter) execute_command(*cluster, {kind, node});
    }
  }

  /// Drains all filters. Returns an event below which the readouts have received every fragment.
  EventNumber create_backlog() {
    command_filters(Command::kDrain);
    simulator.run_for(50ms);
    const EventNumber held_end = get_next_event();
    simulator.run_for(20ms);
    return held_end;
  }

  /// Undrains the filters once readout:1 is masked. No event below `held_end` may lack a fragment.
  void expect_mask_after_backlog(EventNumber held_end) {
    wait_for("the source is masked", [&] { return is_masked(kReadout1); });
    ASSERT_LT(cluster->get_run().decided_below, held_end);
    EXPECT_FALSE(cluster->get_checker().get_events().is_masked(1, held_end - 1));
    command_filters(Command::kUndrain);
    wait_for_events(300);
    for (const BlockOutcome& outcome : get_outcomes()) {
      for (const MissingRange& range : outcome.missing)
        EXPECT_GE(outcome.first_event + range.first_index, held_end);
    }
  }

  void schedule_change(Command::Kind kind, EventNumber event) {
    execute_command(*cluster, {.kind = kind, .target = kReadout1, .from_event = event});
  }

  void stall_run_by_blocking_filters() {
    start_cluster({"manager.source_timeout=5s"});
    set_blocked(Role::kFilter, true);
    run_into_step(3s, 200ms);
  }

  void expect_end_of_stall(EventNumber first_masked_event) {
    ASSERT_LT(cluster->get_run().decided_below, first_masked_event);
    wait_for("the backlog is decided",
             [&] { return cluster->get_run().decided_below > first_masked_event; });
    set_blocked(Role::kFilter, false);
    execute_command(*cluster, {Command::kUnmask, kReadout1});
    finish_test();
  }

  void kill_and_wait_for_mask(NodeId readout) {
    cluster->stop_node(readout, StopMode::kLostBuffer);
    wait_for("the source is masked", [&] { return is_masked(readout); });
  }

  /// The seeds spread the end of this wait over `step` times 10, from `start` on.
  void run_into_step(Duration start, Duration step) {
    simulator.run_for(start + static_cast<int>(GetParam()) * step);
  }

  /// Returns the share of the dead time that is charged to `node`.
  double get_dead_time_share(NodeId node) {
    Duration duration{};
    const std::vector<DeadTime> dead_times = get_status().dead_times;
    for (const DeadTime& dead_time : dead_times) {
      if (dead_time.cause == node) duration += dead_time.duration;
    }
    return to_seconds(duration) / to_seconds(sum_dead_times(dead_times));
  }
};

TEST_P(SourceFailureRace, StopTriggerAtOnceForKilledReadout) {
  start_hardware({kLargeBuffers, "manager.source_timeout=5s"});
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  require_hold(2s, 0.02 * kRateHz);
  cluster->start_node(kReadout1);
  const EventNumber held_event = get_next_event();
  wait_for("triggers fire", [&] { return get_next_event() > held_event + 100; });
  EXPECT_LT(get_dead_time(), 2500ms);
  EXPECT_GT(get_dead_time_share(kReadout1), 0.99);
  EXPECT_LT(finish_test().incomplete_count, 0.4 * kRateHz);
  require_steps({});
}

TEST_P(SourceFailureRace, StopTriggerSoonForSilentReadout) {
  start_hardware({kLargeBuffers});
  set_isolated(kReadout1, true);
  simulator.run_for(650ms);
  require_hold(1350ms);
  wait_for("the events that fired are decided",
           [&] { return cluster->get_run().decided_below == get_next_event(); });
  EXPECT_TRUE(get_status().readouts.at(1).holds_trigger);
  set_isolated(kReadout1, false);
  const Duration held_time = get_dead_time();
  wait_for_events(200);
  EXPECT_LT(get_dead_time(), held_time + 500ms);
  EXPECT_GT(get_dead_time_share(kReadout1), 0.99);
  EXPECT_LT(finish_test().incomplete_count, 0.7 * kRateHz);
  require_steps({"trigger_held readout:1", "trigger_released readout:1"});
}

TEST_P(SourceFailureRace, ChargeHoldToReadoutAfterStallOfTrigger) {
  const bool is_killed = GetParam() % 2 == 0;
  start_hardware({kLargeBuffers});
  is_killed ? cluster->stop_node(kReadout1, StopMode::kLostBuffer)
            : cluster->get_process(kReadout1).pause();
  cluster->get_process(kTriggerId).pause();
  simulator.run_for(400ms);
  cluster->get_process(kTriggerId).resume();
  simulator.run_for(4s);
  EXPECT_GT(get_dead_time_share(kReadout1), 0.85);
  if (is_killed) {
    cluster->start_node(kReadout1);
  } else {
    cluster->get_process(kReadout1).resume();
  }
  finish_test();
}

TEST_P(SourceFailureRace, LoseNothingToBriefStall) {
  start_hardware({kLargeBuffers, "manager.source_timeout=5s"});
  // A stall of the trigger process does not make the readouts silent.
  const auto [node, duration] =
      GetParam() % 2 == 0 ? std::pair(kReadout1, 500ms) : std::pair(kTriggerId, 1000ms);
  cluster->get_process(node).pause();
  simulator.run_for(duration);
  cluster->get_process(node).resume();
  simulator.run_for(200ms);
  EXPECT_EQ(get_dead_time(), 0ns);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

// The readout runs for 1 ms in each 300 ms, for several times `source_timeout`.
TEST_P(SourceFailureRace, LoseNothingToStarvedReadout) {
  const std::vector<std::string> settings{kLargeBuffers, "manager.source_timeout=1s"};
  GetParam() % 2 == 0 ? start_hardware(settings) : start_cluster(settings);
  for (int cycle = 0; cycle < 15; ++cycle) {
    cluster->get_process(kReadout1).pause();
    simulator.run_for(299ms);
    cluster->get_process(kReadout1).resume();
    simulator.run_for(1ms);
  }
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(SourceFailureRace, FireOnlyGrantedCreditForFailedReadoutWhileTriggerNodeIsOut) {
  start_hardware();
  const bool is_killed = GetParam() % 2 == 0;
  is_killed ? cluster->stop_node(kTriggerId, StopMode::kKill)
            : cluster->get_process(kTriggerId).pause();
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  const EventNumber first_event = get_next_event();
  simulator.run_for(10ms);  // A write may be under way.
  const EventNumber credit_limit = get_hardware().get_credit_limit();
  simulator.run_for(3s);
  const EventNumber end_event = get_next_event();
  EXPECT_GT(end_event, first_event + 0.7 * kRateHz);
  EXPECT_LE(end_event, credit_limit);
  is_killed ? cluster->start_node(kTriggerId) : cluster->get_process(kTriggerId).resume();
  require_hold(1s);
  cluster->start_node(kReadout1);
  wait_for("the trigger goes on", [&] { return cluster->get_run().decided_below > end_event; });
  EXPECT_GE(finish_test().incomplete_count, end_event - first_event);
  uint64_t listed_count = 0;
  for (const BlockOutcome& outcome : get_outcomes()) {
    for (const MissingRange& range : outcome.missing) {
      EXPECT_EQ(range.source, 1);
      listed_count += range.count;
    }
  }
  EXPECT_GE(listed_count, end_event - first_event);
}

TEST_P(SourceFailureRace, KeepHoldAcrossFailoverPauseAndTriggerRestart) {
  start_hardware();
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  simulator.run_for(20ms);
  const EventNumber held_event = get_next_event();
  run_into_step(900ms, 15ms);
  restart_node(cluster->get_leader(), StopMode::kKill);
  wait_for_steps(1);
  execute_command(*cluster, {Command::kPause});
  restart_node(kTriggerId, StopMode::kKill);
  execute_command(*cluster, {Command::kResume});
  require_hold(500ms);
  EXPECT_EQ(get_next_event(), held_event);
  cluster->start_node(kReadout1);
  wait_for_events(200);
  finish_test();
  require_steps({"trigger_held readout:1", "trigger_released readout:1"});
}

TEST_P(SourceFailureRace, StopOrMaskDuringHold) {
  start_hardware();
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  run_into_step(900ms, 20ms);
  if (GetParam() % 2 == 1) {
    execute_command(*cluster, {Command::kMask, kReadout1});
    wait_for_events(200);
    EXPECT_FALSE(get_status().readouts.at(1).holds_trigger);
  }
  stop_run();
  EXPECT_FALSE(get_status().readouts.at(1).holds_trigger);
  cluster->start_node(kReadout1);
  finish_test();
}

TEST_P(SourceFailureRace, HoldTriggerBetweenResyncsOfBrokenFrontEnd) {
  start_hardware();
  break_front_end();
  wait_for_steps(3);
  if (GetParam() % 2 == 1) restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(300ms);
  require_hold(400ms);
  get_hardware().should_miss_trigger = nullptr;
  wait_for_steps(5);
  wait_for_events(2500);
  EXPECT_GT(get_dead_time_share(kReadout1), 0.5);
  finish_test();
  require_steps({"resync_requested readout:1", "counters_reset", "trigger_held readout:1",
                 "resync_requested readout:1", "counters_reset"});
}

// Only the ledger then knows why the trigger is held.
TEST_P(SourceFailureRace, KeepHoldOfBrokenFrontEndAfterItsReadoutRestarts) {
  start_hardware();
  break_front_end();
  wait_for_steps(3);
  restart_node(kReadout1, StopMode::kLostBuffer);
  restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(300ms);
  require_hold(400ms);
  get_hardware().should_miss_trigger = nullptr;
  wait_for_steps(5);
  wait_for_events(2500);
  finish_test();
  require_steps({"resync_requested readout:1", "counters_reset", "trigger_held readout:1",
                 "resync_requested readout:1", "counters_reset"});
}

TEST_P(SourceFailureRace, EndHoldWithRun) {
  start_hardware({"manager.auto_resync=false"});
  break_front_end();
  wait_for_steps(1);
  get_hardware().should_miss_trigger = nullptr;
  finish_test();
  require_steps({"trigger_held readout:1"});
}

TEST_P(SourceFailureRace, MaskAndUnmaskAcrossFailoverAndPause) {
  start_hardware({kOptionalGroup, "trigger.rate=500Hz"});
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  run_into_step(920ms, 15ms);
  restart_node(cluster->get_leader(), StopMode::kKill);
  wait_for_steps(1);
  wait_for_events(200);
  cluster->start_node(kReadout1);
  run_into_step(1500ms, 50ms);
  restart_node(cluster->get_leader(), StopMode::kKill);
  execute_command(*cluster, {Command::kPause});
  const Steps steps = get_steps();
  simulator.run_for(1500ms);
  require_steps(steps);
  execute_command(*cluster, {Command::kResume});
  wait_for_steps(2);
  wait_for_events(200);
  const uint64_t incomplete_count = cluster->get_run().incomplete_count;
  wait_for_events(200);
  EXPECT_EQ(finish_test().incomplete_count, incomplete_count);
  require_steps({"source_masked readout:1", "source_unmasked readout:1"});
}

TEST_P(SourceFailureRace, UnmaskInNextRun) {
  start_hardware({kOptionalGroup, "trigger.rate=500Hz"});
  kill_and_wait_for_mask(kReadout1);
  cluster->start_node(kReadout1);
  run_into_step(1500ms, 50ms);
  stop_run();
  start_run(*cluster);
  wait_for_steps(2);
  finish_test();
  require_steps({"source_masked readout:1", "source_unmasked readout:1"});
}

TEST_P(SourceFailureRace, HoldTriggerBeyondMaskLimitOfGroup) {
  start_hardware({kOptionalGroup, "trigger.rate=500Hz"});
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  run_into_step(0ms, 20ms);
  cluster->stop_node(kReadout2, StopMode::kLostBuffer);
  simulator.run_for(1200ms);
  restart_node(cluster->get_leader(), StopMode::kKill);
  require_hold(500ms);
  const auto [masked, held] =
      is_masked(kReadout1) ? std::pair(kReadout1, kReadout2) : std::pair(kReadout2, kReadout1);
  require_steps(
      {"source_masked " + format_node_id(masked), "trigger_held " + format_node_id(held)});
  cluster->start_node(held);
  wait_for_events(200);
  cluster->start_node(masked);
  wait_for_steps(4);
  finish_test();
}

TEST_P(SourceFailureRace, KeepMaskOfOperator) {
  start_hardware({kOptionalGroup, "trigger.rate=500Hz"});
  if (GetParam() % 2 == 1) kill_and_wait_for_mask(kReadout1);
  execute_command(*cluster, {Command::kMask, kReadout1});
  const Steps steps = get_steps();
  cluster->start_node(kReadout1);
  simulator.run_for(3s);
  require_steps(steps);
  finish_test();
}

TEST_P(SourceFailureRace, UnmaskNoSourceThatStaysDesynchronized) {
  start_hardware({kOptionalGroup, "trigger.rate=500Hz"});
  break_front_end();
  simulator.run_for(4500ms);
  Steps steps{"resync_requested readout:1", "counters_reset", "source_masked readout:1",
              "resync_requested readout:1", "counters_reset"};
  require_steps(steps);
  get_hardware().should_miss_trigger = nullptr;
  steps.insert(steps.end(),
               {"resync_requested readout:1", "counters_reset", "source_unmasked readout:1"});
  wait_for_steps(steps.size());
  wait_for_events(200);
  EXPECT_LT(get_dead_time(), 600ms);
  finish_test();
  require_steps(steps);
}

TEST_P(SourceFailureRace, ResyncMaskedSourceAtLowRate) {
  start_hardware({kOptionalGroup, "trigger.rate=3Hz"});
  kill_and_wait_for_mask(kReadout1);
  cluster->start_node(kReadout1);
  simulator.run_for(200ms);
  break_front_end();
  for (int count = 0; count < 20; ++count) wait_for_events(1);
  get_hardware().should_miss_trigger = nullptr;
  EXPECT_FALSE(get_hardware_run().reset_events.empty());
  finish_test();
}

TEST_P(SourceFailureRace, ResyncSourceThatWentDownByMissingTriggers) {
  const bool is_required = GetParam() % 2 == 0;
  start_hardware({fmt::format("fragments.required={}", is_required), "trigger.rate=300Hz"});
  get_hardware().faulty_sources = 1U << 1;
  get_hardware().should_miss_trigger = [](SourceId source, EventNumber) { return source == 1; };
  wait_for_steps(1);
  simulator.run_for(2s);
  get_hardware().should_miss_trigger = nullptr;
  // The resync needs 8 test triggers, a second apart, and the first may be a second away.
  wait_for("a trigger fires", [&, event = get_next_event()] { return get_next_event() > event; });
  wait_for_steps(3);
  wait_for_steps(4);
  wait_for_events(200);
  finish_test();
  require_steps({is_required ? "trigger_held readout:1" : "source_masked readout:1",
                 "resync_requested readout:1", "counters_reset",
                 is_required ? "trigger_released readout:1" : "source_unmasked readout:1"});
}

TEST_P(SourceFailureRace, DelayUnmaskOfSourceThatFailsAgain) {
  start_hardware({kOptionalGroup, "trigger.rate=200Hz"});
  kill_and_wait_for_mask(kReadout1);
  cluster->start_node(kReadout1);
  wait_for_steps(2);
  kill_and_wait_for_mask(kReadout1);
  cluster->start_node(kReadout1);
  simulator.run_for(4s);
  require_steps(
      {"source_masked readout:1", "source_unmasked readout:1", "source_masked readout:1"});
  wait_for_steps(4);
  finish_test();
}

TEST_P(SourceFailureRace, FireOnlyTestTriggersWhileSourceDeliversNothingValid) {
  start_hardware();
  // Hardware with a busy level fires nothing on a credit of one event.
  get_hardware().credit_margin = GetParam() % 2 == 0 ? 0 : 100;
  get_hardware().faulty_sources = 1U << 1;
  get_faults().on_fragments = [this](SourceId source, const auto& batch, size_t& count) {
    if (source != 1) return;
    for (FragmentHeader* fragment : std::span(batch.fragments, count)) fragment->checksum ^= 1;
    if (GetParam() % 4 < 2) count = 0;
    cluster->get_checker().get_recovery().observe_source(
        source, {.duration = 10ms, .is_unreachable = true});
  };
  wait_for_steps(1);
  simulator.run_for(20ms);
  const std::vector<int64_t>& times_ns = get_hardware_run().trigger_times_ns;
  const size_t first_index = times_ns.size();
  require_hold(3s, get_hardware().credit_margin == 0 ? 3 : 3 * kMaxTestCount);
  Duration test_time = -1s;
  for (const int64_t time_ns : std::span(times_ns).subspan(first_index)) {
    if (Duration(time_ns) > test_time + 950ms) test_time = Duration(time_ns);
    EXPECT_LT(Duration(time_ns) - test_time, 5ms);
  }
  get_faults().on_fragments = nullptr;
  simulator.run_for(1500ms);
  require_steps({"trigger_held readout:1", "trigger_released readout:1"});
  finish_test();
}

TEST_P(SourceFailureRace, KeepHoldOfSilentSourceIfMaskIsScheduled) {
  start_hardware();
  silence_source();
  wait_for_steps(1);
  restart_node(kReadout1, StopMode::kLostBuffer);
  simulator.run_for(500ms);
  execute_command(
      *cluster,
      {.kind = Command::kMask, .target = kReadout1, .from_event = get_next_event() + 100'000});
  require_hold(3s, 4);
  require_steps({"trigger_held readout:1"});
  get_faults().on_fragments = nullptr;
  wait_for_steps(2);
  finish_test();
}

TEST_P(SourceFailureRace, ReportMaskedSourceAsSilentUntilItDelivers) {
  start_hardware();
  const auto is_silent = [this] { return get_status().readouts[1].status.is_source_silent; };
  silence_source();
  if (GetParam() % 2 == 0) wait_for_steps(1);
  execute_command(*cluster, {Command::kMask, kReadout1});
  wait_for("the source is silent", is_silent);
  simulator.run_for(500ms);
  if (GetParam() % 4 < 2) {
    restart_node(kReadout1, StopMode::kLostBuffer);
  } else {
    stop_run();
    start_run(*cluster);
  }
  if (GetParam() >= 4) restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(500ms);
  EXPECT_TRUE(is_silent());
  get_faults().on_fragments = nullptr;
  wait_for("the source delivers", [&] { return !is_silent(); });
  simulator.run_for(500ms);
  ASSERT_FALSE(get_records<SourceFailure>().empty());
  EXPECT_NE(get_records<SourceFailure>().back().cause, SourceFailure::kSilent);
  finish_test();
}

TEST_P(SourceFailureRace, HoldTriggerAtScheduledUnmaskOfDownReadout) {
  GetParam() % 2 == 0 ? start_hardware() : start_cluster({"manager.source_timeout=1s"});
  if (GetParam() % 2 == 0) get_hardware().credit_margin = 0;
  const EventNumber end_event = mask_until(2003);
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  wait_for_steps(2);
  simulator.run_for(1500ms);
  EXPECT_EQ(cluster->get_run().decided_below, get_mask_end(end_event));
  cluster->start_node(kReadout1);
  wait_for_events(100);
  finish_test();
}

TEST_P(SourceFailureRace, FireNothingBeyondMaskOfSilentSourceWithBusyLevel) {
  start_hardware();
  Steps steps;
  // The hardware may stop at the mask's end by chance.
  for (int attempt = 0; attempt < 3; ++attempt) {
    const EventNumber end_event = mask_until(6003);
    silence_source();
    get_hardware().set_credit_margin(100);
    steps.insert(steps.end(), {"source_unmasked readout:1", "trigger_held readout:1"});
    wait_for_steps(steps.size());
    simulator.run_for(200ms);
    EXPECT_EQ(get_next_event(), get_mask_end(end_event));
    get_faults().on_fragments = nullptr;
    steps.emplace_back("trigger_released readout:1");
    wait_for_steps(steps.size());
    wait_for_events(200);
  }
  finish_test();
  require_steps(steps);
}

TEST_P(SourceFailureRace, KeepMaskBeyondScheduledUnmaskWhileNoManagerRuns) {
  start_hardware({kLargeBuffers});
  const EventNumber end_event = mask_until(1000);
  wait_for("the trigger has the schedule", [&] { return get_next_event() + 600 > end_event; });
  std::vector<NodeId> managers = cluster->get_nodes();
  std::erase_if(managers, [](NodeId node) { return node.role != Role::kManager; });
  for (const NodeId manager : managers) cluster->stop_node(manager, StopMode::kKill);
  wait_for("the triggers pass the event", [&] { return get_next_event() > end_event + 200; });
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  for (const NodeId manager : managers) cluster->start_node(manager);
  wait_for_steps(2);
  cluster->start_node(kReadout1);
  wait_for_events(200);
  finish_test();
  for (const BlockOutcome& outcome : get_outcomes()) {
    for (const MissingRange& range : outcome.missing)
      ASSERT_EQ(range.reason, MissingReason::kMasked);
  }
}

TEST_P(SourceFailureRace, ReportMaskedSourceAsSilentAfterRestartBetweenRuns) {
  start_hardware();
  const auto is_silent = [this] { return get_status().readouts[1].status.is_source_silent; };
  silence_source();
  wait_for_steps(1);
  if (GetParam() % 2 == 0) execute_command(*cluster, {Command::kMask, kReadout1});
  stop_run();
  if (GetParam() % 2 == 1) execute_command(*cluster, {Command::kMask, kReadout1});
  simulator.run_for(200ms);
  ASSERT_TRUE(is_silent());
  restart_node(kReadout1, StopMode::kLostBuffer);
  if (GetParam() >= 4) restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(3s);
  EXPECT_TRUE(is_silent());
  get_faults().on_fragments = nullptr;
  if (GetParam() % 4 < 2) {
    execute_command(*cluster, {Command::kUnmask, kReadout1});
    EXPECT_FALSE(is_silent());
  }
  start_run(*cluster);
  wait_for("the source delivers", [&] { return !is_silent(); });
  finish_test();
}

TEST_P(SourceFailureRace, BlameUnreachableStorageForStallDuringHold) {
  start_hardware({"manager.source_timeout=1s", "cluster.storage_nodes=2", kLargeBuffers});
  constexpr NodeId kStorage1{Role::kStorage, 1};
  set_blocked(Role::kFilter, true, kStorage1);
  simulator.run_for(500ms);
  silence_source();
  wait_for_steps(1);
  run_into_step(3s, 200ms);
  EXPECT_EQ(get_status().bottleneck.get_node(), kStorage1);
  set_blocked(Role::kFilter, false, kStorage1);
  get_faults().on_fragments = nullptr;
  wait_for_steps(2);
  finish_test();
}

TEST_P(SourceFailureRace, HandleFailedSourceIfBusyLevelStopsBeforeScheduledUnmask) {
  const bool is_required = GetParam() % 2 == 0;
  const bool is_silent = GetParam() % 4 < 2;
  start_hardware({is_required ? "fragments.required=true" : kOptionalGroup, kLargeBuffers,
                  "manager.source_timeout=1s"});
  const EventNumber end_event = mask_until(6003);
  is_silent ? silence_source() : cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  get_hardware().set_credit_margin(200);
  wait_for("the triggers reach the event", [&] { return get_next_event() >= end_event; });
  simulator.run_for(700ms);
  require_steps(is_required ? Steps{"source_unmasked readout:1", "trigger_held readout:1"}
                            : Steps{});
  if (is_required) {
    EXPECT_EQ(get_next_event(), get_mask_end(end_event));
  } else {
    EXPECT_GT(get_next_event(), end_event + 0.5 * kRateHz);
  }
  if (GetParam() >= 4) {
    restart_node(GetParam() < 8 ? kTriggerId : cluster->get_leader(), StopMode::kKill);
    simulator.run_for(3s);
  }
  EXPECT_EQ(get_status().readouts[1].holds_trigger, is_required);
  EXPECT_NE(is_masked(kReadout1), is_required);
  if (is_required) {
    EXPECT_LE(get_next_event(), get_mask_end(end_event) + (is_silent ? 4 * kMaxTestCount : 0));
  }
  get_faults().on_fragments = nullptr;
  if (!is_silent) cluster->start_node(kReadout1);
  wait_for("the mask has ended", [&] { return !is_masked(kReadout1); });
  wait_for_events(200);
  finish_test();
}

TEST_P(SourceFailureRace, ChargeBusyLevelToUnreachableReadoutBeforeScheduledUnmask) {
  start_hardware({"fragments.required=true", "manager.source_timeout=1s"});
  const EventNumber end_event = mask_until(6003);
  get_hardware().set_credit_margin(200);
  cluster->get_network().block_link(kReadout1, kTriggerId);
  wait_for("the triggers reach the event", [&] { return get_next_event() >= end_event; });
  simulator.run_for(3s);
  EXPECT_EQ(get_next_event(), get_mask_end(end_event));
  EXPECT_EQ(get_trigger_status().device_error, "");
  EXPECT_GT(to_seconds(get_dead_time(kReadout1)), 2.5);
  cluster->get_network().unblock_link(kReadout1, kTriggerId);
  wait_for("triggers fire with the source",
           [&] { return get_next_event() > get_mask_end(end_event) + 100; });
  finish_test();
}

TEST_P(SourceFailureRace, ChargeStuckHardwareLongBeforeUnmaskOfUnreachableReadout) {
  start_hardware({"fragments.required=true", "manager.source_timeout=1s", "trigger.rate=20"});
  execute_command(*cluster, {Command::kMask, kReadout1});
  const EventNumber end_event = get_seen_end() + 600;
  execute_command(*cluster,
                  {.kind = Command::kUnmask, .target = kReadout1, .from_event = end_event});
  cluster->get_network().block_link(kReadout1, kTriggerId);
  simulator.run_for(22s);
  wait_for("the mask's end limits the credit", [&] { return get_next_event() + 80 >= end_event; });
  get_hardware().set_credit_margin(1'000'000);
  simulator.run_for(3s);
  EXPECT_NE(get_trigger_status().device_error, "");
  EXPECT_GT(to_seconds(get_dead_time(BusyCause::kHardware)), 2.5);
  get_hardware().set_credit_margin(0);
  cluster->get_network().unblock_link(kReadout1, kTriggerId);
  wait_for("triggers fire with the source",
           [&] { return !is_masked(kReadout1) && get_next_event() > end_event; });
  finish_test();
}

TEST_P(SourceFailureRace, MaskSilentSourceAfterTheFragmentsThatItsReadoutHolds) {
  start_hardware({"fragments.required=false", "manager.source_timeout=1s"});
  const EventNumber held_end = create_backlog();
  silence_source();
  expect_mask_after_backlog(held_end);
  get_faults().on_fragments = nullptr;
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

TEST_P(SourceFailureRace, MaskOnceAlthoughNewManagerLacksTheTriggerStatus) {
  start_hardware({"fragments.required=false", "manager.source_timeout=1s"});
  command_filters(Command::kDrain);
  simulator.run_for(70ms);
  silence_source();
  wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  ASSERT_GT(get_records<SourceChange>().back().event, cluster->get_run().decided_below);
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == TriggerStatus::kType;
  };
  restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(1s);
  cluster->get_network().should_delay = nullptr;
  EXPECT_EQ(std::ranges::count(get_steps(), "source_masked readout:1"), 1);
  command_filters(Command::kUndrain);
  get_faults().on_fragments = nullptr;
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

TEST_P(SourceFailureRace, MaskSilentSourceAfterHeldFragmentsAcrossFailover) {
  start_hardware({"fragments.required=false", "manager.source_timeout=1s"});
  const EventNumber held_end = create_backlog();
  silence_source();
  // The managers fail before the readout reports the silence, or between the two commits.
  if (GetParam() % 2 == 0) {
    run_into_step(1200ms, 10ms);
  } else {
    for (int step = 0; step < 30'000 && get_records<SourceChange>().empty(); ++step)
      simulator.run_for(100us);
  }
  std::vector<NodeId> managers = cluster->get_nodes();
  std::erase_if(managers, [](NodeId node) { return node.role != Role::kManager; });
  for (const NodeId manager : managers) cluster->stop_node(manager, StopMode::kKill);
  simulator.run_for(600ms);
  for (const NodeId manager : managers) cluster->start_node(manager);
  expect_mask_after_backlog(held_end);
  get_faults().on_fragments = nullptr;
  wait_for_steps(2);
  finish_test();
  require_steps({"source_masked readout:1", "source_unmasked readout:1"});
}

TEST_P(SourceFailureRace, MaskAfterHeldFragmentsAlthoughTriggerAndManagerFail) {
  const bool is_required = GetParam() % 2 == 0;
  start_hardware({is_required ? "manager.auto_mask_after=1s" : "fragments.required=false",
                  "manager.source_timeout=1s"});
  const EventNumber held_end = create_backlog();
  silence_source();
  if (is_required) wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  run_into_step(100ms, 20ms);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(4s);
  cluster->start_node(kTriggerId);
  expect_mask_after_backlog(held_end);
  EXPECT_EQ(get_steps().size(), is_required ? 2 : 1);
  get_faults().on_fragments = nullptr;
  if (is_required) execute_command(*cluster, {Command::kUnmask, kReadout1});
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

// With an odd seed, the source is not repaired.
TEST_P(SourceFailureRace, RestartAutoMaskTimeoutAtUnmaskOfSourceThatIsStillDown) {
  start_hardware({"manager.auto_mask_after=3s", "manager.source_timeout=1s"});
  silence_source();
  wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  execute_command(*cluster, {Command::kUnmask, kReadout1});
  simulator.run_for(200ms);
  const bool is_repaired = GetParam() % 2 == 0;
  if (is_repaired) get_faults().on_fragments = nullptr;
  simulator.run_for(2500ms);
  EXPECT_EQ(count_mask_records(), 1);
  simulator.run_for(1s);
  EXPECT_EQ(is_masked(kReadout1), !is_repaired);
  get_faults().on_fragments = nullptr;
  finish_test();
}

TEST_P(SourceFailureRace, MoveNoMaskIfReadoutTriggerAndManagerFail) {
  const bool is_automatic = GetParam() % 2 == 0;
  start_hardware({is_automatic ? "manager.auto_mask_after=1s" : "fragments.required=false",
                  "manager.source_timeout=1s"});
  const EventNumber held_end = create_backlog();
  if (is_automatic) {
    silence_source();
    wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  } else {
    simulator.run_for(300ms);
    execute_command(*cluster, {Command::kMask, kReadout1});
  }
  for (const NodeId node : {kReadout1, kTriggerId}) cluster->stop_node(node, StopMode::kLostBuffer);
  restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(5s);
  EXPECT_EQ(count_mask_records(), 1);
  EXPECT_FALSE(cluster->get_checker().get_events().is_masked(1, held_end - 1));
  get_faults().on_fragments = nullptr;
  for (const NodeId node : {kReadout1, kTriggerId}) cluster->start_node(node);
  command_filters(Command::kUndrain);
  finish_test();
}

// With an odd seed, the command takes over an automatic mask.
TEST_P(SourceFailureRace, KeepHeldFragmentsOutOfMaskOfOperator) {
  start_hardware({"fragments.required=false", "manager.source_timeout=1s"});
  const EventNumber held_end = create_backlog();
  simulator.run_for(300ms);
  if (GetParam() % 2 == 1) {
    silence_source();
    wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  }
  execute_command(*cluster, {Command::kMask, kReadout1});
  EXPECT_EQ(count_mask_records(), 1);
  expect_mask_after_backlog(held_end);
  get_faults().on_fragments = nullptr;
  finish_test();
}

TEST_P(SourceFailureRace, KeepHeldFragmentsOutOfMaskAfterStallOfLog) {
  start_hardware({kLargeBuffers});
  command_filters(Command::kDrain);
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(500ms);
  const EventNumber held_end = get_next_event();
  simulator.run_for(5ms);
  cluster->submit_command({Command::kMask, kReadout1});
  set_log_fault(LogFault::kNone);
  expect_mask_after_backlog(held_end);
  finish_test();
}

// With an odd seed, the command does not wait for the end of the outage.
TEST_P(SourceFailureRace, KeepHeldFragmentsOutOfMaskWhileTriggerNodeHangs) {
  start_hardware({kLargeBuffers});
  command_filters(Command::kDrain);
  cluster->get_process(kTriggerId).pause();
  simulator.run_for(500ms);
  const EventNumber held_end = get_next_event();
  simulator.run_for(5ms);
  cluster->submit_command({Command::kMask, kReadout1});
  simulator.run_for(GetParam() % 2 == 0 ? 500ms : 3600ms);
  EXPECT_EQ(cluster->has_pending_commands(), GetParam() % 2 == 0);
  cluster->get_process(kTriggerId).resume();
  expect_mask_after_backlog(held_end);
  finish_test();
}

TEST_P(SourceFailureRace, KeepHeldFragmentsOutOfMaskBeforeFirstReportToNewManager) {
  start_hardware({kLargeBuffers, "manager.source_timeout=5s"});
  const EventNumber held_end = create_backlog();
  cluster->get_process(kReadout1).pause();
  restart_node(cluster->get_leader(), StopMode::kKill);
  cluster->submit_command({Command::kMask, kReadout1});
  simulator.run_for(450ms);
  cluster->get_process(kReadout1).resume();
  expect_mask_after_backlog(held_end);
  finish_test();
}

// With an odd seed, an operator masks the source.
TEST_P(SourceFailureRace, KeepEventsSinceLastReportOutOfMask) {
  const bool is_automatic = GetParam() % 2 == 0;
  start_hardware({fmt::format("fragments.required={}", !is_automatic), "manager.source_timeout=3s",
                  kLargeBuffers});
  command_filters(Command::kDrain);
  set_blocked(Role::kManager, true);
  run_into_step(200ms, 100ms);
  const EventNumber held_end = get_next_event();
  if (!is_automatic) execute_command(*cluster, {Command::kMask, kReadout1});
  wait_for("the source is down", [&] { return get_status().readouts[1].down; });
  expect_mask_after_backlog(held_end);
  set_blocked(Role::kManager, false);
  finish_test();
}

TEST_P(SourceFailureRace, KeepHeldFragmentsOutOfAutomaticMaskWhileTriggerNodeHangs) {
  start_hardware({"fragments.required=false", "manager.source_timeout=1s", kLargeBuffers});
  command_filters(Command::kDrain);
  cluster->get_process(kTriggerId).pause();
  simulator.run_for(500ms);
  const EventNumber held_end = get_next_event();
  simulator.run_for(5ms);
  set_blocked(Role::kManager, true);
  simulator.run_for(2s);
  cluster->get_process(kTriggerId).resume();
  expect_mask_after_backlog(held_end);
  set_blocked(Role::kManager, false);
  finish_test();
}

TEST_P(SourceFailureRace, MaskReadoutThatManagersMissPromptlyWhileNoTriggerFires) {
  const std::vector<std::string> settings{kLargeBuffers, "manager.source_timeout=5s"};
  GetParam() % 2 == 0 ? start_hardware(settings) : start_cluster(settings);
  command_filters(Command::kDrain);
  simulator.run_for(300ms);
  const EventNumber held_end = get_status().readouts[1].status.resolved_below;
  set_blocked(Role::kManager, true);
  execute_command(
      *cluster, {std::array{Command::kPause, Command::kStop, Command::kResync}.at(GetParam() % 3)});
  run_into_step(0ms, 150ms);
  const Duration start_time = simulator.get_time();
  execute_command(*cluster, {Command::kMask, kReadout1});
  EXPECT_LT(simulator.get_time() - start_time, 1500ms);
  EXPECT_TRUE(is_masked(kReadout1));
  EXPECT_FALSE(cluster->get_checker().get_events().is_masked(1, held_end - 1));
  set_blocked(Role::kManager, false);
  finish_test();
}

TEST_P(SourceFailureRace, MaskBacklogOfDeadReadoutWithinOneSecond) {
  start_hardware({kLargeBuffers, "manager.source_timeout=30s"});
  create_backlog();
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  const Duration start_time = simulator.get_time();
  execute_command(*cluster, {Command::kMask, kReadout1});
  EXPECT_LT(simulator.get_time() - start_time, 1s);
  EXPECT_TRUE(cluster->get_checker().get_events().is_masked(1, cluster->get_run().decided_below));
  cluster->start_node(kReadout1);
  finish_test();
}

TEST_P(SourceFailureRace, BuildBacklogBeforeMaskOnTheOnlyFilterThatReachesTheReadout) {
  start_hardware({"fragments.required=false", "manager.source_timeout=5s", "cluster.filters=7",
                  "trigger.rate=500Hz", kLargeBuffers});
  command_filters(Command::kDrain);
  simulator.run_for(1500ms);
  const EventNumber held_end = create_backlog();
  simulator.run_for(200ms);
  const Role role = GetParam() % 2 == 0 ? Role::kManager : Role::kTrigger;
  for (const Role blocked : {role, Role::kFilter}) set_blocked(blocked, true);
  const NodeId filter{Role::kFilter, static_cast<uint16_t>(GetParam() % 7)};
  cluster->get_network().unblock_link(filter, kReadout1);
  cluster->get_network().unblock_link(kReadout1, filter);
  wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  command_filters(Command::kUndrain);
  simulator.run_for(5s);  // A block that a filter took before it knew is hedged after 3 s.
  EXPECT_GE(cluster->get_run().decided_below, held_end);
  for (const BlockOutcome& outcome : get_outcomes()) {
    for (const MissingRange& range : outcome.missing)
      ASSERT_GE(outcome.first_event + range.first_index, held_end);
  }
  for (const Role blocked : {role, Role::kFilter}) set_blocked(blocked, false);
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

TEST_P(SourceFailureRace, MaskAfterHeldFragmentsAlthoughReadoutStalls) {
  start_hardware({"manager.auto_mask_after=1s", "manager.source_timeout=2s"});
  const EventNumber held_end = create_backlog();
  silence_source();
  wait_for_steps(1);
  run_into_step(100ms, 50ms);
  cluster->get_process(kReadout1).pause();
  wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  cluster->get_process(kReadout1).resume();
  expect_mask_after_backlog(held_end);
  get_faults().on_fragments = nullptr;
  finish_test();
}

TEST_P(SourceFailureRace, MaskAfterHeldFragmentsAlthoughManagersMissTheReadout) {
  start_hardware({"fragments.required=false", "manager.source_timeout=5s", kLargeBuffers});
  const EventNumber held_end = create_backlog();
  simulator.run_for(200ms);
  set_blocked(Role::kManager, true);
  if (GetParam() % 2 == 1) restart_node(cluster->get_leader(), StopMode::kKill);
  expect_mask_after_backlog(held_end);
  set_blocked(Role::kManager, false);
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

TEST_P(SourceFailureRace, DecideBacklogIfReadoutThatManagersMissDiesOrRestarts) {
  start_cluster({"fragments.required=false", "manager.source_timeout=5s", kLargeBuffers});
  command_filters(Command::kDrain);
  simulator.run_for(300ms);
  const EventNumber backlog_end = get_seen_end();
  set_blocked(Role::kManager, true);
  if (GetParam() % 2 == 1) restart_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(2s);
  if (GetParam() % 4 < 2) wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  set_blocked(Role::kTrigger, true);
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  const bool restarts_in_partition = GetParam() >= 4;
  if (restarts_in_partition) cluster->start_node(kReadout1);
  command_filters(Command::kUndrain);
  wait_for("the backlog is decided",
           [&] { return cluster->get_run().decided_below > backlog_end; });
  set_blocked(Role::kManager, false);
  set_blocked(Role::kTrigger, false);
  if (!restarts_in_partition) cluster->start_node(kReadout1);
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

TEST_P(SourceFailureRace, DecideBacklogBeforeAutomaticMaskIfFiltersMissTheReadout) {
  start_cluster({"fragments.required=false", "manager.source_timeout=1s", kLargeBuffers});
  set_blocked(Role::kFilter, true);
  run_into_step(3s, 200ms);
  set_blocked(Role::kTrigger, true);
  wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  const EventNumber backlog_end = get_seen_end();
  wait_for("the backlog is decided",
           [&] { return cluster->get_run().decided_below > backlog_end; });
  set_blocked(Role::kFilter, false);
  set_blocked(Role::kTrigger, false);
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

TEST_P(SourceFailureRace, DecideBacklogBeforeMaskWithScheduledUnmask) {
  stall_run_by_blocking_filters();
  const EventNumber first_event = get_status().readouts[1].status.resolved_below;
  schedule_change(Command::kMask, first_event);
  schedule_change(Command::kUnmask, first_event + 1'000'000);
  expect_end_of_stall(first_event);
}

TEST_P(SourceFailureRace, StopRunBeforeScheduledUnmaskOfReadoutThatNoFilterReaches) {
  start_hardware();
  mask_until(1'000'000);
  wait_for_events(200);
  set_blocked(Role::kFilter, true);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter) restart_node(node, StopMode::kKill);
  }
  create_backlog();
  execute_command(*cluster, {Command::kStop});
  simulator.run_for(1500ms);
  command_filters(Command::kUndrain);
  wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_FALSE(is_masked(kReadout1));
  set_blocked(Role::kFilter, false);
  finish_test();
}

TEST_P(SourceFailureRace, DecideBacklogBeforeShortMask) {
  stall_run_by_blocking_filters();
  const EventNumber first_event = get_status().readouts[1].status.resolved_below;
  schedule_change(Command::kMask, first_event);
  schedule_change(Command::kUnmask, first_event + 20);
  wait_for("the backlog is decided",
           [&] { return cluster->get_run().decided_below > first_event; });
  set_blocked(Role::kFilter, false);
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

TEST_P(SourceFailureRace, DecideBacklogBeforeMaskIfOnlyDrainedFilterReachesTheReadout) {
  stall_run_by_blocking_filters();
  constexpr NodeId kDrainedFilter{Role::kFilter, 0};
  execute_command(*cluster, {Command::kDrain, kDrainedFilter});
  restart_node(kDrainedFilter, StopMode::kKill);
  cluster->get_network().unblock_link(kDrainedFilter, kReadout1);
  cluster->get_network().unblock_link(kReadout1, kDrainedFilter);
  const EventNumber first_event = get_status().readouts[1].status.resolved_below;
  schedule_change(Command::kMask, first_event);
  expect_end_of_stall(first_event);
}

TEST_P(SourceFailureRace, DecideBacklogBeforeMaskIfOnlyFilterWithoutStorageReachesTheReadout) {
  stall_run_by_blocking_filters();
  set_blocked(Role::kStorage, true, kFilter0);
  cluster->get_network().unblock_link(kFilter0, kReadout1);
  cluster->get_network().unblock_link(kReadout1, kFilter0);
  const EventNumber first_event = get_status().readouts[1].status.resolved_below;
  schedule_change(Command::kMask, first_event);
  // The checker counts the path of that filter as working.
  cluster->get_checker().get_recovery().observe_source(1,
                                                       {.duration = 5s, .has_failed_path = true});
  simulator.run_for(12s);
  EXPECT_GT(cluster->get_run().decided_below, first_event);
  set_blocked(Role::kStorage, false, kFilter0);
  set_blocked(Role::kFilter, false);
  finish_test();
}

TEST_P(SourceFailureRace, KeepBacklogBeforeMaskWhileNoFilterReachesStorage) {
  start_hardware({"manager.source_timeout=5s", kLargeBuffers});
  const EventNumber held_end = create_backlog();
  execute_command(*cluster, {Command::kMask, kReadout1});
  const auto set_storage_blocked = [this](bool is_blocked) {
    for (const NodeId node : cluster->get_nodes()) {
      if (node.role == Role::kFilter) set_blocked(Role::kStorage, is_blocked, node);
    }
  };
  set_blocked(Role::kFilter, true);
  cluster->get_network().unblock_link(kFilter0, kReadout1);
  cluster->get_network().unblock_link(kReadout1, kFilter0);
  set_storage_blocked(true);
  simulator.run_for(8s);
  EXPECT_FALSE(get_status().readouts[1].down);
  set_storage_blocked(false);
  set_blocked(Role::kFilter, false);
  expect_mask_after_backlog(held_end);
  finish_test();
}

TEST_P(SourceFailureRace, MaskDesynchronizedSourceAfterHeldFragments) {
  start_hardware({"fragments.required=false", "manager.auto_resync=false", kLargeBuffers});
  const EventNumber held_end = create_backlog();
  break_front_end();
  wait_for_steps(1);
  get_hardware().should_miss_trigger = nullptr;
  if (GetParam() % 2 == 0) execute_command(*cluster, {Command::kResync});
  expect_mask_after_backlog(held_end);
  if (GetParam() % 2 == 1) execute_command(*cluster, {Command::kResync});
  wait_for("the source is unmasked", [&] { return !is_masked(kReadout1); });
  finish_test();
}

// Expected failure: the timeout starts at the eighth outstanding fragment, and has 0.5 s added.
TEST_P(SourceFailureRace, DeclareSilentSourceDownAfterSourceTimeout) {
  start_hardware({"trigger.rate=2kHz"});
  if (GetParam() % 2 == 0) get_hardware().set_rate(2);
  silence_source();
  const EventNumber first_event = get_next_event();
  wait_for("a fragment is outstanding", [&] { return get_next_event() > first_event; });
  const Duration start_time = simulator.get_time();
  // At 2 Hz, the eight fragments that start the timeout can take over kProgressTimeout.
  wait_until(
      *cluster, "the source is down", [&] { return cluster->get_run().excluded_sources != 0; },
      30s);
  const Duration excess_time = simulator.get_time() - start_time - 1s;  // `source_timeout`.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(excess_time, 200ms), "excess_time");
}

TEST_P(SourceFailureRace, ReportNoSilenceOfLateMaskedSourceAfterStop) {
  start_cluster({"manager.source_timeout=1s"});
  execute_command(*cluster, {Command::kMask, kReadout1});
  cluster->get_workload().fragment_intervals[1] = 5ms;
  simulator.run_for(300ms);
  stop_run();
  simulator.run_for(5s);
  EXPECT_FALSE(get_status().readouts[1].status.is_source_silent);
}

TEST_P(SourceFailureRace, DecideFreshEventsInTimeAfterAutomaticMask) {
  start_cluster({"trigger.rate=250", "selection.slots=12", "filter.memory=8MB", kLargeBuffers,
                 "manager.block_events=0", "manager.source_timeout=5s", kOptionalGroup},
                {.event_selection_time = 60ms}, HardwareSettings{});
  simulator.run_for(2s);
  silence_source();
  wait_for("the source is masked", [&] { return is_masked(kReadout1); });
  simulator.run_for(1500ms);
  const EventNumber event = get_next_event();
  simulator.run_for(500ms);
  EXPECT_TRUE(cluster->get_checker().get_events().is_decided(1, event));
  get_faults().on_fragments = nullptr;
  finish_test();
}

INSTANTIATE_TEST_SUITE_P(Timing, SourceFailureRace, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace talvik::simulation
