/* For LD_PRELOAD: faults of a process that writes files.
 *
 * TALVIK_TEST_CRASH_STEP=N kills the process before its N-th step. A step is a change of a file or
 * directory, or the sending of a POST request.
 *
 * TALVIK_TEST_QUOTA_SUFFIX=TEXT makes `close` fail with EDQUOT for each written file whose path
 * ends with TEXT. The contents stay readable, as they do in the cache of a network file system's
 * client.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#define NEXT(name) (__extension__(__typeof__(&name)) dlsym(RTLD_NEXT, #name))

static void count_step(void) {
  static atomic_long step_count;
  const char* crash_step = getenv("TALVIK_TEST_CRASH_STEP");
  if (crash_step != NULL && ++step_count == strtol(crash_step, NULL, 10)) raise(SIGKILL);
}

static int exceeds_quota(int descriptor) {
  const char* suffix = getenv("TALVIK_TEST_QUOTA_SUFFIX");
  if (suffix == NULL || (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY) return 0;
  char link_path[64];
  char path[PATH_MAX] = {0};
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  const ssize_t offset = readlink(link_path, path, sizeof path - 1) - (ssize_t)strlen(suffix);
  return offset >= 0 && strcmp(path + offset, suffix) == 0;
}

int close(int descriptor) {
  const int fails = exceeds_quota(descriptor);
  const int result = NEXT(close)(descriptor);
  if (fails) errno = EDQUOT;
  return fails ? -1 : result;
}

ssize_t write(int descriptor, const void* data, size_t size) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) count_step();
  return NEXT(write)(descriptor, data, size);
}

ssize_t send(int descriptor, const void* data, size_t size, int flags) {
  if (size >= 4 && memcmp(data, "POST", 4) == 0) count_step();
  return NEXT(send)(descriptor, data, size, flags);
}

int mkdir(const char* path, mode_t mode) {
  count_step();
  return NEXT(mkdir)(path, mode);
}

int rename(const char* old_path, const char* new_path) {
  count_step();
  return NEXT(rename)(old_path, new_path);
}

int unlinkat(int directory, const char* path, int flags) {
  count_step();
  return NEXT(unlinkat)(directory, path, flags);
}
