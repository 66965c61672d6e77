package dev.rangefence.store.directory;

import dev.rangefence.store.directory.NodeReport.LeaderReport;
import dev.rangefence.store.directory.NodeReport.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * A node's report, without the tablets that placement knows well enough from earlier ones.
 *
 * <p>It stands for a whole report only while the node's <em>layout</em> stays the same: its
 * replicas, which of them lead, and their tablets' routes and phases. Under load all sizes change
 * all the time, so a large group's tablets take turns in reporting theirs.
 *
 * @param layout a digest, by which placement sees whether it has the report that this builds on
 */
public record ReportChanges(NodeReport report, long layout) {
  private static final int TABLETS_PER_TURN = 16;

  /**
   * What to tell a placement that has {@code known}, or nothing if it needs all of {@code now}.
   *
   * @param turn one more than for the report before
   */
  public static Optional<ReportChanges> between(NodeReport known, NodeReport now, long turn) {
    long layout = layoutOf(now);
    return layout == layoutOf(known)
        ? Optional.of(
            new ReportChanges(combine(known, now, (old, all) -> changed(old, all, turn)), layout))
        : Optional.empty();
  }

  /** The whole report, or nothing if these changes do not build on {@code known}. */
  public Optional<NodeReport> applyTo(NodeReport known) {
    return layout == layoutOf(known) && known.replicas().size() == report.replicas().size()
        ? Optional.of(combine(known, report, ReportChanges::updated))
        : Optional.empty();
  }

  private static List<TabletInfo> changed(List<TabletInfo> known, List<TabletInfo> now, long turn) {
    int turns = Math.ceilDiv(now.size(), TABLETS_PER_TURN);
    return IntStream.range(0, now.size())
        .filter(i -> i % turns == turn % turns && !now.get(i).equals(known.get(i)))
        .mapToObj(now::get)
        .toList();
  }

  private static List<TabletInfo> updated(List<TabletInfo> known, List<TabletInfo> changed) {
    if (changed.isEmpty()) {
      return known;
    }
    List<TabletInfo> all = new ArrayList<>(known);
    for (int i = 0, next = 0; i < all.size() && next < changed.size(); i++) {
      if (all.get(i).route().equals(changed.get(next).route())) {
        all.set(i, changed.get(next++));
      }
    }
    return all;
  }

  /** Gives each leader in {@code now} what {@code tablets} makes of its known and present ones. */
  private static NodeReport combine(
      NodeReport known, NodeReport now, BinaryOperator<List<TabletInfo>> tablets) {
    List<ReplicaReport> replicas = new ArrayList<>(now.replicas());
    for (int i = 0; i < replicas.size(); i++) {
      ReplicaReport own = replicas.get(i);
      LeaderReport was = known.replicas().get(i).leader();
      LeaderReport is = own.leader();
      if (was != null && is != null) {
        LeaderReport lead =
            new LeaderReport(
                is.life(), is.voters(), is.learners(), tablets.apply(was.tablets(), is.tablets()));
        replicas.set(
            i, new ReplicaReport(own.group(), own.term(), own.appliedIndex(), own.healthy(), lead));
      }
    }
    return new NodeReport(
        now.name(), now.address(), now.zone(), now.stopping(), replicas, now.counters());
  }

  private static long layoutOf(NodeReport report) {
    long digest = 1;
    for (ReplicaReport replica : report.replicas()) {
      LeaderReport lead = replica.leader();
      digest = mix(mix(digest, replica.group()), lead == null ? -1 : lead.tablets().size());
      for (TabletInfo tablet : lead == null ? List.<TabletInfo>of() : lead.tablets()) {
        TabletRoute route = tablet.route();
        digest = mix(mix(digest, route.bounds().first()), route.bounds().last());
        digest = mix(mix(digest, route.generation()), tablet.phase().name().hashCode());
      }
    }
    return digest;
  }

  private static long mix(long digest, long word) {
    return Long.rotateLeft((digest ^ word) * 0x9e3779b97f4a7c15L, 29);
  }
}
