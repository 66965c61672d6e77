package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which reads ask again after a server has turned them away for overload. A server that is
 * short of storage's time gives it only to keys that ask again. So this is where the surplus is
 * chosen, and it is chosen by whole reads: none gets some of its keys from storage in vain.
 *
 * <p>A read that is turned away takes a <em>place</em>, and keeps it until it ends. There are more
 * places while such reads are quick, and fewer while they are slow. With no place free it waits in
 * line, which gets a burst through. Once a read has waited for half of its time, the overload is no
 * burst, and until it is over those that find no place are refused at once.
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

  private static final Duration CALL_PAUSE = Duration.ofMillis(2);
  private static final long FIRST_BYTES = 256L * Operation.BASE_WEIGHT_BYTES;

  // A round of quick reads raises the limit by a quarter, and one of nearly slow reads by a 32nd.
  private static final int QUICK_GROWTH_DIVISOR = 4;
  private static final int GROWTH_DIVISOR = 32;

  private static final Failure SURPLUS =
      new Failure(Reason.OVERLOADED, "the servers are shedding load, and this client's reads miss");

  private final Loop loop;
  private final Retries retries;
  private final OverloadGauge overload = new OverloadGauge();
  private final Queue<Ticket> line = new ArrayDeque<>();

  /** The tickets that count against the limit, oldest first. */
  private final Set<Ticket> places = new LinkedHashSet<>();

  private long limitBytes = FIRST_BYTES;
  private long placedBytes;
  private long shrunkNanos;
  private long fastestNanos = STALLED_NANOS;
  private long usualNanos;
  private boolean callDue;

  RetryWindow(Loop loop, Retries retries) {
    this.loop = loop;
    this.retries = retries;
    this.shrunkNanos = loop.clock().nanos();
  }

  /** Says whether a new read may be sent, and fails it if not. */
  boolean admits(Operation<?> read) {
    return !overload.mayBeLasting() || screen(read, loop.clock().nanos());
  }

  private boolean screen(Operation<?> read, long nowNanos) {
    if (!overload.isLasting(nowNanos)
        || !overload.doAllMiss()
        || (!hasPlace(nowNanos) && loop.random().nextInt(OverloadGauge.FEW) == 0)) {
      overload.sent();
      return true;
    }
    return issueTicket(read, SURPLUS, nowNanos) != null;
  }

  /** Whether no read waits for a place, or would be refused one. */
  boolean isCalm() {
    return line.isEmpty() && !overload.isLasting(loop.clock().nanos());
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
    if (ticket == null) {
      return;
    }
    if (!ticket.placed) {
      ticket.attempts.add(attempt);
    } else if (earlierRefusals == 0) {
      attempt.run();
    } else {
      retries.backOff(earlierRefusals - 1, attempt);
    }
  }

  private @Nullable Ticket issueTicket(Operation<?> read, Failure why, long nowNanos) {
    boolean free = hasPlace(nowNanos);
    if (!free && overload.isLasting(nowNanos)) {
      refuse(read, why, nowNanos);
      return null;
    }
    Ticket ticket = new Ticket(read, why, nowNanos);
    read.ticket = ticket;
    if (free) {
      ticket.place(nowNanos);
    } else {
      line.add(ticket);
      callSoon();
    }
    return ticket;
  }

  private boolean hasPlace(long nowNanos) {
    return line.isEmpty() && hasRoom(nowNanos);
  }

  private boolean hasRoom(long nowNanos) {
    while (placedBytes >= limitBytes) {
      Ticket oldest = places.iterator().next();
      if (nowNanos - oldest.sinceNanos < STALLED_NANOS) {
        return false;
      }
      oldest.free();
    }
    return true;
  }

  private void refuse(Operation<?> read, Failure why, long nowNanos) {
    overload.refused(nowNanos);
    read.fail(why);
  }

  /** By a timer, which also finds stalled places and overdue reads when nothing else happens. */
  private void callSoon() {
    if (!callDue && !line.isEmpty()) {
      callDue = true;
      loop.schedule(CALL_PAUSE, this::callNext);
    }
  }

  private void callNext() {
    long nowNanos = loop.clock().nanos();
    while (!line.isEmpty() && (line.element().isOver(nowNanos) || hasRoom(nowNanos))) {
      Ticket first = line.remove();
      if (!first.isOver(nowNanos)) {
        first.place(nowNanos);
      } else if (!first.read.done()) {
        refuse(first.read, first.why, nowNanos);
      }
    }
    callDue = false;
    callSoon();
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
        limitBytes = Math.max(Operation.BASE_WEIGHT_BYTES, limitBytes - limitBytes / 4);
      }
    } else if (2 * placedBytes >= limitBytes || !line.isEmpty()) {
      boolean quick = queuedNanos < QUEUE_NANOS / 2;
      limitBytes += ended.read.weightBytes / (quick ? QUICK_GROWTH_DIVISOR : GROWTH_DIVISOR);
    }
  }

  /** One read's place, or its wait for one. */
  final class Ticket {
    private final Operation<?> read;
    private final Failure why;
    private final List<Runnable> attempts = new ArrayList<>();
    private boolean placed;
    private long sinceNanos;

    private Ticket(Operation<?> read, Failure why, long nowNanos) {
      this.read = read;
      this.why = why;
      this.sinceNanos = nowNanos;
    }

    private boolean isOver(long nowNanos) {
      return read.done() || read.hasWaitedTooLong(sinceNanos, nowNanos);
    }

    private void place(long nowNanos) {
      placed = true;
      sinceNanos = nowNanos;
      places.add(this);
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
