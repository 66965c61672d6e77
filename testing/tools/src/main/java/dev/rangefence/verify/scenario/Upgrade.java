package dev.rangefence.verify.scenario;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Release;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Role;
import dev.rangefence.verify.history.History;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/**
 * A cluster of an older release becomes one of this release, a node at a time and in the documented
 * order, while ranges move. Clients of both releases share the keys from start to end, and their
 * histories are checked as one. No read fails.
 */
final class Upgrade implements Scenario {
  /** Longer than one node's upgrade, so that old clients witness all of it. */
  private static final Duration ONE_NODE = Duration.ofSeconds(15);

  private static final int GATEWAY_TIMEOUT_MILLIS = 10_000;

  @Override
  public String name() {
    return "upgrade";
  }

  @Override
  public boolean startsOnOldRelease() {
    return true;
  }

  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return usual.withCount(Role.GATEWAY, 1).withPlainWrites("*");
  }

  /** One of this release joins when the cache servers' turn has come. */
  @Override
  public boolean hasLinkedServer() {
    return false;
  }

  @Override
  public void play(Run run) throws IOException {
    Duration duration = run.settings().duration(Duration.ofMinutes(4), Duration.ofSeconds(90));
    List<OldClients> old = new ArrayList<>();
    long expiredBefore = run.admin().status().join().expiredLeases();
    long startNanos = run.recorder().nanos();
    try (Churner churner = run.churn(Churn.MOVES_PER_MINUTE)) {
      long movesBefore;
      try {
        upgradeEachNode(run, old, duration);
        expectGatewayToServe(run, "at the end");
        movesBefore = churner.completed();
      } finally {
        // Without their histories, the checker would take each of their writes for a wrong answer.
        old.stream().map(OldClients::finish).forEach(history -> judge(run, history));
      }
      run.await("ranges move in the new release", () -> churner.completed() > movesBefore);
      run.expect("ranges move during the upgrade", movesBefore > 0, movesBefore + " moves");
    }
    long expired = run.admin().status().join().expiredLeases() - expiredBefore;
    run.expectNoFailedRead();
    run.expect("no lease runs out", expired == 0, expired + " expired");
    run.figure(
        "failed_writes", RecentOperations.since(run.recorder(), startNanos).writes().failures());
  }

  private static void upgradeEachNode(Run run, List<OldClients> old, Duration duration)
      throws IOException {
    Duration rest = duration.dividedBy(5L * run.cluster().nodes().size());
    boolean hasNewFormats = run.admin().clusterVersion().join() != ClusterVersion.CURRENT;
    for (Role role : ClusterSpec.ROLES) {
      // Which releases lead and follow each other depends on the order, and so on the seed.
      List<LocalNode> nodes = new ArrayList<>(run.cluster().nodes(role));
      Collections.shuffle(nodes, run.random());
      if (role == Role.CACHE) {
        run.step("an application of this release links a server in", () -> LinkedServer.join(run));
      }
      if (role == Role.GATEWAY) {
        // Early, so that the old gateway and the old clients meet the new formats.
        keepOldClients(run, old, duration, rest);
        run.step("finish the upgrade", () -> run.admin().finishUpgrade().join());
      }
      for (LocalNode node : nodes) {
        keepOldClients(run, old, duration, rest);
        Waiting.sleep(rest);
        if (hasNewFormats) {
          expectNoFinishBeforeTheLast(run, role, node, nodes);
        }
        expectGatewayToServe(run, "before " + node);
        run.fault("stop " + node + ", of the old release", node::stop);
        node.upgrade();
        run.restart(node);
        run.await("storage is whole again", () -> ClusterQueries.storageIsWhole(run));
      }
    }
  }

  private static void expectNoFinishBeforeTheLast(
      Run run, Role role, LocalNode old, List<LocalNode> all) {
    if ((role != Role.STORAGE && role != Role.CACHE) || !old.equals(all.getLast())) {
      return;
    }
    String answer =
        run.admin()
            .finishUpgrade()
            .handle((_, failure) -> failure == null ? "it ended" : failure.toString())
            .join();
    run.expect(
        "the upgrade cannot end before " + old,
        answer.contains(old.name() + " runs an older release"),
        answer);
  }

  /** They run for a fixed time, so on a slow machine others must follow them. */
  private static void keepOldClients(Run run, List<OldClients> old, Duration time, Duration rest)
      throws IOException {
    if (old.isEmpty() || !old.getLast().goesOnFor(rest.plus(ONE_NODE))) {
      Release release = requireNonNull(run.settings().oldRelease());
      Duration lasting = old.isEmpty() ? time : rest.plus(ONE_NODE).multipliedBy(3);
      old.add(run.keep(new OldClients(run, release, "old-clients-" + (old.size() + 1), lasting)));
    }
  }

  private static void judge(Run run, History history) {
    RecentOperations all = new RecentOperations(0, history.operations());
    long reads = all.reads().operations().size();
    long failed = all.reads().failures();
    run.expect(
        "no read of the old release's clients fails",
        reads > 0 && failed == 0,
        "%,d of %,d keys failed, and %,d writes".formatted(failed, reads, all.writes().failures()));
  }

  private static void expectGatewayToServe(Run run, String when) {
    Address gateway = run.cluster().addresses(Role.GATEWAY).getFirst();
    String key = Run.keyPrefix(run.cluster()) + "gateway " + when;
    var config =
        DefaultJedisClientConfig.builder().resp3().timeoutMillis(GATEWAY_TIMEOUT_MILLIS).build();
    try (Jedis redis = new Jedis(gateway.host(), gateway.port(), config)) {
      redis.set(key, when);
      String read = redis.get(key);
      if (!when.equals(read)) {
        run.expect("the gateway reads its own write " + when, false, String.valueOf(read));
      }
    } catch (JedisException e) {
      run.expect("the gateway serves " + when, false, String.valueOf(e.getMessage()));
    }
  }
}
