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
import java.util.stream.LongStream;

/**
 * The largest owner is slow, killed, paused and silently cut off. Reads go on, and writes resume.
 */
final class OwnerCrash implements Scenario {
  private static final Duration SLOWNESS = Duration.ofMillis(70);
  private static final Duration READ_LIMIT = Duration.ofMillis(250);

  private static final List<NodeFault> SILENCES = List.of(NodeFault.PAUSE, NodeFault.ISOLATE);

  /** If the server is dead, or its silence is the only sign of trouble (L11). */
  private static final Duration QUICK_WRITE_LIMIT = Duration.ofSeconds(3);

  private static final Duration WRITE_LIMIT = Duration.ofSeconds(8);

  private static final List<Duration> LIMITS_OF_A_KILL = List.of(QUICK_WRITE_LIMIT, WRITE_LIMIT);

  /** The owner is back after its ranges were taken, but before a patient leader would take them. */
  private static final Duration SHORT_ABSENCE = QUICK_WRITE_LIMIT.plusSeconds(1);

  private static final Duration LONG_ABSENCE = WRITE_LIMIT.plusSeconds(1);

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
    Duration duration = run.settings().duration(Duration.ofMinutes(3), Duration.ZERO);
    long startNanos = run.recorder().nanos();
    // Ranges stay with the victim until the fault, so that the probes measure what they should.
    run.admin().setSharder(false).join();
    slowDown(run, ClusterQueries.largestOwner(run));
    run.episode("cold", () -> crash(run, NodeFault.KILL, LONG_ABSENCE, LIMITS_OF_A_KILL));
    silenceOwners(run);
    while (run.recorder().nanos() - startNanos < duration.toNanos()) {
      crash(run, NodeFault.KILL, SHORT_ABSENCE, List.of(QUICK_WRITE_LIMIT));
      silenceOwners(run);
    }
    if (!run.settings().isShort()) {
      cutFrom(run, List.of("storage"));
      cutFrom(run, List.of("storage", "controller"));
    }
  }

  private static void silenceOwners(Run run) {
    SILENCES.forEach(fault -> crash(run, fault, LONG_ABSENCE, List.of(WRITE_LIMIT)));
    for (NodeFault fault : SILENCES) {
      Waiting.sleep(CALM);
      crash(run, fault, SHORT_ABSENCE, List.of(QUICK_WRITE_LIMIT));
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
    run.expectWithin(what + "no read takes over 1 s", Duration.ofSeconds(1), reads.longestNanos());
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

  private static void crash(
      Run run, NodeFault fault, Duration absence, List<Duration> writeLimits) {
    Load load = run.load();
    LocalNode owner = ClusterQueries.largestOwner(run);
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
    Waiting.sleep(absence);
    load.awaitRecovery();
    probes.forEach(load::cancel);

    // A kill takes time, and the owner may stop answering at either end of it.
    long silenceNanos =
        LongStream.of(faultNanos, struckNanos)
            .mapToObj(from -> RecentOperations.since(run.recorder(), from).reads().of(read))
            .flatMap(since -> since.byClient().stream())
            .mapToLong(client -> client.longestSilenceNanos(struckNanos + READ_WINDOW.toNanos()))
            .max()
            .orElseThrow();
    RecentOperations reads = RecentOperations.since(run.recorder(), faultNanos).reads().of(read);
    long resumedNanos =
        RecentOperations.since(run.recorder(), struckNanos).writes().allAnsweredNanos(written);
    String what = fault.on(owner) + ": ";
    run.expectWithin(what + "every client's reads resume within 250 ms", READ_LIMIT, silenceNanos);
    run.expect(
        what + "no read of its ranges fails",
        reads.failures() == 0,
        reads.failures() + " of " + reads.operations().size() + " failed");
    for (Duration limit : writeLimits) {
      String claim = what + "writes resume within " + limit.toSeconds() + " s";
      run.expectWithin(claim, limit, resumedNanos - faultNanos);
    }

    fault.repair(run, owner);
    Waiting.sleep(Duration.ofSeconds(2));
  }
}
