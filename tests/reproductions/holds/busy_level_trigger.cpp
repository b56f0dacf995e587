// The example's trigger plug-in, for hardware that has only a busy level and a watchdog. As
// docs/connect-your-detector.md requires, it lowers busy only while the limit exceeds the counter
// by more than the triggers of two watchdog timeouts. One refresh lasts for those of one timeout.
#include <talvik/trigger.hpp>

#undef TALVIK_EXPORT
#define talvik_get_trigger_plugin_v2 get_credit_plugin
#include "udp_trigger.cpp"  // NOLINT(bugprone-suspicious-include)
#undef talvik_get_trigger_plugin_v2

namespace {

constexpr uint64_t kWatchdogEventCount = 100;  // 50 ms at 2 kHz.
uint64_t next_event;

uint64_t convert_limit(uint64_t limit) {
  return limit > next_event + 2 * kWatchdogEventCount ? next_event + kWatchdogEventCount : 0;
}

}  // namespace

extern "C" const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2() {
  static talvik_trigger_plugin_v2 plugin = *get_credit_plugin();
  plugin.apply_transition = [](void* instance, const talvik_trigger_transition* transition,
                               int64_t now_ns, char* error, size_t capacity) {
    talvik_trigger_transition copy = *transition;
    next_event = copy.counters->next_event;
    copy.credit_limit = convert_limit(copy.credit_limit);
    return get_credit_plugin()->apply_transition(instance, &copy, now_ns, error, capacity);
  };
  plugin.set_credit_limit = [](void* instance, uint64_t limit, int64_t now_ns) {
    get_credit_plugin()->set_credit_limit(instance, convert_limit(limit), now_ns);
  };
  plugin.read_counters = [](void* instance, talvik_trigger_counters* counters, int64_t now_ns) {
    const int result = get_credit_plugin()->read_counters(instance, counters, now_ns);
    if (result == TALVIK_OK) next_event = counters->next_event;
    return result;
  };
  return &plugin;
}
