package dev.rangefence.client;

import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Flow control: a limit on the bytes of the operations in flight, and a queue for the others. An
 * operation takes a permit whole and keeps it until it ends, so none is served in part and in vain.
 *
 * <p>The limit follows CUBIC (RFC 9438) in outline. Congestion cuts it by a fixed share, once a
 * round trip. It then grows with the cube of the time since the last congestion, and is back at its
 * maximum after a second. That growth is the same for every client, so their shares become equal.
 * While operations wait, it also grows by a quarter in a round trip at most, or a slow server would
 * get the whole queue before its first refusal came back.
 *
 * <p>The queue is adaptive LIFO. The oldest goes first while it has a quarter of its wait to spare
 * and the queue is not nearly full, which gets a whole burst through. Otherwise the overload is a
 * lasting one, and the newest goes first, so that what is served is served quickly. An operation
 * fails here only if the queue is full, and then it is the oldest. {@link OpenOperations} ends
 * those whose deadlines pass.
 */
final class Window {
  private static final double KEPT_SHARE = 0.7;
  private static final double RECOVERY_NANOS = 1e9;
  private static final double USUAL_GROWTH = 0.25;

  /** So that the loop sees to its links in between. */
  private static final int ADMISSIONS_PER_TASK = 256;

  private final Loop loop;
  private final long minBytes;
  private final long restingBytes;
  private final long maxBytes;
  private final long maxWaitingBytes;
  private final double growthPerRound;
  private final Failure full;

  private @Nullable Permit oldest;
  private @Nullable Permit newest;
  private long waitingBytes;
  private long inFlightBytes;

  /** The limit at the last congestion, and when that was. */
  private long baseBytes;

  private long congestedNanos;

  /** The permits that have been given back since then, and were not turned away. */
  private long endedBytes;

  /** Counts the cuts. Operations that were admitted before the last one cause no further cut. */
  private long round;

  private boolean admissionDue;

  /** Takes the bounds of the limit, and that of the queue. One operation may exceed either. */
  Window(Loop loop, long minBytes, long maxBytes, long maxWaitingBytes) {
    this(loop, minBytes, maxBytes, maxBytes, maxWaitingBytes, USUAL_GROWTH);
  }

  /**
   * Also takes the limit that it starts with and that time alone restores, and the share by which
   * it may grow in a round trip besides.
   */
  Window(
      Loop loop,
      long minBytes,
      long restingBytes,
      long maxBytes,
      long maxWaitingBytes,
      double growthPerRound) {
    this.restingBytes = restingBytes;
    this.growthPerRound = growthPerRound;
    this.loop = loop;
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    this.maxWaitingBytes = maxWaitingBytes;
    this.baseBytes = restingBytes;
    this.congestedNanos = loop.clock().nanos();
    this.full = new Failure(Reason.OVERLOADED, "this client's queue is full");
  }

  /**
   * Runs {@code attempt} once the operation has a permit, which may be now. The operation gives up
   * its place in any other window. It must be open in {@link OpenOperations}.
   */
  void enter(Operation<?> operation, Runnable attempt) {
    if (operation.done()) {
      return;
    }
    Permit permit = permitOf(operation);
    if (permit == null) {
      leave(operation);
      permit = new Permit(operation, loop.clock().nanos());
      operation.permit = permit;
      if (oldest == null && permit.sinceNanos - congestedNanos >= RECOVERY_NANOS) {
        baseBytes = Math.max(baseBytes, restingBytes);
      }
      if (oldest == null && hasRoom(permit.sinceNanos)) {
        grant(permit);
      } else {
        link(permit, newest);
      }
    }
    if (permit.granted) {
      attempt.run();
      return;
    }
    permit.attempts.add(attempt);
    while (waitingBytes > maxWaitingBytes && !permit.equals(oldest)) {
      dropOldest();
    }
  }

  /** As {@link #enter}, for one that has had its turn: it goes to the head of the queue. */
  void enterAgain(Operation<?> operation, Runnable attempt) {
    leave(operation);
    if (!operation.done()) {
      Permit permit = new Permit(operation, loop.clock().nanos());
      operation.permit = permit;
      permit.attempts.add(attempt);
      link(permit, null);
      admitSoon();
    }
  }

  /** Frees the operation's permit, or its place in a queue, if it has either. */
  static void leave(Operation<?> operation) {
    Permit permit = operation.permit;
    if (permit != null) {
      operation.permit = null;
      permit.release();
    }
  }

  long waitingBytes() {
    return waitingBytes;
  }

  boolean hasAdmitted(Operation<?> operation) {
    Permit permit = permitOf(operation);
    return permit != null && permit.granted;
  }

  /** The operation has met an overloaded server. That counts only if this window let it in. */
  void congested(Operation<?> operation) {
    Permit permit = permitOf(operation);
    if (permit == null || !permit.granted) {
      return;
    }
    long nowNanos = loop.clock().nanos();
    baseBytes = limitBytes(nowNanos);
    congestedNanos = nowNanos;
    endedBytes = 0;
    if (permit.round == round) {
      round++;
      baseBytes = Math.max(minBytes, (long) (KEPT_SHARE * Math.min(baseBytes, inFlightBytes)));
    }
  }

  /** As {@link #congested}, and the limit also loses the room that the server did not have. */
  void turnedAway(Operation<?> operation) {
    congested(operation);
    Permit permit = permitOf(operation);
    if (permit != null && permit.granted) {
      baseBytes = Math.max(minBytes, baseBytes - operation.weightBytes);
      permit.turnedAway = true;
    }
  }

  /** Refuses the operation that has waited longest, and says whether there was one. */
  boolean dropOldest() {
    if (oldest == null) {
      return false;
    }
    Operation<?> operation = oldest.operation;
    Failure obstacle = operation.obstacle;
    leave(operation);
    operation.fail(obstacle == null ? full : full.causedBy(obstacle.detail()));
    return true;
  }

  private @Nullable Permit permitOf(Operation<?> operation) {
    Permit permit = operation.permit;
    return permit != null && equals(permit.window()) ? permit : null;
  }

  private long limitBytes(long nowNanos) {
    double calm = Math.min(1, (nowNanos - congestedNanos) / RECOVERY_NANOS);
    long growth = (long) (maxBytes * calm * calm * calm);
    long free = oldest == null ? restingBytes - baseBytes : 0;
    long earned = Math.max(free, (long) (endedBytes * growthPerRound));
    return Math.min(maxBytes, baseBytes + Math.min(growth, earned));
  }

  private boolean hasRoom(long nowNanos) {
    return inFlightBytes < limitBytes(nowNanos);
  }

  private void grant(Permit permit) {
    permit.granted = true;
    permit.round = round;
    inFlightBytes += permit.operation.weightBytes;
  }

  /** In a task of its own, since the caller may be going over a link's calls. */
  private void admitSoon() {
    if (!admissionDue && oldest != null) {
      admissionDue = true;
      loop.execute(this::admit);
    }
  }

  private void admit() {
    admissionDue = false;
    long nowNanos = loop.clock().nanos();
    for (int i = 0; i < ADMISSIONS_PER_TASK; i++) {
      if (oldest == null || newest == null || !hasRoom(nowNanos)) {
        return;
      }
      Permit next =
          oldest.isNearlyLate(nowNanos) || waitingBytes > maxWaitingBytes / 8 * 7 ? newest : oldest;
      unlink(next);
      grant(next);
      next.attempts.forEach(Runnable::run);
    }
    admitSoon();
  }

  private void link(Permit permit, @Nullable Permit older) {
    permit.older = older;
    permit.newer = older == null ? oldest : older.newer;
    if (older == null) {
      oldest = permit;
    } else {
      older.newer = permit;
    }
    if (permit.newer == null) {
      newest = permit;
    } else {
      permit.newer.older = permit;
    }
    waitingBytes += permit.operation.weightBytes;
  }

  private void unlink(Permit permit) {
    if (permit.older == null) {
      oldest = permit.newer;
    } else {
      permit.older.newer = permit.newer;
    }
    if (permit.newer == null) {
      newest = permit.older;
    } else {
      permit.newer.older = permit.older;
    }
    permit.older = null;
    permit.newer = null;
    waitingBytes -= permit.operation.weightBytes;
  }

  /** One operation's permit, or its place in the queue, which it can leave in constant time. */
  final class Permit {
    private final Operation<?> operation;
    private final long sinceNanos;
    private final List<Runnable> attempts = new ArrayList<>(0);
    private @Nullable Permit older;
    private @Nullable Permit newer;
    private boolean granted;
    private boolean turnedAway;
    private long round;

    private Permit(Operation<?> operation, long sinceNanos) {
      this.operation = operation;
      this.sinceNanos = sinceNanos;
    }

    private Window window() {
      return Window.this;
    }

    private boolean isNearlyLate(long nowNanos) {
      return operation.deadlineNanos - nowNanos < (operation.deadlineNanos - sinceNanos) / 4;
    }

    private void release() {
      if (granted) {
        inFlightBytes -= operation.weightBytes;
        endedBytes += turnedAway ? 0 : operation.weightBytes;
        admitSoon();
      } else {
        unlink(this);
      }
    }
  }
}
