// The least that a read over the network can cost: one client thread, one thread a server, many
// links, and no cache. The client names a key and a size, and the server answers with that
// many bytes from cold memory. Each message is sealed with AES-128-GCM under a fixed key, which has
// TLS's cost and none of its safety.
//
//   floor LINKS QUERIES_PER_S SECONDS TRAVELLING_SHARE VALUE_SHARE MEAN_BYTES CLIENT_CORE SERVER_CORE
//   floor PORT
//
// LINKS is a number of loopback links to a server of its own, or HOST:PORT,... of servers that were
// started in the second way. Those serve any client until they are stopped, and are not timed.
// A query has 1 to MAX_KEYS keys. TRAVELLING_SHARE of them need a message, and VALUE_SHARE of the replies
// carry a value. The load is open loop, and a query is timed from when it was due. A core of -1 is
// any core. It prints a line of totals, and then each query's microseconds.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <sched.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { MAX_KEYS = 15 };

#if OPENSSL_VERSION_NUMBER < 0x30500000L
#error "OpenSSL 3.5 or later is needed: an older one's slow cipher would raise the floor"
#endif

enum { KEYS = 32768, STRIDE = 16384, MAX_VALUE = 256 << 10, NO_VALUE = 8, TAG = 16 };
enum { MAX_LINKS = 1000, TIMER = MAX_LINKS, LISTENER, TICKETS = 256, QUERIES = 65536 };
static const double WARM_UP_US = 1e6, GRACE_US = 5e6;

struct header { uint32_t body_bytes, ticket; };  // in the clear; a reply echoes the ticket
struct request { uint32_t key, bytes; char rest_of_key[30]; };

static struct link {
  int fd;
  uint32_t asked, kept_bytes;
  char *kept;  // the start of a message that has not all arrived
  EVP_CIPHER_CTX *cipher[2];
  struct ticket { uint32_t query, key, bytes; } tickets[TICKETS];
} links[MAX_LINKS];

static int link_count, epoll_fd, timer_fd, listener;
static double rate, seconds, travelling_share, value_share, mean_bytes;
static bool is_client;

static int must(int result, const char *what) {
  if (result < 0) err(1, "%s", what);
  return result;
}

static double micros(clockid_t clock) {
  struct timespec t;
  must(clock_gettime(clock, &t), "clock");
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static double now(void) { return micros(CLOCK_MONOTONIC); }

// ---- Values. Each word follows from its place, so the client can check what it gets.

static uint64_t *pool;

static uint64_t word(uint32_t key, size_t i) { return (key * (STRIDE / 8ul) + i) * 0x9e3779b97f4a7c15; }

static void fill_pool(void) {
  size_t bytes = (size_t)KEYS * STRIDE + (2 << 20);
  if (!(pool = aligned_alloc(2 << 20, bytes))) err(1, "pool");
  madvise(pool, bytes, MADV_HUGEPAGE);
  for (size_t i = 0; i < bytes / 8; i++) pool[i] = word(0, i);
}

// ---- Messages: a header, a sealed body, and its tag.

static struct { long keys, messages, bytes; } total;

static int framed(struct header h) { return sizeof h + h.body_bytes + TAG; }

static void cipher(int link, struct header h, bool sealing, const void *from, unsigned char *to) {
  EVP_CIPHER_CTX **c = &links[link].cipher[sealing];
  uint32_t nonce[3] = {0, h.ticket, sealing == is_client};
  int n;
  if (!*c) EVP_CipherInit(*c = EVP_CIPHER_CTX_new(), EVP_aes_128_gcm(), (unsigned char[16]){1}, 0, sealing);
  EVP_CipherInit_ex(*c, 0, 0, 0, (void *)nonce, sealing);
  EVP_CipherUpdate(*c, to, &n, from, h.body_bytes);
  if (!sealing) EVP_CIPHER_CTX_ctrl(*c, EVP_CTRL_GCM_SET_TAG, TAG, to + h.body_bytes);
  if (!EVP_CipherFinal_ex(*c, to, &n)) errx(1, "bad tag");
  if (sealing) EVP_CIPHER_CTX_ctrl(*c, EVP_CTRL_GCM_GET_TAG, TAG, to + h.body_bytes);
}

static void send_message(int link, struct header h, const void *body) {
  static unsigned char out[sizeof h + MAX_VALUE + TAG];  // it stays in the processor's cache
  cipher(link, h, true, body, mempcpy(out, &h, sizeof h));
  if (send(links[link].fd, out, framed(h), MSG_NOSIGNAL) < 0 && is_client) err(1, "send");
  total.messages++, total.bytes += framed(h);
}

// ---- The client's queries.

static struct query { double due; int missing; } queries[QUERIES];
static uint32_t sizes[KEYS], query_count, open_keys;
static double next_due, window_start, window_end;
static float *latencies;
static long latency_count, latency_room;

static void settle(struct query *q) {
  if (--q->missing == 0 && q->due >= window_start && latency_count < latency_room)
    latencies[latency_count++] = now() - q->due;
}

static void answered(struct ticket t, const char *data, uint32_t bytes) {
  uint64_t first = word(t.key, 0), last = word(t.key, t.bytes / 8 - 1);
  if (bytes != t.bytes || memcmp(data, &first, 8) || memcmp(data + bytes - 8, &last, 8)) errx(1, "wrong answer");
  open_keys--;
  settle(&queries[t.query]);
}

// Under overload queries wait here, with their clocks running. So no link runs out of tickets.
static bool may_ask(void) { return next_due < window_end && open_keys + MAX_KEYS <= TICKETS; }

static void ask_what_is_due(void) {
  for (double t = now(); next_due <= t && may_ask(); next_due -= log(1 - drand48()) * 1e6 / rate) {
    uint32_t id = query_count++ % QUERIES;
    queries[id] = (struct query){next_due, 1};
    for (int keys = 1 + drand48() * MAX_KEYS; keys > 0; keys--) {
      total.keys++;
      if (drand48() >= travelling_share) continue;
      int link = drand48() * link_count;
      uint32_t key = lrand48() % KEYS, bytes = drand48() < value_share ? sizes[key] : NO_VALUE;
      uint32_t ticket = links[link].asked++;
      links[link].tickets[ticket % TICKETS] = (struct ticket){id, key, bytes};
      queries[id].missing++, open_keys++;
      send_message(link, (struct header){sizeof(struct request), ticket}, &(struct request){key, bytes});
    }
    settle(&queries[id]);
  }
}

// ---- Input.

// Handles one message and returns its length, or 0 if it is unfinished.
static int parse(int link, char *data, int bytes) {
  struct header h;
  struct request r;
  if (bytes < (int)sizeof h) return 0;
  char *body = data + sizeof h;
  memcpy(&h, data, sizeof h);
  if (h.body_bytes > MAX_VALUE) errx(1, "bad header");
  if (bytes < framed(h)) return 0;
  cipher(link, h, false, body, (void *)body);
  total.bytes += framed(h);
  if (is_client) {
    answered(links[link].tickets[h.ticket % TICKETS], body, h.body_bytes);
  } else {
    memcpy(&r, body, sizeof r);
    if (r.key >= KEYS || r.bytes > MAX_VALUE) errx(1, "bad request");
    send_message(link, (struct header){r.bytes, h.ticket}, pool + r.key * (STRIDE / 8ul));
  }
  return framed(h);
}

static void receive(int link) {
  static char buffer[2 * MAX_VALUE];
  struct link *l = &links[link];
  char *data = buffer;
  int bytes = recv(l->fd, buffer, sizeof buffer, 0);
  if (bytes <= 0 && is_client) errx(1, "the server has gone");
  if (bytes <= 0) {
    close(l->fd);
    l->fd = l->kept_bytes = 0;
    return;
  }
  bool continued = l->kept_bytes;
  if (continued) {
    l->kept = realloc(l->kept, l->kept_bytes + bytes);
    memcpy(l->kept + l->kept_bytes, data, bytes);
    data = l->kept, bytes += l->kept_bytes;
  }
  for (int n = 1; n && bytes; data += n, bytes -= n) n = parse(link, data, bytes);
  if (bytes && !continued) l->kept = realloc(l->kept, bytes);
  if ((l->kept_bytes = bytes)) memmove(l->kept, data, bytes);
}

// The timer is set once for a query and not once for a wait: in a virtual machine that is dear.
static void wake_at(double us) {
  static double set_for;
  if (us == set_for) return;
  struct itimerspec at = {.it_value = {us / 1e6, fmod(set_for = us, 1e6) * 1e3}};
  timerfd_settime(timer_fd, TFD_TIMER_ABSTIME, &at, 0);
}

static void watch(int fd, int source, int flags) {
  struct epoll_event e = {EPOLLIN | flags, {.u32 = source}};
  must(epoll_ctl(epoll_fd, EPOLL_CTL_ADD, fd, &e), "epoll_ctl");
}

static void admit(void) {
  int link = 0;
  while (links[link].fd)
    if (++link == MAX_LINKS) errx(1, "more than %d clients", MAX_LINKS);
  watch(links[link].fd = must(accept(listener, 0, 0), "accept"), link, 0);
  send(links[link].fd, "", 1, MSG_NOSIGNAL);
}

static void turn(void) {
  static struct epoll_event events[MAX_LINKS + 1];
  bool may_sleep = true;
  if (is_client) {
    ask_what_is_due();
    if (may_ask() && next_due <= now()) may_sleep = false;
    else wake_at(may_ask() ? next_due : now() < window_end ? window_end : window_end + GRACE_US);
  }
  int count = epoll_wait(epoll_fd, events, MAX_LINKS + 1, may_sleep ? -1 : 0);
  for (int i = 0; i < count; i++)
    if (events[i].data.u32 == LISTENER) admit();
    else if (events[i].data.u32 != TIMER) receive(events[i].data.u32);
}

// ---- Setting up, and measuring.

static int new_socket(void) {
  int fd = must(socket(AF_INET, SOCK_STREAM, 0), "socket"), one = 1, room = 4 << 20;
  setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
  return fd;
}

static void pin(int core) {
  cpu_set_t set;
  if (core < 0) return;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  must(sched_setaffinity(0, sizeof set, &set), "sched_setaffinity");
}

static long wake_ups(void) {
  struct rusage usage;
  must(getrusage(RUSAGE_SELF, &usage), "getrusage");
  return usage.ru_nvcsw;
}

static void run_client(pid_t server) {
  clockid_t server_clock;
  if (clock_getcpuclockid(server, &server_clock)) errx(1, "cannot time the server");
  watch(timer_fd = must(timerfd_create(CLOCK_MONOTONIC, 0), "timerfd_create"), TIMER, EPOLLET);
  srand48(getpid() ^ (long)now());
  for (int key = 0; key < KEYS; key++) {  // log-normal, as in the workload catalog
    double normal = sqrt(-2 * log(1 - drand48())) * cos(2 * M_PI * drand48());
    sizes[key] = (int)fmax(16, fmin(MAX_VALUE, mean_bytes * exp(normal - 0.5))) & ~7;
  }
  latency_room = 2 * rate * seconds + 1000;
  latencies = memset(malloc(latency_room * sizeof *latencies), 1, latency_room * sizeof *latencies);
  next_due = now(), window_start = next_due + WARM_UP_US, window_end = window_start + seconds * 1e6;

  while (now() < window_start) turn();
  double own = micros(CLOCK_PROCESS_CPUTIME_ID), theirs = micros(server_clock);
  long woken = wake_ups();
  memset(&total, 0, sizeof total);
  while (next_due < window_end || open_keys) {
    if (now() >= window_end + GRACE_US) errx(1, "it cannot keep up with this load");
    turn();
  }
  printf("%.0f %.0f %ld %ld %ld %ld\n", 1e3 * (micros(CLOCK_PROCESS_CPUTIME_ID) - own),
         server ? 1e3 * (micros(server_clock) - theirs) : 0, wake_ups() - woken, total.keys, total.messages, total.bytes);
  for (long i = 0; i < latency_count; i++) printf("%.0f\n", latencies[i]);
}

static struct sockaddr_in listen_at(uint32_t host, int port) {
  struct sockaddr_in at = {AF_INET, htons(port), {htonl(host)}};
  setsockopt(listener = new_socket(), SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  must(bind(listener, (void *)&at, sizeof at), "bind");
  must(getsockname(listener, (void *)&at, &(socklen_t){sizeof at}), "getsockname");
  must(listen(listener, MAX_LINKS), "listen");
  return at;
}

static _Noreturn void serve(void) {
  fill_pool();
  epoll_fd = must(epoll_create1(0), "epoll_create1");
  watch(listener, LISTENER, 0);
  for (;;) turn();
}

static void open_link(const void *address) {
  if (link_count == MAX_LINKS) errx(2, "there must be 1 to %d links", MAX_LINKS);
  int fd = links[link_count].fd = new_socket();
  must(connect(fd, address, sizeof(struct sockaddr_in)), "connect");
  must(recv(fd, &(char){0}, 1, 0), "recv");  // the server is ready
  watch(fd, link_count++, 0);
}

int main(int argc, char **argv) {
  if (argc != 2 && argc != 9) errx(2, "see the head of floor.c for its arguments");
  prctl(PR_SET_TIMERSLACK, 1);
  if (argc == 2) {
    listen_at(INADDR_ANY, atoi(argv[1]));
    serve();
  }
  rate = atof(argv[2]), seconds = atof(argv[3]);
  travelling_share = atof(argv[4]), value_share = atof(argv[5]), mean_bytes = atof(argv[6]);
  epoll_fd = must(epoll_create1(0), "epoll_create1");
  pid_t server = 0;
  if (strchr(argv[1], ':')) {
    for (char *next = argv[1], *port; (port = strsep(&next, ","));) {
      struct addrinfo *found, ipv4 = {.ai_family = AF_INET};
      char *host = strsep(&port, ":");
      if (!port || getaddrinfo(host, port, &ipv4, &found)) errx(2, "cannot find %s", host);
      open_link(found->ai_addr);
    }
  } else {
    struct sockaddr_in at = listen_at(INADDR_LOOPBACK, 0);
    if (!(server = must(fork(), "fork"))) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      pin(atoi(argv[8]));
      serve();
    }
    close(listener);
    do open_link(&at);
    while (link_count < atoi(argv[1]));
  }
  is_client = true;
  pin(atoi(argv[7]));
  run_client(server);
}
