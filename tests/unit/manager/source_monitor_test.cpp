#include "roles/manager/source_monitor.h"

#include <gmock/gmock.h>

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

  now += 2 * settings.source_timeout;
  EXPECT_THAT(commit_changes(), ElementsAre(SourceChange::kDown));
  monitor.handle_status(0, {.run = 1, .room_below = 10}, now);
  EXPECT_THAT(commit_changes(), ElementsAre(SourceChange::kUp));
  // No call of update_times precedes the next entry.
  EXPECT_THAT(commit_changes(), IsEmpty());
  now += settings.source_timeout + 1ms;
  EXPECT_THAT(commit_changes(), ElementsAre(SourceChange::kDown));
}

}  // namespace
}  // namespace talvik
