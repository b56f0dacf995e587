/* Source and selection plug-ins that log every call, and the payload oracle for the checker.
 * A payload is a pure function of (seed, run, event, source). Each log record is written with
 * write(2) before the call returns, so SIGKILL loses no record of a completed call. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <talvik/selection.h>
#include <time.h>
#include <unistd.h>

enum { MAX_PAYLOAD_SIZE = 2400, FAULT_NONE = 0, FAULT_DROP = 1, FAULT_CORRUPT = 2 };
enum { PATH_COUNT = 70, FIRING_PATH_COUNT = 4 };
enum { BIN_COUNT = 32768, WEIGHT_MODULUS = 65521 }; /* As in histograms.py. */

/* Bit i of `fired_bits` stands for kFiringPaths[i]. PATHS in profiles.py has the same order. */
static const uint32_t kFiringPaths[FIRING_PATH_COUNT] = {0, 1, 2, 66};

typedef struct {
  uint64_t event;
  int64_t scheduled_ns, monotonic_ns;
  uint64_t run;
} TriggerRecord;

typedef struct {
  uint64_t event, address;
  int64_t monotonic_ns;
  uint32_t run, size;
} BufferRecord;

typedef struct {
  uint64_t event, digest, absent_mask;
  int64_t monotonic_ns;
  uint32_t run;
  uint16_t has_failed, fired_bits;
  int64_t trigger_time_ns;
  uint32_t luminosity_block, trigger_type;
} SelectionRecord;

typedef struct {
  char log_directory[512];
  uint64_t seed, accept_modulus, redraw, sleep_us, fault_modulus, error_modulus, random_state;
  uint64_t path_modulus, tail_modulus, tail_us, fills_histogram;
  uint32_t node_index;
  int log_descriptor, buffer_log_descriptor, fragment_log_descriptor;
  void (*set_checksum)(talvik_fragment_header*);
  talvik_trigger* queue;
  size_t queue_head, queue_tail;
} Instance;

/* The instance of source 0, and the address range of the fragments that it has written. */
static Instance* traced_instance;
static uintptr_t buffer_start = UINTPTR_MAX, buffer_end;

static int64_t get_monotonic_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static uint64_t mix_word(uint64_t value) {
  value = (value ^ (value >> 33)) * 0xff51afd7ed558ccdULL + 0x2545f4914f6cdd1dULL;
  value = (value ^ (value >> 33)) * 0xc4ceb9fe1a85ec53ULL;
  return value ^ (value >> 33);
}

static uint64_t derive_key(uint64_t seed, uint64_t run, uint64_t event, uint64_t source) {
  return mix_word(mix_word(mix_word(mix_word(seed) ^ run) ^ event) ^ source);
}

static uint64_t hash_bytes(uint64_t digest, const uint8_t* bytes, size_t size) {
  digest = mix_word(digest ^ size);
  for (size_t offset = 0; offset < size; offset += 8) {
    uint64_t word = 0;
    memcpy(&word, bytes + offset, size - offset < 8 ? size - offset : 8);
    digest = mix_word(digest ^ word);
  }
  return digest;
}

/* Writes the payload to `output`, which holds MAX_PAYLOAD_SIZE bytes, and returns its size. */
uint64_t generate_payload(uint64_t seed, uint64_t run, uint64_t event, uint64_t source,
                          uint8_t* output) {
  const uint64_t key = derive_key(seed, run, event, source);
  const size_t size = (key >> 40) % 50 == 0 ? 0 : key % (MAX_PAYLOAD_SIZE + 1);
  for (size_t offset = 0; offset < size; offset += 8) {
    const uint64_t word = mix_word(key + offset + 1);
    memcpy(output + offset, &word, size - offset < 8 ? size - offset : 8);
  }
  return size;
}

/* Returns the digest that select_event computes if the sources in `absent_mask` are NULL. */
uint64_t compute_event_digest(uint64_t seed, uint64_t run, uint64_t event, uint64_t source_count,
                              uint64_t absent_mask) {
  uint8_t payload[MAX_PAYLOAD_SIZE];
  uint64_t digest = 0;
  for (uint64_t source = 0; source < source_count; ++source) {
    if (absent_mask >> source & 1) continue;
    const size_t size = generate_payload(seed, run, event, source, payload);
    digest = hash_bytes(digest + source, payload, size);
  }
  return digest;
}

uint64_t get_fragment_fault(uint64_t seed, uint64_t run, uint64_t event, uint64_t source,
                            uint64_t fault_modulus) {
  const uint64_t key = derive_key(~seed, run, event, source);
  if (fault_modulus == 0 || key % fault_modulus != 0) return FAULT_NONE;
  return key >> 63 ? FAULT_DROP : FAULT_CORRUPT;
}

/* Returns the reflected CRC with `polynomial`; `mask` is the initial value and the final XOR. */
uint64_t compute_crc(const uint8_t* bytes, uint64_t size, uint64_t polynomial, uint64_t mask) {
  static uint64_t tables[2][256];
  uint64_t* table = tables[mask >> 63];
  if (table[255] == 0) {
    for (uint64_t index = 0; index < 256; ++index) {
      uint64_t value = index;
      for (int bit = 0; bit < 8; ++bit) value = value >> 1 ^ (value & 1 ? polynomial : 0);
      table[index] = value;
    }
  }
  uint64_t crc = mask;
  for (uint64_t index = 0; index < size; ++index)
    crc = table[(crc ^ bytes[index]) & 255] ^ crc >> 8;
  return crc ^ mask;
}

static const char* find_parameter(const char* json, const char* name) {
  char quoted_name[64];
  snprintf(quoted_name, sizeof quoted_name, "\"%s\"", name);
  const char* match = strstr(json, quoted_name);
  return match ? strchr(match, ':') + 1 : "0";
}

static uint64_t parse_integer(const char* json, const char* name) {
  return strtoull(find_parameter(json, name), NULL, 10);
}

static void* create_instance(const talvik_plugin_context* context, char* error, size_t capacity) {
  const char* json = context->parameters;
  Instance* instance = calloc(1, sizeof *instance);
  if (sscanf(find_parameter(json, "log_directory"), " \"%511[^\"]", instance->log_directory) != 1 ||
      getrandom(&instance->random_state, 8, 0) != 8) {
    snprintf(error, capacity, "parameter log_directory is missing, or getrandom failed");
    free(instance);
    return NULL;
  }
  instance->seed = parse_integer(json, "payload_seed");
  instance->accept_modulus = parse_integer(json, "accept_modulus");
  instance->redraw = parse_integer(json, "redraw");
  instance->sleep_us = parse_integer(json, "sleep_us");
  instance->fault_modulus = parse_integer(json, "fault_modulus");
  instance->error_modulus = parse_integer(json, "error_modulus");
  instance->path_modulus = parse_integer(json, "path_modulus");
  instance->tail_modulus = parse_integer(json, "tail_modulus");
  instance->tail_us = parse_integer(json, "tail_us");
  instance->fills_histogram = parse_integer(json, "fills_histogram");
  instance->node_index = context->node_index;
  instance->set_checksum = context->set_checksum;
  instance->log_descriptor = instance->buffer_log_descriptor = instance->fragment_log_descriptor =
      -1;
  return instance;
}

static void destroy_instance(void* pointer) {
  Instance* instance = pointer;
  if (instance == traced_instance) {
    *(void**)dlsym(RTLD_DEFAULT, "memmove_observer") = NULL;
    traced_instance = NULL;
  }
  if (instance->log_descriptor >= 0) close(instance->log_descriptor);
  if (instance->buffer_log_descriptor >= 0) close(instance->buffer_log_descriptor);
  if (instance->fragment_log_descriptor >= 0) close(instance->fragment_log_descriptor);
  free(instance->queue);
  free(instance);
}

/* Appends to KIND-INDEX-TIME-PID, which is created at the first record. */
static void append_log(Instance* instance, int* descriptor, const char* kind, const void* records,
                       size_t size) {
  if (*descriptor < 0) {
    char path[640];
    snprintf(path, sizeof path, "%s/%s-%u-%020lld-%d", instance->log_directory, kind,
             instance->node_index, (long long)get_monotonic_ns(), getpid());
    *descriptor = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  }
  if (write(*descriptor, records, size) != (ssize_t)size) abort();
}

static void add_triggers(void* pointer, const talvik_trigger* triggers, size_t count, int64_t now) {
  (void)now;
  Instance* instance = pointer;
  const int64_t monotonic_ns = get_monotonic_ns();
  TriggerRecord* records = calloc(count + 1, sizeof *records);
  for (size_t index = 0; index < count; ++index) {
    const talvik_trigger* trigger = &triggers[index];
    records[index] = (TriggerRecord){trigger->event, trigger->time_ns, monotonic_ns, trigger->run};
  }
  append_log(instance, &instance->log_descriptor, "trigger", records, count * sizeof *records);
  free(records);
  if (instance->queue_head == instance->queue_tail) instance->queue_head = instance->queue_tail = 0;
  instance->queue = realloc(instance->queue, (instance->queue_tail + count + 1) * sizeof *triggers);
  memcpy(instance->queue + instance->queue_tail, triggers, count * sizeof *triggers);
  instance->queue_tail += count;
}

static void log_fragment_address(const talvik_fragment_header* header, uintptr_t address) {
  const BufferRecord record = {header->event, address, get_monotonic_ns(), header->run,
                               header->payload_size + sizeof *header};
  append_log(traced_instance, &traced_instance->buffer_log_descriptor, "buffer", &record,
             sizeof record);
  if (address < buffer_start) buffer_start = address;
  if (address + record.size > buffer_end) buffer_end = address + record.size;
}

static int is_in_buffer(const void* pointer) {
  return (uintptr_t)pointer >= buffer_start && (uintptr_t)pointer < buffer_end;
}

static void log_fragment_move(void* destination, const void* source, size_t size) {
  if (traced_instance && size >= sizeof(talvik_fragment_header) && is_in_buffer(source) &&
      is_in_buffer(destination)) {
    log_fragment_address(source, (uintptr_t)destination);
  }
}

/* Writes the fragment of `trigger` to `header`. Returns 0 if the source drops that fragment. */
static int write_fragment(Instance* instance, talvik_trigger trigger,
                          talvik_fragment_header* header) {
  const uint32_t source = instance->node_index;
  const uint64_t fault = get_fragment_fault(instance->seed, trigger.run, trigger.event, source,
                                            instance->fault_modulus);
  if (fault == FAULT_DROP) return 0;
  uint8_t* payload = (uint8_t*)(header + 1);
  const uint32_t size =
      generate_payload(instance->seed, trigger.run, trigger.event, source, payload);
  *header =
      (talvik_fragment_header){0, size, trigger.event, trigger.time_ns, trigger.run, source, 0};
  instance->set_checksum(header);
  if (fault == FAULT_CORRUPT && size == 0) header->checksum ^= 1;
  if (fault == FAULT_CORRUPT && size > 0) payload[mix_word(trigger.event) % size] ^= 16;
  const uint64_t key[] = {trigger.run, trigger.event};
  append_log(instance, &instance->fragment_log_descriptor, "fragment", key, sizeof key);
  if (source == 0) { /* The addresses show when the readout overwrites an earlier fragment. */
    if (!traced_instance) {
      traced_instance = instance;
      *(void**)dlsym(RTLD_DEFAULT, "memmove_observer") = log_fragment_move;
    }
    log_fragment_address(header, (uintptr_t)header);
  }
  return 1;
}

static int read_fragment(void* pointer, talvik_fragment_header* header, int64_t now) {
  (void)now;
  Instance* instance = pointer;
  while (instance->queue_head < instance->queue_tail) {
    if (write_fragment(instance, instance->queue[instance->queue_head++], header)) return 1;
  }
  return 0;
}

static void* create_selection(const talvik_selection_context* context, char* error,
                              size_t capacity) {
  const talvik_plugin_context common = {.parameters = context->parameters,
                                        .node_index = context->filter_index};
  Instance* instance = create_instance(&common, error, capacity);
  if (instance && instance->fills_histogram) {
    const talvik_axis axis = {"event", BIN_COUNT, 0, BIN_COUNT, NULL};
    const talvik_histogram histogram = {sizeof histogram, 1, &axis, "calls", NULL};
    uint32_t id;
    context->book_histogram(context, &histogram, &id);
    context->book_path_times(context);
  }
  return instance;
}

/* Path 0 is drawn again at each call if `redraw` is set. The other paths depend only on the event.
 * The product "call" identifies the call, and "padding" has 0 to 20 bytes. A fill identifies the
 * event by its bin, and the call by its weight. */
static int select_event(void* pointer, const talvik_event* event, talvik_selection_output* output) {
  Instance* instance = pointer;
  SelectionRecord record = {.event = event->event,
                            .run = event->run,
                            .trigger_time_ns = event->trigger_time_ns,
                            .luminosity_block = event->luminosity_block,
                            .trigger_type = event->trigger_type};
  const uint64_t tail_key = derive_key(instance->seed, event->run, event->event, 1 << 21);
  if (instance->sleep_us) usleep(instance->sleep_us);
  if (instance->tail_modulus && tail_key % instance->tail_modulus == 0) {
    usleep(instance->tail_us >> (tail_key >> 62));
  }
  for (uint32_t source = 0; source < event->source_count; ++source) {
    const talvik_fragment* fragment = &event->fragments[source];
    if (fragment->payload == NULL) {
      record.absent_mask |= 1ULL << source;
    } else {
      record.digest = hash_bytes(record.digest + source, fragment->payload, fragment->payload_size);
    }
  }
  record.monotonic_ns = get_monotonic_ns();
  const uint64_t draw =
      instance->redraw ? mix_word(instance->random_state ^ record.monotonic_ns) : record.digest;
  const uint64_t error_key = derive_key(instance->seed, event->run, event->event, 1 << 20);
  record.has_failed = instance->error_modulus && error_key % instance->error_modulus == 0;
  for (int bit = 0; bit < FIRING_PATH_COUNT; ++bit) {
    const uint64_t key = derive_key(instance->seed, event->run, event->event, (1 << 22) + bit);
    if (bit == 0 ? draw % instance->accept_modulus : key % instance->path_modulus) continue;
    record.fired_bits |= 1 << bit;
    talvik_fire_path(output, kFiringPaths[bit]);
  }
  const uint64_t product[] = {record.event, record.digest, record.monotonic_ns};
  output->add_product(output, "call", product, sizeof product);
  output->add_product(output, "padding", product, record.digest % 21);
  if (instance->fills_histogram) {
    const double coordinate = event->event % BIN_COUNT + 0.5;
    output->fill_histogram(output, 0, &coordinate, 1, 1 + record.monotonic_ns % WEIGHT_MODULUS);
    output->add_path_time(output, 0, 1000000);
  }
  append_log(instance, &instance->log_descriptor, "selection", &record, sizeof record);
  if (record.has_failed && error_key >> 63) {
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    raise(SIGSEGV);
  }
  return record.has_failed ? TALVIK_FAILED : TALVIK_OK;
}

const talvik_source_plugin* talvik_get_source_plugin(void) {
  static const talvik_source_plugin plugin = {TALVIK_ABI_VERSION, "promise_source", "1",
                                              create_instance,    destroy_instance, add_triggers,
                                              read_fragment};
  return &plugin;
}

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2(void) {
  static char names[PATH_COUNT][8];
  static const char* path_names[PATH_COUNT];
  for (int path = 0; path < PATH_COUNT; ++path) {
    snprintf(names[path], sizeof names[path], "path%d", path);
    path_names[path] = names[path];
  }
  static const talvik_selection_plugin_v2 plugin = {
      TALVIK_ABI_VERSION_2, sizeof plugin, "promise_selection", "2",       create_selection,
      destroy_instance,     select_event,  PATH_COUNT,          path_names};
  return &plugin;
}
