package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Seven of ten cache servers are killed at once, with 50,000 ranges between them, on a machine
 * whose every core is kept busy. The short form has fewer of both, and spares the machine.
 */
final class MassTakeover implements Scenario {
  private static final Duration LIMIT = Duration.ofSeconds(30);
  private static final int SURVIVORS = 3;

  @Override
  public String name() {
    return "mass-takeover";
  }

  @Override
  public boolean hasLinkedServer() {
    return false;
  }

  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return usual
        .withCount(Role.CACHE, settings.isShort() ? 5 : 10)
        .withSetting(Role.CONTROLLER, "ranges", settings.isShort() ? 8192 : 72_000);
  }

  @Override
  public void play(Run run) {
    List<LocalNode> caches = run.cluster().nodes(Role.CACHE);
    List<LocalNode> victims = caches.subList(SURVIVORS, caches.size());
    run.await("every range has settled", () -> isSettled(run));
    var status = run.admin().status().join();
    int ranges = victims.stream().mapToInt(node -> ClusterQueries.rangesOf(node, status)).sum();
    Predicate<Key> owned = ClusterQueries.ownedBy(run, victims.getLast().name());
    List<Key> written = run.newKeys("written").filter(owned).limit(32).toList();
    var probes = run.load().stream(64, written, run.load()::put);

    int busyCores = run.settings().isShort() ? 0 : Runtime.getRuntime().availableProcessors();
    List<Thread> spinners =
        IntStream.range(0, busyCores)
            .mapToObj(_ -> Thread.ofPlatform().daemon().start(MassTakeover::spin))
            .toList();
    long faultNanos;
    long struckNanos;
    long settledNanos;
    try {
      Waiting.sleep(Duration.ofSeconds(1));
      faultNanos =
          run.fault("kill " + victims, () -> victims.parallelStream().forEach(LocalNode::kill));
      struckNanos = run.recorder().nanos();
      run.await(
          "their leases have ended",
          () ->
              run.admin().status().join().expiredLeases()
                  >= status.expiredLeases() + victims.size());
      run.await("every range has an owner again", () -> isSettled(run));
      settledNanos = run.recorder().nanos();
      Waiting.sleep(Duration.ofSeconds(1));
      run.load().awaitRecovery();
    } finally {
      spinners.forEach(Thread::interrupt);
    }
    run.load().cancel(probes);

    long resumedNanos =
        RecentOperations.since(run.recorder(), struckNanos).writes().allAnsweredNanos(written);
    long expired = run.admin().status().join().expiredLeases() - status.expiredLeases();
    run.figure("ranges_taken_over", ranges);
    run.expectWithin("every range has an owner within 30 s", LIMIT, settledNanos - faultNanos);
    run.expectWithin("writes resume within 30 s", LIMIT, resumedNanos - faultNanos);
    run.expect("no survivor loses its lease", expired == victims.size(), expired + " expired");
    victims.forEach(LocalNode::start);
    victims.forEach(LocalNode::awaitReady);
  }

  private static boolean isSettled(Run run) {
    return run.admin().status().join().unsettledRanges() == 0;
  }

  private static void spin() {
    while (!Thread.currentThread().isInterrupted()) {
      Thread.onSpinWait();
    }
  }
}
