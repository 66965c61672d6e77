package dev.rangefence.verify.scenario;

import dev.rangefence.client.ClientStats;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Timer;
import dev.rangefence.faults.Rule;
import dev.rangefence.verify.load.Load;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * The largest owner is slow, killed, paused and silently cut off. Reads go on, and writes resume.
 */
final class OwnerCrash implements Scenario {
  private static final Duration SLOWNESS = Duration.ofMillis(70);
  private static final Duration READ_LIMIT = Duration.ofMillis(250);

  /** If the server's silence is the only sign of trouble (L11). */
  private static final Duration QUICK_WRITE_LIMIT = Duration.ofSeconds(3);

  private static final Duration WRITE_LIMIT = Duration.ofSeconds(8);

  /** After this, the leader has forgotten the last fault, and the start of the cluster. */
  private static final Duration CALM = Duration.ofSeconds(20);

  /** Long enough for every read lease to have lapsed, and its holder to have met the silence. */
  private static final Duration READ_WINDOW = Duration.ofSeconds(2);

  @Override
  public String name() {
    return "owner-crash";
  }

  @Override
  public void play(Run run) {
    Duration duration = run.settings().duration(Duration.ofMinutes(2), Duration.ZERO);
    long startNanos = run.recorder().nanos();
    // Ranges stay with the victim until the fault, so that the probes measure what they should.
    run.admin().setSharder(false).join();
    slowDown(run, ClusterQueries.largestOwner(run));
    do {
      for (NodeFault fault : List.of(NodeFault.KILL, NodeFault.PAUSE, NodeFault.ISOLATE)) {
        // The short form has no time for calm, and may share its machine.
        boolean calm = !run.settings().isShort();
        Waiting.sleep(calm && fault != NodeFault.KILL ? CALM : Duration.ZERO);
        crash(run, ClusterQueries.largestOwner(run), fault, calm ? QUICK_WRITE_LIMIT : WRITE_LIMIT);
      }
    } while (run.recorder().nanos() - startNanos < duration.toNanos());
    if (!run.settings().isShort()) {
      cutFrom(run, List.of("storage"));
      cutFrom(run, List.of("storage", "controller"));
    }
  }

  /** It still answers its clients. The keys are being written, so none of their reads is a hit. */
  private static void cutFrom(Run run, List<String> roles) {
    Load load = run.load();
    LocalNode owner = ClusterQueries.largestOwner(run);
    List<Key> keys =
        run.newKeys("cut").filter(ClusterQueries.ownedBy(run, owner.name())).limit(8).toList();
    List<Timer> probes =
        List.of(
            load.stream(200, keys, (sender, key) -> load.read(sender, List.of(key))),
            load.stream(80, keys, load::put));
    Waiting.sleep(READ_WINDOW);
    long startNanos = run.recorder().nanos();
    Episode.onLinks(_ -> roles.stream().map(role -> Rule.cut(owner.name(), role)).toList())
        .play(run, () -> Waiting.sleep(Duration.ofSeconds(10)));
    probes.forEach(load::cancel);
    Episode.recover(run);

    RecentOperations reads = RecentOperations.since(run.recorder(), startNanos).reads().of(keys);
    String what = owner + " cut from " + String.join(" and ", roles) + ": ";
    run.expectWithin(
        what + "no read takes over 1 s",
        Duration.ofSeconds(1),
        reads.operations().stream()
            .mapToLong(read -> read.endNanos() - read.startNanos())
            .max()
            .orElseThrow());
    run.expect(what + "no read fails", reads.failures() == 0, reads.failures() + " failed");
  }

  /** Its replies take too long for comfort, but not long enough for it to count as silent. */
  private static void slowDown(Run run, LocalNode owner) {
    long before = run.load().total(ClientStats::throughBackup);
    long startNanos = run.recorder().nanos();
    Episode.onLinks(_ -> List.of(Rule.delay(owner.name(), "client", SLOWNESS)))
        .play(run, () -> Waiting.sleep(Duration.ofSeconds(2)));
    long helped = run.load().total(ClientStats::throughBackup) - before;
    long failed = RecentOperations.since(run.recorder(), startNanos).reads().failures();
    run.expect(
        "a slow owner's backups answer some of its reads, and none fails",
        helped > 0 && failed == 0,
        helped + " answered, " + failed + " failed");
    Waiting.sleep(Duration.ofMillis(500));
  }

  private static void crash(Run run, LocalNode owner, NodeFault fault, Duration writeLimit) {
    Load load = run.load();
    Predicate<Key> owned = ClusterQueries.ownedBy(run, owner.name());
    List<Key> read = run.newKeys("read").filter(owned).limit(16).toList();
    List<Key> written = run.newKeys("written").filter(owned).limit(8).toList();
    read.forEach(key -> load.put(load.clients().getFirst(), key).join());
    List<Timer> probes =
        List.of(
            load.stream(500, read, (sender, key) -> load.read(sender, List.of(key))),
            load.stream(80, written, load::put));
    Waiting.sleep(Duration.ofSeconds(2));

    long faultNanos = fault.strike(run, owner);
    long struckNanos = run.recorder().nanos();
    Waiting.sleep(writeLimit.plusSeconds(1));
    load.awaitRecovery();
    probes.forEach(load::cancel);

    RecentOperations reads = RecentOperations.since(run.recorder(), struckNanos).reads().of(read);
    long silenceNanos =
        reads.byClient().stream()
            .mapToLong(client -> client.longestSilenceNanos(struckNanos + READ_WINDOW.toNanos()))
            .max()
            .orElseThrow();
    long resumedNanos =
        RecentOperations.since(run.recorder(), struckNanos).writes().allAnsweredNanos(written);
    String what = fault.on(owner) + ": ";
    run.expectWithin(what + "every client's reads resume within 250 ms", READ_LIMIT, silenceNanos);
    run.expect(
        what + "no read of its ranges fails",
        reads.failures() == 0,
        reads.failures() + " of " + reads.operations().size() + " failed");
    run.expectWithin(
        what + "writes resume within " + writeLimit.toSeconds() + " s",
        writeLimit,
        resumedNanos - faultNanos);

    fault.repair(run, owner);
    Waiting.sleep(Duration.ofSeconds(2));
  }
}
