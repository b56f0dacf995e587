/* With LD_PRELOAD, it stands for a processor without memory protection keys. */
#include <errno.h>

int pkey_alloc(unsigned int flags, unsigned int access_rights) {
  (void)flags;
  (void)access_rights;
  errno = ENOSPC;
  return -1;
}
