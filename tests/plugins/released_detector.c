/* A source and a trigger, built against abi2/, which has the headers of commit 92b5397. The
 * parameters {"bit":N,"call":"NAME"} flip bit N of the struct that the function NAME fills. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "abi2/talvik/plugin.h"
#include "abi2/talvik/source.h"
#include "abi2/talvik/trigger.h"

typedef struct instance {
  unsigned bit;
  char call[32];
  uint32_t run;
  uint64_t next_event;
} instance;

static void* create_instance(const char* parameters) {
  instance* self = calloc(1, sizeof *self);
  sscanf(parameters, "{\"bit\":%u,\"call\":\"%31[a-z_]", &self->bit, self->call);
  return self;
}

static void corrupt_output(const instance* self, const char* call, void* output) {
  if (strcmp(self->call, call) == 0) ((uint8_t*)output)[self->bit / 8] ^= 1U << self->bit % 8;
}

static void* create_source(const talvik_source_context* context, char* error, size_t capacity) {
  snprintf(error, capacity, "out of memory");
  return create_instance(context->parameters);
}

static size_t read_fragments(void* self, const talvik_fragment_batch* batch, int64_t now_ns) {
  (void)now_ns;
  batch->fragments[0] = batch->buffers[0].data;
  *batch->fragments[0] = (talvik_fragment_header){.event = batch->reference_event,
                                                  .trigger_time_ns = batch->run_time_ns,
                                                  .run = ((instance*)self)->run};
  return 1;
}

static void get_properties(void* self, talvik_source_properties* properties) {
  properties->max_unread_fragments = 64;
  corrupt_output(self, "get_properties", properties);
}

static int apply_source_transition(void* self, const talvik_transition* transition, int64_t now_ns,
                                   char* error, size_t capacity) {
  (void)now_ns, (void)error, (void)capacity;
  ((instance*)self)->run = transition->run;
  return TALVIK_OK;
}

/* The message fills its array, so that a flipped bit can remove the NUL. */
static void get_source_health(void* self, talvik_health* health) {
  health->level = TALVIK_HEALTH_WARNING;
  memset(health->message, 'x', sizeof health->message - 1);
  corrupt_output(self, "get_health", health);
}

static void* create_trigger(const talvik_trigger_context* context, char* error, size_t capacity) {
  snprintf(error, capacity, "out of memory");
  return create_instance(context->parameters);
}

static int apply_trigger_transition(void* self, const talvik_trigger_transition* transition,
                                    int64_t now_ns, char* error, size_t capacity) {
  (void)now_ns, (void)error, (void)capacity;
  ((instance*)self)->next_event = transition->counters->next_event;
  return TALVIK_OK;
}

/* It fires up to the limit at once. */
static void set_credit_limit(void* self, uint64_t limit, int64_t now_ns) {
  (void)now_ns;
  ((instance*)self)->next_event = limit;
}

static int read_counters(void* self, talvik_trigger_counters* counters, int64_t now_ns) {
  counters->next_event = ((instance*)self)->next_event;
  counters->clock_ns = now_ns;
  return TALVIK_OK;
}

static size_t read_records(void* self, talvik_trigger_record* records, size_t capacity) {
  for (size_t index = 0; index < capacity; ++index) {
    records[index] =
        (talvik_trigger_record){.event = ((instance*)self)->next_event - capacity + index};
  }
  return capacity;
}

static void get_trigger_health(void* self, talvik_health* health, int64_t now_ns) {
  (void)now_ns;
  get_source_health(self, health);
}

const talvik_source_plugin_v2* talvik_get_source_plugin_v2(void) {
  static const talvik_source_plugin_v2 kPlugin = {.abi_version = TALVIK_ABI_VERSION_2,
                                                  .struct_size = sizeof kPlugin,
                                                  .name = "released",
                                                  .version = "1",
                                                  .create = create_source,
                                                  .destroy = free,
                                                  .read_fragments = read_fragments,
                                                  .get_properties = get_properties,
                                                  .apply_transition = apply_source_transition,
                                                  .get_health = get_source_health};
  return &kPlugin;
}

const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2(void) {
  static const talvik_trigger_plugin_v2 kPlugin = {.abi_version = TALVIK_ABI_VERSION_2,
                                                   .struct_size = sizeof kPlugin,
                                                   .name = "released",
                                                   .version = "1",
                                                   .create = create_trigger,
                                                   .destroy = free,
                                                   .apply_transition = apply_trigger_transition,
                                                   .set_credit_limit = set_credit_limit,
                                                   .read_counters = read_counters,
                                                   .read_records = read_records,
                                                   .get_health = get_trigger_health};
  return &kPlugin;
}
