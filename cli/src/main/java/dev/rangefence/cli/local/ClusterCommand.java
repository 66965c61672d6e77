package dev.rangefence.cli.local;

import dev.rangefence.cli.admin.Drains;
import dev.rangefence.cli.common.Target;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.link.Role;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Starts, stops, grows and shrinks a local cluster, one command at a time. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, with one process for each node.",
    subcommands = UpCommand.class)
public final class ClusterCommand {
  private static final Duration DRAIN_LIMIT = Duration.ofHours(1);

  @Command(description = "Stop every node, and keep the data.")
  void down(@Mixin(name = Target.MIXIN) Target target) throws IOException {
    try (var _ = FolderLock.ofCluster(target.folder())) {
      target.local().down();
    }
  }

  @Command(description = "Restart the nodes one by one, while the cluster goes on serving.")
  void restart(@Mixin(name = Target.MIXIN) Target target) throws IOException {
    try (var _ = FolderLock.ofCluster(target.folder())) {
      LocalCluster cluster = target.local();
      Growth.up(cluster);
      for (LocalNode node : cluster.nodes()) {
        node.stop();
        cluster.up();
        System.out.println("restarted " + node);
      }
    }
  }

  @Command(description = "Add a node to the running cluster, and print its name.")
  void add(
      @Mixin(name = Target.MIXIN) Target target,
      @Parameters(paramLabel = "ROLE", description = "controller, storage, cache or gateway.")
          Role role)
      throws IOException {
    if (!ClusterSpec.ROLES.contains(role)) {
      throw new IllegalArgumentException("ROLE is controller, storage, cache or gateway");
    }
    try (var _ = FolderLock.ofCluster(target.folder())) {
      target.admin().status().join();
      System.out.println(Growth.add(target.local(), role));
    }
  }

  @Command(description = "Move a node's work to the others, then stop it and delete its data.")
  void remove(
      @Mixin(name = Target.MIXIN) Target target,
      @Parameters(paramLabel = "NODE", description = "A node's name.") String name)
      throws IOException {
    try (var _ = FolderLock.ofCluster(target.folder())) {
      LocalCluster cluster = target.local();
      LocalNode node = cluster.node(name);
      if (node.role() != Role.GATEWAY && cluster.nodes(node.role()).size() == 1) {
        throw new IllegalArgumentException(name + " is the last of its role: add another first");
      } else if (node.role() == Role.CONTROLLER) {
        target.admin().removeController(node.address()).join();
      } else if (node.role() == Role.STORAGE) {
        Drains.drain(target, name, DRAIN_LIMIT);
      }
      node.stop();
      cluster.remove(node);
    }
  }
}
