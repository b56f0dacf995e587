/* A source of ABI 2 whose payload is its group's name and its parameters. It reports bad health if
 * the parameters contain "faulty". With TABLE_SIZE, its table ends early, as an older one would. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "talvik/source.h"

enum { kMaxTriggerCount = 64 };

typedef struct {
  talvik_source_context context;
  char payload[128];
  talvik_trigger triggers[kMaxTriggerCount];
  size_t added_count;
  size_t read_count;
} EchoSource;

static void* create_source(const talvik_source_context* context, char* error, size_t capacity) {
  EchoSource* source = calloc(1, sizeof *source);
  if (source == NULL) {
    (void)snprintf(error, capacity, "out of memory");
    return NULL;
  }
  source->context = *context;
  (void)snprintf(source->payload, sizeof source->payload, "%s %s", context->group_name,
                 context->parameters);
  return source;
}

static void get_properties(void* instance, talvik_source_properties* properties) {
  (void)instance;
  properties->max_unread_fragments = kMaxTriggerCount;
}

static void add_triggers(void* instance, const talvik_trigger* triggers, size_t count,
                         int64_t now_ns) {
  EchoSource* source = instance;
  (void)now_ns;
  for (size_t index = 0; index < count; ++index) {
    source->triggers[source->added_count++ % kMaxTriggerCount] = triggers[index];
  }
}

/* Uses a fixed stride, as recvmmsg would. */
static size_t read_fragments(void* instance, const talvik_fragment_batch* batch, int64_t now_ns) {
  EchoSource* source = instance;
  size_t count = 0;
  (void)now_ns;
  for (; source->read_count < source->added_count && count < batch->max_fragment_count &&
         (count + 1) * batch->max_fragment_size <= batch->buffers[0].size;
       ++count) {
    const talvik_trigger* trigger = &source->triggers[source->read_count++ % kMaxTriggerCount];
    talvik_fragment_header* header =
        (void*)((char*)batch->buffers[0].data + count * batch->max_fragment_size);
    *header = (talvik_fragment_header){.payload_size = (uint32_t)strlen(source->payload),
                                       .event = trigger->event,
                                       .trigger_time_ns = trigger->time_ns,
                                       .run = trigger->run,
                                       .source = (uint16_t)source->context.source};
    memcpy(header + 1, source->payload, header->payload_size);
    source->context.set_checksum(header);
    batch->fragments[count] = header;
  }
  return count;
}

static void get_health(void* instance, talvik_health* health) {
  if (strstr(((EchoSource*)instance)->payload, "faulty") == NULL) return;
  health->level = TALVIK_HEALTH_WARNING;
  (void)snprintf(health->message, sizeof health->message, "the fan has stopped");
}

const talvik_source_plugin_v2* talvik_get_source_plugin_v2(void) {
  static const talvik_source_plugin_v2 kPlugin = {.abi_version = TALVIK_ABI_VERSION_2,
                                                  .struct_size = TABLE_SIZE,
                                                  .name = "echo",
                                                  .version = "7",
                                                  .create = create_source,
                                                  .destroy = free,
                                                  .read_fragments = read_fragments,
                                                  .get_properties = get_properties,
                                                  .add_triggers = add_triggers,
                                                  .get_health = get_health};
  return &kPlugin;
}
