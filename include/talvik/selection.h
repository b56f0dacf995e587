/* The table of a selection plug-in of ABI 2. plugin.h explains `struct_size`. */
#ifndef TALVIK_SELECTION_H
#define TALVIK_SELECTION_H

#include "talvik/plugin.h"

#ifdef __cplusplus
extern "C" {
#endif

#define TALVIK_MAX_PATH_COUNT 4096

/* `bin_count` equal bins from `lower` to `upper`, or the bins between `edges`. A bin includes its
 * lower edge. An axis also has an underflow bin, and an overflow bin, which takes NaN too. */
typedef struct talvik_axis {
  const char* label; /* May be NULL. At most 255 bytes. */
  uint32_t bin_count;
  double lower;
  double upper;
  const double* edges; /* NULL, or `bin_count` + 1 ascending values that replace the two above. */
} talvik_axis;

typedef struct talvik_histogram {
  uint32_t struct_size;
  uint32_t axis_count; /* 1 or 2. */
  const talvik_axis* axes;
  const char* name;  /* 1 to 255 letters, digits, '_', '-', '.' and '/'. */
  const char* title; /* May be NULL. At most 255 bytes. */
} talvik_histogram;

typedef struct talvik_selection_context {
  uint32_t struct_size;
  uint32_t source_count;
  const char* parameters; /* A JSON object. Valid only during `create`. */
  uint32_t filter_index;
  uint32_t is_offline; /* 1 in `talvik replay` and `talvik audit`. */
  /* The host's sizeof(talvik_event). A host whose context lacks this field sets neither
   * `luminosity_block` nor `trigger_type`, and never calls `load_conditions`. */
  size_t event_struct_size;
  void* host; /* Private to the host. */
  /* Only during `create`, by one thread at a time. Copies `histogram`, and sets `id`, which counts
   * from 0. All instances must book the same histograms: at most 16,384 with distinct names, and
   * 2^21 bins in all. Otherwise it returns TALVIK_FAILED, and the host refuses the instance. */
  int (*book_histogram)(const struct talvik_selection_context* context,
                        const talvik_histogram* histogram, uint32_t* id);
  /* Only during `create`. Declares that the selection calls `add_path_time`. */
  void (*book_path_times)(const struct talvik_selection_context* context);
} talvik_selection_context;

/* The strings must stay valid until `destroy`. */
typedef struct talvik_selection_description {
  uint32_t struct_size;
  uint32_t path_count;           /* 1 to TALVIK_MAX_PATH_COUNT. */
  const char* const* path_names; /* Distinct, and of at most 255 bytes each. */
  /* All filters must agree on it, so it can identify a calibration file too. */
  const char* version;
} talvik_selection_description;

/* The argument of `load_conditions`. */
typedef struct talvik_conditions {
  uint32_t struct_size;
  uint32_t run;
  uint32_t luminosity_block;
  /* Output, zeros at the call: what identifies the loaded conditions, such as a tag or a checksum.
   * It is NUL-terminated, printable ASCII. The ledger records it unless it is empty. */
  char version[128];
} talvik_conditions;

/* The result of one event. It is valid during `select`, or from `submit` until `complete`. A
 * plug-in must not assign to its fields. Any threads may call its functions, also at the same time.
 */
typedef struct talvik_selection_output {
  uint32_t struct_size;
  uint32_t path_count;
  uint64_t* path_bits; /* Zeros at the call. Path i is bit i % 64 of word i / 64. */
  /* Copies `size` bytes, which are stored with the event if a path keeps it. `name` has 1 to 64
   * letters, digits, '_', '-' and '.', and does not start with '.'. An event may have 256 products
   * with distinct names, and 4 MiB of them. Otherwise it returns TALVIK_FAILED, and the event is
   * stored with the selection_error flag. */
  int (*add_product)(struct talvik_selection_output* output, const char* name, const void* data,
                     size_t size);
  char* error;
  size_t error_capacity;
  void* host; /* Private to the host. */
  void (*report_undeclared_path)(struct talvik_selection_output* output, uint32_t path);
  /* Adds `weight` to the bin of `coordinates`, one for each axis. It counts if this attempt gives
   * the event its verdict. An event may have 4 MiB of fills: 4 bytes for each with a weight of 1,
   * and 12 for any other. On invalid arguments it returns TALVIK_FAILED, and the event is stored
   * with the selection_error flag. */
  int (*fill_histogram)(struct talvik_selection_output* output, uint32_t id,
                        const double* coordinates, size_t coordinate_count, double weight);
  /* Charges processor time to `path`, whether or not it fires. It is a fill in every other way. */
  int (*add_path_time)(struct talvik_selection_output* output, uint32_t path, int64_t cpu_time_ns);
  /* These two are NULL in `select`. This one ends an event of `submit`, exactly once. `status` is
   * what `select` would return. */
  void (*complete)(struct talvik_selection_output* output, int status);
  /* Optional. While `is_current` is not 0, a crash of the calling thread is this event's fault. The
   * host finds the cause of any other crash by repeating the events that it had submitted. */
  void (*set_current)(struct talvik_selection_output* output, int is_current);
} talvik_selection_output;

/* Marks `path` as fired. Unless it is below `path_count`, it returns TALVIK_FAILED, and the event
 * is stored with the selection_error flag. */
static inline int talvik_fire_path(talvik_selection_output* output, uint32_t path) {
  if (path >= output->path_count) {
    if (TALVIK_HAS_FIELD(talvik_selection_output, output, report_undeclared_path) &&
        output->report_undeclared_path)
      output->report_undeclared_path(output, path);
    return TALVIK_FAILED;
  }
  __atomic_fetch_or(&output->path_bits[path / 64], UINT64_C(1) << (path % 64), __ATOMIC_RELAXED);
  return TALVIK_OK;
}

/* One thread makes all calls on an instance. Each worker process calls `create`, unless the table
 * has `reinitialize_after_fork`. */
typedef struct talvik_selection_plugin_v2 {
  uint32_t abi_version; /* TALVIK_ABI_VERSION_2. */
  uint32_t struct_size;
  const char* name;
  const char* version;
  /* Returns NULL on failure, with a NUL-terminated message in `error`. */
  void* (*create)(const talvik_selection_context* context, char* error, size_t error_capacity);
  void (*destroy)(void* instance);
  /* An event that fires no path is rejected. Any result but TALVIK_OK stores the event with the
   * selection_error flag, and logs `output->error`. */
  int (*select)(void* instance, const talvik_event* event, talvik_selection_output* output);
  uint32_t path_count; /* May be 0 if `describe` sets the paths. */
  const char* const* path_names;
  /* Optional, for paths that depend on the parameters. It is called once after `create`, with the
   * values of this table in `description`. */
  void (*describe)(void* instance, talvik_selection_description* description);
  /* Optional. Setting it declares that an instance is safe to fork: the host may call `create`
   * once, and fork its workers from that process. Each worker calls this before its first `select`,
   * to renew what must differ between workers, such as the seed of a random number generator.
   * Returns TALVIK_OK, or TALVIK_FAILED with a NUL-terminated message in `error`. */
  int (*reinitialize_after_fork)(void* instance, char* error, size_t error_capacity);
  /* Optional. It precedes `select` whenever the event's run or luminosity block differs from that
   * of the last call, or that call failed. Blocks may come in any order and may return, so cache
   * what is slow to load. It may block for `selection.conditions_timeout`. Any result but TALVIK_OK
   * stores the event with the selection_error flag, without a call of `select`, and logs `error`.
   */
  int (*load_conditions)(void* instance, talvik_conditions* conditions, char* error,
                         size_t error_capacity);
  /* Optional. A filter calls it between two events, once every event of a luminosity block has its
   * outcome, if this instance has selected one of them. It may block for
   * `selection.conditions_timeout`. Any result but TALVIK_OK logs `error`. */
  int (*end_block)(void* instance, uint32_t run, uint32_t luminosity_block, char* error,
                   size_t error_capacity);
  /* Optional. Likewise for a run, after its last `end_block`. */
  int (*end_run)(void* instance, uint32_t run, char* error, size_t error_capacity);
  /* Optional. It replaces `select`, and one instance then takes the events of all slots. `count` is
   * at least 1. The events are of one luminosity block, and each stays valid until any thread calls
   * its output's `complete`; the two arrays are valid only during the call. The call may block, and
   * the next one then gets all events that have arrived meanwhile. `load_conditions`, `end_block`
   * and `end_run` do not wait for the events of earlier calls. */
  void (*submit)(void* instance, const talvik_event* const* events,
                 talvik_selection_output* const* outputs, size_t count);
  /* Optional. Called once after `create` with the read-only memory that holds every payload, to map
   * it for a device. Such an instance is not forked. Returns TALVIK_OK, or TALVIK_FAILED with a
   * NUL-terminated message in `error`. */
  int (*register_memory)(void* instance, const void* data, size_t size, char* error,
                         size_t error_capacity);
} talvik_selection_plugin_v2;

TALVIK_EXPORT const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2(void);

#ifdef __cplusplus
}
#endif

#endif
