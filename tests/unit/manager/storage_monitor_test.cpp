#include "roles/manager/storage/storage_monitor.h"

#include <gmock/gmock.h>

#include "config/load.h"
#include "support/recording_transport.h"

namespace talvik {
namespace {

using testing::ElementsAre;

constexpr uint16_t kNodeCount = 4;

/// Each node that is not in `silent_nodes` reports that it has caught up, and what `statuses` adds.
class StorageMonitorTest : public testing::Test {
 protected:
  StorageMonitorTest() {
    settings.members.storage_domains = {0, 1, 2, 3};
    monitor.emplace(settings, transport, tail, now);
    run_for(1s);
  }

  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end; now += 50ms) {
      commit_changes();
      for (uint16_t node = 0; node < settings.get_node_count(Role::kStorage); ++node) {
        if (silent_nodes.contains(node)) continue;
        StorageStatus status = statuses[node];
        status.incarnation += 1;
        status.archived = tail.get_state().position;
        status.received_sequence = status.published_sequence = status.checked_sequence =
            status.archived.sequence;
        status.writable = true;
        ASSERT_TRUE(monitor->handle_status(node, status, now));
      }
    }
  }

  void commit_changes() {
    LedgerEntry entry{.previous = tail.get_state().position};
    monitor->collect_records(entry.records, now);
    if (!entry.records.empty()) {
      ASSERT_TRUE(tail.add_entry(encode(entry)));
    }
  }

  bool is_up(uint16_t node) const { return tail.get_state().get_storage(node).up; }

  Duration measure_time_until_up(uint16_t node) {
    const Time start = now;
    while (!is_up(node) && now < start + 1h) run_for(50ms);
    return now - start;
  }

  void list_as_retired(const std::vector<uint16_t>& nodes) {
    for (const uint16_t node : nodes)
      settings.members.retired_nodes.push_back({Role::kStorage, node});
    monitor->update_members(now);
  }

  ManagerSettings settings{Config{}};
  RecordingTransport transport;
  LedgerTail tail;
  Time now = Time{} + 1h;
  std::optional<StorageMonitor> monitor;
  std::array<StorageStatus, kNodeCount> statuses;
  std::set<uint16_t> silent_nodes;
};

TEST_F(StorageMonitorTest, allow_no_further_gap_before_a_checkpoint_outgrows_the_log) {
  for (StorageStatus& status : statuses) status.free_bytes = uint64_t{1} << 40;
  run_for(1s);
  EventNumber event = 1;
  const auto reject_every_second_event = [&](size_t count) {
    std::vector<RejectedRange> ranges;
    for (; ranges.size() < count; event += 2) ranges.push_back({{event, event + 1}, 0, 1});
    RejectedEvents record{.run = tail.get_state().run};
    record.pack_ranges(ranges);
    ASSERT_TRUE(tail.add_entry(
        encode(LedgerEntry{.previous = tail.get_state().position, .records = {record}})));
  };
  reject_every_second_event(200'000);
  EXPECT_GT(monitor->get_storable_below(100, now), 1'000'000'000);
  reject_every_second_event(100'000);
  ASSERT_EQ(tail.get_state().decided_above.size(), 300'000);
  EXPECT_EQ(monitor->get_storable_below(100, now), tail.get_state().get_decided_end());
}

TEST_F(StorageMonitorTest, mark_node_down_once_its_disk_has_failed_or_hung_for_the_timeout) {
  for (const DiskHealth state : {DiskHealth::kFailing, DiskHealth::kStalled}) {
    statuses[0].disk_health = state;
    run_for(settings.storage_timeout - 1s);
    EXPECT_TRUE(is_up(0));
    EXPECT_FALSE(monitor->is_settled(now));
    run_for(2s);
    EXPECT_FALSE(is_up(0));
    const uint64_t sequence = tail.get_state().position.sequence;
    run_for(1min);
    EXPECT_EQ(tail.get_state().position.sequence, sequence);
    EXPECT_TRUE(monitor->is_settled(now));
    statuses[0].disk_health = DiskHealth::kWorking;
    EXPECT_LT(measure_time_until_up(0), settings.storage_timeout);
  }
}

TEST_F(StorageMonitorTest, report_zero_stored_bytes_only_after_a_status_of_the_node) {
  EXPECT_EQ(monitor->create_report(0, 0, now).status.stored_bytes, 0);
  monitor.emplace(settings, transport, tail, now);
  EXPECT_GT(monitor->create_report(0, 0, now).status.stored_bytes, 0);
}

TEST_F(StorageMonitorTest, mark_no_node_down_while_the_disks_of_all_domains_stall) {
  for (StorageStatus& status : statuses) status.disk_health = DiskHealth::kStalled;
  run_for(1min);
  statuses[1].disk_health = DiskHealth::kWorking;
  run_for(1s);
  for (uint16_t node = 0; node < kNodeCount; ++node) EXPECT_TRUE(is_up(node));
}

TEST_F(StorageMonitorTest,
       delay_each_return_of_a_failing_disk_longer_but_not_that_of_a_new_process) {
  Duration previous_delay{};
  const auto fail_disk = [&] {
    statuses[0].disk_health = DiskHealth::kFailing;
    run_for(2 * settings.storage_timeout);
    statuses[0].disk_health = DiskHealth::kWorking;
  };
  for (int count = 0; count < 5; ++count) {
    fail_disk();
    const Duration delay = measure_time_until_up(0);
    EXPECT_GT(delay, 3 * previous_delay / 2);
    previous_delay = delay;
  }
  fail_disk();
  ++statuses[0].incarnation;
  EXPECT_LT(measure_time_until_up(0), 200ms);
}

TEST_F(StorageMonitorTest, mark_node_down_that_the_cluster_file_no_longer_has) {
  settings.members.storage_domains.pop_back();
  monitor.emplace(settings, transport, tail, now);
  run_for(1s);
  EXPECT_FALSE(is_up(3));
}

TEST_F(StorageMonitorTest, stay_unsettled_while_batches_are_only_on_nodes_that_are_down) {
  silent_nodes = {0, 1};
  run_for(2 * settings.storage_timeout);
  EXPECT_TRUE(monitor->is_settled(now));
  statuses[2].unavailable_batch_count = 1;
  run_for(1s);
  EXPECT_FALSE(monitor->is_settled(now));
}

TEST_F(StorageMonitorTest, defer_retirement_while_another_node_is_absent_or_under_repair) {
  silent_nodes = {1};
  run_for(5s);
  list_as_retired({0});
  run_for(1min);
  EXPECT_THAT(monitor->get_writable_nodes(now), ElementsAre(0, 2, 3));
  EXPECT_TRUE(monitor->create_report(0, 0, now).is_retirement_deferred);
  silent_nodes.clear();
  statuses[1].missing_batch_count = 1;
  run_for(1s);
  EXPECT_TRUE(is_up(0));
  statuses[1].missing_batch_count = 0;
  run_for(1s);
  EXPECT_FALSE(is_up(0));
  EXPECT_TRUE(monitor->create_report(0, 0, now).retired);

  // A new process of the retired node does not return to service.
  silent_nodes = {1};
  ++statuses[0].incarnation;
  run_for(1min);
  EXPECT_FALSE(is_up(0));
}

TEST_F(StorageMonitorTest, retire_one_node_at_a_time) {
  list_as_retired({0, 1});
  statuses[2].single_copy_batch_count = 1;
  run_for(1s);
  EXPECT_FALSE(is_up(0));
  EXPECT_TRUE(is_up(1));
  statuses[2].single_copy_batch_count = 0;
  run_for(1s);
  EXPECT_FALSE(is_up(1));
}

TEST_F(StorageMonitorTest, report_node_whose_archive_ends_before_the_log_begins) {
  tail.trim_below(tail.get_next_sequence());
  ASSERT_TRUE(monitor->handle_status(0, {.incarnation = 7}, now));
  EXPECT_TRUE(monitor->create_report(0, 0, now).lacks_trimmed_entries);
  EXPECT_FALSE(monitor->create_report(1, 0, now).lacks_trimmed_entries);
}

TEST_F(StorageMonitorTest, limit_triggers_to_the_space_for_a_large_type_without_max_in_flight) {
  for (StorageStatus& status : statuses)
    status.free_bytes = settings.reserved_space + 1'000'000'000;
  const auto count_triggers = [&](const std::string& type_keys, const std::string& size_keys) {
    const std::string text = "cluster.readouts = 10\ntrigger.type = [{id = 1" + type_keys +
                             "}]\nfragments.type = [{id = 1, " + size_keys + "}]";
    settings.nominal_event_bytes = ManagerSettings(parse_config(text)).nominal_event_bytes;
    run_for(100ms);
    return monitor->get_trigger_limit(0, {}, now).value_or(StorageLimit{}).end_event;
  };
  // The four disks hold two copies of 200 events of 10 MB.
  EXPECT_LT(count_triggers("", R"(mean_size = "1MB")"), 200);
  EXPECT_LT(count_triggers("", R"(max_size = "1MB")"), 200);
  EXPECT_GT(count_triggers(", max_in_flight = 3", R"(mean_size = "1MB")"), 10'000);
}

TEST_F(StorageMonitorTest, keep_the_repair_reserve_while_the_budget_is_unknown) {
  constexpr uint64_t kEventBytes = 1'000'000;
  constexpr uint64_t kUndecidedCount = 100;
  for (StorageStatus& status : statuses)
    status.free_bytes = settings.reserved_space + 1'000'000'000;
  const RunStart start{.run = 1, .source_count = 1};
  ASSERT_TRUE(tail.add_entry(
      encode(LedgerEntry{.previous = tail.get_state().position, .records = {start}})));
  const auto expect_reserves = [&] {
    EXPECT_THAT(monitor->list_repair_reserves(kEventBytes, kUndecidedCount, now),
                testing::AllOf(testing::SizeIs(kNodeCount),
                               testing::Each(testing::Ge(kUndecidedCount * kEventBytes))));
  };
  run_for(100ms);
  silent_nodes = {1, 2, 3};
  run_for(500ms);
  expect_reserves();
  monitor.emplace(settings, transport, tail, now);  // A failover.
  expect_reserves();
}

}  // namespace
}  // namespace talvik
