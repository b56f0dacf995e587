#include "roles/trigger/type_credits.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

struct IdleHardware final : TriggerDevice {
  int apply_transition(const talvik_trigger_transition& /*transition*/, Time /*now*/,
                       std::string& /*error*/) override {
    return TALVIK_OK;
  }
  void set_credit_limit(EventNumber /*limit*/, Time /*now*/) override {}
  int read_counters(talvik_trigger_counters& /*counters*/, Time /*now*/) override {
    return TALVIK_PENDING;
  }
  size_t read_records(std::span<talvik_trigger_record> /*records*/) override { return 0; }
};

TEST(TypeCredits, trust_no_grant_just_before_an_outage) {
  IdleHardware hardware;
  TriggerTypeConfig type;
  type.id = 4;
  type.max_in_flight = 2;
  TypeCredits credits(std::span(&type, 1), 0);
  credits.add_span({.events = {0, 1}, .times = {10ms}, .types = {4}});
  credits.add_reading({0ms, 20ms}, {});
  credits.grant_credits(hardware, 1, 50ms, {});  // It is lost, and the readings end 50 ms later.
  credits.add_reading({20ms, 100ms}, {});
  credits.add_span({.events = {1, 2}, .times = {200ms}, .types = {4}});
  credits.add_reading({100ms, 3s}, {});
  EXPECT_EQ(credits.accumulate_dead_times(3s), (std::vector<TypeDeadTime>{{4, 2800ms}}));
}

}  // namespace
}  // namespace talvik
