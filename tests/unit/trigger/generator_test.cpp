#include "plugin/trigger/generator.h"

#include <gmock/gmock.h>

#include "config/load.h"
#include "plugin/trigger/loader.h"
#include "support/check_property.h"

namespace talvik {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Generator, issue_ahead_within_credit_and_veto_only_due_triggers) {
  const Config config = parse_config("[trigger]\nrate='1kHz'\narrivals='periodic'");
  check_property([&] {
    const auto generator = create_generator(config);
    talvik_trigger_counters counters{};
    std::string error;
    generator->apply_transition({.kind = TALVIK_TRANSITION_START,
                                 .luminosity_block_ns = 300'000'000,
                                 .counters = &counters},
                                {}, error);
    EventNumber limit = 0;
    for (Duration time{}; Duration(counters.time_ns) < 1s;) {
      const talvik_trigger_counters previous = counters;
      time = std::min<Duration>(time + draw_between(1, 100) * 1ms, 1s);
      generator->set_credit_limit(limit += draw_between(0, 100), {});
      generator->schedule_triggers(time, std::min<Duration>(time + 100ms, 1s));
      generator->read_counters(counters, {});
      std::vector<talvik_trigger_record> records(1000);
      RC_ASSERT(generator->read_records(records) == counters.next_event - previous.next_event);
      RC_ASSERT(counters.next_event <= limit);
      RC_ASSERT(counters.dead_time_ns == previous.dead_time_ns || counters.time_ns <= time.count());
    }
    RC_ASSERT(counters.next_event + counters.vetoed_count == 1000U);
    RC_ASSERT(counters.vetoed_count == 0U || counters.dead_time_ns > 0);
  });
}

TEST(Generator, fire_no_other_type_in_place_of_one_without_credit) {
  const auto generator = create_generator(parse_config(
      "[trigger]\nrate='10kHz'\narrivals='periodic'\ntype=[{id=4,fraction=0.5,max_in_flight=5}]"));
  talvik_trigger_counters counters{};
  std::string error;
  generator->set_type_credit(4, 0, 5, {});
  generator->apply_transition({.kind = TALVIK_TRANSITION_START,
                               .credit_limit = UINT64_MAX,
                               .luminosity_block_ns = 1'000'000'000,
                               .counters = &counters},
                              {}, error);
  generator->schedule_triggers(1s, 1s);
  std::vector<talvik_trigger_record> records(10'000);
  records.resize(generator->read_records(records));
  generator->read_counters(counters, {});
  EXPECT_EQ(std::ranges::count(records, 4, &talvik_trigger_record::type), 5);
  EXPECT_NEAR(static_cast<double>(records.size()), 5000, 250);
  EXPECT_EQ(counters.next_event, records.size());
  EXPECT_EQ(counters.vetoed_count, 0);
}

TEST(TriggerLoader, name_the_defect_of_a_plugin) {
  talvik_trigger_plugin_v2 plugin = get_generator_plugin();
  const auto create_device = [&] { create_trigger_device(&plugin, "", "{}", 1); };
  EXPECT_THAT(create_device, ThrowsMessage<InputError>(HasSubstr("generator failed in create")));
  plugin.struct_size = offsetof(talvik_trigger_plugin_v2, read_records);
  EXPECT_THAT(create_device, ThrowsMessage<InputError>(HasSubstr("NULL")));
  EXPECT_THAT([] { load_trigger_device({.trigger = {.plugin = "absent.so"}}); },
              ThrowsMessage<InputError>(HasSubstr("absent.so")));
}

TEST(TriggerLoader, ignore_functions_beyond_struct_size) {
  talvik_trigger_plugin_v2 plugin = get_generator_plugin();
  plugin.struct_size = offsetof(talvik_trigger_plugin_v2, schedule_triggers);
  EXPECT_FALSE(
      create_trigger_device(&plugin, "", make_generator_parameters({}, 1), 1)->is_software());
}

}  // namespace
}  // namespace talvik
