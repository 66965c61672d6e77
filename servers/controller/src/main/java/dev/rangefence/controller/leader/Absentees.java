package dev.rangefence.controller.leader;

import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.core.link.ClusterVersion;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps vacant ranges for servers that are likely to come back (L13).
 *
 * <p>After a restart, servers return seconds apart. The first would be given the ranges of all, and
 * be swamped while it is still cold. So if over a third of the servers are missing, those that are
 * here get little more than their usual shares at first. That puts off writes to the other ranges,
 * so the wait is short, and the loss of a single server never starts one.
 */
final class Absentees {
  /** While none has come back, they may well be dead. */
  private static final Duration WAIT_FOR_THE_FIRST = Duration.ofSeconds(5);

  /** Half of the 30 s for which a range may be out. The servers' start takes some of the rest. */
  private static final Duration WAIT_FOR_THE_OTHERS = Duration.ofSeconds(15);

  /** A cluster that has done without some servers for this long no longer expects them. */
  private static final Duration MEMORY = Duration.ofMinutes(1);

  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final Leases leases;

  /** How many servers the cluster has lately had, and when it last had as many or missed some. */
  private int usual;

  /** Null while that is only this leader's first guess. */
  private @Nullable Long usualNanos;

  /** How many were present when every range last had a present owner, and the fewest since. */
  private int presentWhenWhole;

  private int fewestPresent;

  /** Any later lease is of a server that has come back. */
  private long lastLeaseWhenWhole;

  private @Nullable Long waitBeganNanos;

  /** Since when ranges have been kept from servers that could take them, over all waits. */
  private @Nullable Long keptSinceNanos;

  private boolean awaited;
  private boolean forgetting;

  Absentees(LeaderTerm leaderTerm, ControllerState state, Leases leases) {
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.leases = leases;
    long names = leases.all().stream().map(ServerRecord::name).distinct().count();
    long sinceMillis = leaderTerm.loop().clock().wallMillis() - MEMORY.toMillis();
    long expired =
        state.notes().expired().values().stream()
            .filter(expiry -> expiry.wallMillis() > sinceMillis)
            .count();
    this.usual = (int) (names + expired) + state.notes().departures();
    this.lastLeaseWhenWhole = leases.newestId();
  }

  /** Counts the servers. Call it before each plan. */
  void survey(boolean anyVacant) {
    int present = (int) leases.all().stream().filter(leases::isPresent).count();
    boolean whole = !anyVacant && present == leases.all().size();
    if (whole) {
      presentWhenWhole = present;
      lastLeaseWhenWhole = leases.newestId();
    }
    if (whole || present == 0 || present < fewestPresent) {
      fewestPresent = present;
      waitBeganNanos = null; // The wait counts from the last loss.
    }
    if (!anyVacant || present == 0) {
      keptSinceNanos = null;
      awaited = false;
    }
    if (present >= usual
        || (whole && (usualNanos == null || leaderTerm.passed(MEMORY, usualNanos)))) {
      usual = present;
    }
    if (present == usual || (!whole && usualNanos != null)) {
      usualNanos = leaderTerm.nanos();
    }
    if (whole && present == usual) {
      forgetDepartures();
    }
  }

  /** Or the next leader would expect those servers, however long ago they left. */
  private void forgetDepartures() {
    if (!forgetting
        && state.notes().departures() > 0
        && state.version().isAtLeast(ClusterVersion.V0_6)) {
      forgetting = true;
      leaderTerm.commit(new Command.ForgetDepartures()).thenRun(() -> forgetting = false);
    }
  }

  /** Whether all servers, or at least two, have been away together in the present outage. */
  boolean wereMany() {
    return fewestPresent == 0 || presentWhenWhole - fewestPresent > 1;
  }

  /** The share of the positions that a server has when none is missing. */
  double usualShare() {
    return 1.0 / Math.max(1, usual);
  }

  /** Whether to keep ranges back, now that some are vacant and so many servers could take them. */
  boolean areAwaited(int heirs) {
    awaited = mustAwait(heirs);
    return awaited;
  }

  /** Whether a server has its usual share, while ranges are being kept back for the others. */
  boolean hasEnough(ServerRecord server) {
    int ranges = state.ranges().ownedBy(server.id()).size() + server.arriving;
    return awaited && ranges >= usualShare() * state.ranges().size();
  }

  private boolean mustAwait(int heirs) {
    if (waitBeganNanos == null) {
      if (!wereMany() || 3 * heirs >= 2 * usual) {
        return false;
      }
      waitBeganNanos = leaderTerm.nanos();
    }
    if (keptSinceNanos == null) {
      keptSinceNanos = waitBeganNanos;
    }
    Duration wait =
        leases.newestId() > lastLeaseWhenWhole ? WAIT_FOR_THE_OTHERS : WAIT_FOR_THE_FIRST;
    return 4 * heirs < 3 * usual
        && !leaderTerm.passed(wait, waitBeganNanos)
        && !leaderTerm.passed(WAIT_FOR_THE_OTHERS, keptSinceNanos);
  }
}
