package dev.rangefence.verify.scenario;

import dev.rangefence.client.Reason;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Three things that turn the peak load on storage: a controller outage with no guards to go on by,
 * the loss of a third of the cache servers, and a cold start of them all. The surplus is refused,
 * storage goes on answering, and the overload ends with its cause.
 */
final class Overload implements Scenario {
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(30);
  private static final Duration STORAGE_LIMIT = Duration.ofSeconds(1);

  /** Outlasts every lease. */
  private static final Duration OUTAGE = Duration.ofSeconds(10);

  @Override
  public String name() {
    return "overload";
  }

  @Override
  public boolean hasLinkedServer() {
    return false; // It would survive the cold start, and keep its part of the cache warm.
  }

  @Override
  public void play(Run run) {
    Duration duration = run.settings().duration(Duration.ofMinutes(3), Duration.ZERO);
    long startNanos = run.recorder().nanos();
    try (PeakLoad peak = new PeakLoad(run);
        StorageProbe probe = new StorageProbe(run)) {
      run.step("the peak load starts", peak::awaitCalm);
      do {
        controllerOutage(run, peak, probe);
        Episode.recover(run);
        LocalNode lost = ClusterQueries.largestOwner(run);
        endure(
            run,
            peak,
            probe,
            "a third of the servers lost",
            () -> NodeFault.KILL.strike(run, lost));
        run.restart(lost);
        Episode.recover(run);
        endure(
            run,
            peak,
            probe,
            "cold start",
            () -> Episode.blackout(_ -> run.cluster().nodes(Role.CACHE)).play(run, () -> {}));
      } while (run.recorder().nanos() - startNanos < duration.toNanos());
    }
  }

  private static void controllerOutage(Run run, PeakLoad peak, StorageProbe probe) {
    long expiredBefore = run.admin().status().join().expiredLeases();
    Map<Reason, Long> failures =
        endure(run, peak, probe, "controller outage", () -> lapseEveryLease(run));
    long expired = run.admin().status().join().expiredLeases() - expiredBefore;
    run.expect(
        "controller outage: every server keeps its lease, and so its entries",
        expired == 0,
        expired + " expired");
    long shed = failures.getOrDefault(Reason.OVERLOADED, 0L);
    run.expect(
        "controller outage: the surplus is refused as overload, and not left to time out",
        shed > 10 * failures.getOrDefault(Reason.TIMEOUT, 0L),
        failures.toString());
  }

  /** Owners would go on under storage's word (L10), so storage loses its guards as well. */
  private static void lapseEveryLease(Run run) {
    Episode.onLinks(_ -> List.of(Rule.hold(Role.CACHE.label(), Role.CONTROLLER.label())))
        .play(
            run,
            () -> {
              run.fault("storage loses its guards", () -> run.backing().dropGuards(false));
              Episode.blackout(_ -> run.cluster().nodes(Role.CONTROLLER))
                  .play(run, () -> Waiting.sleep(OUTAGE));
            });
  }

  private static Map<Reason, Long> endure(
      Run run, PeakLoad peak, StorageProbe probe, String what, Runnable cause) {
    peak.awaitCalm();
    peak.takeFailures();
    probe.takeLongestWaitNanos();
    cause.run();
    long endNanos = run.recorder().nanos();
    peak.awaitCalm();
    run.load().awaitRecovery();
    long tookNanos = run.recorder().nanos() - endNanos;
    Map<Reason, Long> failures = peak.takeFailures();
    run.expect(
        what + ": full service returns unaided within 30 s",
        tookNanos <= RECOVERY_LIMIT.toNanos(),
        "%.1f s; failed queries: %s".formatted(tookNanos / 1e9, failures));
    run.expectWithin(
        what + ": storage answers within 1 s throughout",
        STORAGE_LIMIT,
        probe.takeLongestWaitNanos());
    return failures;
  }
}
