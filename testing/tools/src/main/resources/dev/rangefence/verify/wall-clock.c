/*
 * Gives one process a wall clock of its own, through LD_PRELOAD. See WallClocks.java.
 *
 * The file "wall-clock" in its working folder holds two 64-bit numbers: the milliseconds to add,
 * and the last such offset that the process has read.
 *
 * A wait for a wall-clock time gets longer when that clock steps back, as in the kernel. It does
 * not get shorter when the clock steps forward.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

/* Repeats a wait, which takes the deadline `shifted`, until this process's clock reaches `end`. */
#define WAIT_UNTIL(end, wait, timed_out) \
  for (;;) { \
    int64_t before = shared->offset; \
    struct timespec shifted = plus(*(end), -before); \
    int result = (wait); \
    if (!(timed_out) || shared->offset >= before) return result; \
  }

static struct state {
  int64_t offset, seen;
} unshared;
static volatile struct state *shared = &unshared;

__attribute__((constructor)) static void map_file(void) {
  int file = open("wall-clock", O_RDWR | O_CREAT, 0600);
  if (file >= 0 && ftruncate(file, sizeof unshared) == 0) {
    void *memory = mmap(NULL, sizeof unshared, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (memory != MAP_FAILED) shared = memory;
  }
  close(file);
}

static struct timespec plus(struct timespec time, int64_t millis) {
  int64_t nanos = time.tv_nsec + (millis % 1000 + 1000) * 1000000;
  return (struct timespec){time.tv_sec + millis / 1000 - 1 + nanos / 1000000000, nanos % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  REAL(clock_gettime);
  int result = real(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    int64_t offset = shared->offset;
    *now = plus(*now, offset);
    if (shared->seen != offset) shared->seen = offset;
  }
  return result;
}

int gettimeofday(struct timeval *restrict now, void *restrict zone) {
  struct timespec exact;
  int result = clock_gettime(CLOCK_REALTIME, &exact);
  TIMESPEC_TO_TIMEVAL(now, &exact);
  return result;
}

time_t time(time_t *also) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (also) *also = now.tv_sec;
  return now.tv_sec;
}

int pthread_cond_timedwait(pthread_cond_t *on, pthread_mutex_t *lock, const struct timespec *end) {
  REAL(pthread_cond_clockwait);
  /* A condition does not tell its clock, but no machine has been up for thirty years. */
  if (end->tv_sec < 1000000000) return real(on, lock, CLOCK_MONOTONIC, end);
  WAIT_UNTIL(end, real(on, lock, CLOCK_REALTIME, &shifted), result == ETIMEDOUT);
}

int sem_timedwait(sem_t *restrict semaphore, const struct timespec *restrict end) {
  REAL(sem_timedwait);
  WAIT_UNTIL(end, real(semaphore, &shifted), result && errno == ETIMEDOUT);
}
