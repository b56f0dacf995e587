#include "roles/manager/storage/storage_budget.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

constexpr uint64_t kEventBytes = 10'000;
constexpr uint64_t kLargeFragmentBytes = 100'000'000;

uint64_t count_events(uint64_t free_bytes, uint64_t stored_bytes) {
  StorageBudget budget(kEventBytes, kLargeFragmentBytes, 0);
  StorageStatus node;
  node.free_bytes = free_bytes;
  node.stored_bytes = stored_bytes;
  for (const uint16_t domain : {0, 1}) budget.add_node(node, domain);
  return budget.count_events().value();
}

TEST(StorageBudgetTest, leave_space_for_the_large_fragments_in_flight) {
  constexpr uint64_t kStoredBytes = 10 * kLargeFragmentBytes;
  EXPECT_EQ(count_events(kLargeFragmentBytes, kStoredBytes), 0);
  const uint64_t event_count = count_events(kLargeFragmentBytes + 2000 * kEventBytes, kStoredBytes);
  EXPECT_GT(event_count, 1000);
  EXPECT_LT(event_count, 2000);
}

TEST(StorageBudgetTest, allow_triggers_on_empty_nodes_of_any_size) {
  EXPECT_GT(count_events(kLargeFragmentBytes / 10, 0), 0);
}

}  // namespace
}  // namespace talvik
