// Wraps the source plug-in of examples/udp_detector in $DETECTOR_DIRECTORY. Once the file
// $SPURIOUS_TRIGGER_PATH exists, front end 0 triggers itself once. Its counter is then ahead by 1
// until the next START or RESYNC.
#include <dlfcn.h>
#include <talvik/source.h>
#include <unistd.h>

#include <cstdlib>
#include <span>
#include <string>

namespace {

constexpr int64_t kSpuriousDelayNs = 20'000'000;  // After the last real trigger.
talvik_source_context source_context;
talvik_fragment_header last_header;
uint64_t counter_lead = 0;

const talvik_source_plugin_v2* load_table() {
  const std::string path = std::string(std::getenv("DETECTOR_DIRECTORY")) + "/libudp_source.so";
  void* symbol = dlsym(dlopen(path.c_str(), RTLD_NOW), "talvik_get_source_plugin_v2");
  return reinterpret_cast<const talvik_source_plugin_v2* (*)()>(symbol)();
}

}  // namespace

const talvik_source_plugin_v2* talvik_get_source_plugin_v2() {
  static const talvik_source_plugin_v2* inner = load_table();
  static talvik_source_plugin_v2 plugin = *inner;
  plugin.create = [](const talvik_source_context* context, char* error, size_t capacity) {
    source_context = *context;
    return inner->create(context, error, capacity);
  };
  plugin.get_properties = [](void* instance, talvik_source_properties* properties) {
    inner->get_properties(instance, properties);
    properties->descriptor = -1;
  };
  plugin.apply_transition = [](void* instance, const talvik_transition* transition, int64_t now_ns,
                               char* error, size_t capacity) {
    if (transition->kind == TALVIK_TRANSITION_START || transition->kind == TALVIK_TRANSITION_RESYNC)
      counter_lead = 0;
    return inner->apply_transition(instance, transition, now_ns, error, capacity);
  };
  plugin.read_fragments = [](void* instance, const talvik_fragment_batch* batch, int64_t now_ns) {
    const size_t count = inner->read_fragments(instance, batch, now_ns);
    for (talvik_fragment_header* header : std::span(batch->fragments, count)) {
      header->event += counter_lead;
      source_context.set_checksum(header);
      last_header = *header;
    }
    if (count > 0 || source_context.source != 0 ||
        unlink(std::getenv("SPURIOUS_TRIGGER_PATH")) != 0)
      return count;
    auto* header = batch->fragments[0] =
        static_cast<talvik_fragment_header*>(batch->buffers[0].data);
    *header = last_header;
    ++header->event;
    header->trigger_time_ns += kSpuriousDelayNs;
    source_context.set_checksum(header);
    ++counter_lead;
    return size_t{1};
  };
  return &plugin;
}
