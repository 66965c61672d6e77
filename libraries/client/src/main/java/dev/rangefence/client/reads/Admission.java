package dev.rangefence.client.reads;

import dev.rangefence.client.Reason;
import dev.rangefence.client.links.Connection;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Retries;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admission control for reads. It holds a surplus back by whole reads, so that no server works on
 * some keys of a read that fails for want of the others. A read can wait for two things:
 *
 * <ul>
 *   <li><b>A server's time.</b> A new read sends nothing while the window of one of its links is
 *       full. Each such link has a queue, so a slow server holds up only its own readers.
 *   <li><b>Storage's time.</b> A server that is short of it serves only misses that ask again. A
 *       read needs a <em>permit</em> for that, and keeps it until it ends. {@link PermitLimit} says
 *       how many there are. Each read is first sent without one, since it may be all hits. But a
 *       refusal costs the server too, so while no reads are hits only a sample is sent that way.
 * </ul>
 *
 * <p>Reads wait in order, for as long as they could still be answered in time. That gets a burst
 * through, and a passing shortage of CPU. Once one has waited in vain, the overload is a lasting
 * one, and until it is over those that get no turn soon are refused.
 */
final class Admission {
  /** A permit is freed after this, so that one dead server cannot hold up the reads of others. */
  private static final long STALLED_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration POLL_PAUSE = Duration.ofMillis(2);

  /** A long queue is worked off in parts, so that the loop sees to its links in between. */
  private static final int MAX_STEPS_PER_POLL = 1024;

  /** Or whole queues would go to and fro between links that are full by turns. */
  private static final int MAX_MOVES_PER_POLL = 16;

  /** A read that leaves a queue needs this much time, beyond what others have taken. */
  private static final long SPARE_NANOS = Duration.ofMillis(250).toNanos();

  private static final Failure SURPLUS =
      new Failure(Reason.OVERLOADED, "the servers are shedding load, and this client's reads miss");

  private static final Comparator<Ticket> IN_ORDER = Comparator.comparingLong(it -> it.number);

  private final Loop loop;
  private final Retries retries;
  private final OverloadGauge overload = new OverloadGauge(this::isIdle);

  /** Has a queue, be it empty, for each link that has been found full. */
  private final Map<Connection, Queue<Ticket>> awaitingLinks = new LinkedHashMap<>();

  private final Queue<Ticket> awaitingPermits = new PriorityQueue<>(IN_ORDER);

  /** The tickets that count against the limit, oldest first. */
  private final Set<Ticket> permits = new LinkedHashSet<>();

  private final PermitLimit limit;
  private int permittedKeys;
  private long lastNumber;
  private boolean pollDue;

  Admission(Loop loop, Retries retries) {
    this.loop = loop;
    this.retries = retries;
    this.limit = new PermitLimit(loop.clock().nanos());
  }

  /** If so, a new read need not be {@linkplain #admit admitted}. It looks at no clock. */
  boolean isCalm() {
    return !pollDue && !overload.mayBeLasting();
  }

  /** Makes a new read's first attempt now or later, or fails the read. */
  void admit(AdmittedRead<?> read, Runnable attempt) {
    readmit(read, () -> screen(read, attempt));
  }

  /**
   * The same for a key that had lost its server. An outage ends for all of its reads at once, and
   * they would swamp the first server that is back.
   */
  void readmit(AdmittedRead<?> read, Runnable attempt) {
    if (read.ticket != null && read.ticket.isQueued()) {
      read.ticket.attempts.add(attempt);
      return;
    }
    Connection busy = awaitingLinks.isEmpty() ? null : busiestOf(read);
    if (busy == null) {
      attempt.run();
    } else {
      Ticket ticket = hold(read, new Failure(Reason.OVERLOADED, busy.address() + " is far behind"));
      ticket.attempts.add(attempt);
      ticket.await(queueFor(busy));
    }
  }

  /** One of the read's links that is full, or else one that others wait for. */
  private @Nullable Connection busiestOf(AdmittedRead<?> read) {
    Connection awaited = null;
    for (Connection server : read.servers()) {
      Queue<Ticket> queue = awaitingLinks.get(server);
      if (isFull(server)) {
        return server;
      } else if (queue != null && !queue.isEmpty()) {
        awaited = server;
      }
    }
    return awaited;
  }

  /** The readers of a server that has failed go elsewhere. */
  private static boolean isFull(Connection server) {
    return server.problem() == null && server.window().isFull();
  }

  private void screen(AdmittedRead<?> read, Runnable attempt) {
    long nowNanos = loop.clock().nanos();
    boolean shedding =
        !awaitingPermits.isEmpty() || (overload.isLasting(nowNanos) && limit.isInUse(nowNanos));
    if (shedding
        && overload.doAllMiss()
        && (hasFreePermit(nowNanos) || !overload.takesSample(nowNanos))) {
      hold(read, SURPLUS).withPermit(attempt);
    } else {
      attempt.run();
    }
  }

  /** A key has filled this link's window. */
  void filled(Connection server) {
    queueFor(server);
    pollSoon();
  }

  private Queue<Ticket> queueFor(Connection server) {
    return awaitingLinks.computeIfAbsent(server, unused -> new PriorityQueue<>(IN_ORDER));
  }

  /** Some key of the read was turned away, or was answered but not as a hit. */
  void missed(AdmittedRead<?> read) {
    if (!read.missed) {
      read.missed = true;
      overload.missed();
    }
  }

  /** Takes a key that was turned away. Makes {@code attempt} now or later, or fails the read. */
  void retry(AdmittedRead<?> read, Failure why, int earlierRefusals, Runnable attempt) {
    missed(read);
    Ticket ticket = hold(read, why);
    limit.shed(loop.clock().nanos());
    // Unless it was screened, each key's first attempt was made without the permit.
    int refusalsWithPermit = earlierRefusals + (ticket.screened ? 1 : 0);
    if (ticket.permitted && refusalsWithPermit > 0) {
      limit.refused(permittedKeys, loop.clock().nanos());
      retries.backOff(refusalsWithPermit - 1, attempt);
    } else {
      ticket.withPermit(attempt);
    }
  }

  /** The read has ended, in whatever way. */
  void ended(AdmittedRead<?> read, boolean answered) {
    if (answered && !read.missed) {
      overload.hit();
    }
    Ticket ticket = read.ticket;
    if (ticket != null && ticket.permitted) {
      if (answered) {
        long nowNanos = loop.clock().nanos();
        boolean scarce = 2 * permittedKeys >= limit.keys() || !awaitingPermits.isEmpty();
        limit.answered(scarce ? read.keys() : 0, nowNanos - ticket.sinceNanos, nowNanos);
      }
      ticket.free();
    }
  }

  private Ticket hold(AdmittedRead<?> read, Failure why) {
    long nowNanos = loop.clock().nanos();
    Ticket ticket = read.ticket == null ? new Ticket(read, why, nowNanos) : read.ticket;
    read.ticket = ticket;
    read.obstacle = why;
    ticket.why = why;
    ticket.screened |= SURPLUS.equals(why);
    ticket.heldUntilNanos = nowNanos;
    return ticket;
  }

  private boolean isIdle() {
    return permits.isEmpty() && !pollDue;
  }

  private boolean hasFreePermit(long nowNanos) {
    return awaitingPermits.isEmpty() && isUnderLimit(nowNanos);
  }

  private boolean isUnderLimit(long nowNanos) {
    while (permittedKeys >= limit.keys()) {
      Ticket oldest = permits.iterator().next();
      if (nowNanos - oldest.sinceNanos < STALLED_NANOS) {
        return false;
      }
      oldest.free();
    }
    return true;
  }

  /** By a timer, which also finds stalled permits and overdue reads when nothing else happens. */
  private void pollSoon() {
    if (!pollDue && !(awaitingPermits.isEmpty() && awaitingLinks.isEmpty())) {
      loop.schedule(POLL_PAUSE, this::poll);
      pollDue = true;
    }
  }

  private void poll() {
    try {
      long nowNanos = loop.clock().nanos();
      int steps = MAX_STEPS_PER_POLL / (1 + awaitingLinks.size()) + 1;
      pollPermits(steps, nowNanos);
      for (Connection server : List.copyOf(awaitingLinks.keySet())) {
        pollLink(server, steps, nowNanos);
      }
    } finally {
      pollDue = false;
      pollSoon();
    }
  }

  private void pollPermits(int steps, long nowNanos) {
    for (int step = 0; step < steps && !awaitingPermits.isEmpty(); step++) {
      if (!awaitingPermits.element().isTooLate(nowNanos) && isUnderLimit(nowNanos)) {
        awaitingPermits.remove().permit(nowNanos);
      } else if (!refusesFirst(awaitingPermits, nowNanos)) {
        break;
      }
    }
  }

  private void pollLink(Connection server, int steps, long nowNanos) {
    Queue<Ticket> queue = queueFor(server);
    int moves = 0;
    for (int step = 0; step < steps && !queue.isEmpty(); step++) {
      Ticket first = queue.element();
      if (!first.isTooLate(nowNanos) && !isFull(server) && moves < MAX_MOVES_PER_POLL) {
        Connection other = busiestOf(first.read);
        if (other == null || !isFull(other)) {
          queue.remove().go(nowNanos);
        } else if (!refusesFirst(queue, nowNanos)) {
          queueFor(other).add(queue.remove());
          moves++;
        }
      } else if (!refusesFirst(queue, nowNanos)) {
        break;
      }
    }
    if (queue.isEmpty() && !isFull(server)) {
      awaitingLinks.remove(server);
    }
  }

  /** Takes a queue whose first read cannot go. Fails that unless it should wait, and says so. */
  private boolean refusesFirst(Queue<Ticket> queue, long nowNanos) {
    Ticket first = queue.element();
    long waitedNanos = nowNanos - first.sinceNanos;
    if (!first.isTooLate(nowNanos) && !overload.isSurplus(waitedNanos, nowNanos)) {
      return false;
    }
    queue.remove();
    if (!first.read.done()) {
      // The backlog of an outage has little time left, and does not show that an overload lasts.
      overload.refused(first.read.metOutage ? 0 : waitedNanos, nowNanos);
      first.read.fail(first.why);
    }
    return true;
  }

  /** One read's wait in a queue, and its permit once it has one. */
  final class Ticket {
    private final AdmittedRead<?> read;
    private final long number = ++lastNumber;
    private final long issuedNanos;
    private List<Runnable> attempts = new ArrayList<>();
    private Failure why;
    private boolean permitted;

    /** Whether it needed its permit for its first attempt. */
    private boolean screened;

    /** When it joined a queue, or got its permit. */
    private long sinceNanos;

    /** When the read was last turned away, or given its turn. */
    private long heldUntilNanos;

    private Ticket(AdmittedRead<?> read, Failure why, long nowNanos) {
      this.read = read;
      this.why = why;
      this.issuedNanos = nowNanos;
    }

    boolean hasPermit() {
      return permitted;
    }

    /** Whether the overload has held the read back for longer than it had left after that. */
    boolean isToBlame() {
      return read.hasWaitedTooLong(issuedNanos, heldUntilNanos);
    }

    /** A read waits for half of its time at least, and for three quarters at most. */
    private boolean isTooLate(long nowNanos) {
      long neededNanos = Math.max(SPARE_NANOS + limit.usualNanos(), (nowNanos - sinceNanos) / 3);
      return read.done()
          || (read.hasWaitedTooLong(sinceNanos, nowNanos)
              && read.deadlineNanos - nowNanos < neededNanos);
    }

    private void await(Queue<Ticket> queue) {
      sinceNanos = loop.clock().nanos();
      overload.waits(read.deadlineNanos - sinceNanos);
      queue.add(this);
      pollSoon();
    }

    private void withPermit(Runnable attempt) {
      long nowNanos = loop.clock().nanos();
      boolean queued = isQueued();
      attempts.add(attempt);
      if (queued) {
        return;
      }
      if (permitted) {
        runAttempts();
      } else if (hasFreePermit(nowNanos)) {
        permit(nowNanos);
      } else {
        await(awaitingPermits);
      }
    }

    private boolean isQueued() {
      return !attempts.isEmpty();
    }

    private void permit(long nowNanos) {
      permitted = true;
      sinceNanos = nowNanos;
      permits.add(this);
      permittedKeys += read.keys();
      go(nowNanos);
    }

    private void go(long nowNanos) {
      heldUntilNanos = nowNanos;
      overload.admitted();
      runAttempts();
    }

    private void runAttempts() {
      List<Runnable> due = attempts;
      attempts = new ArrayList<>();
      due.forEach(Runnable::run);
    }

    private void free() {
      if (permits.remove(this)) {
        permittedKeys -= read.keys();
      }
    }
  }
}
