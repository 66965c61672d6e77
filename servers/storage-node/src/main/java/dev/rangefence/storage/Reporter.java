package dev.rangefence.storage;

import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Member;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.directory.NodeReport;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.Duties;
import dev.rangefence.store.directory.PlacementMessage.Report;
import dev.rangefence.store.directory.PlacementMessage.ShortReport;
import dev.rangefence.store.directory.ReportChanges;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells placement how this node is doing, and takes up the duties that come back. One report is
 * open at a time, so duties are taken up in the order in which they were decided.
 *
 * <p>The replies also pace a rolling restart: a node does not stop while a peer is catching up. It
 * does not wait for controllers that do not answer.
 */
final class Reporter {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final Duration SILENCE = Duration.ofSeconds(1);
  private static final Duration LONGEST_STAY = Duration.ofSeconds(10);

  private final Member self;
  private final String zone;
  private final Loop loop;
  private final PlacementCaller placement;
  private final Groups groups;
  private final RequestCounts counts;
  private final CompletableFuture<Void> mayStop = new CompletableFuture<>();
  private long answeredNanos;
  private long turn;

  /** The last report as placement has it, if placement took it. */
  private @Nullable NodeReport known;

  private volatile boolean hadDuties;
  private volatile @Nullable String refusal;
  private volatile boolean stopping;
  private volatile boolean closed;

  Reporter(
      Member self,
      String zone,
      Loop loop,
      PlacementCaller placement,
      Groups groups,
      RequestCounts counts) {
    this.self = self;
    this.zone = zone;
    this.loop = loop;
    this.placement = placement;
    this.groups = groups;
    this.counts = counts;
    this.answeredNanos = loop.clock().nanos();
  }

  /**
   * Completes once placement gives this node no more leaderships, and its peers can do without it.
   */
  CompletableFuture<Void> announceStop() {
    stopping = true;
    loop.schedule(LONGEST_STAY, () -> mayStop.complete(null));
    return mayStop;
  }

  /** An empty node may be meant to hold replicas, so it is not ready before it has been told. */
  Optional<String> trouble() {
    return !hadDuties && refusal == null && groups.all().isEmpty()
        ? Optional.of("waiting for the controllers to say what this node holds: start them")
        : Optional.ofNullable(refusal);
  }

  void close() {
    closed = true;
    placement.close();
  }

  /** Yields whether placement was told of a dispute, whose record it may have lost. */
  private CompletableFuture<Boolean> tellOfDispute() {
    return groups.dispute().isEmpty()
        ? CompletableFuture.completedFuture(false)
        : placement
            .call(PlacementMessage.Objected.STOPPED, TIMEOUT)
            .handle((reply, _) -> reply instanceof PlacementMessage.Done);
  }

  /** Only a leader that was {@code told} of the dispute can end it. */
  private @Nullable PlacementMessage withoutDispute(
      @Nullable PlacementMessage answer, boolean told) {
    if (answer instanceof PlacementMessage.DutiesInDispute(Duties duties, String why)) {
      groups.setDispute(why);
      return duties;
    } else if (answer instanceof Duties && told) {
      groups.setDispute(null);
    }
    return answer;
  }

  void report() {
    List<NodeReport.ReplicaReport> replicas = groups.all().stream().map(Group::report).toList();
    NodeReport report =
        new NodeReport(self.name(), self.address(), zone, stopping, replicas, counts.counters());
    turn++;
    Optional<NodeReport> base = Optional.ofNullable(known);
    Optional<ReportChanges> changes = base.flatMap(it -> ReportChanges.between(it, report, turn));
    CompletableFuture<Boolean> told = tellOfDispute();
    placement
        .call(
            changes.isPresent()
                ? new ShortReport(changes.get(), counts.writeNanos())
                : new Report(report),
            TIMEOUT)
        .whenComplete((answer, _) -> {
          if (closed) {
            return;
          }
          PlacementMessage reply = withoutDispute(answer, told.getNow(false));
          loop.schedule(reply instanceof Duties ? PAUSE : RETRY_PAUSE, this::report);
          boolean needed = loop.clock().nanos() - answeredNanos < SILENCE.toNanos();
          known = null;
          if (reply instanceof Duties duties) {
            known = changes.flatMap(it -> base.flatMap(it::applyTo)).orElse(report);
            answeredNanos = loop.clock().nanos();
            needed = duties.needed();
            groups.fulfil(duties);
            hadDuties = true;
          }
          refusal = reply instanceof PlacementMessage.Failed failed ? failed.why() : null;
          if (report.stopping() && !needed) {
            mayStop.complete(null);
          }
        });
  }
}
