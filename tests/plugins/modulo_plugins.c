/* A source and a selection, built against abi1/talvik/plugin.h, which is the header of commit
 * cbf6d5c and must never change. Each payload is its event number. The path "fourth" fires if that
 * is REMAINDER modulo 4, and "tenth" likewise modulo 10. */
#include <stdlib.h>

#include "abi1/talvik/plugin.h"

#define QUEUE_SIZE 65536

typedef struct source {
  talvik_plugin_context context;
  talvik_trigger triggers[QUEUE_SIZE];
  size_t first_index, end_index;
} source;

static void* create_instance(const talvik_plugin_context* context, char* error, size_t capacity) {
  (void)capacity;
  error[0] = '\0';
  source* instance = calloc(1, sizeof *instance);
  if (instance != NULL) instance->context = *context;
  return instance;
}

static void add_triggers(void* instance, const talvik_trigger* triggers, size_t count,
                         int64_t now_ns) {
  (void)now_ns;
  source* self = instance;
  for (size_t index = 0; index < count; ++index)
    self->triggers[self->end_index++ % QUEUE_SIZE] = triggers[index];
}

static int read_fragment(void* instance, talvik_fragment_header* fragment, int64_t now_ns) {
  (void)now_ns;
  source* self = instance;
  if (self->first_index == self->end_index) return 0;
  const talvik_trigger trigger = self->triggers[self->first_index++ % QUEUE_SIZE];
  *fragment = (talvik_fragment_header){0,
                                       sizeof trigger.event,
                                       trigger.event,
                                       trigger.time_ns,
                                       trigger.run,
                                       self->context.node_index,
                                       0};
  *(uint64_t*)(fragment + 1) = trigger.event;
  self->context.set_checksum(fragment);
  return 1;
}

static int select_event(void* instance, const talvik_event* event, uint64_t* paths) {
  (void)instance;
  *paths = (event->event % 4 == REMAINDER) | (event->event % 10 == REMAINDER) << 1;
  return 0;
}

const talvik_source_plugin* talvik_get_source_plugin(void) {
  static const talvik_source_plugin plugin = {
      TALVIK_ABI_VERSION, "counter", "1", create_instance, free, add_triggers, read_fragment};
  return &plugin;
}

const talvik_selection_plugin* talvik_get_selection_plugin(void) {
  static const char* const path_names[] = {"fourth", "tenth"};
  static const talvik_selection_plugin plugin = {
      TALVIK_ABI_VERSION, "modulo", "1", 2, path_names, create_instance, free, select_event};
  return &plugin;
}
