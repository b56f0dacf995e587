#include <gtest/gtest.h>

#include "wire/control.h"

namespace talvik {
namespace {

TEST(TriggerCopyTest, replace_retired_copy_only_in_two_failure_domains) {
  StorageReport report;
  report.up = report.connected = true;
  report.age = 0ns;
  std::vector reports(4, report);
  const std::vector<uint16_t> domains{0, 0, 1, 1};
  reports[3].up = false;
  EXPECT_TRUE(is_trigger_record_replaced(reports, domains, 3, 0));
  reports[2].status.trigger_copy.awaited_nodes = {3};
  EXPECT_FALSE(is_trigger_record_replaced(reports, domains, 3, 0));
}

}  // namespace
}  // namespace talvik
