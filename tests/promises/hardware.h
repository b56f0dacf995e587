/* The interface between the emulated trigger hardware and its plug-ins. Commands are datagrams to
 * DIRECTORY/device.socket. The hardware publishes its state in the shared file
 * DIRECTORY/device.memory without a lock, so a suspended node cannot block it. */
#include <stdatomic.h>
#include <talvik/trigger.h>

enum { STATUS_COUNT = 1024, MAX_TRIGGER_COUNT = 1 << 19, DESYNCHRONIZED_SOURCE = 3 };
enum {
  ROW_TRIGGER = 0,
  ROW_VETO = 1,
  ROW_START = 2,
  ROW_STOP = 3,
  ROW_RESYNC = 4,
  ROW_POWER_LOSS = 5
};

typedef struct {
  uint64_t event;
  int64_t time_ns, monotonic_ns, dead_time_ns;
  uint64_t vetoed_count;
  uint32_t run;
  uint8_t kind, type;
  uint8_t is_missed, counter_lag; /* Of the front end of DESYNCHRONIZED_SOURCE. */
} HardwareRow;

typedef struct {
  talvik_trigger_transition transition; /* With `kind` 0, only the credit limit applies. */
  talvik_trigger_counters counters;
} HardwareCommand;

typedef struct {
  uint64_t fencing_token, sequence, run_id, first_index, first_event;
  int result;
  talvik_trigger_counters counters;
} HardwareStatus;

typedef struct {
  _Atomic uint64_t status_index, trigger_count;
  uint64_t record_cursor, source_cursors[64]; /* The read positions outlive the reading process. */
  HardwareStatus statuses[STATUS_COUNT];
  HardwareRow triggers[MAX_TRIGGER_COUNT];
} HardwareMemory;
