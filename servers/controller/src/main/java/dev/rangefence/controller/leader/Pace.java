package dev.rangefence.controller.leader;

import dev.rangefence.controller.state.RangeTable;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;

/**
 * Takes ranges from a server that is behind while most others are not, and gives them back slowly
 * (L14).
 *
 * <p>Clients hold their reads back from such a server, so it answers little, and by its load it
 * looks underused. It is judged instead by its <em>lag</em>: how long messages wait for its loops.
 * It goes on trial, as after a bar ({@link Fitness}), and keeps between a half and an eighth of its
 * ranges, by how late it is. That is repeated for as long as it stays behind.
 *
 * <p>Only more ranges show whether it could carry more. So its allowance rises by a fifth at a
 * time, and one report of lag takes that step back. The backlog of such a step is too small to fail
 * a query. Each relapse doubles the wait for the next step.
 */
final class Pace {
  private static final Logger LOG = System.getLogger(Pace.class.getName());

  /** Clients hold reads back from about this lag on. */
  private static final Duration BEHIND = Duration.ofMillis(50);

  /** Ranges help nobody on a server that is nearly as late. */
  private static final int TIMES_THE_MEDIAN = 4;

  /**
   * A cold server is a little late for some seconds. A report of twice that lag counts twice, and
   * no more: one stall spoils one report, and so does the backlog after a cut.
   */
  private static final int REPORTS_TO_CUT = 4;

  /** It must also work off the clients' backlog before their queries time out. */
  private static final int MAX_DIVISOR = 8;

  private static final int REPORTS_TO_RAISE = 3;
  private static final int MAX_DOUBLINGS = 4;

  /** How one server has kept up. */
  static final class History {
    /** Reports in a row that showed it behind, or not, since its allowance last changed. */
    int lateReports;

    int timelyReports;

    /** What it carried before its latest rise, or 0 if a cut came later. */
    int carried;

    /** How many rises have been taken back. */
    int relapses;
  }

  private final RangeTable ranges;
  private final Leases leases;
  private final Fitness fitness;

  Pace(RangeTable ranges, Leases leases, Fitness fitness) {
    this.ranges = ranges;
    this.leases = leases;
    this.fitness = fitness;
  }

  /** Whether the server's latest report shows so much lag that it should get no more work. */
  static boolean lags(ServerRecord server) {
    return server.report.lag().compareTo(BEHIND) >= 0;
  }

  /** Call it when {@code server} has sent a new report. */
  void onReport(ServerRecord server) {
    History history = server.pace;
    if (server.unfit) {
      server.pace = new History();
    } else if (lags(server) && isOutlier(server)) {
      history.timelyReports = 0;
      onLate(server, history);
    } else {
      history.lateReports = 0;
      if (server.paced) {
        onTimely(server, history);
      }
    }
  }

  /** Most servers must be far less late, and free to take its ranges. */
  private boolean isOutlier(ServerRecord server) {
    List<ServerRecord> present =
        leases.all().stream().filter(it -> leases.isPresent(it) && !leases.isDrained(it)).toList();
    Duration limit = server.report.lag().dividedBy(TIMES_THE_MEDIAN);
    long roomy =
        present.stream()
            .filter(other -> leases.takesMoves(other) && !other.isOnTrial())
            .filter(other -> other.report.lag().compareTo(limit) < 0)
            .count();
    return roomy > 0 && (2 * roomy > present.size() || roomy == present.size() - 1);
  }

  private void onLate(ServerRecord server, History history) {
    int owned = ranges.ownedBy(server.id()).size();
    long timesBehind = server.report.lag().dividedBy(BEHIND);
    history.lateReports += timesBehind > 1 ? 2 : 1;
    if (history.carried > 0 && history.carried < owned) {
      history.relapses++;
      cut(server, history.carried);
    } else if (history.lateReports >= REPORTS_TO_CUT && owned > fitness.firstAllowance()) {
      long divisor = Math.clamp(timesBehind, 2, MAX_DIVISOR);
      int kept = (int) (Math.min(owned, server.allowance) / divisor);
      cut(server, Math.max(fitness.firstAllowance(), kept));
    }
  }

  private void cut(ServerRecord server, int allowance) {
    LOG.log(
        Level.WARNING,
        "leaving %s %d ranges: requests wait %d ms for it"
            .formatted(server.name(), allowance, server.report.lag().toMillis()));
    server.pace.lateReports = 0;
    server.pace.carried = 0;
    fitness.allow(server, allowance);
    server.paced = true;
  }

  private void onTimely(ServerRecord server, History history) {
    // The doubling puts off only the first rise after a cut, so a server that is well again is soon
    // back at its share.
    int doublings = history.carried > 0 ? 0 : Math.min(history.relapses, MAX_DOUBLINGS);
    if (++history.timelyReports < REPORTS_TO_RAISE << doublings) {
      return;
    }
    history.timelyReports = 0;
    history.carried = server.allowance;
    int raised = server.allowance + Math.max(fitness.firstAllowance(), server.allowance / 5);
    // Evening out stops short of the last fifth, so it would never fill a larger allowance.
    if (4L * server.allowance > 3L * fitness.evenShare()) {
      fitness.allow(server, Integer.MAX_VALUE);
      server.pace = new History();
    } else {
      fitness.allow(server, raised);
    }
  }
}
