package dev.rangefence.verify.scenario;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Reason;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.node.PortClaim;
import dev.rangefence.verify.history.Values;
import dev.rangefence.verify.load.RecordedClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Four writes stall for 90 s: on the way to the cache and on the way to storage, each once in the
 * network and once in a paused process. Meanwhile each range changes owner three times, and ends
 * with the server that it started from, unless that is the paused one. Then the writes go on their
 * way. Each must be seen to arrive and be refused, and its key must be as it was.
 */
final class StalledWrite implements Scenario {

  private static final Duration ARRIVAL = Duration.ofSeconds(15);
  private static final int BYTES = 32;

  /** A write that is stuck, and how its receiver accounts for what it has refused. */
  private record Stall(
      String where,
      Key key,
      Version before,
      List<String> owners,
      Supplier<List<String>> refusals) {}

  @Override
  public String name() {
    return "stalled-write";
  }

  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return usual
        .withSetting(Role.CONTROLLER, "sharder", false)
        .withSetting(Role.CACHE, "debug-log", "dev.rangefence.refusals");
  }

  @Override
  public void play(Run run) {
    Duration stall = run.settings().duration(Duration.ofSeconds(90), Duration.ofSeconds(15));
    Set<Interval> ranges = new HashSet<>();
    List<Key> keys =
        run.newKeys("stalled")
            .filter(key -> ranges.add(run.admin().locate(key.position()).join().interval()))
            .limit(4)
            .toList();
    try (PortClaim ports = PortClaim.any(1);
        ChildProcess owner = PausingOwner.start(run, ports, keys.get(2));
        ChildProcess client = new ChildProcess(run, PausingClient.class, keys.get(3).toUtf8())) {
      List<Stall> stalls =
          List.of(
              betweenClientAndCache(run, keys.get(0)),
              betweenCacheAndStorage(run, keys.get(1)),
              inPausedClient(run, keys.get(3), client),
              inPausedOwner(run, keys.get(2), owner));
      long endNanos = run.recorder().nanos() + stall.toNanos();
      for (int change = 1; change <= 3; change++) {
        Waiting.sleep(stall.dividedBy(4));
        for (Stall one : stalls) {
          changeOwner(run, one, change);
        }
      }
      Waiting.sleep(Duration.ofNanos(Math.max(0, endNanos - run.recorder().nanos())));

      List<Integer> refusedEarlier = stalls.stream().map(one -> one.refusals.get().size()).toList();
      run.fault(
          "the stalled writes go on their way, after " + stall.toSeconds() + " s",
          () -> {
            run.faults().heal();
            for (ChildProcess paused : List.of(owner, client)) {
              paused.resume();
              paused.say("go on");
            }
          });
      for (int i = 0; i < stalls.size(); i++) {
        judge(run, stalls.get(i), refusedEarlier.get(i));
      }
      String outcome = client.hear();
      run.expect(
          "the paused client is told refused or unknown",
          Set.of("Refused", "Unknown").contains(outcome),
          outcome);
      // Whatever the two do after waking has had its chance by now.
      Waiting.sleep(Duration.ofSeconds(2));
      stalls.forEach(
          one -> QuietKeys.expectUnchanged(run, one.where + ": the key", one.key, one.before));
    }
  }

  private static Stall betweenClientAndCache(Run run, Key key) {
    Stall stall =
        prepare(run, "held before the cache", key, "cache-1", () -> refusedBy(run, "cache-1", key));
    Rule hold = Rule.hold("stalled-client", "cache-1");
    try (RangefenceClient client = run.cluster().clientBuilder().name(hold.from()).build()) {
      RecordedClient sender = new RecordedClient(hold.from(), client, run.recorder());
      sender.read(List.of(key)).join();
      CompletableFuture<WriteOutcome> write = putAndHold(run, sender, key, hold);
      expectNoSuccess(run, stall, write);
      run.faults().strand(hold);
    }
    return stall;
  }

  private static Stall betweenCacheAndStorage(Run run, Key key) {
    Stall stall =
        prepare(run, "held before storage", key, "cache-2", () -> run.backing().refusals(key));
    Rule hold = Rule.hold("cache-2", "storage");
    CompletableFuture<WriteOutcome> write =
        putAndHold(run, run.load().clients().getFirst(), key, hold);
    // The range must leave before cache-2 gets storage back, or it would rightly send the write
    // again.
    changeOwner(run, stall, 1);
    run.faults().strand(hold);
    expectNoSuccess(run, stall, write);
    return stall;
  }

  private static Stall inPausedClient(Run run, Key key, ChildProcess client) {
    Stall stall =
        prepare(run, "in a paused client", key, "cache-3", () -> refusedBy(run, "cache-3", key));
    run.recorder()
        .put(
            "paused-client",
            key,
            BYTES,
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
    Stall stall =
        prepare(
            run, "in a paused owner", key, PausingOwner.NAME, () -> run.backing().refusals(key));
    CompletableFuture<WriteOutcome> write =
        run.load().clients().getFirst().put(key, BYTES, Condition.always());
    owner.hear();
    run.fault("pause an owner between its lease check and its write", owner::pause);
    expectNoSuccess(run, stall, write);
    run.await(
        "the paused owner's lease has run out", () -> !ownerOf(run, key).equals(PausingOwner.NAME));
    stall.owners.add(ownerOf(run, key));
    return stall;
  }

  private static Stall prepare(
      Run run, String where, Key key, String owner, Supplier<List<String>> refusals) {
    Version before = QuietKeys.write(run, key);
    run.admin().move(key.position(), owner).join();
    return new Stall(where, key, before, new ArrayList<>(List.of(owner)), refusals);
  }

  /** Returns once the write's bytes are in the proxy. */
  private static CompletableFuture<WriteOutcome> putAndHold(
      Run run, RecordedClient sender, Key key, Rule hold) {
    CompletableFuture<WriteOutcome> write =
        run.recorder()
            .put(
                sender.name(),
                key,
                BYTES,
                Condition.always(),
                value -> {
                  run.fault(hold + ", from a write on", () -> run.faults().addAt(value, hold));
                  return sender.client().write(key, value, Condition.always());
                });
    run.await("the proxy has caught the write", () -> run.faults().rules().contains(hold));
    return write;
  }

  private static void expectNoSuccess(Run run, Stall stall, CompletableFuture<WriteOutcome> write) {
    WriteOutcome outcome = write.join();
    boolean honest =
        outcome instanceof WriteOutcome.Unknown || outcome instanceof WriteOutcome.Refused;
    run.expect(
        stall.where + ": the client is told refused or unknown",
        honest,
        outcome.getClass().getSimpleName());
  }

  /** Goes to a server that has not had the range yet, and at last back to the first. */
  private static void changeOwner(Run run, Stall stall, int change) {
    if (stall.owners.size() <= change) {
      String next =
          run.cluster().nodes(Role.CACHE).stream()
              .map(LocalNode::name)
              .filter(name -> !stall.owners.contains(name))
              .findFirst()
              .orElse(stall.owners.getFirst());
      run.step(
          "the range of the write " + stall.where + " moves to " + next,
          () -> run.admin().move(stall.key.position(), next).join());
      stall.owners.add(ownerOf(run, stall.key));
    }
  }

  private static void judge(Run run, Stall stall, int refusedEarlier) {
    boolean refused = Waiting.until(ARRIVAL, () -> stall.refusals.get().size() > refusedEarlier);
    run.expect(
        stall.where + ": the write arrives and is refused",
        refused,
        String.join(", ", stall.owners)
            + "; "
            + (refused ? stall.refusals.get().getLast() : "no refusal was seen"));
  }

  private static String ownerOf(Run run, Key key) {
    return String.valueOf(run.admin().locate(key.position()).join().owner());
  }

  private static List<String> refusedBy(Run run, String server, Key key) {
    String marker = "refused write key=" + key + " reason=";
    try {
      return Files.readAllLines(run.cluster().node(server).log()).stream()
          .filter(line -> line.contains(marker))
          .map(line -> line.substring(line.indexOf(marker) + marker.length()) + " at " + server)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
