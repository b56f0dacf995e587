// Wraps the plug-ins of examples/udp_detector in $DETECTOR_DIRECTORY, and injects faults at exact
// events. Each fault is an environment variable with a number.
#include <dlfcn.h>
#include <talvik/source.h>
#include <talvik/trigger.h>

#include <cstdlib>
#include <string>

namespace {

uint64_t read_variable(const char* name, uint64_t default_value = UINT64_MAX) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::strtoull(value, nullptr, 10) : default_value;
}

// The hardware loses power once it has counted this many triggers.
const uint64_t kCountEnd = read_variable("DETECTOR_COUNT_END");
const uint64_t kRecordEnd = read_variable("DETECTOR_RECORD_END", kCountEnd);
const uint64_t kFragmentEnd = read_variable("DETECTOR_FRAGMENT_END");
const uint64_t kLostEvent = read_variable("DETECTOR_LOST_EVENT");
// From these events on, the hardware's counter leads by 16, and those of the front ends by 1.
const uint64_t kCounterJumpEvent = read_variable("DETECTOR_COUNTER_JUMP_EVENT");
const uint64_t kSourceJumpEvent = read_variable("DETECTOR_SOURCE_JUMP_EVENT");
const uint64_t kFirstJumpingSource = read_variable("DETECTOR_FIRST_JUMPING_SOURCE", 0);

template <class Table>
const Table* load_table(const char* library, const char* symbol) {
  const char* directory = std::getenv("DETECTOR_DIRECTORY");
  const std::string path = std::string(directory != nullptr ? directory : ".") + "/" + library;
  return reinterpret_cast<const Table* (*)()>(dlsym(dlopen(path.c_str(), RTLD_NOW), symbol))();
}

}  // namespace

const talvik_source_plugin_v2* talvik_get_source_plugin_v2() {
  static const auto* inner =
      load_table<talvik_source_plugin_v2>("libudp_source.so", "talvik_get_source_plugin_v2");
  static void (*set_checksum)(talvik_fragment_header*);
  static talvik_source_plugin_v2 plugin = *inner;
  plugin.create = [](const talvik_source_context* context, char* error, size_t capacity) {
    set_checksum = context->set_checksum;
    return inner->create(context, error, capacity);
  };
  plugin.read_fragments = [](void* instance, const talvik_fragment_batch* batch, int64_t now_ns) {
    const size_t count = inner->read_fragments(instance, batch, now_ns);
    for (size_t index = 0; index < count; ++index) {
      talvik_fragment_header* header = batch->fragments[index];
      // The readout discards a fragment of another run.
      if (header->event >= kFragmentEnd || header->event == kLostEvent) header->run = 0;
      if (header->event >= kSourceJumpEvent && header->source >= kFirstJumpingSource)
        ++header->event;
      set_checksum(header);
    }
    return count;
  };
  return &plugin;
}

const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2() {
  static const auto* inner =
      load_table<talvik_trigger_plugin_v2>("libudp_trigger.so", "talvik_get_trigger_plugin_v2");
  static bool has_lost_power = false;
  static talvik_trigger_plugin_v2 plugin = *inner;
  plugin.read_counters = [](void* instance, talvik_trigger_counters* counters,
                            int64_t now_ns) -> int {
    const int result = inner->read_counters(instance, counters, now_ns);
    if (has_lost_power) return TALVIK_NO_RUN;
    if (result != TALVIK_OK) return result;
    has_lost_power = counters->next_event > kCountEnd;
    if (has_lost_power) counters->next_event = kCountEnd;
    if (counters->next_event > kCounterJumpEvent) counters->next_event += 16;
    return result;
  };
  plugin.read_records = [](void* instance, talvik_trigger_record* records, size_t capacity) {
    size_t count = inner->read_records(instance, records, capacity);
    while (count > 0 && records[count - 1].event >= kRecordEnd) --count;
    return count;
  };
  return &plugin;
}
