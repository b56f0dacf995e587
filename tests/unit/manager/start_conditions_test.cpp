#include "roles/manager/run_control/start_conditions.h"

#include <gmock/gmock.h>

namespace talvik {
namespace {

TEST(StartConditions, require_half_of_the_filters_in_service_to_reach_every_readout) {
  ClusterStatus status;
  status.trigger = {true, 0s};
  status.filters.resize(6, {{true, 0s}});
  for (const size_t index : {0, 1, 2})
    status.filters[index].status.blocked_on = NodeId{Role::kReadout, 3};
  EXPECT_THAT(find_unmet_start_conditions(status), testing::IsEmpty());
  status.filters[3].connected = false;
  EXPECT_THAT(find_unmet_start_conditions(status),
              testing::ElementsAre(testing::StartsWith("only 2 of 6 filters")));
  status.filters[2].draining = status.filters[3].retired = true;
  EXPECT_THAT(find_unmet_start_conditions(status), testing::IsEmpty());
}

TEST(StartConditions, require_a_source_that_no_operator_has_masked) {
  ClusterStatus status;
  status.trigger = {true, 0s};
  status.filters.resize(1, {{true, 0s}});
  status.readouts.resize(2, {{true, 0s}});
  status.readouts[0].masked = true;
  EXPECT_THAT(find_unmet_start_conditions(status), testing::IsEmpty());
  status.readouts[1].masked = true;
  EXPECT_THAT(find_unmet_start_conditions(status),
              testing::ElementsAre(testing::StartsWith("every readout is masked")));
  status.readouts[1].is_masked_automatically = true;
  EXPECT_THAT(find_unmet_start_conditions(status), testing::IsEmpty());
}

}  // namespace
}  // namespace talvik
