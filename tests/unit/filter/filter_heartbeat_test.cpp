#include "roles/common/filter_heartbeat.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

TEST(FilterHeartbeatTest, defer_only_a_plain_heartbeat_after_other_contact) {
  FilterHeartbeat heartbeat(1500, 90ms);
  const Time start{1h};
  heartbeat.record_status(start);
  heartbeat.record_contact(start + 30ms);
  EXPECT_EQ(heartbeat.get_due_time(true, false), start + 75ms);
  EXPECT_EQ(heartbeat.get_due_time(true, true), start + 45ms);
  EXPECT_EQ(heartbeat.get_due_time(false, false), start + 1250ms);
  heartbeat.record_contact(start + 1240ms);
  EXPECT_EQ(heartbeat.get_due_time(true, false), start + 1250ms);
}

}  // namespace
}  // namespace talvik
