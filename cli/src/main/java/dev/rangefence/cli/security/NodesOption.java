package dev.rangefence.cli.security;

import static java.util.stream.Collectors.joining;

import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.node.security.UsersFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The nodes that must have a keyring's users in force. Only the operator can name them all, since
 * no part of a cluster knows of every gateway.
 */
final class NodesOption {
  private static final int ANSWER_MILLIS = 2000;
  private static final int MAX_ANSWER_BYTES = 128;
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
      return Address.parseList(given).stream()
          .map(node -> URI.create("http://" + node + UsersFile.PAGE))
          .toList();
    }
    Path place = keyring.path().toAbsolutePath().normalize();
    Path folder = place.getParent();
    if (folder == null || !place.endsWith("tls") || !LocalCluster.existsIn(folder)) {
      return null;
    }
    // A local node that is down reads the keyring itself when it starts.
    return LocalCluster.open(folder).nodes().stream()
        .filter(LocalNode::isRunning)
        .map(node -> node.http(UsersFile.PAGE))
        .toList();
  }

  /** Returns only once every node has said that it enforces the keyring's list. */
  void requireInForce(Keyring keyring, @Nullable List<URI> nodes) {
    String remedy =
        "Copy %s into each node's --tls folder, and then run 'rangefence user confirm'"
            .formatted(keyring.path().resolve("users"));
    if (nodes == null) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "the keyring has the new list, but nodes may still have an older one. %s with --nodes"
              .formatted(remedy));
    }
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
            Waiting.sleep(PAUSE);
          } while (timeout.minusNanos(System.nanoTime() - startNanos).isPositive());
        });
      }
    }
    if (!behind.isEmpty()) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "the keyring has the new list, but %s. %s"
              .formatted(
                  nodes.stream()
                      .filter(behind::containsKey)
                      .map(node -> node.getAuthority() + " " + behind.get(node))
                      .collect(joining(", ")),
                  remedy));
    }
    System.out.println("The list is in force on all " + nodes.size() + " running nodes.");
  }

  /** It reads the keyring each time, which another command may have changed since. */
  private static @Nullable String objection(Keyring keyring, URI node) {
    try {
      String wanted = UsersFile.fingerprint(keyring.users());
      URLConnection request = node.toURL().openConnection(Proxy.NO_PROXY);
      request.setConnectTimeout(ANSWER_MILLIS);
      request.setReadTimeout(ANSWER_MILLIS);
      try (InputStream body = request.getInputStream()) {
        String answer = new String(body.readNBytes(MAX_ANSWER_BYTES), StandardCharsets.UTF_8);
        return answer.strip().equals(wanted) ? null : "has another";
      }
    } catch (IOException e) {
      return "does not say which it has (" + e + ")";
    }
  }
}
