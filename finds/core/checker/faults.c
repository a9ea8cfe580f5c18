// LD_PRELOAD: file faults in a node's own folder, steered through the mapped file $FAULTS. Rare kinds of call are hit first.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/stat.h>
#include <dirent.h>
#include <time.h>
#include <unistd.h>
enum { OFF, CRASH, NOSPC, RIO, MFILE, STALL, WIO, CRASHALL, STAT, THREADS, RESET, NOMAP };
enum { WRITES = 1, REMOVES = 2, READS = 4, OPENS = 8, STATS = 16 };
static volatile struct { int mode, nodes, ppm, dead, budget, pad[3]; char only[224]; unsigned short hits[12][8192]; } *c;
static int me, logfd; static const char *root;
__attribute__((constructor)) static void init(void) {
  const char *f = getenv("FAULTS"); if (!f) return;
  int fd = syscall(SYS_open, f, O_RDWR | O_CLOEXEC); c = mmap(0, sizeof *c, 3, MAP_SHARED, fd, 0); close(fd);
  me = atoi(getenv("FAULT_NODE")); root = getenv("FAULT_ROOT"); logfd = syscall(SYS_open, getenv("FAULT_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
}
static int hit(const char *op, int kind, int fd, const char *path) {
  if (!c || !c->mode || !(c->nodes >> me & 1)) return 0;
  int mode = c->mode, e = errno; char b[1024], l[64];
  if (c->dead) kill(getpid(), SIGKILL);
  if (mode >= THREADS) {
    unsigned r; struct stat s; char t[200], name[20] = ""; time_t now = time(0); struct tm m;
    if (c->budget <= 0 || strcmp(op, mode == THREADS ? "thread" : mode == NOMAP ? "mmap" : kind & 1 ? "write" : "read") || (mode == RESET && (syscall(SYS_fstat, fd, &s) || !S_ISSOCK(s.st_mode)))) return 0;
    syscall(SYS_getrandom, &r, 4, 0); if (r % 1000000 >= c->ppm) return 0;
    c->budget--; syscall(SYS_prctl, 16, name); gmtime_r(&now, &m);
    syscall(SYS_write, logfd, t, snprintf(t, sizeof t, "%02d:%02d:%02d n%d mode%d %s by %s\n", m.tm_hour, m.tm_min, m.tm_sec, me, mode, op, name));
    if (mode == RESET) { syscall(SYS_shutdown, fd, 2); return 0; }
    errno = ENOMEM; return 1;
  }
  if (!kind) return 0;
  int wants = mode == CRASH || mode == CRASHALL || mode == WIO ? WRITES | REMOVES : mode == NOSPC ? WRITES : mode == RIO ? (c->only[0] ? 31 : READS) : mode == MFILE ? OPENS : mode == STAT ? STATS : 15;
  if (!(kind & wants) || c->budget <= 0) return 0;
  if (!path || (path[0] != '/' && fd >= 0)) { sprintf(l, "/proc/self/fd/%d", fd); int n = readlink(l, b, 700); errno = e; if (n < 0) return 0; b[n] = 0; if (path) { strcat(b, "/"); strncat(b, path, 300); } path = b; }
  if (strncmp(path, root, strlen(root))) return 0;
  path += strlen(root); unsigned h = 7; char t[1400];
  if (c->only[0]) { snprintf(t, sizeof t, "%s %s", op, path); int fnmatch(const char *, const char *, int); if (fnmatch((char *)c->only, t, 0)) return 0; }
  for (const char *p = op; *p; p++) h = h * 31 + *p;
  for (const char *p = path; *p; p++) if (!(*p >= '0' && *p <= '9') && !(*p >= 'a' && *p <= 'f') && *p != '-') h = h * 31 + *p;
  h %= 8192; unsigned r; syscall(SYS_getrandom, &r, 4, 0); double n = c->only[0] ? 1 : 1 + c->hits[mode][h];
  if (r % 1000000 >= c->ppm / (n * n * n)) return 0;
  c->hits[mode][h]++; c->budget--; time_t now = time(0); struct tm m; gmtime_r(&now, &m);
  syscall(SYS_write, logfd, t, snprintf(t, sizeof t, "%02d:%02d:%02d n%d mode%d %s %s\n", m.tm_hour, m.tm_min, m.tm_sec, me, mode, op, path));
  if (mode == CRASHALL) c->dead = 1;
  if (mode == CRASH || mode == CRASHALL) kill(getpid(), SIGKILL);
  if (mode == STALL) { usleep(200000 + (r >> 10) % 4000000); errno = e; return 0; }
  errno = mode == NOSPC ? ENOSPC : mode == MFILE ? EMFILE : EIO; return 1;
}
#define REAL(n) static __typeof__(n) *real; if (!real) real = dlsym(RTLD_NEXT, #n)
#define W(ret, n, params, args, kind, fd, path) ret n params { REAL(n); return hit(#n, kind, fd, path) ? -1 : real args; }
W(ssize_t, write, (int f, const void *b, size_t n), (f, b, n), WRITES, f, 0)
W(ssize_t, pwrite, (int f, const void *b, size_t n, off_t o), (f, b, n, o), WRITES, f, 0)
W(ssize_t, pwrite64, (int f, const void *b, size_t n, off64_t o), (f, b, n, o), WRITES, f, 0)
W(ssize_t, writev, (int f, const struct iovec *v, int n), (f, v, n), WRITES, f, 0)
W(ssize_t, read, (int f, void *b, size_t n), (f, b, n), READS, f, 0)
W(ssize_t, pread, (int f, void *b, size_t n, off_t o), (f, b, n, o), READS, f, 0)
W(ssize_t, pread64, (int f, void *b, size_t n, off64_t o), (f, b, n, o), READS, f, 0)
W(int, fsync, (int f), (f), WRITES, f, 0)
W(int, fdatasync, (int f), (f), WRITES, f, 0)
W(int, ftruncate, (int f, off_t o), (f, o), REMOVES, f, 0)
W(int, ftruncate64, (int f, off64_t o), (f, o), REMOVES, f, 0)
W(int, rename, (const char *a, const char *b), (a, b), WRITES, -1, b)
W(int, link, (const char *a, const char *b), (a, b), WRITES, -1, b)
W(int, unlink, (const char *a), (a), REMOVES, -1, a)
W(int, unlinkat, (int f, const char *a, int g), (f, a, g), REMOVES, f, a)
W(int, rmdir, (const char *a), (a), REMOVES, -1, a)
int mkdir(const char *a, mode_t m) { static int (*real)(const char *, mode_t); if (!real) real = dlsym(RTLD_NEXT, "mkdir"); return syscall(SYS_access, a, 0) && hit("mkdir", WRITES, -1, a) ? -1 : real(a, m); }
DIR *opendir(const char *a) { REAL(opendir); return getenv("OPENDIR") && hit("opendir", OPENS, -1, a) ? 0 : real(a); }
#define O(n) int n(const char *a, int f, ...) { REAL(n); va_list v; va_start(v, f); int m = va_arg(v, int); va_end(v); \
  int makes = (f & O_CREAT) && c && c->mode && syscall(SYS_access, a, 0); return hit(makes ? "create" : "open", OPENS | (makes ? WRITES : 0), -1, a) ? -1 : real(a, f, m); }
O(open) O(open64)
W(int, access, (const char *a, int m), (a, m), STATS, -1, a)
W(int, stat, (const char *a, struct stat *s), (a, s), STATS, -1, a)
W(int, stat64, (const char *a, struct stat64 *s), (a, s), STATS, -1, a)
W(int, statx, (int f, const char *a, int g, unsigned m, struct statx *s), (f, a, g, m, s), STATS, f, a)
int __xstat64(int v, const char *a, struct stat64 *s) { return hit("xstat", STATS, -1, a) ? -1 : syscall(SYS_stat, a, s); }
int __xstat(int v, const char *a, struct stat *s) { return hit("xstat", STATS, -1, a) ? -1 : syscall(SYS_stat, a, s); }
int pthread_create(void *a, void *b, void *f, void *d) { REAL(pthread_create); return hit("thread", 0, -1, 0) ? EAGAIN : real(a, b, f, d); }
void *mmap64(void *a, size_t n, int p, int g, int f, off64_t o) { return f >= 0 && hit("mmap", 0, -1, 0) ? MAP_FAILED : (void *)syscall(SYS_mmap, a, n, (long)p, (long)g, (long)f, o); }
