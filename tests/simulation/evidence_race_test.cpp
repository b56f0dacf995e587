// The readouts as witnesses of a run's events, when the trigger hardware or the trigger's disk
// loses or falsifies them. The checkers compare each run with the hardware's own log.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/hardware_fixture.h"

namespace talvik::simulation {
namespace {

using testing::HasSubstr;

// The readouts notice the power loss of the trigger's machine after up to 1 s.
const std::vector<std::string> kLongSourceTimeout{"manager.source_timeout=5s"};

class EvidenceRace : public HardwareFixture {
 protected:
  /// Later readings of the counters pass through `change`.
  void change_counters(std::function<void(talvik_trigger_counters&)> change) {
    get_faults().on_counters = [change = std::move(change)](talvik_trigger_counters& counters,
                                                            int&) { change(counters); };
  }

  /// The hardware vetoes every trigger from now on, although it has credit.
  void make_hardware_busy() {
    get_hardware().credit_margin = 1'000'000;
    simulator.run_for(300ms);
  }

  void restart_trigger(StopMode mode, Duration outage) {
    cluster->stop_node(kTriggerId, mode);
    simulator.run_for(outage);
    cluster->start_node(kTriggerId);
  }

  /// The managers get no message from the trigger until `discard_trigger_reports`.
  void delay_trigger_reports() {
    cluster->get_network().should_delay = [](const Message& message) {
      return message.sender == kTriggerId && message.receiver.role == Role::kManager;
    };
  }

  void discard_trigger_reports() {
    for (const NodeId node : cluster->get_nodes())
      cluster->get_network().break_connection(kTriggerId, node, 1ms);
    cluster->get_network().should_delay = nullptr;
  }

  /// Cuts the trigger's power, and damages the start and the middle of the last but one file of its
  /// record. Its first chunk alone may be too short to matter.
  void damage_trigger_record() {
    const auto files = cluster->get_disk(kTriggerId).get_file_system().get_durable_files();
    const auto& [path, inode] = *std::prev(files.end(), 2);
    inode->durable.at(10) ^= 1;
    inode->durable.at(inode->durable.size() / 2) ^= 1;
    cluster->stop_node(kTriggerId, StopMode::kPowerLoss);
    cluster->get_checker().get_events().observe_record_damage(path);
  }

  void misnumber_fragment(EventNumber event, uint64_t offset) {
    get_hardware().faulty_sources = 1;
    get_faults().on_fragments = [=](SourceId, const talvik_fragment_batch& batch, size_t& count) {
      for (FragmentHeader* header : std::span(batch.fragments, count)) {
        if (header->event != event) continue;
        header->event += offset;
        header->checksum = compute_fragment_checksum(*header);
      }
    };
  }

  void lose_power_after_record(EventNumber last_event) {
    bool has_last_record = false;
    get_faults().on_records = [&](std::span<talvik_trigger_record> records, size_t& count) {
      has_last_record |= count > 0 && records[count - 1].event == last_event;
    };
    simulator.run_until([&] { return get_hardware_run().get_next_event() > last_event; }, 1s, 10us);
    get_hardware().set_credit_margin(1'000'000);
    simulator.run_until([&] { return has_last_record; }, 1s, 10us);
    // With an odd seed, one more reading arrives and confirms the one that counts `last_event`.
    if (GetParam() % 2 == 1) simulator.run_for(3ms);
    get_hardware().lose_power();
    get_faults().on_records = nullptr;
  }

  void fire_without_records_and_fragments() {
    start_hardware();
    make_hardware_busy();  // So that every front end stalls at the same event.
    get_faults().on_records = [](auto /*records*/, size_t& count) { count = 0; };
    const EventNumber stalled_event = get_hardware_run().get_next_event();
    get_hardware().faulty_sources = UINT64_MAX;
    get_hardware().is_front_end_stalled = [](SourceId) { return true; };
    get_hardware().credit_margin = 0;
    simulator.run_for(100ms * (GetParam() + 1));
    ASSERT_GT(get_hardware_run().get_next_event(), stalled_event + 100);
  }

  void stop_with_stalled_front_ends() {
    execute_command(*cluster, {Command::kStop});
    simulator.run_for(10s);
    get_hardware().is_front_end_stalled = nullptr;
    wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
    finish_marked_run();
  }

  const RunHistory& finish_marked_run() {
    if (cluster->get_run().state < RunState::kDraining) stop_run();
    get_faults() = {};
    get_hardware().credit_margin = 0;
    const RunHistory& run = finish_test();
    EXPECT_TRUE(run.is_count_lower_bound);
    return run;
  }

  /// Until a further record arrives, a lag of all front ends looks like a lead of the hardware.
  void finish_lagging_run() {
    if (GetParam() % 2 == 1) {
      EXPECT_FALSE(finish_exact_run().is_count_lower_bound);
    } else {
      EXPECT_EQ(finish_marked_run().decided_below + 1, get_hardware_run().get_next_event());
    }
  }

  size_t count_disputed_blocks() const {
    return std::ranges::count_if(get_records<TriggerProgress>(), [](const TriggerProgress& block) {
      return block.ends_luminosity_block &&
             (block.uncertainty.flags & Uncertainty::kCountDisputed) != 0;
    });
  }

  /// Stops the run, and expects exactly the hardware's triggers.
  const RunHistory& finish_exact_run() {
    if (cluster->get_run().state < RunState::kDraining) stop_run();
    get_faults() = {};
    get_hardware().credit_margin = 0;
    const RunHistory& run = finish_test();
    EXPECT_EQ(run.decided_below, get_hardware_run().get_next_event());
    return run;
  }
};

TEST_P(EvidenceRace, DecideEveryFiredEventAfterPowerLoss) {
  start_hardware({"cluster.readouts=3", "readout.buffer_size=400kB"});
  // With an odd seed, the process survives.
  if (GetParam() % 2 == 0) cluster->stop_node(kTriggerId, StopMode::kKill);
  get_hardware().loss_probability = 1;
  simulator.run_for(1500ms);
  get_hardware().lose_power();
  get_hardware().loss_probability = 0;
  cluster->start_node(kTriggerId);
  ASSERT_GT(get_hardware_run().get_next_event(), cluster->get_run().reserved_end + 2000);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(finish_exact_run().incomplete_count, 0);
  // The events are not without time.
  EXPECT_GE(get_records<LuminosityBlock>()
                .at(cluster->get_checker().get_events().get_history(1).luminosity_block_count - 1)
                .interval.end_time,
            Duration(get_hardware_run().trigger_times_ns.back()));
}

TEST_P(EvidenceRace, DecideEventsThatWaitInFrontEndsAfterPowerLoss) {
  // The credit is for fragments of the mean size, so the last ones do not always fit.
  start_cluster({"cluster.readouts=1", "trigger.rate=2kHz", "readout.buffer_size=20kB"},
                {.large_fraction = 0.3}, HardwareSettings{.has_flow_control = true});
  wait_for_events(1000);
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(1s);
  get_hardware().lose_power();
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, get_hardware_run().get_next_event());
}

TEST_P(EvidenceRace, DrainFullReadoutBeforeCountingAnnouncedEventsAfterPowerLoss) {
  start_cluster({"cluster.readouts=1", "trigger.rate=2kHz", "readout.buffer_size=20kB",
                 "manager.source_timeout=5s"},
                {.large_fraction = 0}, HardwareSettings{.has_flow_control = true});
  wait_for_events(1000);
  make_hardware_busy();
  // The credit is for fragments of the earlier mean size.
  cluster->get_workload().large_fraction = 1;
  get_hardware().set_credit_margin(2);
  // Nothing is committed, so the fragments of the last announced events wait in the front end.
  cluster->get_disk(kTriggerId).begin_failure(Disk::Failure::kReadOnly);
  simulator.run_for(1s);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  cluster->get_disk(kTriggerId).end_failure();
  const EventNumber announced_end = get_hardware_run().get_next_event();
  get_hardware().set_credit_margin(0);
  simulator.run_for(100ms);
  ASSERT_GT(get_hardware_run().get_next_event(), announced_end);
  get_hardware().lose_power();
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, get_hardware_run().get_next_event());
}

TEST_P(EvidenceRace, DrainFullReadoutThatConfirmsDisputedCountAtStop) {
  start_cluster({"cluster.readouts=2", "trigger.rate=2kHz", "readout.buffer_size=20kB",
                 "manager.source_timeout=1s"},
                {.large_fraction = 0},
                HardwareSettings{.record_capacity = 0, .has_flow_control = true});
  wait_for_events(1000);
  make_hardware_busy();
  cluster->stop_node(kTriggerId, StopMode::kKill);
  // The credit is for fragments of the earlier mean size, so readout:0 fills. readout:1 keeps room.
  cluster->get_workload().large_fraction = 1;
  get_hardware().should_miss_trigger = [](SourceId source, EventNumber event) {
    return source == 1 && event % 16 != 0;
  };
  get_hardware().set_credit_margin(0);
  simulator.run_for(500ms);
  execute_command(*cluster, {Command::kStop});
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, get_hardware_run().get_next_event());
  EXPECT_FALSE(cluster->get_run().is_count_lower_bound);
}

TEST_P(EvidenceRace, CountEventsUpToHeldFragmentThatLateOnesFollow) {
  start_hardware({"cluster.readouts=1"}, {.record_capacity = 0});
  std::deque<Bytes> old_fragments;
  EventNumber last_event = UINT64_MAX;
  get_hardware().faulty_sources = 1;
  get_faults().on_fragments = [&](SourceId, const talvik_fragment_batch& batch, size_t& count) {
    const std::span fragments(batch.fragments, count);
    for (const FragmentHeader* header : fragments) {
      const auto* bytes = reinterpret_cast<const uint8_t*>(header);
      if (old_fragments.size() < 4)
        old_fragments.emplace_back(bytes, bytes + get_fragment_size(header->payload_size));
    }
    const auto is_dropped = [&](const FragmentHeader* header) {
      return header->event == last_event - 5 || header->event >= last_event;
    };
    count = std::remove_if(fragments.begin(), fragments.end(), is_dropped) - fragments.begin();
  };
  wait_for_events(20);
  make_hardware_busy();
  cluster->stop_node(kTriggerId, StopMode::kKill);
  last_event = get_hardware_run().get_next_event() + 10;
  get_hardware().set_credit_margin(0);
  simulator.run_until([&] { return get_hardware_run().get_next_event() > last_event; }, 1s, 10us);
  get_hardware().set_credit_margin(1'000'000);
  simulator.run_for(100ms);
  get_hardware().injected_fragments = old_fragments;
  execute_command(*cluster, {Command::kStop});
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(finish_marked_run().decided_below, last_event);
}

TEST_P(EvidenceRace, WaitOneSourceTimeoutForDisputedCountAtStop) {
  start_hardware(kLongSourceTimeout, {.record_capacity = 0});
  make_hardware_busy();
  change_counters([](auto& counters) { ++counters.next_event; });
  const Duration start_time = simulator.get_time();
  finish_exact_run();
  EXPECT_LT(cluster->get_run().stop_time - start_time, 6s);
}

TEST_P(EvidenceRace, EndAtMissedTriggerAfterPowerLoss) {
  start_hardware({"cluster.readouts=2", "readout.buffer_size=400kB"});
  cluster->stop_node(kTriggerId, StopMode::kKill);
  const EventNumber missed_event = get_hardware_run().get_next_event() + 100 + 500 * GetParam();
  get_hardware().should_miss_trigger = [&](SourceId source, EventNumber event) {
    return source == 1 && event == missed_event;
  };
  simulator.run_for(1500ms);
  get_hardware().lose_power();
  get_hardware().should_miss_trigger = nullptr;
  cluster->start_node(kTriggerId);
  ASSERT_GT(get_hardware_run().get_next_event(), missed_event + 100);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(finish_marked_run().decided_below, missed_event);
}

TEST_P(EvidenceRace, InventNoEventForLeadingFrontEndAfterPowerLoss) {
  start_hardware({GetParam() % 2 == 0 ? "cluster.readouts=3" : "cluster.readouts=2"});
  get_hardware().faulty_sources = 1 << 1;
  cluster->stop_node(kTriggerId, StopMode::kKill);
  get_faults().on_fragments = [](SourceId source, const talvik_fragment_batch& batch,
                                 size_t& count) {
    for (FragmentHeader* header : std::span(batch.fragments, source == 1 ? count : 0)) {
      header->event += 100;
      header->checksum = compute_fragment_checksum(*header);
    }
  };
  simulator.run_for(10ms);
  get_hardware().lose_power();
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_LT(finish_marked_run().decided_below, get_hardware_run().get_next_event());
}

TEST_P(EvidenceRace, ReuseNoNumberAfterPowerLossBeforeFirstCount) {
  start_hardware();
  stop_run();
  const HardwareRun& hardware_run = get_hardware().get_run(2);
  // The hardware's answers are lost, from that to START on.
  bool is_answer_lost = true;
  get_faults().on_trigger_transition = [&](uint32_t /*kind*/, int& result) {
    if (is_answer_lost) result = TALVIK_PENDING;
  };
  execute_command(*cluster, {Command::kStart});
  wait_for("the hardware fires", [&] { return hardware_run.trigger_times_ns.size() > 20; });
  // With an odd seed, the process only hangs.
  if (GetParam() % 2 == 0) cluster->stop_node(kTriggerId, StopMode::kKill);
  if (GetParam() % 2 == 1) cluster->get_process(kTriggerId).pause();
  get_hardware().lose_power();
  simulator.run_for(700ms);
  is_answer_lost = false;
  if (GetParam() % 2 == 1) cluster->get_process(kTriggerId).resume();
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, hardware_run.get_next_event());
  get_faults() = {};
  finish_test();
}

// The trigger asks only for the first event, and a restarted readout has had no arrival to report.
TEST_P(EvidenceRace, ReuseNoNumberIfRecoveredBufferLacksFirstFragment) {
  start_hardware({"cluster.readouts=1"});
  stop_run();
  const HardwareRun& hardware_run = get_hardware().get_run(2);
  get_faults().on_trigger_transition = [](uint32_t /*kind*/, int& result) {
    result = TALVIK_PENDING;
  };
  get_hardware().faulty_sources = 1;
  get_faults().on_fragments = [](SourceId, const talvik_fragment_batch& batch, size_t& count) {
    for (FragmentHeader* header : std::span(batch.fragments, count))
      header->checksum += header->event <= GetParam() ? 1 : 0;
  };
  execute_command(*cluster, {Command::kStart});
  wait_for("the hardware fires", [&] { return hardware_run.trigger_times_ns.size() > 40; });
  cluster->stop_node(kTriggerId, StopMode::kKill);
  get_hardware().lose_power();
  simulator.run_for(100ms);
  get_faults() = {};
  restart_node(kReadout0, StopMode::kKill);
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_TRUE(cluster->get_run().is_count_lower_bound);
  EXPECT_GE(cluster->get_run().raw_fragments.size(), 30);
  finish_test();
}

// The trigger's request reaches the restarted readout before any message that identifies the run.
TEST_P(EvidenceRace, ReuseNoNumberIfRestartedReadoutHasHeardNoManager) {
  start_hardware({"cluster.readouts=1", "manager.source_timeout=5s"});
  stop_run();
  const HardwareRun& hardware_run = get_hardware().get_run(2);
  get_faults().on_trigger_transition = [](uint32_t /*kind*/, int& result) {
    result = TALVIK_PENDING;
  };
  execute_command(*cluster, {Command::kStart});
  wait_for("the hardware fires", [&] { return hardware_run.trigger_times_ns.size() > 40; });
  cluster->stop_node(kTriggerId, StopMode::kKill);
  get_hardware().lose_power();
  simulator.run_for(100ms);
  get_faults() = {};
  cluster->stop_node(kReadout0, StopMode::kKill);
  cluster->start_node(kTriggerId);
  simulator.run_for(700ms);
  cluster->get_network().should_delay = [](const Message& message) {
    return message.receiver == kReadout0 &&
           (message.sender.role == Role::kManager || message.type == TriggerBatch::kType);
  };
  cluster->start_node(kReadout0);
  simulator.run_for(500ms);
  cluster->get_network().should_delay = nullptr;
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, hardware_run.get_next_event());
  finish_test();
}

// The restarted readout gets neither a count nor a run clock, so only its buffer shows the restart.
TEST_P(EvidenceRace, RecordGapOfDamagedBufferAfterPowerLossBeforeFirstCount) {
  start_hardware();
  stop_run();
  const HardwareRun& hardware_run = get_hardware().get_run(2);
  get_faults().on_trigger_transition = [](uint32_t /*kind*/, int& result) {
    result = TALVIK_PENDING;
  };
  execute_command(*cluster, {Command::kStart});
  wait_for("the hardware fires", [&] { return hardware_run.trigger_times_ns.size() > 40; });
  cluster->stop_node(kTriggerId, StopMode::kKill);
  get_hardware().lose_power();
  get_faults() = {};
  simulator.run_for(100ms);
  restart_node(kReadout1, StopMode::kDamagedBuffer);
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, hardware_run.get_next_event());
  EXPECT_GT(cluster->get_run().incomplete_count, 0);
  finish_test();
}

// The counter of source 1 lags, so it holds a later fragment under the number of an event whose
// type it does not answer.
TEST_P(EvidenceRace, EndCountAtFragmentOfLaggingPartialSourceAfterPowerLoss) {
  start_cluster(kLongSourceTimeout, {.has_trigger_types = true}, HardwareSettings{});
  TypeSchedule types(cluster->get_config().scenario.generator.type_fractions, GetParam());
  types.start_run(1, 0);
  EventNumber recorded_end = get_hardware_run().get_next_event() + 20;
  while (types.draw_type(recorded_end) != 0 || types.draw_type(recorded_end + 1) != kForwardType)
    ++recorded_end;
  get_hardware().should_miss_trigger = [=, this](SourceId source, EventNumber event) {
    if (event > recorded_end) get_hardware().credit_margin = 1'000'000;
    return source < 2 && event + source == recorded_end + 1;
  };
  get_faults().on_records = [=](std::span<talvik_trigger_record> records, size_t& count) {
    while (count > 0 && records[count - 1].event >= recorded_end) --count;
  };
  get_faults().on_counters = [=](const talvik_trigger_counters& counters, int& result) {
    if (result == TALVIK_OK && counters.next_event > recorded_end) result = TALVIK_PENDING;
  };
  wait_for("all triggers fire",
           [&] { return get_hardware_run().get_next_event() == recorded_end + 2; });
  simulator.run_for(10ms);
  get_hardware().lose_power();
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  get_hardware().should_miss_trigger = nullptr;
  const RunHistory& run = finish_marked_run();
  EXPECT_EQ(run.decided_below, recorded_end);
  EXPECT_TRUE(run.raw_fragments.contains({0, get_hardware_run().trigger_times_ns[recorded_end]}));
}

TEST_P(EvidenceRace, InventNoEventForJumpOfBusyHardware) {
  start_hardware();
  make_hardware_busy();
  change_counters([&](auto& counters) { counters.next_event += 1 << (2 * GetParam()); });
  simulator.run_for(2s);
  EXPECT_THAT(get_trigger_status().reading_error, HasSubstr("no trigger record and no fragment"));
  restart_trigger(StopMode::kEmptyDisk, 100ms);
  EXPECT_EQ(finish_exact_run().incomplete_count, 0);
}

TEST_P(EvidenceRace, InventNoEventForJumpAtFullBuffers) {
  start_hardware({"readout.buffer_size=20kB"});
  cluster->get_workload().should_hold = [](uint16_t, EventNumber) { return true; };
  simulator.run_for(1s);
  change_counters([](auto& counters) { counters.next_event += 4; });
  simulator.run_for(2s);
  cluster->get_workload().should_hold = [](uint16_t, EventNumber) { return false; };
  simulator.run_for(500ms);
  EXPECT_EQ(finish_exact_run().incomplete_count, 0);
}

TEST_P(EvidenceRace, InventNoEventForJumpDuringRestart) {
  start_hardware();
  make_hardware_busy();
  change_counters([](auto& counters) { counters.next_event += 1 << (3 * GetParam() + 3); });
  restart_trigger(StopMode::kKill, 200ms);
  simulator.run_for(2s);
  EXPECT_EQ(finish_exact_run().incomplete_count, 0);
}

TEST_P(EvidenceRace, MarkCountWithoutRecordsAndFragmentsAtStop) {
  fire_without_records_and_fragments();
  stop_with_stalled_front_ends();
}

TEST_P(EvidenceRace, MarkDisputedCountAfterRestart) {
  fire_without_records_and_fragments();
  simulator.run_for(4s);
  ASSERT_THAT(get_trigger_status().reading_error, HasSubstr("no trigger record and no fragment"));
  restart_trigger(GetParam() % 2 == 0 ? StopMode::kKill : StopMode::kEmptyDisk, 100ms);
  stop_with_stalled_front_ends();
}

TEST_P(EvidenceRace, InventNoEventForSmallJumpWithoutRecords) {
  start_hardware({"trigger.rate=200Hz", "trigger.luminosity_block=20s"}, {.record_capacity = 0});
  change_counters([](auto& counters) { ++counters.next_event; });
  simulator.run_for(2s);
  finish_exact_run();
}

TEST_P(EvidenceRace, InventNoEventIfReadoutsAnswerAtDifferentTimes) {
  start_hardware({"cluster.readouts=2", "trigger.rate=200Hz", "trigger.luminosity_block=20s"},
                 {.record_capacity = 0});
  cluster->get_network().add_delay(kTriggerId, kReadout1, 2ms);
  change_counters([](auto& counters) { counters.next_event += 32; });
  simulator.run_for(2s);
  finish_exact_run();
}

TEST_P(EvidenceRace, InventNoEventForJumpWithoutRecordsAtStop) {
  start_hardware({"trigger.luminosity_block=20s"}, {.record_capacity = 0});
  change_counters([](auto& counters) { counters.next_event += 16; });
  simulator.run_for(500ms);
  finish_exact_run();
}

TEST_P(EvidenceRace, KeepVetoesExactAcrossJumpAndRestart) {
  start_hardware();
  make_hardware_busy();
  change_counters([](auto& counters) { counters.vetoed_count += 1 << (9 + 4 * GetParam()); });
  simulator.run_for(1s);
  EXPECT_THAT(get_trigger_status().reading_error, HasSubstr("vetoed_count"));
  EXPECT_TRUE(std::ranges::any_of(get_records<TriggerProgress>(), [](const TriggerProgress& block) {
    return block.uncertainty.vetoed_count > 0;
  }));
  restart_trigger(GetParam() % 2 == 0 ? StopMode::kKill : StopMode::kEmptyDisk, 1s);
  simulator.run_for(1s);
  EXPECT_EQ(finish_exact_run().vetoed_count, get_hardware_run().vetoed_count);
}

TEST_P(EvidenceRace, KeepVetoesExactDespiteBitThatFlipsForSeveralReadings) {
  start_hardware({"trigger.rate=20kHz", "readout.buffer_size=2MB"});
  make_hardware_busy();
  for (size_t bit = GetParam(); bit < 18; bit += 5) {
    change_counters([bit](auto& counters) { counters.vetoed_count += 1 << bit; });
    simulator.run_for(6ms);
    get_faults() = {};
    simulator.run_for(50ms);
  }
  EXPECT_EQ(finish_exact_run().vetoed_count, get_hardware_run().vetoed_count);
}

TEST_P(EvidenceRace, KeepClockStepAsDeadTimeAcrossRestart) {
  start_hardware({"trigger.luminosity_block=20s"});
  get_hardware().step_clock(1s);
  simulator.run_for(1s);
  // The hardware's own dead time in the outage exceeds the step.
  restart_trigger(GetParam() % 2 == 0 ? StopMode::kKill : StopMode::kEmptyDisk, 3s);
  wait_for_events(100);
  const RunHistory& run = finish_exact_run();
  EXPECT_NEAR(to_seconds(run.inactive_time),
              to_seconds(Duration(get_hardware_run().dead_time_ns)) + 1, 0.005);
}

TEST_P(EvidenceRace, CountMeasuredDeadTimeOnceAfterDamageToRecord) {
  start_hardware(
      {"trigger.rate=500Hz", "trigger.luminosity_block=50ms", "manager.source_timeout=5s"});
  make_hardware_busy();
  get_hardware().set_credit_margin(0);
  wait_for_events(100);
  delay_trigger_reports();
  simulator.run_for(300ms);
  // The damaged part counts as dead, so the record has more dead time than the hardware.
  damage_trigger_record();
  discard_trigger_reports();
  simulator.run_for(500ms);
  // The stop freezes the hardware's counter before further dead time can absorb the surplus.
  execute_command(*cluster, {Command::kStop});
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  const Duration excess_time =
      cluster->get_run().inactive_time - Duration(get_hardware_run().dead_time_ns);
  EXPECT_GT(excess_time, 0ns);
  EXPECT_LE(excess_time, 50ms);
}

TEST_P(EvidenceRace, ResyncWithoutBlameIfMostFrontEndsLagWithoutRecords) {
  start_hardware({"cluster.readouts=3", "fragments.required=false"}, {.record_capacity = 0});
  const EventNumber missed_event = get_hardware_run().get_next_event() + 10;
  get_hardware().should_miss_trigger = [&](SourceId source, EventNumber event) {
    return source < 2 && event == missed_event;
  };
  wait_for("the counters are reset", [&] { return !get_hardware_run().reset_events.empty(); });
  get_hardware().should_miss_trigger = nullptr;
  wait_for_events(1000);
  EXPECT_EQ(finish_exact_run().incomplete_count,
            get_hardware_run().reset_events.at(0) - missed_event);
  EXPECT_TRUE(get_records<SourceFailure>().empty());
}

TEST_P(EvidenceRace, KeepUnansweredEventsCompleteOnEmptyDisk) {
  start_cluster(kLongSourceTimeout, {.has_trigger_types = true}, HardwareSettings{});
  for (const uint16_t filter : {0, 1})
    execute_command(*cluster, {Command::kDrain, {Role::kFilter, filter}});
  simulator.run_for(100ms);
  // This hardware does not give a record again, so none may be on its way.
  make_hardware_busy();
  ASSERT_GT(cluster->get_run().reserved_end, cluster->get_run().decided_below + 10);
  restart_trigger(StopMode::kEmptyDisk, 100ms);
  get_hardware().credit_margin = 0;
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(EvidenceRace, AnnounceCommittedTriggersOfGeneratorOnEmptyDisk) {
  start_cluster(kLongSourceTimeout, {.has_trigger_types = GetParam() % 2 == 0});
  // readout:1 misses the last announcements, and every readout those of the last commit.
  bool has_manager = true;
  cluster->get_network().should_delay = [&](const Message& message) {
    return (message.sender == kTriggerId && message.receiver == kReadout1) ||
           (!has_manager && message.receiver == kTriggerId &&
            message.sender.role == Role::kManager);
  };
  simulator.run_for(50ms);
  has_manager = false;
  simulator.run_for(50ms);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes()) {
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
    if (node.role == Role::kManager && GetParam() > 2) restart_node(node, StopMode::kKill);
  }
  cluster->get_network().should_delay = nullptr;
  cluster->start_node(kTriggerId);
  wait_for_events(200);
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.incomplete_count, 0);
  EXPECT_GT(std::ranges::count(run.events, kUnknownTriggerType, &EventHistory::trigger_type), 0);
}

TEST_P(EvidenceRace, AnnounceLostTriggersOfGeneratorWhileReadoutIsDown) {
  start_cluster({"cluster.readouts=2", "manager.source_timeout=1s"},
                {.has_trigger_types = GetParam() % 2 == 0});
  // Only readout:1 gets the last announcements. It returns with them if it is paused.
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender == kTriggerId && message.receiver == kReadout0;
  };
  simulator.run_for(100ms);
  const bool is_paused = GetParam() > 1;
  is_paused ? cluster->get_process(kReadout1).pause()
            : cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes())
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
  cluster->get_network().should_delay = nullptr;
  cluster->start_node(kTriggerId);
  wait_for("it is down", [&] { return cluster->get_run().excluded_sources != 0; });
  simulator.run_for(5ms);
  is_paused ? cluster->get_process(kReadout1).resume() : cluster->start_node(kReadout1);
  wait_for_events(300);
  for (const BlockOutcome& outcome : get_outcomes())
    EXPECT_EQ(std::ranges::count(outcome.missing, 0, &MissingRange::source), 0);
  finish_test();
}

TEST_P(EvidenceRace, ReportDownReadoutAsCauseWhileLostTriggersWait) {
  start_cluster({"cluster.readouts=2", "manager.source_timeout=1s"});
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender == kTriggerId && message.receiver == kReadout0;
  };
  simulator.run_for(100ms);
  cluster->stop_node(kReadout1, StopMode::kLostBuffer);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes())
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
  cluster->get_network().should_delay = nullptr;
  cluster->start_node(kTriggerId);
  wait_for("it is down", [&] { return cluster->get_run().excluded_sources != 0; });
  simulator.run_for(3s);
  const ClusterStatus status = get_status();
  EXPECT_GT(status.oldest_event_age, 2s);
  EXPECT_EQ(status.bottleneck, BusyCause(kReadout1));
  cluster->start_node(kReadout1);
  wait_for_events(300);
  finish_test();
}

TEST_P(EvidenceRace, KeepFragmentsOfPausedReadoutIfGeneratorLosesItsDisk) {
  start_cluster({"cluster.readouts=2", "manager.source_timeout=1s"});
  bool is_readout_delayed = GetParam() % 2 == 0;
  cluster->get_network().should_delay = [&](const Message& message) {
    return is_readout_delayed && message.sender == kTriggerId && message.receiver == kReadout0;
  };
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter) execute_command(*cluster, {Command::kDrain, node});
  }
  simulator.run_for(200ms);
  cluster->get_process(kReadout1).pause();
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes())
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
  if (!std::exchange(is_readout_delayed, false)) restart_node(kReadout0, StopMode::kLostBuffer);
  cluster->start_node(kTriggerId);
  wait_for("it is down", [&] { return cluster->get_run().excluded_sources != 0; });
  simulator.run_for(500ms);
  cluster->get_process(kReadout1).resume();
  simulator.run_for(500ms);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter) execute_command(*cluster, {Command::kUndrain, node});
  }
  wait_for_events(300);
  const auto is_outdated = [](const EventHistory& event) { return event.outdated_sources != 0; };
  EXPECT_EQ(std::ranges::count_if(finish_test().events, is_outdated), 0);
}

TEST_P(EvidenceRace, AnnounceLostTriggersOfGeneratorWhileReadoutHasNoPower) {
  start_cluster({"cluster.readouts=2", "manager.source_timeout=1s"});
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender == kTriggerId && message.receiver.role == Role::kReadout;
  };
  simulator.run_for(100ms);
  cluster->stop_node(kReadout1, StopMode::kPowerLoss);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes())
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
  cluster->get_network().should_delay = nullptr;
  cluster->start_node(kTriggerId);
  simulator.run_for(3s);
  // Only the events that readout:0 has not received wait for readout:1.
  for (const EventHistory& event : cluster->get_run().events)
    EXPECT_EQ(event.is_decided, event.triggered_sources != 0);
  if (GetParam() % 3 == 0) cluster->start_node(kReadout1);
  if (GetParam() % 3 == 1) execute_command(*cluster, {Command::kMask, kReadout1});
  if (GetParam() % 3 == 2) execute_command(*cluster, {Command::kStop});
  const EventNumber end_event = cluster->get_run().lost_record_end;
  wait_for("they are decided", [&] { return cluster->get_run().decided_below >= end_event; });
  for (const BlockOutcome& outcome : get_outcomes())
    EXPECT_EQ(std::ranges::count(outcome.missing, 0, &MissingRange::source), 0);
  if (GetParam() % 3 != 0) cluster->start_node(kReadout1);
  finish_test();
}

TEST_P(EvidenceRace, DisputeNoEventsBeforeThePositionOfRestartedReadouts) {
  start_hardware({"cluster.readouts=2", "manager.source_timeout=1s"});
  make_hardware_busy();
  cluster->stop_node(kTriggerId, StopMode::kKill);
  get_hardware().credit_margin = 0;
  simulator.run_for(20ms);
  make_hardware_busy();
  const EventNumber end_event = get_hardware_run().get_next_event();
  // The next process tells its count only to the readouts, which have lost the fragments.
  cluster->get_network().should_delay = [=](const Message& message) {
    const auto status = message.decode_as<TriggerStatus>();
    return message.type == TriggerRecords::kType ||
           (status && status->totals.end_event == end_event);
  };
  for (const NodeId node : {kReadout0, kReadout1}) restart_node(node, StopMode::kLostBuffer);
  cluster->start_node(kTriggerId);
  simulator.run_for(300ms);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes())
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
  cluster->get_network().should_delay = nullptr;
  simulator.run_for(2s);
  cluster->start_node(kTriggerId);
  simulator.run_for(3s);
  EXPECT_EQ(get_trigger_status().reading_error, "");
  EXPECT_EQ(cluster->get_run().reserved_end, end_event);
  get_hardware().credit_margin = 0;
  finish_test();
}

TEST_P(EvidenceRace, ReportAgeOfUndecidedEventsWithoutTrigger) {
  start_cluster({"cluster.managers=2"});
  cluster->stop_node(kTriggerId, StopMode::kKill);
  cluster->stop_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(4s);
  ASSERT_LT(cluster->get_run().decided_below, cluster->get_run().reserved_end);
  EXPECT_GT(get_status().oldest_event_age, 3s);
  for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  finish_test();
}

TEST_P(EvidenceRace, ReuseNoNumberThatOnlyFiltersKnowAfterPowerLoss) {
  start_hardware();
  stop_run();
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == TriggerStatus::kType &&
           message.decode_as<TriggerStatus>()->totals.end_time > 0ns;
  };
  EventNumber assigned_end = 0;
  cluster->on_send = [&](const Message& message) {
    if (const auto request = message.decode_as<FragmentRequest>(); request && request->run == 2)
      assigned_end = request->events.get_end();
  };
  execute_command(*cluster, {Command::kStart});
  simulator.run_until([&] { return assigned_end > 0; }, 1s, 10us);
  ASSERT_GT(assigned_end, cluster->get_run().reserved_end);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kFilter || node.role == Role::kStorage) continue;
    cluster->stop_node(node, node == kTriggerId ? StopMode::kEmptyDisk : StopMode::kPowerLoss);
  }
  get_hardware().lose_power();
  cluster->get_network().should_delay = nullptr;
  for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_GE(cluster->get_run().decided_below, assigned_end);
  finish_test();
}

TEST_P(EvidenceRace, AwaitLostFragmentsOnlyOnceAfterPowerLoss) {
  start_hardware({"cluster.readouts=3", "manager.source_timeout=5s"});
  get_hardware().faulty_sources = 1 << 1;
  get_hardware().should_miss_trigger = [](SourceId source, EventNumber) { return source == 1; };
  get_hardware().loss_probability = 1;
  simulator.run_for(2ms);
  get_hardware().lose_power();
  get_hardware().loss_probability = 0;
  get_hardware().should_miss_trigger = nullptr;
  simulator.run_for(7500ms);
  EXPECT_EQ(cluster->get_run().state, RunState::kStopped);
  finish_marked_run();
}

TEST_P(EvidenceRace, StartNoResyncForStampsThatGeneratorReplaced) {
  start_cluster({"trigger.rate=20Hz", "manager.source_timeout=20s"}, {.has_trigger_types = true});
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender == kTriggerId && message.receiver.role == Role::kReadout;
  };
  simulator.run_for(1500ms);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes())
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
  cluster->get_network().should_delay = nullptr;
  cluster->start_node(kTriggerId);
  wait_for_events(40);
  EXPECT_TRUE(get_records<Resync>().empty());
  finish_test();
}

TEST_P(EvidenceRace, CountRecordsThatFollowLostOneAfterPowerLoss) {
  start_hardware();
  make_hardware_busy();
  get_hardware().faulty_sources = UINT64_MAX;
  get_hardware().should_miss_trigger = [](SourceId, EventNumber) { return true; };
  const EventNumber lost_event = get_hardware_run().get_next_event();
  EventNumber recorded_end = 0;
  get_faults().on_records = [&](std::span<talvik_trigger_record> records, size_t& count) {
    if (count > 0) recorded_end = records[count - 1].event + 1;
    if (count > 1 && records[0].event == lost_event)
      std::shift_left(records.begin(), records.end(), 1);
    if (count > 0 && recorded_end - count == lost_event) --count;
  };
  get_hardware().credit_margin = 0;
  simulator.run_for(10ms);
  get_hardware().lose_power();
  get_hardware().should_miss_trigger = nullptr;
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_GE(cluster->get_run().decided_below, recorded_end);
}

TEST_P(EvidenceRace, CountMisnumberedLastFragmentOnlyOnceAfterPowerLoss) {
  start_hardware({"cluster.readouts=1", "trigger.rate=200Hz"});
  get_hardware().faulty_sources = 1;
  // With an odd seed, the last trigger has a record.
  GetParam() % 2 == 1 ? make_hardware_busy() : cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(100ms);
  get_hardware().lose_power();
  cluster->start_node(kTriggerId);
  const EventNumber end_event = get_hardware_run().get_next_event();
  wait_for("the events are counted", [&] { return cluster->get_run().reserved_end == end_event; });
  Bytes fragment(get_fragment_size(cluster->get_workload().max_payload_size));
  cluster->get_workload().write_fragment(0,
                                         {end_event, get_hardware_run().trigger_times_ns.back(), 1},
                                         reinterpret_cast<FragmentHeader*>(fragment.data()));
  get_hardware().injected_fragments.push_back(fragment);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, end_event);
}

TEST_P(EvidenceRace, CountMisnumberedFragmentOfLastRecordOnlyOnceAfterPowerLoss) {
  start_hardware({"cluster.readouts=1", "trigger.rate=200Hz"});
  simulator.run_for(100ms);
  const EventNumber last_event = get_hardware_run().get_next_event();
  misnumber_fragment(last_event, 1);
  lose_power_after_record(last_event);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, last_event + 1);
}

TEST_P(EvidenceRace, CountMisnumberedFragmentOfEarlierRecordOnlyOnceAfterPowerLoss) {
  start_hardware({"cluster.readouts=1", "trigger.rate=200Hz"});
  simulator.run_for(100ms);
  const EventNumber last_event = get_hardware_run().get_next_event() + 1;
  misnumber_fragment(last_event - 1, 2);
  get_hardware().set_rate(20'000);
  get_hardware().should_miss_trigger = [&](SourceId, EventNumber event) {
    if (event == last_event) get_hardware().credit_margin = 1'000'000;
    return event == last_event;
  };
  lose_power_after_record(last_event);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, last_event + 1);
}

TEST_P(EvidenceRace, CountMisnumberedFragmentOnlyOnceAfterPowerLossAndRestart) {
  start_hardware({"cluster.readouts=1", "trigger.rate=200Hz", "manager.source_timeout=5s"});
  simulator.run_for(100ms);
  const EventNumber last_event = get_hardware_run().get_next_event();
  misnumber_fragment(last_event, 1);
  lose_power_after_record(last_event);
  simulator.run_for(2s);
  restart_trigger(StopMode::kKill, 10ms);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_EQ(cluster->get_run().decided_below, last_event + 1);
}

TEST_P(EvidenceRace, DecideEventsWithoutRecordsIfEveryFrontEndLags) {
  start_hardware({"cluster.readouts=2", "trigger.rate=200Hz", "manager.source_timeout=1s"},
                 {.record_capacity = 8});
  cluster->stop_node(kTriggerId, StopMode::kKill);
  const EventNumber missed_event = get_hardware_run().get_next_event() + 2;
  get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
    return event == missed_event + source;
  };
  simulator.run_for(200ms);
  make_hardware_busy();
  get_hardware().should_miss_trigger = nullptr;
  cluster->start_node(kTriggerId);
  wait_for("the count is disputed", [&] { return !get_trigger_status().reading_error.empty(); });
  // With an even seed, the run stops during the dispute.
  if (GetParam() % 2 == 1) {
    get_hardware().set_credit_margin(0);
    wait_for_events(100);
  }
  finish_lagging_run();
}

TEST_P(EvidenceRace, DecideEventsOfLostTriggerDiskIfEveryFrontEndLags) {
  start_hardware({"cluster.readouts=2", "trigger.rate=200Hz", "manager.source_timeout=1s"});
  cluster->stop_node(kTriggerId, StopMode::kKill);
  const EventNumber missed_event = get_hardware_run().get_next_event() + 2;
  get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
    return event == missed_event + source;
  };
  simulator.run_for(200ms);
  make_hardware_busy();
  get_hardware().should_miss_trigger = nullptr;
  cluster->start_node(kTriggerId);
  const auto is_last_record_acknowledged = [&] {
    const HardwareRun& run = get_hardware_run();
    return std::ranges::binary_search(run.acknowledged_events, run.get_next_event() - 1);
  };
  simulator.run_until(is_last_record_acknowledged, 1s, 10us);
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  wait_for("the count is disputed", [&] { return !get_trigger_status().reading_error.empty(); });
  EXPECT_TRUE(get_hardware_run().unrecorded_events.empty());
  // With an even seed, the run stops during the dispute.
  if (GetParam() % 2 == 1) {
    get_hardware().set_credit_margin(0);
    wait_for_events(100);
  }
  finish_lagging_run();
}

TEST_P(EvidenceRace, GetNoEvidenceFromProbesAfterPowerLoss) {
  start_hardware();
  stop_run();
  cluster->get_network().should_delay = [](const Message& message) {
    const auto status = message.decode_as<TriggerStatus>();
    return message.type == Assignment::kType || (status && status->totals.end_time > 0ns);
  };
  bool has_counted_events = false;
  cluster->on_send = [&](const Message& message) {
    const auto records = message.decode_as<TriggerRecords>();
    has_counted_events |= records && records->run == 2 && records->span;
  };
  execute_command(*cluster, {Command::kStart});
  simulator.run_until([&] { return has_counted_events; }, 1s, 10us);
  get_hardware().lose_power();
  restart_cluster(StopMode::kEmptyDisk);
  cluster->get_network().should_delay = nullptr;
  // No node knows of a trigger, so the run starts again.
  wait_for_events(100);
  EXPECT_EQ(cluster->get_run().state, RunState::kRunning);
  finish_test();
}

TEST_P(EvidenceRace, ReplaceDamagedTriggersThatLedgerHasNotCounted) {
  start_cluster({"trigger.rate=500Hz", "trigger.arrivals=periodic", "trigger.lookahead=500ms",
                 "trigger.luminosity_block=50ms", "readout.buffer_size=400kB",
                 "manager.source_timeout=5s"});
  delay_trigger_reports();
  // The record gains more luminosity blocks than the first status of the next process reports.
  simulator.run_for(1200ms);
  damage_trigger_record();
  discard_trigger_reports();
  cluster->start_node(kTriggerId);
  wait_for_events(1000);
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.incomplete_count, 0);
  EXPECT_TRUE(std::ranges::any_of(run.events, &EventHistory::is_replaced));
}

TEST_P(EvidenceRace, RevokeCopyOfDamagedBlockWhoseTriggersAreReplaced) {
  start_cluster({"trigger.rate=500Hz", "trigger.lookahead=500ms", "trigger.luminosity_block=100ms",
                 "readout.buffer_size=400kB", "manager.source_timeout=5s"});
  wait_for_events(300);
  // The record stops growing, so that the ledger has the checksum of each closed file.
  cluster->get_process(kTriggerId).pause();
  simulator.run_for(50ms);
  cluster->get_disk(kTriggerId).save_backup();  // It stands for the copy on a storage node.
  damage_trigger_record();
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kReadout) restart_node(node, StopMode::kLostBuffer);
  }
  cluster->start_node(kTriggerId);
  wait_for_events(500);
  restart_node(kTriggerId, StopMode::kOldDisk);
  wait_for_events(50);
  EXPECT_TRUE(std::ranges::any_of(finish_test().events, &EventHistory::is_replaced));
}

TEST_P(EvidenceRace, ServeNoReplacedTriggerFromFullReadoutThatIsDown) {
  start_cluster({"cluster.readouts=2", "manager.source_timeout=1s", "readout.buffer_size=192B",
                 "fragments.required=false"},
                {.max_payload_size = 8, .large_fraction = 1});
  // Only readout:0 gets the last announcements, and the next trigger process cannot ask it.
  cluster->get_network().should_delay = [](const Message& message) {
    return message.sender == kTriggerId && message.receiver == kReadout1;
  };
  simulator.run_for(300ms);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes()) {
    cluster->get_network().break_connection(kTriggerId, node, 1ms);
    if (node.role == Role::kManager || node.role == Role::kFilter)
      restart_node(node, StopMode::kKill);
  }
  cluster->get_network().should_delay = nullptr;
  cluster->get_network().block_link(kTriggerId, kReadout0);
  cluster->start_node(kTriggerId);
  wait_for("it is down", [&] { return cluster->get_run().excluded_sources != 0; });
  execute_command(*cluster, {Command::kStop});
  wait_for_events(1);
  cluster->get_network().unblock_link(kTriggerId, kReadout0);
  EXPECT_TRUE(std::ranges::any_of(finish_test().events, &EventHistory::is_replaced));
}

// A draining run has no resync, so a source that seemed desynchronized would be masked.
TEST_P(EvidenceRace, MaskNoSourceForFragmentsOfReplacedTriggers) {
  start_cluster({"cluster.readouts=2", "fragments.required=false"},
                {.should_hold = [this](uint16_t, EventNumber) {
                  return cluster->get_run().state == RunState::kDraining;
                }});
  Network& network = cluster->get_network();
  const NodeId filter1{Role::kFilter, 1};
  // Only readout:0 gets the last announcements, and the next trigger process cannot ask it.
  network.should_delay = [](const Message& message) {
    return message.sender == kTriggerId && message.receiver == kReadout1;
  };
  simulator.run_for(300ms);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : {kFilter0, filter1}) cluster->stop_node(node, StopMode::kKill);
  for (const NodeId node : cluster->get_nodes()) network.break_connection(kTriggerId, node, 1ms);
  network.should_delay = nullptr;
  network.block_link(kTriggerId, kReadout0);
  cluster->start_node(kTriggerId);
  const RecoveryChecker& recovery = cluster->get_checker().get_recovery();
  wait_for("it is masked", [&] { return recovery.has_automatic_mask(0); });
  wait_for("a trigger is replaced", [&] {
    return std::ranges::any_of(cluster->get_run().events, &EventHistory::is_replaced);
  });
  network.unblock_link(kTriggerId, kReadout0);
  wait_for("it is up", [&] { return cluster->get_checker().get_events().get_down_sources() == 0; });
  execute_command(*cluster, {Command::kUnmask, kReadout0});
  simulator.run_for(300ms);
  execute_command(*cluster, {Command::kStop});
  for (const NodeId node : {kFilter0, filter1}) cluster->start_node(node);
  simulator.run_for(2s);
  cluster->get_workload().should_hold = nullptr;
  EXPECT_GE(std::ranges::count_if(finish_test().events, &EventHistory::is_replaced), 8);
}

TEST_P(EvidenceRace, RepeatLossThatPrecedesFirstEvent) {
  start_cluster({"trigger.luminosity_block=60s", "manager.source_timeout=5s"});
  stop_run();
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == TriggerCredit::kType;
  };
  execute_command(*cluster, {Command::kStart});
  wait_for("dead time is committed",
           [&] { return get_records<TriggerProgress>().back().run == 2; });
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  cluster->get_network().should_delay = nullptr;
  wait_for_events(20);
  restart_node(kTriggerId, StopMode::kKill);
  wait_for_events(100);
  EXPECT_THAT(cluster->get_run().trigger_restarts,
              AllOf(testing::SizeIs(2), Each(testing::Field(&TriggerRestart::known_end, 0))));
  finish_test();
}

// The checkers require the flag of each block that has events of other blocks.
TEST_P(EvidenceRace, FlagBlocksAndInventNoEventAfterSmallJumpWithoutRecords) {
  start_hardware(
      {"trigger.luminosity_block=1s", fmt::format("cluster.readouts={}", 1 + GetParam() % 3)},
      {.record_capacity = 0});
  simulator.run_for(2500ms);
  EXPECT_EQ(count_disputed_blocks(), 0);
  change_counters([](auto& counters) { counters.next_event += 16; });
  simulator.run_for(3s);
  EXPECT_EQ(count_disputed_blocks(), 3);
  restart_node(kTriggerId, StopMode::kKill);
  simulator.run_for(2s);
  EXPECT_EQ(count_disputed_blocks(), 5);
  EXPECT_TRUE(finish_exact_run().is_count_lower_bound);
}

TEST_P(EvidenceRace, FlagNoBlockOfHealthyHardwareWithoutRecords) {
  start_hardware({"trigger.luminosity_block=500ms"}, {.record_capacity = 0});
  simulator.run_for(2s);
  restart_node(kTriggerId, StopMode::kKill);
  simulator.run_for(2s);
  EXPECT_FALSE(finish_exact_run().is_count_lower_bound);
  EXPECT_EQ(count_disputed_blocks(), 0);
}

TEST_P(EvidenceRace, FlagBlocksOfCounterThatMissesTriggersWithoutRecords) {
  start_hardware({"trigger.luminosity_block=1s"}, {.record_capacity = 0});
  const EventNumber stuck_event = get_hardware_run().get_next_event() + 100;
  change_counters([=](auto& counters) {
    if (counters.next_event > stuck_event)
      counters.next_event = std::max(stuck_event, counters.next_event - 16);
  });
  simulator.run_for(2500ms);
  EXPECT_EQ(count_disputed_blocks(), 2);
}

// A known issue: the readout's timeout starts only when that of the driver has ended.
TEST_P(EvidenceRace, WaitOneSourceTimeoutAtStopIfEveryFrontEndLagsWithoutRecords) {
  start_hardware({"cluster.readouts=2", "trigger.rate=200Hz", "manager.source_timeout=3s"},
                 {.record_capacity = 0});
  cluster->stop_node(kTriggerId, StopMode::kKill);
  const EventNumber missed_event = get_hardware_run().get_next_event() + 2;
  // Source 0 misses one trigger, and source 1 misses two.
  get_hardware().should_miss_trigger = [=](SourceId source, EventNumber event) {
    return event >= missed_event && event <= missed_event + source;
  };
  simulator.run_for(100ms);
  make_hardware_busy();
  get_hardware().should_miss_trigger = nullptr;
  execute_command(*cluster, {Command::kStop});
  cluster->start_node(kTriggerId);
  const Duration start_time = simulator.get_time();
  wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
  const Duration stop_duration = simulator.get_time() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stop_duration, 4500ms), "stop_duration");
  finish_marked_run();
}

// A known issue: only a further trigger would end the dispute, whose events use all credit.
TEST_P(EvidenceRace, ContinueRunIfDisputedEventsUseAllCredit) {
  start_hardware({"cluster.readouts=1"}, {.record_capacity = 0, .max_unread_fragments = 6});
  get_hardware().should_miss_trigger = [](SourceId, EventNumber) { return true; };
  wait_for("the count is disputed", [&] { return !get_trigger_status().reading_error.empty(); });
  wait_for("only the disputed events are undecided", [&] {
    return get_hardware_run().get_next_event() == cluster->get_run().decided_below + 6;
  });
  get_hardware().should_miss_trigger = nullptr;
  const EventNumber next_event = get_hardware_run().get_next_event();
  const bool has_fired = simulator.run_until(
      [&] { return get_hardware_run().get_next_event() > next_event; }, 20s, 10ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_fired), "has_fired");
  finish_marked_run();
}

TEST_P(EvidenceRace, CountAgreedEventsAfterAnnouncedOneWithoutFragment) {
  start_cluster({"cluster.readouts=2", "manager.source_timeout=5s"}, {.has_trigger_types = true},
                HardwareSettings{});
  delay_trigger_reports();
  simulator.run_for(100ms);
  // Only the announcements to source 1 show these events, and no source has a fragment of them.
  get_hardware().faulty_sources = UINT64_MAX;
  get_faults().on_fragments = [](SourceId, const auto& /*batch*/, size_t& count) { count = 0; };
  simulator.run_for(50ms);
  get_faults() = {};
  simulator.run_for(100ms);
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  discard_trigger_reports();
  simulator.run_for(100ms);
  get_hardware().lose_power();
  cluster->start_node(kTriggerId);
  wait_for("the run ends", [&] { return cluster->get_run().state == RunState::kStopped; });
}

INSTANTIATE_TEST_SUITE_P(Timing, EvidenceRace, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
