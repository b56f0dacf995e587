#include "roles/manager/sources/resync_monitor.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

// The source turns out to be desynchronized every 3 s, and all events in between are complete.
uint32_t count_resyncs_in_one_minute(bool is_verified) {
  LedgerState ledger;
  ResyncMonitor monitor(
      ledger, [=](SourceId) { return is_verified; }, Time{});
  for (Time now; now < Time{} + 60s; now += 3s) {
    const auto commit_record = [&](LedgerRecord record) {
      LedgerEntry entry;
      entry.records.push_back(std::move(record));
      monitor.handle_commit(entry, now);
    };
    EventNumber& origin = ledger.trigger.counter_origin;
    commit_record(BlockOutcome{.first_event = origin, .event_count = 100});
    if (!monitor.admit_resync({1}, now)) continue;
    ++ledger.trigger.resync_count;
    commit_record(Resync{ledger.run, origin += 100});
  }
  return ledger.trigger.resync_count;
}

TEST(ResyncMonitorTest, back_off_until_the_source_is_verified) {
  EXPECT_EQ(count_resyncs_in_one_minute(true), 20);
  EXPECT_EQ(count_resyncs_in_one_minute(false), 4);
}

}  // namespace
}  // namespace talvik
