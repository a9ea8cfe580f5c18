// LD_PRELOAD: of each path that matches the pattern $FAIL_PATH, opendir() number $FAIL_NTH fails, as if the process were out of descriptors.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
DIR *opendir(const char *path) {
  static char *seen[256]; static int calls[256], count; static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
  const char *pattern = getenv("FAIL_PATH");
  if (pattern && !fnmatch(pattern, path, 0)) {
    pthread_mutex_lock(&lock);
    int at = 0;
    while (at < count && strcmp(seen[at], path)) at++;
    if (at == count && count < 255) seen[count++] = strdup(path);
    int fails = ++calls[at] == atoi(getenv("FAIL_NTH"));
    pthread_mutex_unlock(&lock);
    if (fails) { fprintf(stderr, "FAULT opendir %s\n", path); errno = EMFILE; return 0; }
  }
  return ((DIR * (*)(const char *)) dlsym(RTLD_NEXT, "opendir"))(path);
}
