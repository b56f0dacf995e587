#include "deploy/resources.h"

#include <gmock/gmock.h>

#include "config/load.h"
#include "config/membership.h"

namespace talvik {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr HostLimits kLargeHost = {.memory_bytes = 120'000'000'000,
                                   .files_per_process = 4096,
                                   .file_count = 10'000'000,
                                   .task_count = 32'000};

void check_full_farm(const HostLimits& limits, const std::string& setting) {
  const Config scenario = parse_config(
      "", "test", {"cluster.readouts=400", "cluster.filters=1500", "trigger.rate=3kHz", setting});
  const Config config = resolve_local_cluster(
      scenario, {.data_directory = "data", .total_buffer_limit = get_total_buffer_limit(limits)});
  check_resources(config, list_nodes(config), limits);
}

TEST(Resources, AllowFullFarmOnLargeHost) {
  EXPECT_NO_THROW(check_full_farm(kLargeHost, "selection.slots=4"));
}

TEST(Resources, AllowOverloadByCappingBuffers) {
  const Config scenario = parse_config(
      "", "test", {"cluster.readouts=400", "cluster.filters=32", "trigger.rate=300kHz"});
  const Config config = resolve_local_cluster(
      scenario,
      {.data_directory = "data", .total_buffer_limit = get_total_buffer_limit(kLargeHost)});
  EXPECT_THROW(check_resources(scenario, list_nodes(scenario), kLargeHost), InputError);
  EXPECT_NO_THROW(check_resources(config, list_nodes(config), kLargeHost));
}

TEST(Resources, CountSelectionThreads) {
  EXPECT_THAT([] { check_full_farm(kLargeHost, "selection.slots=32"); },
              ThrowsMessage<InputError>(HasSubstr("selection.slots=32")));
}

TEST(Resources, RefuseFullFarmOnSmallHost) {
  HostLimits limits = kLargeHost;
  limits.memory_bytes = 16'000'000'000;
  EXPECT_THAT([&] { check_full_farm(limits, "seed=1"); },
              ThrowsMessage<InputError>(HasSubstr("but 16.0 GB is available")));
}

}  // namespace
}  // namespace talvik
