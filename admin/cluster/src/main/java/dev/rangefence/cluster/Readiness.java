package dev.rangefence.cluster;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.AdminMessage.NotCreated;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.Loading;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waits until a local cluster works, and says what is missing if it never does. */
final class Readiness {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration ATTEMPT = Duration.ofSeconds(2);

  /** Servers that join a large cluster are given ranges for many minutes, in which it works. */
  private static final Duration FOR_MOVES = Duration.ofSeconds(15);

  private final LocalCluster cluster;
  private final long startNanos = System.nanoTime();
  private String missing = "";

  private Readiness(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Waits until the controllers know, and until every node that was started answers. */
  static boolean isCreated(LocalCluster cluster, List<LocalNode> started) {
    started.forEach(node -> node.awaitAnswer(LIMIT));
    boolean created = watch(cluster, started, cluster.admin().withTimeout(LIMIT).isCreated());
    if (!created) {
      cluster.forgetCluster();
    }
    return created;
  }

  static void create(LocalCluster cluster, List<LocalNode> started) {
    watch(cluster, started, cluster.admin().withTimeout(LIMIT).create(false));
  }

  /** Waits for an answer of the controllers, but no longer once it is clear that none will come. */
  private static <T> T watch(
      LocalCluster cluster, List<LocalNode> started, CompletableFuture<T> answer) {
    Waiting.until(
        LIMIT,
        () -> {
          started.forEach(LocalNode::requireRunning);
          requireNoRecovery(cluster);
          return answer.isDone();
        });
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw new ClusterException("the nodes are up, but " + ClusterAccess.messageOf(e), e);
    }
  }

  static void await(LocalCluster cluster, List<LocalNode> started) {
    List<LocalNode> pending = new ArrayList<>(started);
    Waiting.until(
        LIMIT,
        () -> {
          pending.removeIf(LocalNode::isReady);
          requireNoRecovery(cluster);
          requireCreated(cluster);
          return pending.isEmpty() || awaitsOperator(pending.getFirst());
        });
    if (!pending.isEmpty()) {
      throw pending.getFirst().notReady();
    }
    if (!cluster.nodes(Role.CACHE).isEmpty()) {
      new Readiness(cluster).awaitService();
    }
  }

  /** Waiting longer cannot help a database that lacks commits. */
  private static boolean awaitsOperator(LocalNode node) {
    return node.problems().stream().anyMatch(problem -> problem.contains("rangefence accept-loss"));
  }

  /** An empty controller counts as ready until storage reports, so this asks them all each time. */
  private static void requireNoRecovery(LocalCluster cluster) {
    List<LocalNode> controllers = cluster.nodes(Role.CONTROLLER);
    if (!controllers.isEmpty()
        && controllers.stream().allMatch(node -> node.says("'rangefence recover'"))) {
      throw controllers.getFirst().notReady();
    }
  }

  private static void requireCreated(LocalCluster cluster) {
    if (cluster.nodes(Role.CONTROLLER).stream().anyMatch(node -> node.says(NotCreated.ADVICE))) {
      throw new ClusterException("the nodes are up, but " + NotCreated.ADVICE);
    }
  }

  private void awaitService() {
    try (RangefenceClient client = cluster.newClient()) {
      if (!Waiting.until(LIMIT, () -> works(client))) {
        throw new ClusterException("the cluster does not work: " + missing);
      }
    }
  }

  private boolean works(RangefenceClient client) {
    try {
      return rangesAreSettled() && takesWrites(client);
    } catch (CompletionException e) {
      missing = ClusterAccess.messageOf(e);
      requireNoRecovery(cluster);
      requireCreated(cluster);
      if (missing.contains(Loading.CLOSED)) {
        throw new ClusterException("the nodes are up, but " + missing, e);
      }
      return false;
    }
  }

  /**
   * After a crash, the former processes keep their ranges until their leases run out. An owner that
   * is warming up would stop at the first request, and meet the application's load cold (M3).
   */
  private boolean rangesAreSettled() {
    ClusterStatus status = cluster.admin().withTimeout(ATTEMPT).status().join();
    int served =
        status.servers().stream()
            .filter(server -> server.state() != ClusterStatus.State.SILENT)
            .filter(server -> server.state() != ClusterStatus.State.WARMING)
            .mapToInt(ClusterStatus.Server::ranges)
            .sum();
    int moving = System.nanoTime() - startNanos > FOR_MOVES.toNanos() ? status.movingRanges() : 0;
    int waiting = Math.max(status.unsettledRanges(), status.ranges() - served) - moving;
    missing = waiting + " of " + status.ranges() + " ranges have no working owner";
    return status.ranges() > 0 && waiting <= 0;
  }

  /** Deleting a key that never was goes all the way to storage, and leaves nothing to see. */
  private boolean takesWrites(RangefenceClient client) {
    Key key = Key.of(UUID.randomUUID().toString());
    client.getAllAsync(List.of(key), ATTEMPT).join();
    WriteOutcome outcome = client.write(key, null, Condition.always(), ATTEMPT).join();
    missing = "a write ended as " + outcome;
    return outcome instanceof WriteOutcome.Committed;
  }
}
