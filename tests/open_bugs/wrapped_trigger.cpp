// Wraps the trigger plug-in of examples/udp_detector in $DETECTOR_DIRECTORY, to emulate faults of
// the hardware.
#include <dlfcn.h>
#include <talvik/trigger.h>

#include <algorithm>
#include <cstdlib>
#include <span>
#include <string>

namespace {

uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoull(text, nullptr, 10) : default_value;
}

// From this event on, the trigger counter and the records stand still, while triggers go on.
const uint64_t kFrozenEvent = read_variable("DETECTOR_FROZEN_EVENT", UINT64_MAX);
// The records of these consecutive events are read with bit 45 of their number and time flipped.
const uint64_t kFirstCorruptEvent = read_variable("DETECTOR_FIRST_CORRUPT_EVENT", 0);
const uint64_t kCorruptRecordCount = read_variable("DETECTOR_CORRUPT_RECORD_COUNT", 0);
constexpr int64_t kCorruptBit = int64_t{1} << 45;
// The dead time counter stands still at this value.
const uint64_t kMaxDeadTimeNs = read_variable("DETECTOR_MAX_DEAD_TIME_NS", INT64_MAX);
// STOP ends the triggers, but the time and dead time counters go on.
const bool kCountsAfterStop = std::getenv("DETECTOR_COUNTS_AFTER_STOP") != nullptr;

const talvik_trigger_plugin_v2* load_table() {
  const std::string path = std::string(std::getenv("DETECTOR_DIRECTORY")) + "/libudp_trigger.so";
  void* symbol = dlsym(dlopen(path.c_str(), RTLD_NOW), "talvik_get_trigger_plugin_v2");
  return reinterpret_cast<const talvik_trigger_plugin_v2* (*)()>(symbol)();
}

}  // namespace

const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2() {
  static const talvik_trigger_plugin_v2* inner = load_table();
  static talvik_trigger_plugin_v2 plugin = *inner;
  plugin.apply_transition = [](void* instance, const talvik_trigger_transition* transition,
                               int64_t now_ns, char* error, size_t capacity) {
    talvik_trigger_transition copy = *transition;
    if (kCountsAfterStop && copy.kind == TALVIK_TRANSITION_STOP)
      copy.kind = TALVIK_TRANSITION_PAUSE;
    return inner->apply_transition(instance, &copy, now_ns, error, capacity);
  };
  plugin.read_counters = [](void* instance, talvik_trigger_counters* counters, int64_t now_ns) {
    const int result = inner->read_counters(instance, counters, now_ns);
    counters->next_event = std::min(counters->next_event, kFrozenEvent);
    counters->dead_time_ns = std::min<uint64_t>(counters->dead_time_ns, kMaxDeadTimeNs);
    return result;
  };
  plugin.read_records = [](void* instance, talvik_trigger_record* records, size_t capacity) {
    size_t count = inner->read_records(instance, records, capacity);
    while (count > 0 && records[count - 1].event >= kFrozenEvent) --count;
    for (talvik_trigger_record& record : std::span(records, count)) {
      if (record.event - kFirstCorruptEvent >= kCorruptRecordCount) continue;
      record.event ^= kCorruptBit;
      record.time_ns ^= kCorruptBit;
    }
    return count;
  };
  return &plugin;
}
