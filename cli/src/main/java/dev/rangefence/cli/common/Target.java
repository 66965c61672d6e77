package dev.rangefence.cli.common;

import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ConnectOptions;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.LayeredSettings;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.store.directory.StorageAdmin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The cluster that a command is about. Its connections end with the process. */
public final class Target {
  /** The name under which commands mix this in. */
  public static final String MIXIN = LayeredSettings.PLACE_MIXIN;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  /** Nodes that answer at the last moment still get their request. */
  private static final Duration LEAST_TRY = Duration.ofSeconds(1);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = ".rangefence",
      description = "The folder of a local cluster (default: ${DEFAULT-VALUE}).")
  private Path folder;

  @Mixin private ConnectOptions remote;

  @Option(
      names = "--cluster",
      paramLabel = "NAME|ID",
      description =
          "Refuse any other cluster. With --connect, a command that loads or gives up data needs"
              + " it.")
  private String cluster = "";

  @Option(names = "--config", paramLabel = "FILE", description = "A file that sets the above.")
  @SuppressWarnings({"UnusedVariable", "PMD.UnusedPrivateField"}) // LayeredSettings reads it.
  private @Nullable Path config;

  /** A command for local clusters must never reach one that the environment happens to name. */
  private boolean usedFolder;

  private @Nullable LocalCluster local;
  private @Nullable ClusterAccess access;

  /** Of a folder and addresses, the one from the stronger place counts. */
  public boolean isLocal() {
    LayeredSettings.Layer ofFolder = LayeredSettings.layerOf(command, "--dir");
    LayeredSettings.Layer ofAddresses = LayeredSettings.layerOf(command, "--connect");
    if (usedFolder || !remote.isGiven()) {
      return true;
    } else if (ofFolder == ofAddresses) {
      throw new IllegalArgumentException(
          "give either --dir or --connect, not both: both are " + ofFolder);
    }
    return ofFolder.compareTo(ofAddresses) > 0;
  }

  /** The folder of a local cluster, which need not exist yet. */
  public Path folder() {
    if (command.commandLine().getParseResult().hasMatchedOption("--connect")) {
      throw new IllegalArgumentException("this works on a local cluster only: use --dir");
    }
    usedFolder = true;
    return folder;
  }

  public LocalCluster local() {
    if (local == null) {
      local = LocalCluster.open(folder());
    }
    return local;
  }

  /** For a command that loads or gives up data: an address alone may lead to any cluster. */
  public void requireNamed() {
    if (cluster.isEmpty() && !isLocal()) {
      throw new IllegalArgumentException(
          "say which cluster is meant, with --cluster and either its nodes' setting 'cluster'"
              + " ('rangefence' unless you set it) or the id that 'rangefence status' shows");
    }
  }

  public ClusterAccess access() {
    if (access == null) {
      if (!isLocal()) {
        access = remote.open(cluster);
      } else if (!cluster.isEmpty()
          && !cluster.equals(local().name())
          && !local().access().clusterId().equals(Optional.of(cluster))) {
        throw new CommandFailure(
            Exit.REFUSED,
            "the cluster in %s is '%s', not '%s'".formatted(folder, local().name(), cluster));
      } else {
        access = accessTo(local());
      }
    }
    return access;
  }

  /** With this command's credentials, or else as that cluster's admin. */
  public ClusterAccess accessTo(LocalCluster other) {
    TlsFolder user = remote.credentials();
    return user == null ? other.access() : other.accessWith(user.forClient());
  }

  public AdminClient admin() {
    requireRunning();
    return access().admin();
  }

  /**
   * Waits for nodes that are down. Its requests give up after what is then left of {@code limit}.
   */
  public AdminClient awaitAdmin(Duration limit) {
    long endNanos = System.nanoTime() + limit.toNanos();
    for (boolean told = false; ; told = true) {
      try {
        AdminClient admin = admin();
        return admin.withTimeout(
            Duration.ofNanos(Math.max(endNanos - System.nanoTime(), LEAST_TRY.toNanos())));
      } catch (ClusterException.Silence silence) {
        if (endNanos - System.nanoTime() < RETRY_PAUSE.toNanos()) {
          throw silence;
        } else if (!told) {
          System.err.println("waiting for the cluster: " + silence.getMessage());
        }
        Waiting.sleep(RETRY_PAUSE);
      }
    }
  }

  public StorageAdmin storage() {
    requireRunning();
    return access().storage();
  }

  /**
   * A client for a process that ends soon, and so must hold no lease that a writer waits for. It
   * stays with the cluster that the command began on. The process waits for its writes, also after
   * a signal.
   */
  public RangefenceClient client(Duration timeout) {
    return client(timeout, UnaryOperator.identity());
  }

  /** As {@link #client(Duration)}, with further settings. */
  public RangefenceClient client(Duration timeout, UnaryOperator<ClientBuilder> settings) {
    requireRunning();
    if (timeout.isZero()) {
      throw new IllegalArgumentException("--timeout must be above zero");
    }
    ClientBuilder builder = settings.apply(access().clientBuilder());
    RangefenceClient client =
        builder.copies(Copies.NONE).readTimeout(timeout).writeTimeout(timeout).build();
    Runtime.getRuntime().addShutdownHook(new Thread(client::close, "close"));
    return client;
  }

  private void requireRunning() {
    if (isLocal() && local().nodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new CommandFailure(
          Exit.REFUSED, "the cluster in " + folder + " is down: run 'rangefence cluster up'");
    }
  }
}
