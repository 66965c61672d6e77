package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Timer;
import dev.rangefence.verify.load.Load;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** The largest owner is killed, paused and silently cut off. Reads go on, and writes resume. */
final class OwnerCrash implements Scenario {
  private static final Duration READ_LIMIT = Duration.ofMillis(250);
  private static final Duration WRITE_LIMIT = Duration.ofSeconds(8);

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
    do {
      for (NodeFault fault : List.of(NodeFault.KILL, NodeFault.PAUSE, NodeFault.ISOLATE)) {
        crash(run, ClusterQueries.largestOwner(run), fault);
      }
    } while (run.recorder().nanos() - startNanos < duration.toNanos());
  }

  private static void crash(Run run, LocalNode owner, NodeFault fault) {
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
    Waiting.sleep(WRITE_LIMIT.plusSeconds(1));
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
    run.expectWithin(what + "writes resume within 8 s", WRITE_LIMIT, resumedNanos - faultNanos);

    fault.repair(run, owner);
    Waiting.sleep(Duration.ofSeconds(2));
  }
}
