// Preloaded into a server, this makes its serving threads as slow as those of a small virtual
// machine whose network runs in software. They sleep for the cost of each transfer, so that one
// machine can hold many such servers. Every system pays the same, and none is changed for it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum {
  TRANSFER_NANOS = 57000,
  NANOS_PER_BYTE_SENT = 5,
  // A sleep ends late, so short debts are gathered, and time overslept counts as paid.
  LEAST_DEBT_NANOS = 150000,
  MOST_CREDIT_NANOS = 100000,
  LATENESS_NANOS = 50000,
};

static __thread long busy_until;

static int is_serving_thread(void) {
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  return (strncmp(name, "cache-", 6) == 0 && name[6] >= '0' && name[6] <= '9') ||
         strcmp(name, "mc-worker") == 0 || strcmp(name, "valkey-server") == 0;
}

static int is_socket(int fd) {
  struct stat status;
  return fstat(fd, &status) == 0 && S_ISSOCK(status.st_mode);
}

static ssize_t charge(int fd, ssize_t bytes, int nanos_per_byte) {
  if (bytes > 0 && is_serving_thread() && is_socket(fd)) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    long now = time.tv_sec * 1000000000 + time.tv_nsec;
    if (busy_until < now - MOST_CREDIT_NANOS) busy_until = now - MOST_CREDIT_NANOS;
    busy_until += TRANSFER_NANOS + bytes * nanos_per_byte;
    if (busy_until - now > LEAST_DEBT_NANOS) {
      long until = busy_until - LATENESS_NANOS;
      time = (struct timespec){until / 1000000000, until % 1000000000};
      clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
    }
  }
  return bytes;
}

#define SLOW(name, nanos_per_byte, parameters, arguments) \
  ssize_t name parameters {                               \
    static __typeof__(name) *real;                        \
    if (!real) real = dlsym(RTLD_NEXT, #name);            \
    return charge(fd, real arguments, nanos_per_byte);    \
  }

SLOW(read, 0, (int fd, void *to, size_t n), (fd, to, n))
SLOW(recv, 0, (int fd, void *to, size_t n, int flags), (fd, to, n, flags))
SLOW(write, NANOS_PER_BYTE_SENT, (int fd, const void *from, size_t n), (fd, from, n))
SLOW(writev, NANOS_PER_BYTE_SENT, (int fd, const struct iovec *from, int n), (fd, from, n))
SLOW(send, NANOS_PER_BYTE_SENT, (int fd, const void *from, size_t n, int flags),
     (fd, from, n, flags))
SLOW(sendmsg, NANOS_PER_BYTE_SENT, (int fd, const struct msghdr *from, int flags),
     (fd, from, flags))
