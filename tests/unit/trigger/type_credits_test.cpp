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

/// Type 4 has used its only credit at 10 ms. That event is released at 30 ms, after the last
/// reading before a gap.
class TypeDeadTimeInGap : public testing::Test {
 protected:
  TypeDeadTimeInGap() {
    TriggerTypeConfig type;
    type.id = 4;
    type.max_in_flight = 1;
    credits_ = {std::span(&type, 1), 0};
    add_trigger(10ms);
    credits_.add_reading({0ms, 20ms}, {});
  }
  void add_trigger(Duration time) {
    credits_.add_span({.events = {next_event_, next_event_ + 1}, .times = {time}, .types = {4}});
    ++next_event_;
  }
  void repeat_grant(TimeInterval interval) {
    for (Duration time = interval.start; time <= interval.end; time += 1ms)
      credits_.grant_credits(hardware_, 1, time, {});
  }
  Duration end_gap(Duration time) {
    credits_.add_reading({20ms, time}, {});
    return credits_.accumulate_dead_times(time).at(0).duration;
  }

 private:
  IdleHardware hardware_;
  TypeCredits credits_;
  EventNumber next_event_ = 0;
};

TEST_F(TypeDeadTimeInGap, include_long_outage_that_ends_with_a_trigger) {
  repeat_grant({30ms, 620ms});
  add_trigger(619ms);
  EXPECT_EQ(end_gap(620ms), 610ms);
}

TEST_F(TypeDeadTimeInGap, include_short_outage_that_ends_with_a_trigger) {
  repeat_grant({30ms, 90ms});
  add_trigger(89ms);
  EXPECT_EQ(end_gap(90ms), 80ms);
}

TEST_F(TypeDeadTimeInGap, exclude_credit_of_last_grant_before_a_stall) {
  repeat_grant({30ms, 30ms});
  add_trigger(400ms);
  repeat_grant({999ms, 1s});
  EXPECT_EQ(end_gap(1s), 610ms);
}

}  // namespace
}  // namespace talvik
