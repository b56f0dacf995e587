#include <gtest/gtest.h>

#include "config/config.h"
#include "roles/manager/sources/mask_changes.h"
#include "roles/manager/sources/source_monitor.h"

namespace talvik {
namespace {

constexpr SourceId kSource = 1;
constexpr EventNumber kTriggeredEnd = 100;

class ScheduledMaskTest : public testing::Test {
 protected:
  using Records = std::vector<LedgerRecord>;

  ScheduledMaskTest() { commit_records({RunStart{.run = 1, .source_count = 2}}); }

  void commit_records(const Records& records) { ledger_.apply_entry({.records = records}, {}); }

  /// Returns false if the command is refused.
  bool execute_command(Command::Kind kind, EventNumber from_event) {
    const auto translation = translate_mask_command(
        ledger_, {.kind = kind, .target = {Role::kReadout, kSource}, .from_event = from_event},
        kTriggeredEnd, kTriggeredEnd);
    const auto* records = std::get_if<Records>(&translation);
    if (records != nullptr) commit_records(*records);
    return records != nullptr;
  }

  LedgerState ledger_;
};

TEST_F(ScheduledMaskTest, keep_mask_automatic_if_its_schedule_is_repeated) {
  commit_records({SourceChange{1, kSource, SourceChange::kMask, 50},
                  SourceFailure{1, kSource, SourceFailure::kMask}});
  for (const auto& [kind, event] : {std::pair(Command::kMask, 1000), {Command::kUnmask, 2000}}) {
    EXPECT_TRUE(execute_command(kind, event));
    EXPECT_FALSE(execute_command(kind, event));
    EXPECT_EQ(ledger_.get_source_failure(kSource).response, SourceFailure::kMask);
  }
}

TEST_F(ScheduledMaskTest, postpone_no_begun_mask_whose_unmask_was_cancelled) {
  ASSERT_TRUE(execute_command(Command::kMask, 50));
  ASSERT_TRUE(execute_command(Command::kUnmask, 3000));
  ASSERT_TRUE(execute_command(Command::kMask, 1000));
  EXPECT_FALSE(execute_command(Command::kMask, 2000));
  EXPECT_EQ(ledger_.find_mask_end(kSource, 50), SourceMask::kOpen);
}

TEST_F(ScheduledMaskTest, probe_readout_whose_mask_follows_the_waiting_triggers) {
  ASSERT_TRUE(execute_command(Command::kMask, kTriggeredEnd));
  ManagerSettings settings(Config{});
  settings.source_count = 2;
  const Time now = Time{} + 1h;
  for (const EventNumber end_event : {kTriggeredEnd - 1, kTriggeredEnd}) {
    SourceMonitor monitor(settings, ledger_, now);
    PeerState<TriggerStatus> trigger;
    trigger.update({.run = 1}, now);
    trigger.status.totals.end_event = end_event;
    monitor.set_fired_end(kTriggeredEnd - 10);
    monitor.update_times(trigger, now);
    EXPECT_EQ(monitor.get_probed_sources().empty(), end_event < kTriggeredEnd);
  }
}

}  // namespace
}  // namespace talvik
