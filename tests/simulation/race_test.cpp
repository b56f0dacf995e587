// One directed test for each race that the protocol must close.
#include "simulation/race_fixture.h"
#include "wire/filter_messages.h"
#include "wire/manager_messages.h"
#include "wire/storage_messages.h"
#include "wire/trigger_messages.h"

namespace talvik::simulation {
namespace {

// These buffers hold 1 s of events of the mean size, and their credit covers 0.5 s.
const std::vector<std::string> kOneSecondBuffers{"readout.buffer_size=14400B",
                                                 "trigger.arrivals=periodic"};

TEST_P(Race, RepeatTimedOutAppendByteForByte) {
  start_cluster({"cluster.managers=1"});
  std::vector<Bytes> attempts;
  cluster->get_log().choose_fault = [&](uint16_t, const LogWrite* write) {
    if (write == nullptr || (attempts.empty() && write->entry.empty()) || attempts.size() == 5) {
      return LogFault::kNone;
    }
    attempts.push_back(write->entry);
    return attempts.size() % 2 == 0 ? LogFault::kApplyLate : LogFault::kLoseResponse;
  };
  // The paused filter's blocks are hedged while the append is unresolved.
  cluster->get_process(kFilter0).pause();
  wait_for("the append is repeated", [&] { return attempts.size() == 5; });
  cluster->get_process(kFilter0).resume();
  EXPECT_EQ(std::ranges::count(attempts, attempts.front()), 5);
  simulator.run_for(600ms);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Race, RefuseAcknowledgementOfEarlierIncarnation) {
  start_cluster({"cluster.storage_nodes=2", "cluster.filters=1", "cluster.managers=1"},
                {.accept_fraction = 1});
  std::optional<OutcomeReport> delayed;
  cluster->get_network().should_delay = [&](const Message& message) {
    if (!delayed) delayed = message.decode_as<OutcomeReport>();
    return message.type == OutcomeReport::kType;
  };
  ASSERT_TRUE(wait_for("a report is delayed", [&] { return delayed.has_value(); }));
  const size_t change_count = get_records<StorageChange>().size();
  restart_node(kStorage0, StopMode::kEmptyDisk);
  wait_for("the node has repaired its disk", [&] {
    const ClusterStatus status = cluster->get_status(cluster->get_leader());
    return get_records<StorageChange>().size() > change_count &&
           status.storage_nodes[0].status.published_sequence > 0;
  });
  finish_test();
  EXPECT_EQ(std::ranges::count(get_outcomes(), delayed->outcome.batch_id, &BlockOutcome::batch_id),
            0);
}

TEST_P(Race, KeepTriggeringUnmaskedReadoutAfterFailover) {
  start_cluster({"cluster.managers=3"});
  // The masked events stay undecided.
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == OutcomeReport::kType || message.type == ProgressReport::kType;
  };
  for (const Command::Kind kind : {Command::kMask, Command::kUnmask}) {
    cluster->submit_command({.kind = kind, .target = kReadout1});
    wait_for("the command is committed", [&] { return !cluster->has_pending_commands(); });
    simulator.run_for(100ms);
  }
  const NodeId old_leader = cluster->get_leader();
  size_t status_count = 0;
  cluster->on_send = [&](const Message& message) {
    const auto status = message.decode_as<ManagerStatus>();
    if (!status || message.sender == old_leader || message.receiver != kTriggerId) return;
    ++status_count;
    EXPECT_TRUE(status->masked_sources.empty());
  };
  cluster->stop_node(old_leader, StopMode::kKill);
  wait_for("the new manager informs the trigger", [&] { return status_count >= 3; });
  cluster->start_node(old_leader);
  finish_test();
}

TEST_P(Race, PublishOnceAfterLostAcknowledgement) {
  start_cluster({"cluster.storage_nodes=2", "cluster.filters=1"}, {.accept_fraction = 1});
  std::map<BatchKey, int> write_counts;
  Duration next_loss_time{};  // The filter may give a batch up instead of writing it again.
  cluster->on_send = [&](const Message& message) {
    if (const auto write = message.decode_as<BatchWrite>();
        write && message.receiver == kStorage0) {
      ++write_counts[write->key];
    }
    if (message.type == BatchWriteResult::kType && message.sender == kStorage0 &&
        simulator.get_time() >= next_loss_time) {
      next_loss_time = simulator.get_time() + 500ms;
      cluster->get_network().break_connection(kStorage0, kFilter0, 1ms);
    }
  };
  wait_for("a batch is written twice", [&] {
    return std::ranges::any_of(write_counts, [](const auto& pair) { return pair.second > 1; });
  });
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Race, KeepRelocatedCopiesAndDropReplacedOnes) {
  start_cluster({}, {.accept_fraction = 1});
  wait_for_events(100);
  cluster->stop_node(kStorage0, StopMode::kPowerLoss);
  wait_for("copies are relocated", [&] { return get_records<Relocation>().size() >= 2; });
  cluster->start_node(kStorage0);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Race, AcceptTriggerSentInEarlierEpoch) {
  start_cluster();
  const uint64_t epoch = cluster->get_log().contents.head.epoch;
  const NodeId leader = cluster->get_leader();
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == TriggerBatch::kType && message.receiver == kReadout0;
  };
  simulator.run_for(30ms);
  cluster->stop_node(leader, StopMode::kKill);
  wait_for("the readout follows the new manager", [&] {
    const ClusterStatus status = cluster->get_status(cluster->get_leader());
    return status.epoch > epoch && status.active && status.readouts[0].connected;
  });
  cluster->start_node(leader);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Race, ResolveEventsThatAReadoutNeverGot) {
  start_cluster({}, {.fault_fraction = 0.2});
  wait_for_events(100);
  restart_node(kReadout1, StopMode::kLostBuffer);
  wait_for_events(50);
  EXPECT_GT(finish_test().incomplete_count, 0);
  EXPECT_EQ(
      std::ranges::count(get_records<SourceChange>(), SourceChange::kDown, &SourceChange::kind), 0);
}

TEST_P(Race, ReplayRecordAfterTriggerCrashInBroadcast) {
  // The readouts notice the power loss after up to 1.5 s.
  start_cluster({"manager.source_timeout=5s"});
  cluster->get_network().should_delay = [](const Message& message) {
    return message.type == TriggerBatch::kType && message.receiver == kReadout0;
  };
  simulator.run_for(50ms);
  restart_node(kTriggerId, StopMode::kPowerLoss);
  cluster->get_network().should_delay = nullptr;
  wait_for_events(50);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Race, DecideCountedEventsAfterTriggerDiskLoss) {
  start_cluster();
  cluster->get_disk(kTriggerId).save_backup();
  wait_for_events(20);
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(500ms);
  const EventNumber seen_end = get_seen_end();
  restart_cluster(StopMode::kOldDisk);
  set_log_fault(LogFault::kNone);
  const RunHistory& run = finish_test();
  ASSERT_EQ(run.trigger_restarts.size(), 1);
  EXPECT_TRUE(run.trigger_restarts[0].is_record_lost);
  EXPECT_GE(run.decided_below, seen_end);
  EXPECT_EQ(run.decided_below, run.trigger_restarts[0].known_end);
}

TEST_P(Race, CountOnlyRecordedEventsAfterPowerLoss) {
  start_cluster({"trigger.arrivals=periodic"});
  const EventNumber seen_end = get_seen_end();
  const EventNumber issued_end = get_records<TriggerReservation>().back().issued_end;
  restart_cluster(StopMode::kPowerLoss);
  const RunHistory& run = finish_test();
  EXPECT_TRUE(run.trigger_restarts.empty());  // The audit warns of each.
  EXPECT_GE(run.decided_below, seen_end);
  EXPECT_LE(run.decided_below, issued_end + 12);  // Two ticks may be recorded and not committed.
}

TEST_P(Race, SkipNoNumberIfAllReadoutsOutliveTriggerDisk) {
  start_cluster({"manager.source_timeout=5s"});
  restart_node(kTriggerId, StopMode::kEmptyDisk);
  wait_for_events(50);
  const RunHistory& run = finish_test();
  ASSERT_EQ(run.trigger_restarts.size(), 1);
  EXPECT_EQ(run.trigger_restarts[0].possible_end, run.trigger_restarts[0].known_end);
}

TEST_P(Race, SendOnlyCommittedCount) {
  start_cluster();
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(100ms);
  cluster->get_disk(kTriggerId).save_backup();
  simulator.run_for(400ms);
  const EventNumber seen_end = get_seen_end();
  EXPECT_LE(seen_end, get_records<TriggerReservation>().back().issued_end);
  restart_cluster(StopMode::kOldDisk);
  set_log_fault(LogFault::kNone);
  EXPECT_GE(finish_test().decided_below, seen_end);
}

TEST_P(Race, IgnoreUnsentTriggersOfReturnedDisk) {
  // Only the readouts keep the run clock, and they notice the power loss after up to 1.5 s.
  start_cluster({"manager.source_timeout=5s"});
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(500ms);
  cluster->get_disk(kTriggerId).save_backup();
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const uint16_t index : {0, 1}) restart_node({Role::kManager, index}, StopMode::kKill);
  set_log_fault(LogFault::kNone);
  cluster->start_node(kTriggerId);
  wait_for_events(50);
  restart_node(kTriggerId, StopMode::kOldDisk);
  wait_for_events(50);
  EXPECT_EQ(
      std::ranges::count(finish_test().trigger_restarts, true, &TriggerRestart::is_record_lost), 2);
}

// The generator's triggers are committed but never sent, and the next process gives them new
// stamps.
void replace_disk_with_unsent_triggers(Cluster& cluster) {
  cluster.get_network().should_delay = [](const Message& message) {
    return message.type == ManagerStatus::kType && message.receiver == kTriggerId;
  };
  cluster.get_simulator().run_for(200ms);
  cluster.get_disk(kTriggerId).save_backup();
  cluster.stop_node(kTriggerId, StopMode::kEmptyDisk);
  cluster.get_network().should_delay = nullptr;
  cluster.start_node(kTriggerId);
}

TEST_P(Race, IgnoreReplacedStampsInClosedBlockOfReturnedDisk) {
  start_cluster({"trigger.luminosity_block=50ms"});
  replace_disk_with_unsent_triggers(*cluster);
  wait_for_events(100);
  restart_node(kTriggerId, StopMode::kOldDisk);
  wait_for_events(50);
  finish_test();
}

TEST_P(Race, SubstituteNoStampBelowDecidedEvent) {
  start_cluster({"trigger.luminosity_block=20ms"});
  // The next builder's events stay undecided, and the other filter decides those of later blocks.
  std::optional<NodeId> filter;
  cluster->get_network().should_delay = [&](const Message& message) {
    if (!filter && message.type == Assignment::kType) filter = message.receiver;
    return message.sender == filter;
  };
  wait_for("an event of a later luminosity block is decided", [&] {
    const std::vector<EventHistory>& events = cluster->get_run().events;
    const auto oldest = std::ranges::find(events, false, &EventHistory::is_decided);
    return std::any_of(oldest, events.end(), [&](const EventHistory& event) {
      return event.is_decided && Duration(*event.trigger_time_ns - *oldest->trigger_time_ns) > 40ms;
    });
  });
  cluster->get_disk(kTriggerId).save_backup();
  cluster->stop_node(kTriggerId, StopMode::kEmptyDisk);
  for (const NodeId node : cluster->get_nodes()) {
    if (node.role == Role::kReadout || node == filter) restart_node(node, StopMode::kLostBuffer);
  }
  restart_node(cluster->get_leader(), StopMode::kKill);
  cluster->get_network().should_delay = nullptr;
  cluster->start_node(kTriggerId);
  wait_for_events(200);
  restart_node(kTriggerId, StopMode::kOldDisk);
  wait_for_events(50);
  EXPECT_GT(std::ranges::count(finish_test().events, true, &EventHistory::lacks_stamp), 0);
}

TEST_P(Race, IgnoreReplacedStampsInOpenBlockOfReturnedDisk) {
  start_cluster({"trigger.luminosity_block=10s"});
  replace_disk_with_unsent_triggers(*cluster);
  const EventNumber issued_end = get_records<TriggerReservation>().back().issued_end;
  ASSERT_LT(get_seen_end(), issued_end);
  // The ledger gets the claim, and no chunk of the empty disk.
  cluster->get_network().should_delay = [](const Message& message) {
    const auto status = message.decode_as<TriggerStatus>();
    return status && !status->claim;
  };
  wait_for("the new stamps are sent", [&] { return get_seen_end() >= issued_end; });
  cluster->stop_node(kTriggerId, StopMode::kOldDisk);
  cluster->get_network().should_delay = nullptr;
  cluster->start_node(kTriggerId);
  wait_for_events(100);
  finish_test();
}

TEST_P(Race, RecordTriggersBeyondCreditInLogOutage) {
  start_cluster(kOneSecondBuffers);
  const EventNumber first_event = get_seen_end();
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(700ms);
  set_log_fault(LogFault::kNone);
  wait_for_events(400);
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.incomplete_count, 0);
  EXPECT_GE(run.decided_below, first_event + 400);
  for (const LuminosityBlock& block : get_records<LuminosityBlock>()) {
    EXPECT_EQ(block.interval.vetoed_count, 0);
  }
}

TEST_P(Race, ChargeLongLogOutageToEtcd) {
  start_cluster(kOneSecondBuffers);
  set_log_fault(LogFault::kLoseRequest);
  simulator.run_for(3s);
  set_log_fault(LogFault::kNone);
  wait_for_events(400);
  EXPECT_EQ(finish_test().incomplete_count, 0);
  TriggerInterval totals;
  for (const LuminosityBlock& block : get_records<LuminosityBlock>()) totals.extend(block.interval);
  ASSERT_FALSE(totals.dead_times.empty());
  const auto longest = std::ranges::max(totals.dead_times, {}, &DeadTime::duration);
  EXPECT_EQ(longest.cause.reason, BusyCause::kEtcd);
  // The buffers cover 1 s of the outage, and the credit alone 0.5 s. The catch-up is included.
  EXPECT_GE(longest.duration, 2s);
  EXPECT_LT(longest.duration, 2500ms);
  for (const DeadTime& dead_time : totals.dead_times)
    EXPECT_NE(dead_time.cause.get_node().value_or(kTriggerId).role, Role::kReadout);
}

TEST_P(Race, IgnoreRepeatedCommandBehindLongQueue) {
  start_cluster();
  // The client repeats each unanswered command, so repetitions queue up behind all the others.
  set_log_fault(LogFault::kLoseRequest);
  for (int index = 0; index < 100; ++index) {
    cluster->submit_command({.kind = Command::kUndrain, .target = kFilter0});
  }
  simulator.run_for(1s);
  set_log_fault(LogFault::kNone);
  simulator.run_for(3s);
  EXPECT_EQ(get_records<FilterChange>().size(), 100);
  finish_test();
}

TEST_P(Race, CommitCountsWithoutExtraEntries) {
  start_cluster({"trigger.arrivals=periodic", "manager.commit_interval=10ms"});
  const size_t entry_count = entries.size();
  const size_t reservation_count = get_records<TriggerReservation>().size();
  simulator.run_for(1s);
  EXPECT_GE(get_records<TriggerReservation>().size() - reservation_count, 48);
  EXPECT_LE(entries.size() - entry_count, 102);
  finish_test();
}

TEST_P(Race, RefuseLogThatGrewAfterRollback) {
  start_cluster();
  LogModel::Contents fork = cluster->get_log().contents;
  wait_for_events(50);
  const LedgerPosition witnessed = cluster->get_checker().get_position();
  simulator.run_for(100ms);
  for (const NodeId node : cluster->get_nodes()) cluster->stop_node(node, StopMode::kPowerLoss);
  while (fork.head.position.sequence < witnessed.sequence + 100) {
    const Bytes entry =
        encode(LedgerEntry{.previous = fork.head.position, .epoch = fork.head.epoch});
    fork.head.position = advance_position(fork.head.position, entry);
    fork.entries[fork.head.position.sequence] = entry;
  }
  cluster->get_log().contents = fork;
  for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  simulator.run_for(5s);
  EXPECT_EQ(cluster->get_log().contents.head, fork.head);
  EXPECT_NE(cluster->get_status({Role::kManager, 0}).refusal, "");
  EXPECT_NE(cluster->get_status({Role::kManager, 1}).refusal, "");
}

TEST_P(Race, SplitBlocksWhenFragmentsGrowToMaximum) {
  start_cluster({"filter.memory=20kB", "trigger.rate=2kHz", "readout.buffer_size=100kB"},
                {.max_payload_size = 2048, .large_fraction = 0.1});
  uint64_t oversized_count = 0;
  cluster->on_send = [&](const Message& message) {
    const auto block_return = message.decode_as<BlockReturn>();
    oversized_count += block_return && block_return->reason == BlockReturn::kOversized ? 1 : 0;
  };
  wait_for_events(1000);
  EXPECT_GT(oversized_count, 0);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Race, ReturnNoEventRepeatedlyWhileWaitingBlocksFillTheMemory) {
  start_cluster({"cluster.filters=1", "cluster.readouts=3", "filter.memory=18kB",
                 "trigger.rate=2kHz", "readout.buffer_size=100kB", "selection.slots=16"},
                {.max_payload_size = 2048,
                 .large_fraction = 0.2,
                 .slow_fraction = 0.05,
                 .fragment_intervals = {{0, 5ms}}});
  std::map<EventNumber, int> return_counts;
  int max_return_count = 0;
  cluster->on_send = [&](const Message& message) {
    const auto block_return = message.decode_as<BlockReturn>();
    if (block_return && block_return->events.count == 1)
      max_return_count = std::max(max_return_count, ++return_counts[block_return->events.first]);
  };
  for (int round = 0; round < 10; ++round) wait_for_events(50);
  EXPECT_LE(max_return_count, 2);
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

TEST_P(Race, HedgeOldestBlockPastStalledFilters) {
  start_cluster({"cluster.filters=7", "manager.block_events=2", "trigger.rate=2kHz",
                 "readout.buffer_size=6kB"},
                {.max_selection_time = 20ms});
  wait_for_events(200);
  for (uint16_t index = 1; index < 7; ++index) cluster->get_process({Role::kFilter, index}).pause();
  wait_for_events(300);
  EXPECT_GT(cluster->get_status(cluster->get_leader()).hedge_count, 0);
  for (uint16_t index = 1; index < 7; ++index)
    cluster->get_process({Role::kFilter, index}).resume();
  EXPECT_EQ(finish_test().incomplete_count, 0);
}

// The worker pool, which kills a hung worker, has its own tests with real processes.
TEST_P(Race, StoreEventsOfHungSelectionAcrossFailover) {
  start_cluster({}, {.error_fraction = 0.1, .slow_fraction = 0.2});
  wait_for_events(100);
  restart_node(cluster->get_leader(), StopMode::kKill);
  wait_for_events(100);
  EXPECT_EQ(finish_test().incomplete_count, 0);
  EXPECT_TRUE(std::ranges::any_of(get_outcomes(), [](const BlockOutcome& outcome) {
    return std::ranges::count(outcome.kept, kEventSelectionError, &KeptEvent::flags) > 0;
  }));
}

TEST_P(Race, ExcludeFailingFilterFromBacklogOfStoppingRun) {
  constexpr uint16_t kFilterCount = 4;
  start_cluster(
      {"cluster.filters=4", "selection.slots=2", "trigger.rate=500Hz", "readout.buffer_size=2MB"},
      {.accept_fraction = 0.02, .event_selection_time = 10ms, .failing_filter = {{0, 500}}});
  for (uint16_t index = 0; index < kFilterCount; ++index)
    cluster->get_process({Role::kFilter, index}).pause();
  simulator.run_for(6s);
  cluster->submit_command({Command::kStop});
  simulator.run_for(1s);
  for (uint16_t index = 0; index < kFilterCount; ++index)
    cluster->get_process({Role::kFilter, index}).resume();
  wait_for("the run has stopped", [&] { return cluster->get_run().state == RunState::kStopped; });
  EXPECT_GT(finish_test().rejected_count, 2000);
  int64_t error_count = 0;
  for (const BlockOutcome& outcome : get_outcomes())
    error_count += std::ranges::count(outcome.kept, kEventSelectionError, &KeptEvent::flags);
  EXPECT_LT(error_count, 200);
}

TEST_P(Race, ThrottleStorageWhileReadoutIsDown) {
  constexpr double kMaxWriteRate = 50e3;
  constexpr uint64_t kMemory = 32768;
  start_cluster({"cluster.storage_nodes=2", "storage.max_write_rate=50kB/s", "storage.memory=32KiB",
                 "trigger.rate=2kHz", "readout.buffer_size=1MB"},
                {.accept_fraction = 0.01});
  // The events that fire before the trigger stops take several seconds to store.
  cluster->get_process(kReadout0).pause();
  simulator.run_for(600ms);
  cluster->stop_node(kReadout0, StopMode::kLostBuffer);
  wait_for("the source is down", [&] { return cluster->get_run().incomplete_count > 0; });
  std::map<BatchKey, size_t> sizes;
  size_t synced_size = 0;
  cluster->on_send = [&](const Message& message) {
    if (const auto write = message.decode_as<BatchWrite>())
      sizes[write->key] = message.payload.size();
    const auto result = message.decode_as<BatchWriteResult>();
    if (result && message.sender == kStorage0) synced_size += sizes[result->key];
  };
  simulator.run_for(3s);
  EXPECT_GT(synced_size, kMaxWriteRate);
  EXPECT_LE(synced_size, 3 * kMaxWriteRate + kMemory);
  const ClusterStatus status = cluster->get_status(cluster->get_leader());
  EXPECT_EQ(std::ranges::count(status.dead_times, BusyCause(kReadout0), &DeadTime::cause), 1);
  cluster->start_node(kReadout0);
  finish_test();
}

TEST_P(Race, BoundControlMessagesByTick) {
  start_cluster({"trigger.rate=20kHz", "readout.buffer_size=1MB", "filter.memory=1MB"},
                {.accept_fraction = 0.01});
  uint64_t message_count = 0;
  cluster->on_send = [&](const Message& message) {
    const bool is_control =
        message.sender.role != Role::kFilter && message.receiver.role != Role::kFilter;
    message_count +=
        is_control && (message.sender == kReadout0 || message.receiver == kReadout0) ? 1 : 0;
  };
  const EventNumber first_event = cluster->get_run().decided_below;
  simulator.run_for(1s);
  EXPECT_GT(cluster->get_run().decided_below - first_event, 15'000);
  EXPECT_LE(message_count, 4 * (1s / cluster->get_config().trigger.tick));
  finish_test();
}

TEST_P(Race, KeepRunClockThroughFailoverWhileTriggerWaits) {
  start_cluster({"manager.source_timeout=5s"});
  const auto get_origin = [&] { return simulator.get_time() - get_run_time(); };
  const Duration origin = get_origin();
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(1s);
  execute_command(*cluster, {Command::kDrain, kFilter0});  // Its entry has a time from 1 s ago.
  simulator.run_for(200ms);
  cluster->stop_node(cluster->get_leader(), StopMode::kKill);
  simulator.run_for(500ms);
  cluster->start_node(kTriggerId);
  wait_for_events(50);
  EXPECT_LT(std::chrono::abs(get_origin() - origin), 40ms);
}

TEST_P(Race, RecordCommitTimeInLaterEntry) {
  start_cluster();
  // `origin` is late by the age of the trigger's last chunk, so `commit_times` are lower bounds.
  constexpr Duration kMaxSkew = 40ms;
  std::map<uint64_t, Duration> commit_times;
  const Duration origin = simulator.get_time() - get_run_time();
  cluster->get_log().on_commit = [&, record = cluster->get_log().on_commit](const LogWrite& write) {
    record(write);
    if (!write.entry.empty()) commit_times[entries.size() - 1] = simulator.get_time() - origin;
  };
  wait_for_events(50);
  restart_node(cluster->get_leader(), StopMode::kKill);
  wait_for_events(50);
  execute_command(*cluster, {Command::kStop});
  wait_for("the run stops", [&] { return cluster->get_run().state == RunState::kStopped; });
  for (const auto& [index, commit_time] : commit_times) {
    const std::vector<LedgerRecord>& records = entries[index].records;
    if (records.empty() || !std::holds_alternative<BlockOutcome>(records.front())) continue;
    const auto later = std::find_if(
        entries.begin() + static_cast<ptrdiff_t>(index) + 1, entries.end(),
        [](const LedgerEntry& entry) { return entry.previous_commit_time.has_value(); });
    ASSERT_NE(later, entries.end());
    EXPECT_GE(later->previous_commit_time, commit_time);
    if (later->epoch == entries[index].epoch) {
      EXPECT_LE(later->previous_commit_time, commit_time + kMaxSkew);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Timing, Race, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace talvik::simulation
