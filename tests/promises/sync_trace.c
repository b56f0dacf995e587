/* LD_PRELOAD library that logs each successful write and sync of a storage node's staging files to
 * $PROMISE_LOG_DIRECTORY/sync-NODE-PID. It delays each such sync by up to $PROMISE_SYNC_DELAY_US,
 * so that an acknowledgement before the sync appears as a commit before the sync. It also passes
 * each memmove to `memmove_observer`, with which the source plug-in follows a readout's compaction.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { KIND_BATCH_HEADER = 0, KIND_WRITE = 1, KIND_SYNC = 2, BATCH_ALIGNMENT = 4096 };

typedef struct {
  uint64_t kind, file_id, offset, size, run, first_event, batch_id, start_ns, end_ns;
} TraceRecord;

static uint64_t get_monotonic_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000ULL + time.tv_nsec;
}

/* Returns the storage node's index, or -1 if `descriptor` is not a staging file. */
static int find_staging_node(int descriptor) {
  char link[64], path[1024] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/staging/")) return -1;
  const char* match = strstr(path, "/storage-");
  return match ? atoi(match + strlen("/storage-")) : -1;
}

static void append_record(int node, int descriptor, TraceRecord record) {
  char path[1024];
  struct statx status = {0};
  statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status);
  /* The creation time distinguishes the files that reuse one inode number. */
  record.file_id =
      status.stx_ino << 32 ^ (status.stx_btime.tv_sec * 1000000000ULL + status.stx_btime.tv_nsec);
  record.end_ns = get_monotonic_ns();
  snprintf(path, sizeof path, "%s/sync-%d-%d", getenv("PROMISE_LOG_DIRECTORY"), node, getpid());
  const int log_descriptor = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (write(log_descriptor, &record, sizeof record) != sizeof record) abort();
  close(log_descriptor);
}

void (*memmove_observer)(void* destination, const void* source, size_t size);

/* The C library's implementation, under a name that the compiler does not fold into memmove. */
void* move_checked(void*, const void*, size_t, size_t) __asm__("__memmove_chk");

void* memmove(void* destination, const void* source, size_t size) {
  if (memmove_observer) memmove_observer(destination, source, size);
  return move_checked(destination, source, size, size);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  ssize_t (*next_pwrite)(int, const void*, size_t, off_t) = dlsym(RTLD_NEXT, "pwrite");
  const ssize_t result = next_pwrite(descriptor, buffer, size, offset);
  const int node = result > 0 ? find_staging_node(descriptor) : -1;
  if (node < 0) return result;
  for (ssize_t index = -offset & (BATCH_ALIGNMENT - 1); index + 48 <= result;
       index += BATCH_ALIGNMENT) {
    const char* header = (const char*)buffer + index;
    if (memcmp(header + 4, "TLVB", 4) != 0) continue;
    TraceRecord record = {.kind = KIND_BATCH_HEADER, .offset = offset + index};
    memcpy(&record.run, header + 12, 4);
    memcpy(&record.batch_id, header + 16, 8);
    memcpy(&record.size, header + 24, 8);
    memcpy(&record.first_event, header + 32, 8);
    append_record(node, descriptor, record);
  }
  append_record(node, descriptor,
                (TraceRecord){.kind = KIND_WRITE, .offset = offset, .size = result});
  return result;
}

int fdatasync(int descriptor) {
  int (*next_fdatasync)(int) = dlsym(RTLD_NEXT, "fdatasync");
  const int node = find_staging_node(descriptor);
  if (node < 0) return next_fdatasync(descriptor);
  usleep(get_monotonic_ns() % (atoi(getenv("PROMISE_SYNC_DELAY_US")) + 1));
  const TraceRecord record = {.kind = KIND_SYNC, .start_ns = get_monotonic_ns()};
  const int result = next_fdatasync(descriptor);
  if (result == 0) append_record(node, descriptor, record);
  return result;
}
