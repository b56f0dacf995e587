#include "roles/trigger/generator.h"

#include "config/load.h"
#include "support/check_property.h"

namespace talvik {
namespace {

TEST(GeneratorTest, issue_within_credit_and_veto_the_rest) {
  const Config config =
      parse_config("[trigger]\nrate='1kHz'\narrivals='periodic'\nluminosity_block='300ms'");
  check_property([&] {
    TriggerInterval total;
    Generator generator(config, 1, 1s, {}, [&](const TriggerChunk& chunk) {
      const TriggerInterval& interval = chunk.interval;
      RC_ASSERT(interval.first_event == total.end_event);
      RC_ASSERT(interval.start_time.count() == total.end_time.count());
      RC_ASSERT(chunk.time_offsets.size() == interval.end_event - interval.first_event);
      RC_ASSERT(interval.luminosity_block == interval.start_time / 300ms);
      total.extend(interval);
    });
    EventNumber limit = 0;
    for (Duration time{}; !generator.is_finished();) {
      time += draw_between(1, 100) * 1ms;
      limit += draw_between(0, 100);
      generator.offer_until(time, {.credit_limit = limit});
      RC_ASSERT(generator.get_next_event() <= limit);
    }
    RC_ASSERT(total.end_event + total.vetoed_count == 1000U);
    RC_ASSERT(total.vetoed_count == 0U || !total.dead_times.empty());
  });
}

}  // namespace
}  // namespace talvik
