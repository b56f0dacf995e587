/* ABI 2 of source plug-ins. A source delivers one fragment per trigger to one readout. Its library
 * exports talvik_get_source_plugin_v2. */
#ifndef TALVIK_SOURCE_H
#define TALVIK_SOURCE_H

#include "talvik/plugin.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct talvik_type_size {
  uint16_t trigger_type;
  uint32_t max_payload_size;
} talvik_type_size;

/* Valid only during `create`, except for the function `set_checksum`. */
typedef struct talvik_source_context {
  uint32_t struct_size;
  uint32_t source; /* The id of this source. */
  uint32_t source_count;
  uint32_t max_payload_size; /* The largest payload that the readout accepts, of any type. */
  const char* parameters;    /* A JSON object. */
  const char* group_name;    /* Of its [[fragments.group]], or "". */
  /* Sets `header->checksum`. The payload must follow the header in memory. */
  void (*set_checksum)(talvik_fragment_header* header);
  /* The trigger types that this source answers, each with the largest payload that it may have.
   * The count is 0 if the cluster file lists no types. A host whose context lacks these fields does
   * not set `talvik_trigger.type`. */
  const talvik_type_size* type_sizes;
  size_t type_size_count;
} talvik_source_context;

/* How a source delivers its data. The host sets the stated defaults before `get_properties`. */
typedef struct talvik_source_properties {
  uint32_t struct_size;
  /* The host calls `read_fragments` when this descriptor becomes readable. It must stay open until
   * `destroy`. With the default of -1, the host polls every 2 ms. */
  int32_t descriptor;
  /* The number of fragments that survive while the readout's process is paused, such as those that
   * fit in a socket's receive buffer. The trigger never fires more events than this beyond the
   * fragments that have been read. The default of 0 means no limit. */
  uint64_t max_unread_fragments;
  /* 1 if the source holds its data back, without loss, while the host lends it no buffer. Trigger
   * credit then reserves the mean size of a fragment instead of the maximum. Default 0. */
  uint32_t has_flow_control;
  /* The number of buffers that the source needs at a time, 1 to 8. Default 1. */
  uint32_t buffer_count;
} talvik_source_properties;

/* A free part of the readout's memory. It is 8-byte aligned, and has room for at least one header
 * and `max_payload_size` bytes, rounded up to a multiple of 8. */
typedef struct talvik_buffer {
  void* data;
  size_t size;
} talvik_buffer;

/* The argument of `read_fragments`. The source writes each fragment, a header followed by its
 * payload, at an 8-byte aligned address in a buffer. It fills the buffers in order and each from
 * its start. A fragment and the unused space after it may take at most the room of a fragment of
 * the maximum size, so a fixed stride for recvmmsg is allowed.
 *
 * The space after the last returned fragment stays lent between calls, so a device may write to it
 * at any time. The host takes the rest of a buffer back once a fragment of the maximum size no
 * longer fits in it, or a fragment in a later buffer is returned. */
typedef struct talvik_fragment_batch {
  uint32_t struct_size;
  uint32_t buffer_count; /* At least 1. Lower than requested while the readout is nearly full. */
  const talvik_buffer* buffers;
  talvik_fragment_header** fragments; /* Output: the addresses, in the order of writing. */
  size_t max_fragment_count;          /* The capacity of `fragments`, at least 1. */
  size_t max_fragment_size; /* A header and `max_payload_size`, rounded up to a multiple of 8. */
  /* Estimates of the next fragment's event, and of the time since the start of the run or 0 if
   * there is none. They let a source extend a narrow counter and time stamp. */
  uint64_t reference_event;
  int64_t run_time_ns;
} talvik_fragment_batch;

/* All calls on one instance come from one thread. Only `create` and `register_memory` may block.
 * `now_ns` is monotonic. An optional function may be NULL. */
typedef struct talvik_source_plugin_v2 {
  uint32_t abi_version; /* TALVIK_ABI_VERSION_2. */
  uint32_t struct_size;
  const char* name;
  const char* version;
  /* Returns NULL on failure, with a NUL-terminated message in `error`. */
  void* (*create)(const talvik_source_context* context, char* error, size_t error_capacity);
  void (*destroy)(void* instance);
  /* Returns the number of fragments that it has added to `batch->fragments`. The host repeats the
   * call until it returns 0, which must mean that no input is left. Fragments may be out of order,
   * and may precede the record of their trigger. A header needs the run of the latest transition,
   * the source id, the trigger's event number and time stamp, and its checksum. The first call
   * follows the first transition. Between runs the host reads and discards. */
  size_t (*read_fragments)(void* instance, const talvik_fragment_batch* batch, int64_t now_ns);
  /* Optional. Called once, after `create`. */
  void (*get_properties)(void* instance, talvik_source_properties* properties);
  /* Optional. Called once before any read, with the memory that contains every buffer, to map it
   * for DMA. Returns TALVIK_OK or TALVIK_FAILED. */
  int (*register_memory)(void* instance, void* data, size_t size, char* error,
                         size_t error_capacity);
  /* Optional. Returns TALVIK_OK, TALVIK_PENDING or TALVIK_FAILED. The readout grants no trigger
   * credit until START, JOIN or RESYNC has returned TALVIK_OK. After a failure it raises an alarm
   * and repeats the call once a second. STOP follows the last outcome of the run. Another
   * transition may replace one that has been pending for half of manager.source_timeout. */
  int (*apply_transition)(void* instance, const talvik_transition* transition, int64_t now_ns,
                          char* error, size_t error_capacity);
  /* Optional. Announces `count` triggers in event order, without those of a type that the source
   * does not answer. Leave it NULL if the front end gets its triggers from hardware. */
  void (*add_triggers)(void* instance, const talvik_trigger* triggers, size_t count,
                       int64_t now_ns);
  /* Optional. Called about once a second, also between runs. */
  void (*get_health)(void* instance, talvik_health* health);
} talvik_source_plugin_v2;

TALVIK_EXPORT const talvik_source_plugin_v2* talvik_get_source_plugin_v2(void);

#ifdef __cplusplus
}
#endif

#endif
