package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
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
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  private static final long CALM_NANOS = Duration.ofMillis(500).toNanos();
  private static final long FIRST_BYTES = 256L * Operation.BASE_WEIGHT_BYTES;

  // A round of quick reads raises the limit by a quarter, and one of nearly slow reads by a 32nd.
  private static final int QUICK_GROWTH_DIVISOR = 4;
  private static final int GROWTH_DIVISOR = 32;

  /** Reads are screened while under one in so many is all hits, and one in so many is sampled. */
  private static final int FEW = 16;

  private static final int MIN_SAMPLE = 64;
  private static final long MIN_SAMPLE_NANOS = Duration.ofMillis(250).toNanos();

  private static final Failure SURPLUS =
      new Failure(Reason.OVERLOADED, "the servers are shedding load, and this client's reads miss");

  private final Loop loop;
  private final Retries retries;
  private final Queue<Ticket> line = new ArrayDeque<>();
  private long limitBytes = FIRST_BYTES;
  private long placedBytes;
  private long shrunkNanos;
  private long refusingUntilNanos;
  private boolean refusing;
  private boolean callDue;

  private boolean screening;
  private long sampleSinceNanos;
  private int sampled;
  private int turnedAway;

  RetryWindow(Loop loop, Retries retries) {
    this.loop = loop;
    this.retries = retries;
    this.shrunkNanos = loop.clock().nanos();
    this.refusingUntilNanos = shrunkNanos;
  }

  /** Says whether a new read may be sent, and fails it if not. */
  boolean admits(Operation<?> read) {
    return !refusing || screen(read, loop.clock().nanos());
  }

  private boolean screen(Operation<?> read, long nowNanos) {
    if (nowNanos - refusingUntilNanos >= 0) {
      refusing = false;
      return true;
    }
    if (sampled >= MIN_SAMPLE && nowNanos - sampleSinceNanos >= MIN_SAMPLE_NANOS) {
      screening = sampled - turnedAway < sampled / FEW;
      beginSample(nowNanos);
    }
    if (!screening || (!hasPlace() && loop.random().nextInt(FEW) == 0)) {
      sampled++;
      return true;
    }
    if (hasPlace()) {
      return issueTicket(read, SURPLUS) != null;
    }
    refuse(read, SURPLUS, nowNanos);
    return false;
  }

  private void beginSample(long nowNanos) {
    sampleSinceNanos = nowNanos;
    sampled = 0;
    turnedAway = 0;
  }

  /** Whether no read waits for a place, or has lately been refused one. */
  boolean isCalm() {
    return line.isEmpty() && loop.clock().nanos() - refusingUntilNanos >= 0;
  }

  private boolean hasPlace() {
    return line.isEmpty() && placedBytes < limitBytes;
  }

  /** Makes {@code attempt} now or later, or fails the read with {@code why}. */
  void retry(Operation<?> read, Failure why, int earlierRefusals, Runnable attempt) {
    Ticket ticket = read.ticket;
    if (ticket == null) {
      turnedAway++;
      ticket = issueTicket(read, why);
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

  private @Nullable Ticket issueTicket(Operation<?> read, Failure why) {
    long nowNanos = loop.clock().nanos();
    refuseOverdue(nowNanos);
    boolean free = hasPlace();
    if (!free && refusingUntilNanos - nowNanos > 0) {
      refuse(read, why, nowNanos);
      return null;
    }
    Ticket ticket = new Ticket(read, why, nowNanos);
    read.ticket = ticket;
    if (free) {
      ticket.place(nowNanos);
    } else {
      line.add(ticket);
    }
    return ticket;
  }

  private void refuse(Operation<?> read, Failure why, long nowNanos) {
    if (!refusing) {
      refusing = true;
      screening = false;
      beginSample(nowNanos);
    }
    refusingUntilNanos = nowNanos + CALM_NANOS;
    read.fail(why);
  }

  private void refuseOverdue(long nowNanos) {
    while (!line.isEmpty() && line.element().isOver(nowNanos)) {
      Ticket first = line.remove();
      if (!first.read.done()) {
        refuse(first.read, first.why, nowNanos);
      }
    }
  }

  private void callNext() {
    callDue = false;
    long nowNanos = loop.clock().nanos();
    for (refuseOverdue(nowNanos);
        !line.isEmpty() && placedBytes < limitBytes;
        refuseOverdue(nowNanos)) {
      line.remove().place(nowNanos);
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
      placedBytes += read.weightBytes;
      attempts.forEach(Runnable::run);
      attempts.clear();
    }

    boolean isPlaced() {
      return placed;
    }

    /** The read has ended, in whatever way. */
    void end() {
      if (!placed) {
        return;
      }
      long nowNanos = loop.clock().nanos();
      long tookNanos = nowNanos - sinceNanos;
      if (tookNanos > SLOW_NANOS) {
        // Once a round: the reads that were placed before the last change say nothing about it.
        if (sinceNanos - shrunkNanos >= 0) {
          shrunkNanos = nowNanos;
          limitBytes = Math.max(Operation.BASE_WEIGHT_BYTES, limitBytes - limitBytes / 4);
        }
      } else if (2 * placedBytes >= limitBytes) {
        limitBytes +=
            read.weightBytes / (tookNanos < SLOW_NANOS / 2 ? QUICK_GROWTH_DIVISOR : GROWTH_DIVISOR);
      }
      placedBytes -= read.weightBytes;
      if (!line.isEmpty() && !callDue) {
        callDue = true;
        loop.execute(RetryWindow.this::callNext);
      }
    }
  }
}
