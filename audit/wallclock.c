/* Preloaded, this shifts a process's wall clock, and leaves the machine's alone. The file in
   AUDIT_CLOCKS has four shifts in seconds, and a process takes the one that its id picks. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { CLOCKS = 4, LONGER_THAN_ANY_UPTIME = 1000000000 };

static const volatile int64_t *own_shift;
static int (*true_time)(clockid_t, struct timespec *);
static int (*true_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void attach(void) {
  true_time = dlsym(RTLD_NEXT, "clock_gettime");
  true_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  int file = open(getenv("AUDIT_CLOCKS"), O_RDONLY);
  int64_t *shifts = mmap(NULL, CLOCKS * sizeof *shifts, PROT_READ, MAP_SHARED, file, 0);
  if (shifts == MAP_FAILED) abort();
  close(file);
  own_shift = shifts + getpid() % CLOCKS;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!own_shift) attach();
  int result = true_time(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += *own_shift;
  return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  (void)zone;
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(time, &now);
  return 0;
}

/* A wait until a date lasts longer if the clock is set back meanwhile. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *lock, const struct timespec *until) {
  if (until->tv_sec < LONGER_THAN_ANY_UPTIME) return true_wait(condition, lock, until);
  int64_t shift;
  int result;
  do {
    shift = *own_shift;
    result = true_wait(condition, lock, &(struct timespec){until->tv_sec - shift, until->tv_nsec});
  } while (result == ETIMEDOUT && *own_shift < shift);
  return result;
}
