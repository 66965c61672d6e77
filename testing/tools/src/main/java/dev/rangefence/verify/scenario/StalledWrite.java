package dev.rangefence.verify.scenario;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.verify.history.Values;
import dev.rangefence.verify.scenario.Stall.Receiver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Four writes stall for 90 s: on the way to the cache and on the way to storage, each once in the
 * network and once in a paused process. Meanwhile each range changes owner three times, and ends
 * with the server that it started from, unless that is the paused one. Then the writes go on their
 * way. Each must be seen to arrive and be refused, those to storage by its guard, and each key must
 * be as it was.
 */
final class StalledWrite implements Scenario {
  @Override
  public String name() {
    return "stalled-write";
  }

  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return Stall.loggingRefusals(usual).withSetting(Role.CONTROLLER, "sharder", false);
  }

  @Override
  public void play(Run run) {
    Set<Interval> ranges = new HashSet<>();
    List<Key> keys =
        run.newKeys("stalled")
            .filter(key -> ranges.add(run.admin().locate(key.position()).join().interval()))
            .limit(4)
            .toList();
    try (ReservedPorts ports = ReservedPorts.any(1);
        ChildProcess owner = PausingOwner.start(run, ports, keys.get(2));
        ChildProcess client = new ChildProcess(run, PausingClient.class, keys.get(3).toUtf8())) {
      Stall beforeCache = Stall.betweenClientAndCache(run, keys.get(0), "cache-1");
      Stall beforeStorage = Stall.betweenCacheAndStorage(run, keys.get(1), "cache-2");
      Stall inClient = inPausedClient(run, keys.get(3), client);
      Stall inOwner = inPausedOwner(run, keys.get(2), owner);
      List<Stall> stalls = new ArrayList<>(List.of(beforeCache, beforeStorage, inClient, inOwner));
      waitAndRelease(run, stalls, List.of(owner, client));

      List.of(beforeCache, inClient, inOwner).forEach(Stall::expectRefused);
      String outcome = client.hear();
      run.expect(
          "the paused client is told refused or unknown",
          Set.of("Refused", "Unknown").contains(outcome),
          outcome);
      stalls.addAll(
          Stall.untilOneMeetsTheGuard(
              run, beforeStorage, again -> waitAndRelease(run, List.of(again), List.of())));
      // Whatever the two do after waking has had its chance by now.
      Waiting.sleep(Duration.ofSeconds(2));
      stalls.forEach(Stall::expectUnchanged);
    }
  }

  private static void waitAndRelease(Run run, List<Stall> stalls, List<ChildProcess> paused) {
    Duration time = run.settings().duration(Duration.ofSeconds(90), Duration.ofSeconds(15));
    long endNanos = run.recorder().nanos() + time.toNanos();
    for (int change = 1; change <= 3; change++) {
      Waiting.sleep(time.dividedBy(4));
      for (Stall stall : stalls) {
        stall.changeOwner(change);
      }
    }
    Waiting.sleep(Duration.ofNanos(Math.max(0, endNanos - run.recorder().nanos())));
    stalls.forEach(Stall::beforeRelease);
    run.fault(
        "the stalled writes go on their way, after " + time.toSeconds() + " s",
        () -> {
          run.faults().heal();
          for (ChildProcess process : paused) {
            process.resume();
            process.say("go on");
          }
        });
  }

  private static Stall inPausedClient(Run run, Key key, ChildProcess client) {
    Stall stall = new Stall(run, "in a paused client", key, "cache-3", Receiver.CACHE);
    run.recorder()
        .put(
            "paused-client",
            key,
            Stall.BYTES,
            Condition.always(),
            value -> {
              client.say("" + Values.idOf(key, value));
              client.hear();
              return CompletableFuture.completedFuture(
                  new WriteOutcome.Unknown(Reason.TIMEOUT, "paused"));
            });
    run.fault("pause a client as it sends a write", client::pause);
    return stall;
  }

  private static Stall inPausedOwner(Run run, Key key, ChildProcess owner) {
    Stall stall = new Stall(run, "in a paused owner", key, PausingOwner.NAME, Receiver.STORAGE);
    CompletableFuture<WriteOutcome> write =
        run.load().clients().getFirst().put(key, Stall.BYTES, Condition.always());
    owner.hear();
    run.fault("pause an owner between its lease check and its write", owner::pause);
    stall.expectNoSuccess(write);
    stall.awaitTakeover();
    return stall;
  }
}
