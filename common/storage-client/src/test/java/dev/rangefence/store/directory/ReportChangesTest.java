package dev.rangefence.store.directory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.store.directory.NodeReport.LeaderReport;
import dev.rangefence.store.directory.NodeReport.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReportChangesTest {
  private static final List<TabletInfo> EMPTY = tablets(0);

  @Test
  void anIdleLeaderSendsNoTablet() {
    ReportChanges changes = ReportChanges.between(report(EMPTY), report(EMPTY), 1).orElseThrow();

    assertThat(tabletsIn(changes)).isEmpty();
    assertThat(changes.applyTo(report(EMPTY))).contains(report(EMPTY));
  }

  @Test
  void sizesThatAllChangeArriveInTurns() {
    NodeReport known = report(EMPTY);
    NodeReport now = report(tablets(7));

    for (int turn = 5; turn < 5 + 16; turn++) {
      ReportChanges changes = ReportChanges.between(known, now, turn).orElseThrow();
      assertThat(tabletsIn(changes)).hasSize(16);
      known = changes.applyTo(known).orElseThrow();
    }

    assertThat(known).isEqualTo(now);
  }

  @Test
  void anyOtherLayoutNeedsAWholeReportAtBothEnds() {
    TabletRoute route = EMPTY.get(9).route();
    List<TabletInfo> fewer = EMPTY.subList(1, EMPTY.size());
    List<TabletInfo> later = new ArrayList<>(EMPTY);
    later.set(9, new TabletInfo(new TabletRoute(route.bounds(), 2, 1), TabletPhase.SERVING, 0, 1));
    List<TabletInfo> frozen = new ArrayList<>(EMPTY);
    frozen.set(9, new TabletInfo(route, TabletPhase.FROZEN, 0, 1));
    ReportChanges changes = ReportChanges.between(report(EMPTY), report(EMPTY), 1).orElseThrow();

    for (List<TabletInfo> other : List.of(fewer, later, frozen)) {
      assertThat(ReportChanges.between(report(EMPTY), report(other), 1)).isEmpty();
      assertThat(changes.applyTo(report(other))).isEmpty();
    }
  }

  private static List<TabletInfo> tabletsIn(ReportChanges changes) {
    return requireNonNull(changes.report().replicas().getFirst().leader()).tablets();
  }

  private static List<TabletInfo> tablets(long bytes) {
    return Interval.ALL.divide(256).stream()
        .map(bounds -> new TabletInfo(new TabletRoute(bounds, 1, 1), TabletPhase.SERVING, bytes, 1))
        .toList();
  }

  private static NodeReport report(List<TabletInfo> tablets) {
    LeaderReport lead = new LeaderReport(GroupLife.ACTIVE, List.of(), List.of(), tablets);
    return new NodeReport(
        "a",
        new Address("a", 1),
        "",
        false,
        List.of(new ReplicaReport(1, 1, 10, true, lead), new ReplicaReport(2, 1, 10, true, null)),
        StorageCounters.ZERO);
  }
}
