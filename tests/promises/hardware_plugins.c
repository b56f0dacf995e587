/* The trigger plug-in and the source plug-in of ABI 2 for the hardware of hardware.c. With the
 * parameter `consumes_records`, a trigger record can be read only once, as from a FIFO. */
#include "plugins.c"

#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <talvik/source.h>

#include "hardware.h"

typedef struct {
  Instance* instance;
  HardwareMemory* memory;
  struct sockaddr_un address;
  int socket_descriptor, consumes_records;
  HardwareCommand command;
  HardwareStatus status; /* Of the latest read_counters. */
  uint64_t next_record_event;
  uint32_t run;
} Device;

static Device* open_device(talvik_plugin_context context, char* error, size_t capacity) {
  Instance* instance = create_instance(&context, error, capacity);
  if (!instance) return NULL;
  char path[640];
  snprintf(path, sizeof path, "%s/device.memory", instance->log_directory);
  const int descriptor = open(path, O_RDWR | O_CLOEXEC);
  void* memory =
      mmap(NULL, sizeof(HardwareMemory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  const size_t path_size = snprintf(address.sun_path, sizeof address.sun_path, "%s/device.socket",
                                    instance->log_directory);
  if (memory == MAP_FAILED || path_size >= sizeof address.sun_path) {
    snprintf(error, capacity, "cannot map %s, or log_directory is too long for a socket path",
             path);
    destroy_instance(instance);
    return NULL;
  }
  Device* device = calloc(1, sizeof *device);
  *device = (Device){.instance = instance, .memory = memory, .address = address};
  device->socket_descriptor = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  device->consumes_records = parse_integer(context.parameters, "consumes_records");
  return device;
}

static void close_device(void* pointer) {
  Device* device = pointer;
  close(device->socket_descriptor);
  munmap(device->memory, sizeof *device->memory);
  destroy_instance(device->instance);
  free(device);
}

static void* create_trigger(const talvik_trigger_context* context, char* error, size_t capacity) {
  return open_device((talvik_plugin_context){.parameters = context->parameters}, error, capacity);
}

static HardwareStatus read_status(HardwareMemory* memory) {
  for (;;) {
    const uint64_t index = memory->status_index;
    const HardwareStatus status = memory->statuses[index % STATUS_COUNT];
    atomic_thread_fence(memory_order_seq_cst);
    if (memory->status_index - index < STATUS_COUNT - 1) return status;
  }
}

/* A full socket drops the command. The host repeats it within a millisecond. */
static void send_command(const Device* device) {
  sendto(device->socket_descriptor, &device->command, sizeof device->command, 0,
         (const struct sockaddr*)&device->address, sizeof device->address);
}

static int apply_trigger_transition(void* pointer, const talvik_trigger_transition* transition,
                                    int64_t now, char* error, size_t capacity) {
  (void)now;
  Device* device = pointer;
  if (transition->fencing_token != device->command.transition.fencing_token) {
    device->next_record_event = transition->counters->next_event;
    device->status = (HardwareStatus){0};
  }
  device->command.transition = *transition;
  if (transition->counters) device->command.counters = *transition->counters;
  const HardwareStatus status = read_status(device->memory);
  if (status.fencing_token > transition->fencing_token) {
    snprintf(error, capacity, "fencing_token=%llu is below the hardware's %llu",
             (unsigned long long)transition->fencing_token,
             (unsigned long long)status.fencing_token);
    return TALVIK_FAILED;
  }
  if (status.fencing_token == transition->fencing_token &&
      status.sequence == transition->sequence && status.result != TALVIK_PENDING) {
    return status.result;
  }
  send_command(device);
  return TALVIK_PENDING;
}

static void set_credit_limit(void* pointer, uint64_t limit, int64_t now) {
  (void)now;
  Device* device = pointer;
  device->command.transition.kind = 0;
  device->command.transition.credit_limit = limit;
  send_command(device);
}

static int read_counters(void* pointer, talvik_trigger_counters* counters, int64_t now) {
  (void)now;
  Device* device = pointer;
  const HardwareStatus status = read_status(device->memory);
  if (status.fencing_token != device->command.transition.fencing_token) return TALVIK_PENDING;
  if (status.result != TALVIK_OK) return status.result;
  device->status = status;
  *counters = status.counters;
  counters->struct_size = sizeof *counters;
  return TALVIK_OK;
}

static size_t read_records(void* pointer, talvik_trigger_record* records, size_t capacity) {
  Device* device = pointer;
  const HardwareStatus* status = &device->status;
  size_t count = 0;
  while (count < capacity && device->next_record_event < status->counters.next_event) {
    const uint64_t index = status->first_index + device->next_record_event++ - status->first_event;
    if (index >= device->memory->trigger_count) continue; /* After a jump of the counter. */
    if (device->consumes_records && index < device->memory->record_cursor) continue;
    device->memory->record_cursor = index + 1;
    const HardwareRow* row = &device->memory->triggers[index];
    records[count++] = (talvik_trigger_record){row->event, row->time_ns, row->type, {0}};
  }
  return count;
}

static void* create_source(const talvik_source_context* context, char* error, size_t capacity) {
  const talvik_plugin_context common = {.parameters = context->parameters,
                                        .node_index = context->source,
                                        .set_checksum = context->set_checksum};
  return open_device(common, error, capacity);
}

static int apply_source_transition(void* pointer, const talvik_transition* transition, int64_t now,
                                   char* error, size_t capacity) {
  (void)now, (void)error, (void)capacity;
  ((Device*)pointer)->run = transition->run;
  return TALVIK_OK;
}

/* The front end keeps each fragment until a readout process reads it. */
static size_t read_fragments(void* pointer, const talvik_fragment_batch* batch, int64_t now) {
  (void)now;
  Device* device = pointer;
  Instance* instance = device->instance;
  uint64_t* cursor = &device->memory->source_cursors[instance->node_index];
  talvik_fragment_header* header = batch->buffers[0].data;
  const int can_lag = instance->node_index == DESYNCHRONIZED_SOURCE;
  while (*cursor < device->memory->trigger_count) {
    const HardwareRow row = device->memory->triggers[*cursor];
    if (row.run > device->run) break;
    const TriggerRecord record = {row.event, row.time_ns, get_monotonic_ns(), row.run};
    append_log(instance, &instance->log_descriptor, "trigger", &record, sizeof record);
    ++*cursor;
    if (can_lag && row.is_missed) continue;
    if (!write_fragment(instance, (talvik_trigger){row.event, row.time_ns, row.run}, header))
      continue;
    if (can_lag && row.counter_lag) {
      header->event -= row.counter_lag;
      instance->set_checksum(header);
    }
    batch->fragments[0] = header;
    return 1;
  }
  return 0;
}

const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2(void) {
  static const talvik_trigger_plugin_v2 plugin = {TALVIK_ABI_VERSION_2,
                                                  sizeof plugin,
                                                  "promise_trigger",
                                                  "1",
                                                  create_trigger,
                                                  close_device,
                                                  apply_trigger_transition,
                                                  set_credit_limit,
                                                  read_counters,
                                                  read_records,
                                                  NULL,
                                                  NULL};
  return &plugin;
}

const talvik_source_plugin_v2* talvik_get_source_plugin_v2(void) {
  static const talvik_source_plugin_v2 plugin = {TALVIK_ABI_VERSION_2,
                                                 sizeof plugin,
                                                 "promise_front_end",
                                                 "1",
                                                 create_source,
                                                 close_device,
                                                 read_fragments,
                                                 NULL,
                                                 NULL,
                                                 apply_source_transition,
                                                 NULL,
                                                 NULL};
  return &plugin;
}
