package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.time.Clock;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The permits for one server's reads of values at one storage group. The queues of all its loops
 * take turns at them, and a read keeps its permit until it ends. From any thread.
 *
 * <p>Once a read has been shed, the group counts as overloaded for as long as reads queue for it. A
 * miss is then turned away at once, for the cost of a hit, unless its client says that it has been
 * turned away before. Each client chooses whole queries to send again, and no more than are
 * answered soon, so storage's time goes to queries that succeed.
 */
public final class ReadWindow {
  /** Outlasts the dips in the queue, as clients adjust their windows. */
  static final long OVERLOAD_NANOS = Duration.ofMillis(500).toNanos();

  /** For so long after an overload, a queue alone brings it back. */
  private static final long WARY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A queue stands if it takes longer than this to get through. */
  static final long STANDING_NANOS = Duration.ofMillis(20).toNanos();

  /** One queue's claim on the window, whose lock guards it. */
  static final class Turn {
    private final boolean deputy;
    private final Runnable wake;
    private int wanted;
    private int granted;

    /**
     * @param deputy whether its reads are for keys that are not served here. Those get half of the
     *     permits at most, so that the readers of a dead server's ranges leave room for fills
     * @param wake called on any thread, once there are permits to {@link #take}
     */
    Turn(boolean deputy, Runnable wake) {
      this.deputy = deputy;
      this.wake = wake;
    }
  }

  private final Clock clock;
  private final ReadLimit limit;
  private final SequencedSet<Turn> waiting = new LinkedHashSet<>();
  private volatile int out;
  private int outForDeputies;
  private volatile long overloadedUntilNanos;
  private volatile @Nullable Decline outage;

  ReadWindow(Clock clock) {
    this.clock = clock;
    this.limit = new ReadLimit(clock.nanos());
    this.overloadedUntilNanos = clock.nanos() - WARY_NANOS;
  }

  /** Returns up to {@code wanted} permits. If that is too few, the turn waits for more. */
  synchronized int take(Turn turn, int wanted) {
    int taken = Math.min(wanted, turn.granted + (waiting.isEmpty() ? roomFor(turn) : 0));
    count(turn, taken - turn.granted);
    turn.granted = 0;
    turn.wanted = wanted - taken;
    if (turn.wanted == 0) {
      waiting.remove(turn);
    } else if (taken > 0) {
      waiting.addLast(turn);
    } else {
      waiting.add(turn);
    }
    grant();
    return taken;
  }

  /** Takes back permits that were not used. */
  synchronized void giveBack(Turn turn, int permits) {
    count(turn, -permits);
    grant();
  }

  /** Takes back the permit of a read that has ended, with a value unless there is a reason why. */
  synchronized void ended(
      Turn turn, long sentNanos, long tookNanos, int valueBytes, @Nullable Decline why) {
    if (why == null) {
      limit.found(valueBytes);
    }
    boolean refused = why != null && why.isOverload();
    outage = refused ? null : why;
    if (refused) {
      limit.refused(out, sentNanos, clock.nanos());
    } else {
      limit.ended(out, sentNanos, tookNanos, clock.nanos());
    }
    giveBack(turn, 1);
  }

  /** The first turn collects permits until its loop comes for them, so batches stay whole. */
  private void grant() {
    Iterator<Turn> turns = waiting.iterator();
    while (out < limit.reads() && turns.hasNext()) {
      Turn turn = turns.next();
      int permits = Math.min(turn.wanted - turn.granted, roomFor(turn));
      if (permits > 0 && turn.granted == 0) {
        turn.wake.run();
      }
      turn.granted += permits;
      count(turn, permits);
      if (turn.granted == turn.wanted) {
        turns.remove();
      }
    }
  }

  private int roomFor(Turn turn) {
    int room = limit.reads() - out;
    int share = Math.max(1, limit.reads() / 2) - outForDeputies;
    return Math.max(0, turn.deputy ? Math.min(room, share) : room);
  }

  private synchronized void count(Turn turn, int permits) {
    out += permits;
    outForDeputies += turn.deputy ? permits : 0;
  }

  /** Why the last read failed, if it did. A queue is then no sign of overload. */
  @Nullable Decline outage() {
    return outage;
  }

  public boolean isOverloaded(long nowNanos) {
    return overloadedUntilNanos - nowNanos > 0 && out > 0 && outage == null;
  }

  void noteShed(long nowNanos) {
    overloadedUntilNanos = nowNanos + OVERLOAD_NANOS;
  }

  /** Takes the time for which the head of a queue has waited, and says if that is an overload. */
  boolean noteQueue(long headNanos, long nowNanos) {
    boolean lasts = headNanos > STANDING_NANOS && nowNanos - overloadedUntilNanos < WARY_NANOS;
    if (lasts) {
      noteShed(nowNanos);
    }
    return lasts;
  }
}
