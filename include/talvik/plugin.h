/* The types that all plug-ins share, and the tables of ABI 1. A plug-in is a shared library that
 * exports a function which returns its table. source.h, trigger.h and selection.h declare the
 * tables of ABI 2.
 *
 * A struct of ABI 2 that has `struct_size` grows only at its end. The side that allocates it sets
 * `struct_size` to its sizeof. The other side treats a field beyond that size as 0 or NULL, and
 * does not write it. */
#ifndef TALVIK_PLUGIN_H
#define TALVIK_PLUGIN_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TALVIK_ABI_VERSION 1
#define TALVIK_ABI_VERSION_2 2
#define TALVIK_EXPORT __attribute__((visibility("default")))

/* True if `*pointer`, a sized struct of `type`, is large enough to contain `field`. */
#define TALVIK_HAS_FIELD(type, pointer, field) \
  ((pointer)->struct_size >= offsetof(type, field) + sizeof((pointer)->field))

/* The results of a function of ABI 2 that may fail or take time. */
enum {
  TALVIK_FAILED = -1, /* `error` holds a NUL-terminated message. */
  TALVIK_OK = 0,
  TALVIK_PENDING = 1 /* Not complete yet. The host repeats the call within a few milliseconds. */
};

enum {
  TALVIK_TRANSITION_START = 1, /* A run begins. No trigger of it has fired. */
  TALVIK_TRANSITION_JOIN = 2,  /* This process enters a run that has begun: reset no hardware. */
  TALVIK_TRANSITION_PAUSE = 3,
  TALVIK_TRANSITION_RESUME = 4,
  TALVIK_TRANSITION_RESYNC = 5, /* Triggers are held and drained: reset the hardware's counters. */
  TALVIK_TRANSITION_STOP = 6
};

/* A change of the run's state. A plug-in returns TALVIK_OK for a `kind` that it does not know. */
typedef struct talvik_transition {
  uint32_t struct_size;
  uint32_t kind; /* TALVIK_TRANSITION_*. */
  uint32_t run;
  uint32_t resync_count; /* The number of resyncs in this run, including this one. */
  /* The event number of the first trigger after the run's start or its latest resync. */
  uint64_t first_event;
  /* Every lower event has fired. Equals `first_event` with START and RESYNC. */
  uint64_t next_event;
} talvik_transition;

enum { TALVIK_HEALTH_OK = 0, TALVIK_HEALTH_WARNING = 1, TALVIK_HEALTH_ERROR = 2 };

/* The state of a plug-in's hardware. The host zeroes all fields but `struct_size` before the call,
 * and raises an alarm with `message` while `level` is not TALVIK_HEALTH_OK. */
typedef struct talvik_health {
  uint32_t struct_size;
  uint32_t level;    /* TALVIK_HEALTH_*. */
  char message[248]; /* NUL-terminated UTF-8. */
} talvik_health;

/* Precedes each payload in readout buffers, on the wire and in event files. Little-endian. */
typedef struct talvik_fragment_header {
  uint32_t checksum; /* CRC32C of the 28 header bytes after this field, then the payload. */
  uint32_t payload_size;
  uint64_t event;
  int64_t trigger_time_ns; /* Copied from the trigger. Exposes a misnumbered fragment. */
  uint32_t run;
  uint16_t source;
  uint16_t flags; /* 0 in every fragment of a source. */
} talvik_fragment_header;

/* The type of a trigger whose record is lost, or whose type the cluster file does not list. */
#define TALVIK_UNKNOWN_TRIGGER_TYPE 65535

typedef struct talvik_trigger {
  uint64_t event;
  int64_t time_ns; /* Scheduled time since the start of the run. */
  uint32_t run;
  uint16_t type; /* Defined by the experiment, or TALVIK_UNKNOWN_TRIGGER_TYPE. */
} talvik_trigger;

/* ABI 1. */

typedef struct talvik_plugin_context {
  const char* parameters; /* A JSON object. Valid only during `create`. */
  uint32_t source_count;
  uint32_t node_index;       /* The source id for a source; the filter index for a selection. */
  uint32_t max_payload_size; /* Sources only: the largest payload that the readout accepts. */
  /* Sets `header->checksum`. The payload must follow the header in memory. */
  void (*set_checksum)(talvik_fragment_header* header);
} talvik_plugin_context;

/* All calls on one instance come from one thread and must not block. `now_ns` is monotonic. */
typedef struct talvik_source_plugin {
  uint32_t abi_version;
  const char* name;
  const char* version;
  /* Returns NULL on failure, with a NUL-terminated message in `error`. */
  void* (*create)(const talvik_plugin_context* context, char* error, size_t error_capacity);
  void (*destroy)(void* instance);
  /* Announces `count` triggers in event order. */
  void (*add_triggers)(void* instance, const talvik_trigger* triggers, size_t count,
                       int64_t now_ns);
  /* Writes the next fragment to `fragment`, which is 8-byte aligned and has room for the header
   * and max_payload_size bytes. Returns 1 if it wrote one and 0 if none is ready. */
  int (*read_fragment)(void* instance, talvik_fragment_header* fragment, int64_t now_ns);
} talvik_source_plugin;

typedef struct talvik_fragment {
  const void* payload; /* Read-only and 8-byte aligned. NULL if the source is masked. */
  uint32_t payload_size;
} talvik_fragment;

typedef struct talvik_event {
  uint64_t event;
  int64_t trigger_time_ns;
  uint32_t run;
  uint32_t source_count;
  const talvik_fragment* fragments; /* Indexed by source id. Valid only during `select`. */
  uint32_t luminosity_block;        /* Counts from 0 in each run. */
  uint16_t trigger_type;            /* Defined by the experiment, or TALVIK_UNKNOWN_TRIGGER_TYPE. */
} talvik_event;

/* Each selection slot has its own instance and thread. */
typedef struct talvik_selection_plugin {
  uint32_t abi_version;
  const char* name;
  const char* version;
  uint32_t path_count; /* 1 to 64. */
  const char* const* path_names;
  /* Returns NULL on failure, with a NUL-terminated message in `error`. */
  void* (*create)(const talvik_plugin_context* context, char* error, size_t error_capacity);
  void (*destroy)(void* instance);
  /* Sets bit i of `*paths` if the event passes trigger path i; no bit means reject.
   * Returns 0 on success. Any other value stores the event with the selection_error flag. */
  int (*select)(void* instance, const talvik_event* event, uint64_t* paths);
} talvik_selection_plugin;

TALVIK_EXPORT const talvik_source_plugin* talvik_get_source_plugin(void);
TALVIK_EXPORT const talvik_selection_plugin* talvik_get_selection_plugin(void);

#ifdef __cplusplus
}
#endif

#endif
