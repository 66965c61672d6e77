package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Decides which reads ask again after a server has turned them away for overload. A server that is
 * short of storage's time gives it only to keys that ask again. So this is where the surplus is
 * chosen, and it is chosen by whole reads: none gets some of its keys from storage in vain.
 *
 * <p>A read that is turned away takes a <em>place</em>, and keeps it until it ends. There are more
 * places while such reads are quick, and fewer while they are slow. With no place free it waits in
 * line, which gets a burst through. Once a read has waited for half of its time, or would, the
 * overload is no burst, and until it is over those that find no place soon are refused.
 *
 * <p>Even then each read is sent once, since it may be all hits. But a refusal costs the server
 * too. So while next to none are, a new read needs a place before it is sent at all, and only a
 * sample of the others goes to find out whether that is still so.
 */
final class RetryWindow {
  /** Long enough to keep a queue at the server, and well short of the wait at which it sheds. */
  private static final long QUEUE_NANOS = Duration.ofMillis(100).toNanos();

  /** A place is freed after this, so that one dead server cannot hold up the reads of others. */
  private static final long STALLED_NANOS = Duration.ofMillis(500).toNanos();

  /** Refused any sooner, a caller that tries again at once would spin, and never get a place. */
  private static final long BRIEF_NANOS = Duration.ofMillis(20).toNanos();

  private static final Duration CALL_PAUSE = Duration.ofMillis(2);
  private static final long FIRST_BYTES = 256L * Operation.BASE_WEIGHT_BYTES;

  /** So few keys are not the cause of a queue. A flood of hits beside them may be. */
  private static final long MIN_BYTES = 32L * Operation.BASE_WEIGHT_BYTES;

  // A round of quick reads raises the limit by a quarter, and one of nearly slow reads by a 32nd.
  private static final int QUICK_GROWTH_DIVISOR = 4;
  private static final int GROWTH_DIVISOR = 32;

  private static final Failure SURPLUS =
      new Failure(Reason.OVERLOADED, "the servers are shedding load, and this client's reads miss");

  private final Loop loop;
  private final Retries retries;
  private final OverloadGauge overload = new OverloadGauge(this::isIdle);
  private final Queue<Ticket> line = new ArrayDeque<>();

  private final Queue<Ticket> briefLine = new ArrayDeque<>();

  /** The tickets that count against the limit, oldest first. */
  private final Set<Ticket> places = new LinkedHashSet<>();

  private long limitBytes = FIRST_BYTES;
  private long placedBytes;
  private long placedEver;
  private long shrunkNanos;
  private long stalledNanos;
  private long fastestNanos = STALLED_NANOS;
  private long usualNanos;
  private boolean callDue;

  RetryWindow(Loop loop, Retries retries) {
    this.loop = loop;
    this.retries = retries;
    this.shrunkNanos = loop.clock().nanos();
    this.stalledNanos = shrunkNanos;
  }

  /** Whether an overload has lasted, or had at the last look. If so, ask {@link #screen}. */
  boolean isRefusing() {
    return overload.mayBeLasting();
  }

  /** Makes a new read's first attempt now or later, or fails the read. */
  void screen(Operation<?> read, Runnable attempt) {
    long nowNanos = loop.clock().nanos();
    if (!overload.isLasting(nowNanos)
        || !overload.doAllMiss()
        || (!hasPlace(nowNanos) && loop.random().nextInt(OverloadGauge.FEW) == 0)) {
      overload.sent();
      attempt.run();
    } else {
      issueTicket(read, SURPLUS, nowNanos).oncePlaced(attempt);
    }
  }

  /** Whether no read waits for a place, or would be refused one. */
  boolean isCalm() {
    return nobodyWaits() && !overload.isLasting(loop.clock().nanos());
  }

  /** Some key of the read was turned away, or was answered but not as a hit. */
  void missed(Operation<?> read) {
    if (!read.missed && read.ticket == null && overload.mayBeLasting()) {
      read.missed = true;
      overload.missed();
    }
  }

  /** Makes {@code attempt} now or later, or fails the read with {@code why}. */
  void retry(Operation<?> read, Failure why, int earlierRefusals, Runnable attempt) {
    Ticket ticket = read.ticket;
    if (ticket == null) {
      missed(read);
      ticket = issueTicket(read, why, loop.clock().nanos());
    }
    if (ticket.placed && earlierRefusals > 0) {
      retries.backOff(earlierRefusals - 1, attempt);
    } else {
      ticket.oncePlaced(attempt);
    }
  }

  private Ticket issueTicket(Operation<?> read, Failure why, long nowNanos) {
    Ticket ticket = new Ticket(read, why, nowNanos);
    read.ticket = ticket;
    read.obstacle = why;
    if (hasPlace(nowNanos)) {
      ticket.place(nowNanos);
    } else {
      boolean hopeless = overload.isLasting(nowNanos) || wouldWaitInVain(read, nowNanos);
      (hopeless ? briefLine : line).add(ticket);
      callSoon();
    }
    return ticket;
  }

  /** By the pace of the line, once that is known. A stall says nothing of the pace to come. */
  private boolean wouldWaitInVain(Operation<?> read, long nowNanos) {
    Ticket first = line.peek();
    if (first == null || stalledNanos - first.sinceNanos > 0) {
      return false;
    }
    long waitedNanos = nowNanos - first.sinceNanos;
    long placedMeanwhile = placedEver - first.placedBefore;
    return waitedNanos > STALLED_NANOS
        && placedMeanwhile > 0
        && waitedNanos / placedMeanwhile * line.size() > (read.deadlineNanos - nowNanos) / 2;
  }

  private boolean isIdle() {
    return places.isEmpty() && nobodyWaits();
  }

  private boolean nobodyWaits() {
    return line.isEmpty() && briefLine.isEmpty();
  }

  private boolean hasPlace(long nowNanos) {
    return nobodyWaits() && hasRoom(nowNanos);
  }

  private boolean hasRoom(long nowNanos) {
    while (placedBytes >= limitBytes) {
      Ticket oldest = places.iterator().next();
      if (nowNanos - oldest.sinceNanos < STALLED_NANOS) {
        return false;
      }
      oldest.free();
      stalledNanos = nowNanos;
    }
    return true;
  }

  private void refuse(Ticket ticket, long nowNanos) {
    overload.refused(nowNanos);
    ticket.read.fail(ticket.why);
  }

  /** By a timer, which also finds stalled places and overdue reads when nothing else happens. */
  private void callSoon() {
    if (!callDue && !nobodyWaits()) {
      callDue = true;
      loop.schedule(CALL_PAUSE, this::callNext);
    }
  }

  private void callNext() {
    long nowNanos = loop.clock().nanos();
    call(line, Long.MAX_VALUE, nowNanos);
    call(briefLine, BRIEF_NANOS, nowNanos);
    callDue = false;
    callSoon();
  }

  private void call(Queue<Ticket> waiting, long patienceNanos, long nowNanos) {
    for (Ticket first = waiting.peek(); first != null; first = waiting.peek()) {
      if (first.read.done()) {
        waiting.remove();
      } else if (first.read.hasWaitedTooLong(first.sinceNanos, nowNanos)) {
        refuse(waiting.remove(), nowNanos);
      } else if (hasRoom(nowNanos)) {
        waiting.remove().place(nowNanos);
      } else if (nowNanos - first.sinceNanos >= patienceNanos) {
        refuse(waiting.remove(), nowNanos);
      } else {
        return;
      }
    }
  }

  private void adjust(Ticket ended, long nowNanos) {
    long tookNanos = nowNanos - ended.sinceNanos;
    fastestNanos = Math.min(fastestNanos, tookNanos);
    usualNanos += (tookNanos - usualNanos) / 8;
    long queuedNanos = usualNanos - fastestNanos;
    if (queuedNanos > QUEUE_NANOS) {
      // Once a round: the reads that were placed before the last change say nothing about it.
      if (ended.sinceNanos - shrunkNanos >= 0 && tookNanos > QUEUE_NANOS) {
        shrunkNanos = nowNanos;
        limitBytes = Math.max(MIN_BYTES, limitBytes - limitBytes / 4);
      }
    } else if (2 * placedBytes >= limitBytes || !nobodyWaits()) {
      boolean quick = queuedNanos < QUEUE_NANOS / 2;
      limitBytes += ended.read.weightBytes / (quick ? QUICK_GROWTH_DIVISOR : GROWTH_DIVISOR);
    }
  }

  /** One read's place, or its wait for one. */
  final class Ticket {
    private final Operation<?> read;
    private final Failure why;
    private final List<Runnable> attempts = new ArrayList<>();
    private final long placedBefore = placedEver;
    private boolean placed;
    private long sinceNanos;

    private Ticket(Operation<?> read, Failure why, long nowNanos) {
      this.read = read;
      this.why = why;
      this.sinceNanos = nowNanos;
    }

    private void oncePlaced(Runnable attempt) {
      if (placed) {
        attempt.run();
      } else {
        attempts.add(attempt);
      }
    }

    private void place(long nowNanos) {
      placed = true;
      sinceNanos = nowNanos;
      places.add(this);
      placedEver++;
      placedBytes += read.weightBytes;
      overload.placed();
      attempts.forEach(Runnable::run);
      attempts.clear();
    }

    boolean isPlaced() {
      return placed;
    }

    private void free() {
      if (places.remove(this)) {
        placedBytes -= read.weightBytes;
      }
    }

    /** The read has ended, in whatever way. */
    void end() {
      if (placed) {
        adjust(this, loop.clock().nanos());
        free();
      }
    }
  }
}
