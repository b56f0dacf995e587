/* The table of a selection plug-in of ABI 2. plugin.h explains `struct_size`. */
#ifndef TALVIK_SELECTION_H
#define TALVIK_SELECTION_H

#include "talvik/plugin.h"

#ifdef __cplusplus
extern "C" {
#endif

#define TALVIK_MAX_PATH_COUNT 4096

typedef struct talvik_selection_context {
  uint32_t struct_size;
  uint32_t source_count;
  const char* parameters; /* A JSON object. Valid only during `create`. */
  uint32_t filter_index;
  uint32_t is_offline; /* 1 in `talvik replay` and `talvik audit`. */
} talvik_selection_context;

/* The strings must stay valid until `destroy`. */
typedef struct talvik_selection_description {
  uint32_t struct_size;
  uint32_t path_count;           /* 1 to TALVIK_MAX_PATH_COUNT. */
  const char* const* path_names; /* Distinct, and of at most 255 bytes each. */
  /* All filters must agree on it, so it can identify a calibration file too. */
  const char* version;
} talvik_selection_description;

/* The result of one `select` call, and valid only during it. */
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
} talvik_selection_output;

/* Marks `path` as fired. Returns TALVIK_FAILED unless it is below `path_count`. */
static inline int talvik_fire_path(talvik_selection_output* output, uint32_t path) {
  if (path >= output->path_count) return TALVIK_FAILED;
  output->path_bits[path / 64] |= UINT64_C(1) << (path % 64);
  return TALVIK_OK;
}

/* One thread makes all calls on an instance. The host may copy an instance by forking its process
 * after `create`, unless `create` has left a thread, a socket or a device open. */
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
} talvik_selection_plugin_v2;

TALVIK_EXPORT const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2(void);

#ifdef __cplusplus
}
#endif

#endif
