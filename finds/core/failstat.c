// LD_PRELOAD: of the statx() calls on paths that match the pattern $FAIL_PATH, number $FAIL_NTH fails with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
  static int calls;
  const char *pattern = getenv("FAIL_PATH");
  if (pattern && !fnmatch(pattern, path, 0) && __sync_add_and_fetch(&calls, 1) == atoi(getenv("FAIL_NTH"))) {
    fprintf(stderr, "FAULT statx %s\n", path);
    errno = EIO;
    return -1;
  }
  return syscall(SYS_statx, folder, path, flags, mask, found);
}
