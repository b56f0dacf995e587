/* Keeps the events whose last source starts with an odd byte. */
#include <talvik/plugin.h>

static void* create_instance(const talvik_plugin_context* context, char* error, size_t capacity) {
  static int instance;
  (void)context, (void)error, (void)capacity;
  return &instance;
}

static void destroy_instance(void* instance) { (void)instance; }

static int select_event(void* instance, const talvik_event* event, uint64_t* paths) {
  const talvik_fragment last = event->fragments[event->source_count - 1];
  (void)instance;
  *paths = last.payload_size > 0 && (*(const uint8_t*)last.payload & 1);
  return 0;
}

const talvik_selection_plugin* talvik_get_selection_plugin(void) {
  static const char* const names[] = {"odd, \"first\" byte"};
  static const talvik_selection_plugin plugin = {
      TALVIK_ABI_VERSION, "parity", "1", 1, names, create_instance, destroy_instance, select_event};
  return &plugin;
}
