/* Usage: hardware DIRECTORY PERIOD_NS SEED, where SEED 0 gives periodic triggers.
 * Emulates trigger hardware as talvik/trigger.h specifies it,
 * and logs each trigger, veto, start, resync and stop to DIRECTORY/hardware-0. SIGUSR1 makes the
 * front end of DESYNCHRONIZED_SOURCE miss one trigger, so its counter lags until the next reset.
 * SIGUSR2 takes the link to the trigger node down or up, and SIGPWR is a power loss.
 * SIGHUP adds 100 to the trigger counter, after which the run offers no further trigger. */
#define _GNU_SOURCE
#include "hardware.h"

#include <fcntl.h>
#include <math.h>
#include <poll.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

static HardwareMemory* memory;
static HardwareStatus status;
static uint32_t mode = TALVIK_TRANSITION_STOP, run, resync_count;
static int64_t origin_ns, period_ns, next_offer_ns, block_ns;
static uint64_t credit_limit;
static uint8_t counter_lag;
static int log_descriptor, is_uneven;
static volatile sig_atomic_t has_counter_jumped, misses_next_trigger, is_link_down, has_lost_power;

static int64_t get_monotonic_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void handle_signal(int signal_number) {
  if (signal_number == SIGUSR1) misses_next_trigger = 1;
  if (signal_number == SIGUSR2) is_link_down = !is_link_down;
  if (signal_number == SIGPWR) has_lost_power = 1;
  if (signal_number == SIGHUP) has_counter_jumped = 1;
}

static HardwareRow append_row(uint8_t kind, uint8_t is_missed) {
  const talvik_trigger_counters* counters = &status.counters;
  const HardwareRow row = {counters->next_event,
                           counters->time_ns,
                           origin_ns + counters->time_ns,
                           counters->dead_time_ns,
                           counters->vetoed_count,
                           run,
                           kind,
                           counters->time_ns / period_ns % 7,
                           is_missed,
                           counter_lag};
  if (write(log_descriptor, &row, sizeof row) != sizeof row) abort();
  return row;
}

static int can_fire(void) {
  return mode == TALVIK_TRANSITION_RESUME && status.counters.next_event < credit_limit;
}

static void advance_counters(int64_t time_ns) {
  talvik_trigger_counters* counters = &status.counters;
  if (!can_fire()) counters->dead_time_ns += time_ns - counters->time_ns;
  counters->time_ns = time_ns;
  counters->luminosity_block = time_ns / block_ns;
  counters->luminosity_block_start_ns = counters->luminosity_block * block_ns;
}

/* With `is_uneven`, gaps are exponential, and the rate is 4 times higher in one of eight 250 ms
 * slots and 50 times lower in another. */
static int64_t draw_gap_ns(int64_t time_ns) {
  if (!is_uneven) return period_ns;
  const uint64_t slot = (time_ns / 250000000 * 0x9e3779b97f4a7c15ULL) >> 61;
  const double mean_ns = slot == 0 ? period_ns / 4.0 : slot == 1 ? period_ns * 50.0 : period_ns;
  return 25 + (int64_t)(-mean_ns * log(1 - drand48()));
}

static void offer_triggers(void) {
  status.counters.clock_ns = get_monotonic_ns() - origin_ns;
  if (mode == TALVIK_TRANSITION_STOP) return;
  for (; next_offer_ns < status.counters.clock_ns; next_offer_ns += draw_gap_ns(next_offer_ns)) {
    advance_counters(next_offer_ns);
    if (can_fire()) {
      const uint8_t is_missed = misses_next_trigger != 0;
      if (is_missed) misses_next_trigger = 0;
      counter_lag += is_missed;
      if (memory->trigger_count == MAX_TRIGGER_COUNT) abort();
      memory->triggers[memory->trigger_count] = append_row(ROW_TRIGGER, is_missed);
      ++memory->trigger_count;
      ++status.counters.next_event;
    } else if (mode != TALVIK_TRANSITION_PAUSE) {
      ++status.counters.vetoed_count;
      append_row(ROW_VETO, 0);
    }
  }
  advance_counters(status.counters.clock_ns);
}

static void start_run(const HardwareCommand* command) {
  status.run_id = command->transition.run_id;
  status.counters = command->counters;
  status.counters.clock_ns = status.counters.time_ns;
  status.first_index = memory->trigger_count;
  status.first_event = status.counters.next_event;
  run = command->transition.run;
  block_ns = command->transition.luminosity_block_ns;
  origin_ns = get_monotonic_ns() - status.counters.time_ns;
  next_offer_ns = status.counters.time_ns + period_ns / 2;
  mode = TALVIK_TRANSITION_RESUME;
  resync_count = counter_lag = 0;
  advance_counters(status.counters.time_ns);
  append_row(ROW_START, 0);
}

static void apply_command(const HardwareCommand* command) {
  const talvik_trigger_transition* transition = &command->transition;
  const uint32_t kind = transition->kind;
  if (transition->fencing_token < status.fencing_token) return;
  if (transition->fencing_token > status.fencing_token) {
    status.fencing_token = transition->fencing_token;
    status.result = TALVIK_PENDING;
  }
  if (kind && status.result != TALVIK_PENDING && transition->sequence <= status.sequence) return;
  if (kind == TALVIK_TRANSITION_START && transition->run_id != status.run_id) start_run(command);
  const int is_in_run = transition->run_id == status.run_id;
  if (kind) {
    status.sequence = transition->sequence;
    status.result = is_in_run ? TALVIK_OK : TALVIK_NO_RUN;
  }
  if (!is_in_run || mode == TALVIK_TRANSITION_STOP || kind == TALVIK_TRANSITION_JOIN) return;
  credit_limit = transition->credit_limit;
  if (kind == TALVIK_TRANSITION_RESYNC && transition->resync_count != resync_count) {
    resync_count = transition->resync_count;
    counter_lag = 0;
    append_row(ROW_RESYNC, 0);
  }
  if (kind == TALVIK_TRANSITION_STOP) append_row(ROW_STOP, 0);
  if (kind == TALVIK_TRANSITION_PAUSE || kind == TALVIK_TRANSITION_HOLD ||
      kind == TALVIK_TRANSITION_RESUME || kind == TALVIK_TRANSITION_STOP) {
    mode = kind;
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4 || chdir(arguments[1]) != 0) return 2;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  signal(SIGUSR1, handle_signal);
  signal(SIGUSR2, handle_signal);
  signal(SIGPWR, handle_signal);
  signal(SIGHUP, handle_signal);
  period_ns = atoll(arguments[2]);
  is_uneven = atoi(arguments[3]) != 0;
  srand48(atoi(arguments[3]));
  log_descriptor = open("hardware-0", O_WRONLY | O_CREAT | O_APPEND, 0644);
  const int memory_descriptor = open("device.memory", O_RDWR | O_CREAT, 0644);
  if (ftruncate(memory_descriptor, sizeof *memory) != 0) return 1;
  memory = mmap(NULL, sizeof *memory, PROT_READ | PROT_WRITE, MAP_SHARED, memory_descriptor, 0);
  struct pollfd input = {socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0), POLLIN, 0};
  const struct sockaddr_un address = {AF_UNIX, "device.socket"};
  if (bind(input.fd, (const struct sockaddr*)&address, sizeof address) != 0) return 1;
  for (;;) {
    HardwareCommand command;
    poll(&input, 1, 1);
    offer_triggers();
    if (has_counter_jumped) {
      status.counters.next_event += 100;
      next_offer_ns = INT64_MAX;
      has_counter_jumped = 0;
    }
    if (has_lost_power) {
      /* The trigger node may not yet have read the final counters of a run that has just stopped.
       */
      const int has_just_stopped =
          status.run_id && status.counters.clock_ns < status.counters.time_ns + 200000000;
      if (mode != TALVIK_TRANSITION_STOP || has_just_stopped) append_row(ROW_POWER_LOSS, 0);
      mode = TALVIK_TRANSITION_STOP;
      status = (HardwareStatus){.fencing_token = status.fencing_token, .result = TALVIK_NO_RUN};
      has_lost_power = 0;
    }
    const ssize_t size = recv(input.fd, &command, sizeof command, 0);
    if (is_link_down) continue;
    if (size == sizeof command) apply_command(&command);
    memory->statuses[(memory->status_index + 1) % STATUS_COUNT] = status;
    ++memory->status_index;
  }
}
