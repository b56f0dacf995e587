// Wraps the example's UDP plug-ins, so that a power loss takes effect at an exact event. The shared
// file $DETECTOR_FAULT_FILE holds one Faults structure.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <talvik/source.h>
#include <talvik/trigger.h>

#include <cstdlib>
#include <string>

namespace {

struct Faults {
  uint64_t trigger_end;        // The hardware loses power before this event.
  uint64_t fragment_end;       // The front ends lose power before they send this event.
  uint64_t first_misnumbered;  // From this event on, their counters lead by counter_offset.
  uint64_t counter_offset;
  uint64_t has_lost_power;         // Set by the trigger plug-in.
  uint64_t finished_source_count;  // The sources that have read the event before fragment_end.
};

volatile Faults& get_faults() {
  static auto* faults =
      static_cast<Faults*>(mmap(nullptr, sizeof(Faults), PROT_READ | PROT_WRITE, MAP_SHARED,
                                open(getenv("DETECTOR_FAULT_FILE"), O_RDWR), 0));
  return *faults;
}

void* load_symbol(const char* library, const char* symbol) {
  const std::string path = std::string(getenv("DETECTOR_BUILD_DIRECTORY")) + "/" + library;
  return dlsym(dlopen(path.c_str(), RTLD_NOW), symbol);
}

}  // namespace

#ifdef SOURCE_PLUGIN
const talvik_source_plugin_v2* talvik_get_source_plugin_v2() {
  static const auto* inner = reinterpret_cast<decltype(&talvik_get_source_plugin_v2)>(
      load_symbol("libudp_source.so", "talvik_get_source_plugin_v2"))();
  static void (*set_checksum)(talvik_fragment_header*);
  static talvik_source_plugin_v2 plugin = *inner;
  plugin.create = [](const talvik_source_context* context, char* error, size_t capacity) {
    set_checksum = context->set_checksum;
    return inner->create(context, error, capacity);
  };
  plugin.read_fragments = [](void* instance, const talvik_fragment_batch* batch,
                             int64_t now_ns) -> size_t {
    const size_t count = inner->read_fragments(instance, batch, now_ns);
    for (size_t index = 0; index < count; ++index) {
      talvik_fragment_header* header = batch->fragments[index];
      if (header->event >= get_faults().fragment_end) return index;
      if (header->event + 1 == get_faults().fragment_end)
        __atomic_add_fetch(&get_faults().finished_source_count, 1, __ATOMIC_SEQ_CST);
      if (header->event < get_faults().first_misnumbered) continue;
      header->event += get_faults().counter_offset;
      set_checksum(header);
    }
    return count;
  };
  return &plugin;
}
#else
const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2() {
  static const auto* inner = reinterpret_cast<decltype(&talvik_get_trigger_plugin_v2)>(
      load_symbol("libudp_trigger.so", "talvik_get_trigger_plugin_v2"))();
  static talvik_trigger_plugin_v2 plugin = *inner;
  plugin.read_counters = [](void* instance, talvik_trigger_counters* counters,
                            int64_t now_ns) -> int {
    const int result = inner->read_counters(instance, counters, now_ns);
    if (result != TALVIK_OK || counters->next_event <= get_faults().trigger_end) return result;
    if (get_faults().has_lost_power != 0) return TALVIK_PENDING;
    get_faults().has_lost_power = 1;
    counters->next_event = get_faults().trigger_end;  // The last reading has every record.
    return TALVIK_OK;
  };
  plugin.read_records = [](void* instance, talvik_trigger_record* records,
                           size_t capacity) -> size_t {
    size_t count = inner->read_records(instance, records, capacity);
    while (count > 0 && records[count - 1].event >= get_faults().trigger_end) --count;
    return count;
  };
  return &plugin;
}
#endif
