/* A table with the given ABI_VERSION and PATH_COUNT. It also shows that plugin.h is valid C. */
#include "talvik/plugin.h"

static void* create_instance(const talvik_plugin_context* context, char* error, size_t capacity) {
  (void)context;
  (void)capacity;
  error[0] = '\0';
  return NULL;
}

static void destroy_instance(void* instance) { (void)instance; }

static int select_event(void* instance, const talvik_event* event, uint64_t* paths) {
  (void)instance;
  *paths = event->source_count;
  return 0;
}

const talvik_selection_plugin* talvik_get_selection_plugin(void) {
  static const char* const path_names[] = {"all"};
  static const talvik_selection_plugin plugin = {ABI_VERSION,      "invalid",   "1",
                                                 PATH_COUNT,       path_names,  create_instance,
                                                 destroy_instance, select_event};
  return &plugin;
}
