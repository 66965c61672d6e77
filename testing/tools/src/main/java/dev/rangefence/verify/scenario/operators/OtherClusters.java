package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;
import static dev.rangefence.core.link.Role.CONTROLLER;
import static dev.rangefence.core.link.Role.STORAGE;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Route;
import dev.rangefence.net.Security;
import dev.rangefence.verify.load.Audit;
import dev.rangefence.verify.load.RecordedClient;
import dev.rangefence.verify.scenario.ClusterQueries;
import dev.rangefence.verify.scenario.Episode;
import dev.rangefence.verify.scenario.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Processes meet a cluster that has the name and the addresses of theirs, and is another. */
final class OtherClusters {
  private static final int STRANGE_KEYS = 64;
  private static final Bytes STRANGE_VALUE = Bytes.utf8("the stranger's own");
  private static final int COPIED_KEYS = 60;
  private static final int COPIED_BYTES = 20_000;
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration MINGLING = Duration.ofSeconds(8);

  private OtherClusters() {}

  /**
   * A machine with a node of each role dies, and its address goes to a machine of another cluster
   * of the same name. That one has values under the busiest keys too.
   */
  static void strangerTakesAnAddress(Run run, Runnable meanwhile) {
    ClusterSpec small =
        ClusterSpec.defaults()
            .withCount(CONTROLLER, 1)
            .withCount(STORAGE, 1)
            .withCount(CACHE, 1)
            .withCount(Role.GATEWAY, 0);
    List<LocalNode> machine =
        Stream.of(CONTROLLER, STORAGE, CACHE)
            .flatMap(role -> Steps.shuffled(run, role).stream().limit(1))
            .toList();
    try (LocalCluster stranger = LocalCluster.temporary(run.cluster().name(), small);
        RangefenceClient client = stranger.newClient();
        Grants grants = new Grants(run)) {
      for (Key key : run.load().keys().subList(0, STRANGE_KEYS)) {
        client.write(key, STRANGE_VALUE, Condition.always()).join();
      }
      Map<Key, Versioned> before = Audit.everything(client);

      Steps.kill(run, machine);
      run.fault(
          "give their addresses to another cluster",
          () -> machine.forEach(node -> lead(run, node, stranger.nodes(node.role()).getFirst())));
      meanwhile.run();
      Waiting.sleep(MINGLING);
      boolean served = Waiting.until(PATIENCE, grants::tryToRewrite);
      run.expect("writes work beside the stranger", served, served ? "they do" : "they do not");

      Map<Key, Versioned> after = Audit.everything(client);
      long foreign =
          after.entrySet().stream().filter(item -> !before.entrySet().contains(item)).count();
      run.expect(
          "the stranger's data is untouched",
          before.size() == STRANGE_KEYS && after.equals(before),
          "%d keys before, %d after, %d written".formatted(before.size(), after.size(), foreign));
    } finally {
      machine.forEach(node -> lead(run, node, node));
    }
    Steps.start(run, machine);
  }

  private static void lead(Run run, LocalNode from, LocalNode to) {
    run.faults().route(Route.to(from.name(), from.role(), from.address(), to.listenAddress()));
  }

  /**
   * The cluster is founded anew on empty disks, while one cache server and every client live on
   * with their maps, entries and copies. They must fail until they are restarted. The first time,
   * the old map is newer by its number than the new one. The second time, both clusters are young,
   * and count their versions alike.
   */
  static void recreated(Run run, Runnable meanwhile) {
    for (int i = 0; i < 2; i++) {
      recreate(run, meanwhile);
      Episode.recover(run);
    }
  }

  private static void recreate(Run run, Runnable meanwhile) {
    LocalNode survivor = ClusterQueries.largestOwner(run);
    List<LocalNode> rest =
        run.cluster().nodes().stream().filter(node -> !node.equals(survivor)).toList();
    List<Key> copied = run.newKeys("copied").limit(COPIED_KEYS).toList();
    try (Grants grants = new Grants(run)) {
      grants.moveAndRewrite();
      Map<Key, Version> old = new HashMap<>();
      RecordedClient veteran = run.load().clients().getFirst();
      run.await("keys are written", () -> writeUntil(veteran, copied, old, old::containsKey));
      readThroughEveryClient(run, copied);
      run.destroyData(
          "wipe all but " + survivor, () -> rest.parallelStream().forEach(LocalNode::wipe));
      Steps.bringBack(run, rest);
      meanwhile.run();
      run.step("create the cluster anew", () -> create(run));
      rest.forEach(LocalNode::awaitReady);

      try (ClusterAccess access = run.cluster().accessWith(Security.none());
          RangefenceClient client = access.clientBuilder().build()) {
        RecordedClient newcomer = new RecordedClient("newcomer", client, run.recorder());
        Map<Key, Version> made = new HashMap<>();
        Predicate<Key> done =
            key -> made.containsKey(key) && !leadsUpTo(made.get(key), old.get(key));
        boolean written = Waiting.until(PATIENCE, () -> writeUntil(newcomer, copied, made, done));
        run.expect(
            "a new client can write to the new cluster",
            written,
            made.size() + " of " + COPIED_KEYS + " keys");
      }
      readThroughEveryClient(run, copied);
      expectOldClientsFail(run, copied.getFirst());
      Steps.expectExplains(run, survivor, "which outlived its cluster");
      run.repair(
          "restart the clients and " + survivor,
          () -> {
            survivor.kill();
            survivor.start();
            run.load().restartClients();
          });
      boolean served = Waiting.until(PATIENCE, grants::tryToRewrite);
      run.expect(
          "restarted clients can write to the new cluster",
          served,
          served ? "they do" : "they do not");
      readThroughEveryClient(run, copied);
    }
  }

  private static void expectOldClientsFail(Run run, Key key) {
    List<CompletableFuture<String>> reads =
        run.load().clients().stream()
            .map(old ->
                old.read(List.of(key))
                    .handle((_, failure) ->
                        failure == null ? "an answer" : ClusterAccess.messageOf(failure)))
            .toList();
    List<String> outcomes = reads.stream().map(CompletableFuture::join).distinct().toList();
    run.expect(
        "the old clients fail, and say to restart them",
        outcomes.stream().allMatch(outcome -> outcome.contains("restart it")),
        outcomes.toString());
  }

  /** The run's own connections may still have the old id, which the new cluster turns away. */
  private static void create(Run run) {
    try (ClusterAccess access = run.cluster().accessWith(Security.none())) {
      AdminClient admin = access.admin().withTimeout(Duration.ofMinutes(2));
      boolean unasked = admin.isCreated().join();
      run.expect(
          "emptied nodes create no cluster unasked", !unasked, unasked ? "they did" : "they wait");
      admin.create(false).join();
    }
  }

  /** Whether further writes would give a key the very version that old clients have a copy of. */
  private static boolean leadsUpTo(@Nullable Version made, @Nullable Version old) {
    return made != null && old != null && made.token().equals(old.token()) && old.isAbove(made);
  }

  /** Writes each key that is not done once, and says whether all are now. */
  private static boolean writeUntil(
      RecordedClient writer, List<Key> keys, Map<Key, Version> made, Predicate<Key> done) {
    Map<Key, CompletableFuture<WriteOutcome>> writes = new HashMap<>();
    keys.stream()
        .filter(done.negate())
        .forEach(key -> writes.put(key, writer.put(key, COPIED_BYTES, Condition.always())));
    writes.forEach((key, write) -> {
      if (write.join() instanceof WriteOutcome.Committed(Version version)) {
        made.put(key, version);
      }
    });
    return keys.stream().allMatch(done);
  }

  private static void readThroughEveryClient(Run run, List<Key> keys) {
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (RecordedClient sender : run.load().clients()) {
      keys.forEach(
          key -> reads.add(run.load().read(sender, List.of(key)).exceptionally(_ -> List.of())));
    }
    reads.forEach(CompletableFuture::join);
  }
}
