/* For LD_PRELOAD: makes every file system look like one that cannot punch holes. */
#include <errno.h>
#include <sys/types.h>

int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  (void)descriptor, (void)mode, (void)offset, (void)size;
  errno = EOPNOTSUPP;
  return -1;
}
