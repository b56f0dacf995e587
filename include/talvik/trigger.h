/* ABI 2 of trigger plug-ins. The plug-in connects the trigger node to the hardware that fires the
 * triggers. Its library exports talvik_get_trigger_plugin_v2.
 *
 * The hardware fires event N only while N is below its credit limit, so it stops by itself when any
 * software fails. It keeps its counters while the trigger node restarts: they decide how many
 * events a run has. All times but `now_ns` are on its run clock, which counts from the run's start
 * and differs from real time by less than 500 ppm. */
#ifndef TALVIK_TRIGGER_H
#define TALVIK_TRIGGER_H

#include "talvik/plugin.h"

#ifdef __cplusplus
extern "C" {
#endif

/* A further result: the hardware is not in this run, for example because it lost power. */
enum { TALVIK_NO_RUN = 2 };

/* A further transition: fire nothing, and count each offered trigger as a veto. */
enum { TALVIK_TRANSITION_HOLD = 64 };

/* Valid only during `create`. */
typedef struct talvik_trigger_context {
  uint32_t struct_size;
  uint32_t source_count;
  const char* parameters; /* A JSON object. */
} talvik_trigger_context;

typedef struct talvik_trigger_record {
  uint64_t event;
  /* The stamp, which each fragment of the event repeats as `trigger_time_ns`. It rises strictly. */
  int64_t time_ns;
  uint16_t type;        /* Defined by the experiment. */
  uint16_t reserved[7]; /* 0. */
} talvik_trigger_record;

/* The hardware's counters at one instant. Each counts from the start of the run. */
typedef struct talvik_trigger_counters {
  uint32_t struct_size;
  uint32_t luminosity_block; /* Counts from 0. */
  int64_t luminosity_block_start_ns;
  int64_t time_ns;     /* The instant. It stands still after STOP. */
  uint64_t next_event; /* Every lower event has fired. */
  uint64_t vetoed_count;
  int64_t dead_time_ns; /* The part of `time_ns` in which it could not fire, pauses included. */
  int64_t clock_ns;     /* The latest reading of the run clock, which goes on after STOP. */
} talvik_trigger_counters;

/* What each `kind` asks of the hardware:
 *   START   Begin the run: load `counters`, reset the front ends' counters, and fire within credit.
 *           Change nothing if it is already in `run_id`.
 *   JOIN    Change only the fencing token. The result is TALVIK_NO_RUN unless it is in `run_id`.
 *   PAUSE   Fire nothing, and count no vetoes.
 *   HOLD    Fire nothing, and count vetoes.
 *   RESUME  Fire within credit.
 *   RESYNC  Reset the front ends' counters, unless that has been done for this `resync_count`.
 *   STOP    Fire nothing more in this run, and freeze the counters. */
typedef struct talvik_trigger_transition {
  uint32_t struct_size;
  uint32_t kind; /* TALVIK_TRANSITION_*. */
  /* Equal in the repetitions of a call. A higher one replaces a transition that is pending. */
  uint64_t sequence;
  /* Higher for each later run and trigger process. The hardware must refuse every write whose token
   * is below the highest that it has seen: the writer is a process that has been replaced. */
  uint64_t fencing_token;
  uint64_t run_id; /* Differs between two runs, also if two clusters give them one number. */
  uint32_t run;
  uint32_t resync_count;
  uint64_t credit_limit;       /* Takes effect no later than the transition. */
  int64_t luminosity_block_ns; /* The length, for hardware that has none of its own. */
  /* START: the initial values. `time_ns` and `dead_time_ns` exceed 0 if the run starts late.
   * JOIN: the host has the records below `next_event`. */
  const talvik_trigger_counters* counters;
} talvik_trigger_transition;

/* All calls on one instance come from one thread. Only `create` may block. `now_ns` is monotonic.
 * After START or JOIN, the host calls `set_credit_limit`, `read_counters` and `read_records` every
 * millisecond, also while a transition is pending. */
typedef struct talvik_trigger_plugin_v2 {
  uint32_t abi_version; /* TALVIK_ABI_VERSION_2. */
  uint32_t struct_size;
  const char* name;
  const char* version;
  /* Returns NULL on failure, with a NUL-terminated message in `error`. */
  void* (*create)(const talvik_trigger_context* context, char* error, size_t error_capacity);
  void (*destroy)(void* instance);
  /* Returns TALVIK_OK once the hardware has acknowledged the transition and `read_counters` gives
   * values from after it. The host repeats the call after TALVIK_PENDING and TALVIK_FAILED. */
  int (*apply_transition)(void* instance, const talvik_trigger_transition* transition,
                          int64_t now_ns, char* error, size_t error_capacity);
  /* Sets the credit limit, under the token of the latest transition. It may decrease. */
  void (*set_credit_limit)(void* instance, uint64_t limit, int64_t now_ns);
  /* Gives the latest counters for which every record below `next_event` can be read, has been read,
   * or is lost for good. Returns TALVIK_OK, TALVIK_PENDING if there are none, or TALVIK_NO_RUN. The
   * host accepts a reading only once a later one has confirmed it, so pass each on unfiltered. */
  int (*read_counters)(void* instance, talvik_trigger_counters* counters, int64_t now_ns);
  /* Writes the next records in event order, at most `capacity`, and returns their number. An event
   * whose record is skipped is still built. */
  size_t (*read_records)(void* instance, talvik_trigger_record* records, size_t capacity);
  /* Optional. Called about once a second, also between runs. */
  void (*get_health)(void* instance, talvik_health* health, int64_t now_ns);
  /* NULL for hardware. A software trigger, whose counters die with the process, has no clock of its
   * own and completes each transition at once. This call makes it issue or veto the triggers before
   * `due_ns`, and issue those before `horizon_ns` while it has credit. It may stop earlier, and is
   * then called again. The host commits the count before any of them fires, and continues a run
   * with START instead of JOIN. */
  void (*schedule_triggers)(void* instance, int64_t due_ns, int64_t horizon_ns);
  /* Optional, unless the cluster file gives a trigger type `max_in_flight`. Of the events from
   * `first_event` on, at most `count` may have `type`; those that have fired already count too. The
   * latest call for a type applies, also to the next START. The host calls it for each such type
   * before each call of `apply_transition` and `set_credit_limit`. */
  void (*set_type_credit)(void* instance, uint16_t type, uint64_t first_event, uint32_t count,
                          int64_t now_ns);
  /* Optional. Returns the part of `dead_time_ns` in the last result of `read_counters` that the
   * hardware has spent in PAUSE. Without it, a PAUSE that begins while the counters cannot be
   * read may count as unmeasured dead time. */
  int64_t (*get_paused_time)(void* instance);
} talvik_trigger_plugin_v2;

TALVIK_EXPORT const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2(void);

#ifdef __cplusplus
}
#endif

#endif
