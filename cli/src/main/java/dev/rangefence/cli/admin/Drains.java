package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Target;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageOverview;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Empties cache servers and storage nodes, which users need not tell apart. */
public final class Drains {
  private static final Duration POLL = Duration.ofMillis(500);

  private Drains() {}

  /** Returns once {@code node} holds nothing. The drain goes on if {@code limit} passes first. */
  public static void drain(Target target, String node, Duration limit) {
    if (isCacheServer(target, node)) {
      target.admin().withTimeout(limit).drain(node).join();
      return;
    }
    target.storage().drain(node).join();
    awaitEmpty(() -> target.storage().overview().join(), node, limit);
  }

  /** The order has been taken, so nothing that goes wrong from here on is a refusal. */
  static void awaitEmpty(Supplier<StorageOverview> look, String node, Duration limit) {
    long startNanos = System.nanoTime();
    int reported = -1;
    try {
      for (var overview = look.get(); !isEmpty(overview, node); overview = look.get()) {
        int left = storageNode(overview, node).map(StorageOverview.Node::replicas).orElse(reported);
        if (System.nanoTime() - startNanos > limit.toNanos()) {
          throw new CommandFailure(Exit.UNKNOWN, node + " is still draining; 'status' will tell");
        } else if (left != reported) {
          reported = left;
          System.err.println(node + " has " + reported + " replicas left");
        }
        Waiting.sleep(POLL);
      }
    } catch (CompletionException e) {
      String why = StorageAdminException.in(e).why();
      throw new CommandFailure(Exit.UNKNOWN, node + " may still be draining: " + why, e);
    }
  }

  /** The controllers forget a dead node once it is empty, but emptied ones know no node either. */
  private static boolean isEmpty(StorageOverview overview, String node) {
    return switch (storageNode(overview, node).map(StorageOverview.Node::state).orElse(null)) {
      case null ->
          overview.ready()
              && overview.groups().stream().noneMatch(it -> it.members().contains(node));
      case DRAINED -> true;
      case DRAINING -> false;
      case UP, SILENT, GONE ->
          throw new CommandFailure(
              Exit.UNKNOWN,
              node + " is not drained, since 'undrain' or 'recover' has ended its drain");
    };
  }

  static void undrain(Target target, String node) {
    (isCacheServer(target, node) ? target.admin().undrain(node) : target.storage().undrain(node))
        .join();
  }

  private static boolean isCacheServer(Target target, String node) {
    boolean caches =
        target.admin().status().join().servers().stream().anyMatch(s -> s.name().equals(node));
    if (caches != storageNode(target.storage().overview().join(), node).isPresent()) {
      return caches;
    }
    throw new CommandFailure(
        Exit.REFUSED,
        caches
            ? "both a cache server and a storage node are named '%s'. Restart the cache server under another name"
                .formatted(node)
            : "no running cache server or storage node is named '" + node + "'");
  }

  private static Optional<StorageOverview.Node> storageNode(StorageOverview overview, String name) {
    return overview.nodes().stream().filter(node -> node.name().equals(name)).findFirst();
  }
}
