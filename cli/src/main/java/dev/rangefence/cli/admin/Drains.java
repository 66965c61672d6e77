package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Target;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.directory.StorageOverview;
import java.time.Duration;
import java.util.Optional;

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
    long startNanos = System.nanoTime();
    int reported = -1;
    for (var left = storageNode(target, node);
        left.isPresent() && left.get().state() != StorageOverview.NodeState.DRAINED;
        left = storageNode(target, node)) {
      if (System.nanoTime() - startNanos > limit.toNanos()) {
        throw new CommandFailure(Exit.UNKNOWN, node + " is still draining; 'status' will tell");
      } else if (left.get().replicas() != reported) {
        reported = left.get().replicas();
        System.err.println(node + " has " + reported + " replicas left");
      }
      Waiting.sleep(POLL);
    }
  }

  static void undrain(Target target, String node) {
    (isCacheServer(target, node) ? target.admin().undrain(node) : target.storage().undrain(node))
        .join();
  }

  private static boolean isCacheServer(Target target, String node) {
    if (target.admin().status().join().servers().stream().anyMatch(s -> s.name().equals(node))) {
      return true;
    } else if (storageNode(target, node).isPresent()) {
      return false;
    }
    throw new CommandFailure(
        Exit.REFUSED, "no running cache server or storage node is named '" + node + "'");
  }

  private static Optional<StorageOverview.Node> storageNode(Target target, String name) {
    return target.storage().overview().join().nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst();
  }
}
