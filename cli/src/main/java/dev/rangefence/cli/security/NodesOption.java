package dev.rangefence.cli.security;

import dev.rangefence.cli.common.Target;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.node.security.UsersFile;
import dev.rangefence.node.security.UsersFile.Listed;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The nodes that must have a keyring's users in force. No part of a cluster knows of every gateway,
 * so the operator names them. One that is left out is shut out by the {@link Withdrawal}.
 */
final class NodesOption {
  private static final Duration PAUSE = Duration.ofMillis(100);

  @Option(
      names = "--nodes",
      paramLabel = "HOST:PORT[,...]",
      description =
          "The --http address of every node, gateways included (default: those of the local"
              + " cluster).")
  private @Nullable String given;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "How long to wait for the nodes (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  /** Null if they are not known. Ask before a change, so that a wrong address changes nothing. */
  @Nullable List<URI> of(Keyring keyring) {
    if (given != null) {
      // Only on loopback does a node with certificates take plain HTTP.
      return Address.parseList(given).stream()
          .map(node -> URI.create("https://" + node + UsersFile.PAGE))
          .toList();
    }
    LocalCluster local = localClusterOf(keyring);
    if (local == null) {
      return null;
    }
    // A local node that is down reads the keyring itself when it starts.
    return local.nodes().stream()
        .filter(LocalNode::isRunning)
        .map(node -> node.http(UsersFile.PAGE))
        .toList();
  }

  private static @Nullable LocalCluster localClusterOf(Keyring keyring) {
    Path place = keyring.path().toAbsolutePath().normalize();
    Path folder = place.getParent();
    return folder != null && place.endsWith("tls") && LocalCluster.existsIn(folder)
        ? LocalCluster.open(folder)
        : null;
  }

  /** Returns only once every node has said that it enforces the keyring's list. */
  void requireInForce(Keyring keyring, @Nullable List<URI> nodes, Target target) {
    String remedy =
        "Copy %s into each node's --tls folder, and then run 'rangefence user confirm'"
            .formatted(keyring.path().resolve("users"));
    if (nodes == null) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "the keyring has the new list, but nodes may still have an older one. %s with --nodes and --connect"
              .formatted(remedy));
    }
    // SLF4J prints warnings if the requests' threads all start it at once.
    System.getLogger(NodesOption.class.getName())
        .log(System.Logger.Level.DEBUG, "asking {0}", nodes);
    Map<URI, String> behind = new ConcurrentHashMap<>();
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (URI node : nodes) {
        behind.put(node, "could not be asked");
        threads.execute(() -> {
          do {
            String why = objection(keyring, node);
            if (why == null) {
              behind.remove(node);
              return;
            }
            behind.put(node, why);
          } while (pausesWithin(startNanos));
        });
      }
    }
    List<String> objections =
        nodes.stream()
            .filter(behind::containsKey)
            .map(node -> node.getAuthority() + " " + behind.get(node))
            .toList();
    if (nodes.isEmpty()) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "the keyring has the new list, but a cluster that is down cannot shut out older copies of"
              + " it. Start the cluster, and run 'rangefence user confirm'");
    } else if (objections.isEmpty()) {
      objections = awaitWithdrawal(keyring, target);
    }
    if (!objections.isEmpty()) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "the keyring has the new list, but %s. %s"
              .formatted(String.join(", ", objections), remedy));
    }
    System.out.println(
        "The list is in force on all "
            + nodes.size()
            + " running nodes. One with an older list now admits nobody.");
  }

  /** It comes second, since the controllers may admit this command only under the new list. */
  private List<String> awaitWithdrawal(Keyring keyring, Target target) {
    String unknown =
        "the controllers did not name the cache servers, which needs --connect and --credentials"
            + " unless the cluster is local (%s)";
    ClusterAccess cluster;
    try {
      LocalCluster local = localClusterOf(keyring);
      cluster = local == null ? target.access() : target.accessTo(local);
    } catch (RuntimeException e) {
      return List.of(unknown.formatted(e.getMessage()));
    }
    long startNanos = System.nanoTime();
    List<String> objections;
    do {
      try {
        objections = new Withdrawal(cluster, keyring).carryOut();
      } catch (IOException | RuntimeException e) {
        objections = List.of(unknown.formatted(ClusterAccess.messageOf(e)));
      }
    } while (!objections.isEmpty() && pausesWithin(startNanos));
    return objections;
  }

  /** Says whether there is time for another try. */
  private boolean pausesWithin(long startNanos) {
    Waiting.sleep(PAUSE);
    return timeout.minusNanos(System.nanoTime() - startNanos).isPositive();
  }

  /** It reads the keyring each time, which another command may have changed since. */
  private static @Nullable String objection(Keyring keyring, URI node) {
    try {
      Listed wanted = keyring.list();
      Path authority = keyring.of(Role.CACHE).authority();
      String found = UsersPage.fetch(node, authority);
      if (found.equals(wanted.fingerprint())) {
        return null;
      }
      return found.equals(new Listed(0, 0, wanted.users()).fingerprint())
          ? "has its users but not its serial, which release 0.5 does not read"
          : "has another";
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      return "does not say which it has (" + e + ")";
    }
  }
}
