#include "roles/manager/sources/source_monitor.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "config/config.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(SourceMonitorTest, restart_timeout_when_a_source_comes_up) {
  ManagerSettings settings{Config{}};
  settings.source_count = 1;
  LedgerState ledger;
  const auto commit_records = [&](std::vector<LedgerRecord> records) {
    ledger.apply_entry({.previous = ledger.position, .records = std::move(records)},
                       {ledger.position.sequence + 1});
  };
  commit_records({RunStart{.run = 1, .source_count = 1}});
  Time now = Time{} + 1h;
  SourceMonitor monitor(settings, ledger, now);
  const auto commit_changes = [&] {
    std::vector<LedgerRecord> records;
    monitor.collect_records({}, records, now);
    commit_records(records);
    std::vector<SourceChange::Kind> kinds;
    kinds.reserve(records.size());
    for (const LedgerRecord& record : records) kinds.push_back(std::get<SourceChange>(record).kind);
    return kinds;
  };

  const auto miss_source = [&](Duration duration) {
    for (const Time end_time = now + duration; now < end_time; now += 100ms) {
      monitor.update_times({}, now);
      monitor.handle_contacts({.missed_sources = {0}}, settings.members.filter_count, false, now);
    }
  };

  now += 2 * settings.source_timeout;
  EXPECT_THAT(commit_changes(), IsEmpty());
  miss_source(settings.source_timeout);
  EXPECT_THAT(commit_changes(), ElementsAre(SourceChange::kDown));
  monitor.handle_status(0, {.run = 1, .capacity_end = 10}, now);
  EXPECT_THAT(commit_changes(), ElementsAre(SourceChange::kUp));
  // No call of update_times precedes the next entry.
  EXPECT_THAT(commit_changes(), IsEmpty());
  miss_source(settings.source_timeout + 1ms);
  EXPECT_THAT(commit_changes(), ElementsAre(SourceChange::kDown));
}

TEST(SourceMonitorTest, wait_for_the_whole_timeout_of_a_masked_source) {
  ManagerSettings settings{Config{}};
  settings.source_count = 2;
  LedgerState ledger;
  ledger.apply_entry({.records = {RunStart{.run = 1, .source_count = 2},
                                  SourceChange{1, 0, SourceChange::kMask, 0}}},
                     {1});
  Time now = Time{} + 1h;
  SourceMonitor monitor(settings, ledger, now);
  std::vector<LedgerRecord> records;
  const auto run_monitor = [&](Duration duration, bool is_stalled) {
    for (const Time end_time = now + duration; now < end_time;) {
      now += 100ms;
      for (SourceId id = is_stalled ? 1 : 0; id < 2; ++id)
        monitor.handle_status(id, {.run = 1, .capacity_end = 10}, now);
      monitor.update_times({}, now);
      if (is_stalled)
        monitor.handle_contacts({.missed_sources = {0}}, settings.members.filter_count, false, now);
      monitor.collect_records({}, records, now);
    }
  };

  run_monitor(2 * settings.source_timeout, false);
  run_monitor(settings.source_timeout, true);
  EXPECT_THAT(records, IsEmpty());
  run_monitor(100ms, true);
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(std::get<SourceChange>(records[0]).kind, SourceChange::kDown);
}

TEST(SourceMonitorTest, match_a_scan_of_all_sources_after_any_sequence_of_reports) {
  constexpr SourceId kSourceCount = 4;
  ManagerSettings settings{Config{}};
  settings.source_count = kSourceCount;
  LedgerState ledger;
  ledger.apply_entry({.records = {RunStart{.run = 1, .source_count = kSourceCount}}}, {1});
  Time now = Time{} + 1h;
  SourceMonitor monitor(settings, ledger, now);
  monitor.set_fired_end(1000);
  TriggerStatus trigger;
  Random random(1);
  for (int step = 0; step < 5000; ++step) {
    now += 1ms * random.draw_below(80);
    const auto source = static_cast<SourceId>(random.draw_below(kSourceCount));
    const std::vector<SourceId> list(random.draw_below(2), source);
    if (const uint64_t action = random.draw_below(12); action == 0) {
      monitor.handle_disconnect(source);
    } else if (action < 3) {
      (action == 1 ? trigger.silent_sources : ledger.down_sources) = list;
    } else {
      monitor.handle_status(source,
                            {.run = action == 3 ? 0U : 1U,
                             .resolved_below = random.draw_below(500),
                             .mean_fragment_bytes = static_cast<uint32_t>(random.draw_below(99)),
                             .capacity_end = random.draw_below(999)},
                            now);
    }
    SourceMonitor::Progress expected{.available_below = 1000};
    for (SourceId id = 0; id < kSourceCount; ++id) {
      if (ledger.is_down(id)) continue;
      const ReadoutStatus& status = monitor.get_peer(id).status;
      const EventNumber limit =
          std::max(monitor.get_resolved_below(id),
                   monitor.is_in_contact(id, trigger, now) ? status.capacity_end : 0);
      expected.available_below = std::min(expected.available_below, limit);
      expected.mean_event_bytes += status.mean_fragment_bytes;
    }
    const SourceMonitor::Progress progress = monitor.get_progress(0, trigger, now);
    ASSERT_EQ(progress.available_below, expected.available_below) << "step=" << step;
    ASSERT_EQ(progress.mean_event_bytes, expected.mean_event_bytes) << "step=" << step;
  }
}

}  // namespace
}  // namespace talvik
