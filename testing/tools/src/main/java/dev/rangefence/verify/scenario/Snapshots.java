package dev.rangefence.verify.scenario;

import dev.rangefence.client.ClientStats;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Timer;
import dev.rangefence.faults.Rule;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.load.Load;
import dev.rangefence.verify.load.RecordedClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Two keys on two servers take 400 writes a second each, so that they have always changed by the
 * time that a read could confirm them. Reads of both must still end, and be of one instant: with a
 * slow server, with a dead or a paused one, with one that a client cannot reach, and while the keys
 * move. {@link Memberships} meet the same faults.
 */
final class Snapshots implements Scenario {
  private static final int WRITES_PER_KEY = 400;
  private static final int READS = 200;
  private static final Duration SLOWNESS = Duration.ofMillis(20);
  private static final Duration BETWEEN_MOVES = Duration.ofMillis(100);

  @Override
  public String name() {
    return "snapshots";
  }

  @Override
  public void play(Run run) {
    Duration phase =
        run.settings().duration(Duration.ofMinutes(2), Duration.ofSeconds(16)).dividedBy(4);
    Runnable onePhase = () -> Waiting.sleep(phase);
    Load load = run.load();
    List<LocalNode> caches = run.cluster().nodes(Role.CACHE);
    List<Key> hot = run.newKeys("hot").limit(2).toList();
    run.admin().setSharder(false).join();
    place(run, hot, 0);

    Memberships members = new Memberships(run);
    members.start();
    long startNanos = run.step("400 writes a second on each of two keys", () -> {});
    load.stream(2 * WRITES_PER_KEY, hot, load::put);
    load.stream(READS, sender -> load.read(sender, hot));
    load.stream(READS / 4.0, sender -> load.readInPlace(sender, hot));
    load.stream(
        READS / 4.0,
        sender ->
            load.readInSteps(
                sender,
                hot,
                view ->
                    view.read(hot.subList(0, 1)).thenCompose(_ -> view.read(hot.subList(1, 2)))));
    onePhase.run();

    Episode.onLinks(_ -> List.of(Rule.delay("client", caches.getFirst().name(), SLOWNESS)))
        .play(run, onePhase);

    run.await(
        "one server owns both",
        () ->
            hot.stream()
                .allMatch(key ->
                    run.admin().move(key.position(), caches.getFirst().name()).join() != null));
    readFromAfar(run, hot, caches.getFirst(), onePhase);

    long movesNanos = run.step("both keys move all the time, among other ranges", () -> {});
    try (Churner _ = run.churn(Churn.MOVES_PER_MINUTE)) {
      for (int turn = 1; run.recorder().nanos() - movesNanos < phase.toNanos(); turn++) {
        place(run, hot, turn);
        place(run, members.keys().subList(0, 1), turn);
        Waiting.sleep(BETWEEN_MOVES);
      }
    }

    for (NodeFault fault : List.of(NodeFault.KILL, NodeFault.PAUSE)) {
      place(run, hot, 0);
      place(run, members.keys(), 0);
      Episode.of(fault, _ -> caches.getFirst()).play(run, onePhase);
      Episode.recover(run);
    }

    RecentOperations ofHot = RecentOperations.since(run.recorder(), startNanos).of(hot);
    long commits = ofHot.where(Operation::isCommit).operations().size();
    run.expectNoFailedRead();
    members.judge();
    run.figure("hot_writes_per_second", commits * 1e9 / (run.recorder().nanos() - startNanos));
    run.figure(
        "slowest_hot_read_ms",
        ofHot.reads().operations().stream().mapToLong(Operation::latencyNanos).max().orElseThrow()
            / 1e6);
    run.figure("second_rounds", load.total(ClientStats::secondRounds));
    run.figure("snapshot_reruns", load.total(ClientStats::reruns));
  }

  /** One more client is cut off from the owner, whose other clients keep it busy and in place. */
  private static void readFromAfar(Run run, List<Key> hot, LocalNode owner, Runnable meanwhile) {
    String name = "afar";
    RecordedClient afar =
        new RecordedClient(
            name, run.keep(run.cluster().clientBuilder().name(name).build()), run.recorder());
    afar.client().ready().join();
    Timer reads = run.load().stream(READS / 10.0, _ -> run.load().read(afar, hot));
    Episode.onLinks(_ ->
            Stream.concat(
                    Stream.of(Rule.cut(name, owner.name())),
                    run.cluster().nodes(Role.CACHE).stream()
                        .map(node -> Rule.delay(name, node.name(), SLOWNESS)))
                .toList())
        .play(run, meanwhile);
    run.load().cancel(reads);
  }

  /** Gives the keys to different servers. The linked one takes its turn too. */
  private static void place(Run run, List<Key> keys, int turn) {
    List<String> servers = List.of("cache-1", "cache-2", LinkedServer.NAME, "cache-3");
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      String server = servers.get((turn + i) % servers.size());
      run.await(
          key + " is on " + server, () -> run.admin().move(key.position(), server).join() != null);
    }
  }
}
