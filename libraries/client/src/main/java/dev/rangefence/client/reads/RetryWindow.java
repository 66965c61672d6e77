package dev.rangefence.client.reads;

import dev.rangefence.client.Reason;
import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.operations.Retries;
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
 * <p>A read that is turned away takes a <em>place</em>, and keeps it until it ends. {@link
 * PlaceLimit} says how many there are. With no place free it waits in line, for as long as it could
 * still be answered in time. That gets a burst through, and a passing shortage of CPU. Once reads
 * have waited in vain, or plainly will, the overload is a lasting one, and until it is over those
 * that find no place soon are refused.
 *
 * <p>Even then each read is sent once, since it may be all hits. But a refusal costs the server
 * too. So while next to none are, a new read needs a place before it is sent at all, and only a
 * sample of the others goes to find out whether that is still so.
 */
public final class RetryWindow {
  /** A place is freed after this, so that one dead server cannot hold up the reads of others. */
  private static final long STALLED_NANOS = Duration.ofMillis(500).toNanos();

  /** Refused any sooner, a caller that tries again at once would spin, and never get a place. */
  private static final long BRIEF_NANOS = Duration.ofMillis(20).toNanos();

  private static final Duration CALL_PAUSE = Duration.ofMillis(2);

  /** A long line is refused in parts, so that the loop sees to its links in between. */
  private static final int MAX_REFUSALS_PER_CALL = 1024;

  /** A read that leaves the line needs this much time, beyond what others have taken. */
  private static final long SPARE_NANOS = Duration.ofMillis(250).toNanos();

  /** A line that has grown this much faster than it moves will not be worked off in time. */
  private static final double HOPELESS_GROWTH = 3;

  /** The same while a server says that it is overloaded, so that it is not merely cold. */
  private static final double HOPELESS_GROWTH_IF_SHED = 1.5;

  private static final Failure SURPLUS =
      new Failure(Reason.OVERLOADED, "the servers are shedding load, and this client's reads miss");

  private final Loop loop;
  private final Retries retries;
  private final OverloadGauge overload = new OverloadGauge(this::isIdle);
  private final Queue<Ticket> line = new ArrayDeque<>();

  /** The tickets that count against the limit, oldest first. */
  private final Set<Ticket> places = new LinkedHashSet<>();

  private final PlaceLimit limit;
  private long placedBytes;
  private long placedEver;
  private boolean callDue;

  RetryWindow(Loop loop, Retries retries) {
    this.loop = loop;
    this.retries = retries;
    this.limit = new PlaceLimit(loop.clock().nanos());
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

  /** A server has refused a key for overload. */
  void shed() {
    limit.shed(loop.clock().nanos());
  }

  /** Makes {@code attempt} now or later, or fails the read with {@code why}. */
  void retry(Operation<?> read, Failure why, int earlierRefusals, Runnable attempt) {
    Ticket ticket = read.ticket;
    if (ticket == null) {
      missed(read);
      ticket = issueTicket(read, why, loop.clock().nanos());
    }
    ticket.heldUntilNanos = loop.clock().nanos();
    // Unless it was screened, each key's first attempt was made without the place.
    int refusalsWithPlace = earlierRefusals + (SURPLUS.equals(ticket.why) ? 1 : 0);
    if (ticket.placed && refusalsWithPlace > 0) {
      metQueue();
      retries.backOff(refusalsWithPlace - 1, attempt);
    } else {
      ticket.oncePlaced(attempt);
    }
  }

  /** A read with a place has been turned away, or has joined a long queue for a link. */
  void metQueue() {
    limit.shrink(loop.clock().nanos());
  }

  private Ticket issueTicket(Operation<?> read, Failure why, long nowNanos) {
    Ticket ticket = new Ticket(read, why, nowNanos);
    read.ticket = ticket;
    read.obstacle = why;
    if (hasPlace(nowNanos)) {
      ticket.place(nowNanos);
    } else {
      overload.waits(read.deadlineNanos - nowNanos);
      line.add(ticket);
      callSoon();
    }
    return ticket;
  }

  private boolean isTooLate(Ticket ticket, long nowNanos) {
    long leftNanos = ticket.read.deadlineNanos - nowNanos;
    return ticket.read.hasWaitedTooLong(ticket.sinceNanos, nowNanos)
        && (leftNanos < SPARE_NANOS + limit.usualNanos()
            || isHopeless(ticket, leftNanos, nowNanos));
  }

  /**
   * Whether the read at the end of the line would wait in vain. That is judged only once the first
   * has used two thirds of its time, since a cold server's pace rises tenfold in seconds.
   */
  private boolean isHopeless(Ticket first, long leftNanos, long nowNanos) {
    double growth = limit.isShed(nowNanos) ? HOPELESS_GROWTH_IF_SHED : HOPELESS_GROWTH;
    return (nowNanos - first.sinceNanos) / 2 >= leftNanos
        && line.size() > growth * (placedEver - first.placedBefore);
  }

  private boolean isIdle() {
    return places.isEmpty() && nobodyWaits();
  }

  private boolean nobodyWaits() {
    return line.isEmpty();
  }

  private boolean hasPlace(long nowNanos) {
    return nobodyWaits() && hasRoom(nowNanos);
  }

  private boolean hasRoom(long nowNanos) {
    while (placedBytes >= limit.bytes()) {
      Ticket oldest = places.iterator().next();
      if (nowNanos - oldest.sinceNanos < STALLED_NANOS) {
        return false;
      }
      oldest.free();
    }
    return true;
  }

  private void refuse(Ticket ticket, long nowNanos) {
    // The backlog of an outage has little time left, and does not show that an overload will last.
    overload.refused(ticket.read.metOutage ? 0 : nowNanos - ticket.sinceNanos, nowNanos);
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
    int refusalsLeft = MAX_REFUSALS_PER_CALL;
    for (Ticket first = line.peek(); first != null && refusalsLeft > 0; first = line.peek()) {
      if (first.read.done()) {
        line.remove();
      } else if (!isTooLate(first, nowNanos) && hasRoom(nowNanos)) {
        line.remove().place(nowNanos);
      } else if (isTooLate(first, nowNanos)
          || (nowNanos - first.sinceNanos >= BRIEF_NANOS && overload.isLasting(nowNanos))) {
        refusalsLeft--;
        refuse(line.remove(), nowNanos);
      } else {
        break;
      }
    }
    callDue = false;
    callSoon();
  }

  /** One read's place, or its wait for one. */
  public final class Ticket {
    private final Operation<?> read;
    private final Failure why;
    private final List<Runnable> attempts = new ArrayList<>();
    private final long placedBefore = placedEver;
    private boolean placed;
    private long sinceNanos;
    private final long issuedNanos;

    /** When the read was last turned away, or given its place. */
    private long heldUntilNanos;

    private Ticket(Operation<?> read, Failure why, long nowNanos) {
      this.read = read;
      this.why = why;
      this.sinceNanos = nowNanos;
      this.issuedNanos = nowNanos;
      this.heldUntilNanos = nowNanos;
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
      heldUntilNanos = nowNanos;
      places.add(this);
      placedEver++;
      placedBytes += read.weightBytes;
      overload.placed();
      attempts.forEach(Runnable::run);
      attempts.clear();
    }

    public boolean isPlaced() {
      return placed;
    }

    /** Whether the overload has held the read back for longer than it had left after that. */
    public boolean isToBlame() {
      return read.hasWaitedTooLong(issuedNanos, heldUntilNanos);
    }

    private void free() {
      if (places.remove(this)) {
        placedBytes -= read.weightBytes;
      }
    }

    /** The read has ended, in whatever way. */
    public void end() {
      if (placed) {
        long nowNanos = loop.clock().nanos();
        if (read.deadlineNanos - nowNanos > 0) {
          boolean scarce = 2 * placedBytes >= limit.bytes() || !nobodyWaits();
          limit.ended(
              scarce ? read.weightBytes : 0,
              nowNanos - sinceNanos,
              overload.mayBeLasting(),
              nowNanos);
        }
        free();
      }
    }
  }
}
