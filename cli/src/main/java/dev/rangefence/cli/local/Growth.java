package dev.rangefence.cli.local;

import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Adds nodes to a local cluster. A later command finishes an addition that was interrupted. */
final class Growth {
  private Growth() {}

  static LocalNode add(LocalCluster cluster, Role role) throws IOException {
    if (role == Role.STORAGE && cluster.spec().storeUrl() != null) {
      throw new IllegalArgumentException("a cluster on PostgreSQL has no storage nodes");
    }
    finishAddingController(cluster);
    if (role == Role.CONTROLLER) {
      Files.write(note(cluster), cluster.nodes(role).stream().map(LocalNode::name).toList());
    }
    LocalNode node = cluster.add(role);
    finishAddingController(cluster);
    node.awaitReady();
    return node;
  }

  /** Starts whatever is down, and returns once reads and writes work. */
  static void up(LocalCluster cluster) throws IOException {
    if (Files.exists(note(cluster))) {
      cluster.startProxy();
      cluster.nodes().stream().filter(node -> !node.isRunning()).forEach(LocalNode::start);
      finishAddingController(cluster);
    }
    cluster.up();
  }

  /** A new controller is never ready until it is a voter. */
  private static void finishAddingController(LocalCluster cluster) throws IOException {
    if (Files.exists(note(cluster))) {
      List<String> earlier = Files.readAllLines(note(cluster));
      for (LocalNode node : cluster.nodes(Role.CONTROLLER)) {
        if (!earlier.contains(node.name())) {
          cluster.admin().addController(node.address()).join();
        }
      }
      Files.delete(note(cluster));
    }
  }

  /** While a controller is being added, this file names those from before. */
  private static Path note(LocalCluster cluster) {
    return cluster.folder().resolve("adding-controller");
  }
}
