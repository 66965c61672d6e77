// A bare relay with copies, in front of one Valkey: the gateway's extra hop and nothing else.
// relay PORT BACKEND_PORT ROOM_MB MODE[,reno]   MODE: copy, gather or splice
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <unistd.h>
#define SLOTS (1 << 19)
typedef struct { uint64_t hash; char *framed; int size; float reads; long writtenIn; } Key;
typedef struct { int fd; char *data; int size; Key *key; char head[12]; } Part;
typedef struct { char *in; int size; } Conn;
static Key keys[SLOTS], *held[SLOTS];
static Part parts[1 << 18];
static Conn conns[4096];
static char *freed[1 << 12], asks[64 << 20], answers[512 << 20], hot[32 << 20];
static int heldCount, partCount, askBytes, freedAt, pipes[2], mode, reno;
static long used, room, turn, reads, hits;

static Key *find(char *name, int size) {
  uint64_t hash = 1469598103934665603ul;
  for (int i = 0; i < size; i++) hash = (hash ^ name[i]) * 1099511628211ul;
  int at = (hash >> 20) % SLOTS;
  while (keys[at].hash && keys[at].hash != hash) at = (at + 1) % SLOTS;
  keys[at].hash = hash;
  return &keys[at];
}
// Freed late, since a socket may still refer to the pages.
static void drop(Key *key) {
  if (!key->framed) return;
  free(freed[freedAt]); freed[freedAt] = key->framed; freedAt = (freedAt + 1) % (1 << 12);
  key->framed = 0; used -= key->size;
}
static void admit(Key *key, char *data, int size) {
  if (key->framed || key->writtenIn == turn || key->reads < 2) return;
  while (used + size > room) {
    int worst = -1;
    for (int i = 0; i < 8; i++) { int at = rand() % heldCount;
      if (worst < 0 || !held[at]->framed || (held[worst]->framed && held[at]->reads < held[worst]->reads)) worst = at; }
    if (held[worst]->framed && held[worst]->reads * 1.25 + 1 >= key->reads) return;
    drop(held[worst]); held[worst] = held[--heldCount];
  }
  key->framed = memcpy(malloc(size), data, size); key->size = size; used += size; held[heldCount++] = key;
}
static void tune(int fd) {
  int one = 1; setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, 4);
  if (reno) setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
}
static void writeAll(int fd, char *data, long size) {
  for (long n; size > 0 && (n = write(fd, data, size)) > 0; size -= n) data += n;
}
static void reply(int fd, struct iovec *v, int count) {
  if (mode == 'c') {
    long size = 0;
    for (int i = 0; i < count; i++) {
      memcpy(hot + size, v[i].iov_base, v[i].iov_len); size += v[i].iov_len;
      if (size > 256 << 10 || i == count - 1) { writeAll(fd, hot, size); size = 0; }
    }
    return;
  }
  while (count > 0) {
    int some = count > 1024 ? 1024 : count;
    long n = mode == 'g' ? writev(fd, v, some) : vmsplice(pipes[1], v, some, SPLICE_F_NONBLOCK);
    if (n <= 0) return;
    for (long left = n, m; mode == 's' && left > 0 && (m = splice(pipes[0], 0, fd, 0, left, 0)) > 0;) left -= m;
    for (; count > 0 && n >= v->iov_len; v++, count--) n -= v->iov_len;
    if (count > 0) { v->iov_base += n; v->iov_len -= n; }
  }
}
static void parse(int fd) {
  Conn *c = &conns[fd]; char *at = c->in, *end = at + c->size; *end = 0;
  while (at < end) {
    char *word[64], *p = memchr(at, '\n', end - at); int size[64], count = atoi(at + 1), i = 0;
    for (; p && i < count; i++) {
      char *line = p + 1 < end ? memchr(p + 1, '\n', end - p - 1) : 0;
      if (!line) break;
      size[i] = atoi(p + 2); word[i] = line + 1; p = line + size[i] + 2;
      if (p >= end) break;
    }
    if (!p || i < count) break;
    if (word[0][0] == 'M') {
      Part *head = &parts[partCount++]; *head = (Part){fd};
      static char heads[64][8]; head->data = heads[count]; head->size = heads[count][0] ? strlen(heads[count]) : sprintf(heads[count], "*%d\r\n", count - 1);
      for (i = 1; i < count; i++) {
        Key *key = find(word[i], size[i]); key->reads++;
        if (++reads % 1000000 == 0) { for (int k = 0; k < SLOTS; k++) keys[k].reads /= 2;
          FILE *log = fopen("/tmp/relay.log", "a"); fprintf(log, "hits %.2f\n", hits / 1e6); fclose(log); hits = 0; }
        parts[partCount++] = (Part){fd, key->framed, key->size, key};
        if (key->framed) hits++;
        else askBytes += sprintf(asks + askBytes, "*2\r\n$3\r\nGET\r\n$%d\r\n%.*s\r\n", size[i], size[i], word[i]);
      }
    } else if (word[0][0] == 'H') {
      static char hello[] = "%3\r\n$6\r\nserver\r\n$5\r\nredis\r\n$7\r\nversion\r\n$5\r\n7.2.0\r\n$5\r\nproto\r\n:3\r\n";
      parts[partCount++] = (Part){fd, hello, strlen(hello)};
    } else {
      if (word[0][0] == 'S' || word[0][0] == 'D') { Key *key = find(word[1], size[1]); drop(key); key->writtenIn = turn; }
      memcpy(asks + askBytes, at, p + 1 - at); askBytes += p + 1 - at; parts[partCount++] = (Part){fd};
    }
    at = p + 1;
  }
  memmove(c->in, at, c->size = end - at);
}
int main(int argc, char **argv) {
  signal(SIGPIPE, SIG_IGN);
  room = atol(argv[3]) << 20; mode = argv[4][0]; reno = strstr(argv[4], "reno") != 0;
  if (pipe(pipes) || fcntl(pipes[1], F_SETPIPE_SZ, 1 << 20) < 0) return 1;
  struct sockaddr_in address = {AF_INET, htons(atoi(argv[2])), {htonl(INADDR_LOOPBACK)}};
  int back, one = 1, poller = epoll_create(1), listener = socket(AF_INET, SOCK_STREAM, 0);
  while (connect(back = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, 16)) { close(back); usleep(10000); }
  tune(back); tune(listener);
  address.sin_port = htons(atoi(argv[1])); setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, 4);
  if (bind(listener, (void *)&address, 16) || listen(listener, 1024)) return 1;
  epoll_ctl(poller, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.fd = listener}});
  long ring = 0;
  for (struct epoll_event ready[4];; partCount = askBytes = 0) {
    turn++;
    for (int i = epoll_wait(poller, ready, 4, -1); i-- > 0;) {
      int fd = ready[i].data.fd;
      if (fd == listener) {
        tune(fd = accept(listener, 0, 0)); conns[fd] = (Conn){malloc(17 << 20)};
        epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}});
        continue;
      }
      int n = read(fd, conns[fd].in + conns[fd].size, 1 << 20);
      if (n <= 0) { close(fd); free(conns[fd].in); } else { conns[fd].size += n; parse(fd); }
    }
    writeAll(back, asks, askBytes);
    // Spliced answers must outlast the turn, so they go round a ring.
    char *at = answers + (mode == 's' ? ring : 0), *end = at;
    static struct iovec out[1 << 18]; int count = 0;
    for (int i = 0; i < partCount; i++) {
      Part *part = &parts[i];
      while (!part->data) {
        char *line = memchr(at, '\n', end - at);
        long size = !line ? -1 : line + 1 - at + (*at == '$' && at[1] != '-' ? atoi(at + 1) + 2 : 0);
        if (line && at + size <= end) { part->data = at; part->size = size; at += size; if (part->key) admit(part->key, part->data, size); }
        else { long n = read(back, end, 1 << 20); if (n <= 0) return 1; end += n; }
      }
      out[count++] = (struct iovec){part->data, part->size};
      if (i == partCount - 1 || parts[i + 1].fd != part->fd) { reply(part->fd, out, count); count = 0; }
    }
    ring = end - answers > 64 << 20 ? 0 : end - answers;
  }
}
