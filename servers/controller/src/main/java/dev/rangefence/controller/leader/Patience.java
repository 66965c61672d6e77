package dev.rangefence.controller.leader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Decides whether a lease whose term has run out is expired now or a little later (L11).
 *
 * <p>A term is short, so that a dead server's ranges soon take writes again. But a busy machine, a
 * slow network or an election makes live servers late too, and each needless takeover empties a
 * cache and adds to the load. So a lease is expired on time only if its process is evidently gone,
 * or if its silence is the only sign of trouble. Otherwise the leader waits for {@link #LONGEST}.
 * So it does while a database is in doubt, since the server may know of commits that were lost
 * (H2).
 */
final class Patience {
  /** From the last renewal, or from the start of this leader's term. */
  static final Duration LONGEST = Duration.ofSeconds(6);

  /**
   * What is left of that for a lease that was silent long before this leader began. Should these
   * controllers be a copy whose original still renews it, the original has halted by then (I4).
   */
  private static final Duration AFTER_LONG_SILENCE = Duration.ofSeconds(2);

  /** How long a sign of trouble counts. */
  private static final Duration MEMORY = Duration.ofSeconds(20);

  /**
   * In a large cluster something is always late. It is calm below one sign for this many servers.
   */
  private static final int SERVERS_PER_SIGN = 32;

  private static final int MAX_SIGNS = 1024;

  private final AttentiveClock clock;
  private final BooleanSupplier databaseInDoubt;

  /** When servers came back late or lost their leases, which busies the others. Oldest first. */
  private final Queue<Long> signs = new ArrayDeque<>();

  Patience(AttentiveClock clock, BooleanSupplier databaseInDoubt) {
    this.databaseInDoubt = databaseInDoubt;
    this.clock = clock;
  }

  /** A server that was silent has renewed after all. */
  void onLateRenewal() {
    noteSign();
  }

  /**
   * Whether to expire {@code server}, whose term has run out. It is asked until it says yes.
   *
   * @param restarted whether another process has a lease under its name
   * @param silent how many servers with open sessions are silent, this one included
   */
  boolean isOver(ServerRecord server, boolean restarted, int silent, int servers) {
    boolean waitedLongest =
        clock.passed(LONGEST.minusNanos(server.termNanos), server.deadlineNanos)
            || (server.silentBefore.compareTo(LONGEST) >= 0
                && !databaseInDoubt.getAsBoolean()
                && clock.passed(AFTER_LONG_SILENCE, server.deadlineNanos));
    // A server that this leader has not heard lately may still be looking for it.
    boolean wasInTouch = server.renewing && !server.reprieved;
    boolean evident =
        !databaseInDoubt.getAsBoolean() && (server.link == null || isCalm(silent - 1, servers));
    boolean over = restarted || waitedLongest || (wasInTouch && evident);
    if (over) {
      noteSign();
    }
    return over;
  }

  private boolean isCalm(int othersSilent, int servers) {
    while (!signs.isEmpty() && clock.passed(MEMORY, signs.element())) {
      signs.remove();
    }
    return !clock.stalledWithin(MEMORY)
        && signs.size() + othersSilent < Math.max(1, servers / SERVERS_PER_SIGN);
  }

  private void noteSign() {
    signs.add(clock.nanos());
    if (signs.size() > MAX_SIGNS) {
      signs.remove();
    }
  }
}
