package dev.rangefence.cli.local;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.link.Role;
import dev.rangefence.gateway.PlainWriters;
import dev.rangefence.launcher.Output;
import dev.rangefence.launcher.StoreAddress;
import dev.rangefence.launcher.roles.NodeFlags;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Makes a cluster, or brings an existing one back to life. */
@Command(name = "up", description = "Start whatever is down, and wait until reads and writes work.")
final class UpCommand extends TargetedCommand {
  private static final int MOST_NODES = 200;
  private static final String STORE = "--store (or RANGEFENCE_STORE)";

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first port (default: 7400, if free).")
  private @Nullable Integer port;

  @Option(names = "--cache", paramLabel = "N", description = "Cache servers (default: 3).")
  private @Nullable Integer caches;

  @Option(names = "--storage", paramLabel = "N", description = "Storage nodes (default: 3).")
  private @Nullable Integer storage;

  @Option(names = "--controllers", paramLabel = "N", description = "Controllers (default: 3).")
  private @Nullable Integer controllers;

  @Option(names = "--gateways", paramLabel = "N", description = "Redis gateways (default: 1).")
  private @Nullable Integer gateways;

  @Option(names = "--faults", description = "Put the fault proxy on every link between nodes.")
  private boolean faults;

  @Option(
      names = "--closed",
      description = "Only start the nodes, for 'restore' or 'import' to create the cluster.")
  private boolean closed;

  @Option(names = "--tls", description = "Make certificates, and require TLS and credentials.")
  private boolean tls;

  @Option(
      names = "--store",
      paramLabel = "JDBC_URL",
      description =
          "Keep the data in this PostgreSQL database (default: RANGEFENCE_STORE, which may hold a"
              + " password).")
  private @Nullable String store = System.getenv("RANGEFENCE_STORE");

  @Option(
      names = "--" + PlainWriters.SETTING,
      paramLabel = "USERS",
      description =
          "Who may send the gateways SET, DEL and MSET: none, users' names, or * (default:"
              + " RANGEFENCE_PLAIN_WRITES, or as before, or none). A change restarts the gateways.")
  private String plainWrites = System.getenv().getOrDefault("RANGEFENCE_PLAIN_WRITES", "");

  @Option(
      names = "--set",
      paramLabel = "ROLE.NAME=VALUE",
      description =
          "A flag for each node of a role from its next start on, such as cache.memory=2g.")
  private Map<String, String> settings = Map.of();

  private record Setting(Role role, String name, String value) {
    static Setting of(Map.Entry<String, String> given) {
      String[] parts = given.getKey().split("\\.", 2);
      for (Role role : ClusterSpec.ROLES) {
        if (parts.length == 2 && role.label().equals(parts[0])) {
          NodeFlags.check(role, parts[1], given.getValue());
          return new Setting(role, parts[1], given.getValue());
        }
      }
      throw new IllegalArgumentException(
          "--set takes ROLE.NAME=VALUE, such as cache.memory=2g, not '" + given.getKey() + "'");
    }
  }

  @Override
  protected void run() throws IOException {
    Path folder = target.folder();
    ClusterSpec wanted = spec();
    try (var _ = FolderLock.of(folder);
        LocalCluster cluster = LocalCluster.existsIn(folder) ? revive() : make(folder, wanted)) {
      describe(cluster);
    }
    if (closed) {
      System.out.println("No key is served until 'rangefence restore' or 'import' has finished.");
    }
  }

  /**
   * Only a new folder shows that a new cluster is meant: an old one may have lost its data (I8).
   */
  private LocalCluster make(Path folder, ClusterSpec spec) throws IOException {
    PlainWriters.parse(spec.plainWrites()).requireUsableWith(spec.tls());
    return closed ? LocalCluster.createClosed(folder, spec) : LocalCluster.create(folder, spec);
  }

  private Map<Role, Integer> counts() {
    Map<Role, @Nullable Integer> given = new EnumMap<>(Role.class);
    given.put(Role.CONTROLLER, controllers);
    given.put(Role.STORAGE, storage);
    given.put(Role.CACHE, caches);
    given.put(Role.GATEWAY, gateways);
    Map<Role, Integer> counts = new EnumMap<>(Role.class);
    given.forEach((role, count) -> {
      int least = role == Role.GATEWAY ? 0 : 1;
      if (count != null && (count < least || count > MOST_NODES)) {
        throw new IllegalArgumentException(
            "a local cluster has %d to %d %s nodes".formatted(least, MOST_NODES, role.label()));
      } else if (count != null) {
        counts.put(role, count);
      }
    });
    return counts;
  }

  private ClusterSpec spec() {
    StoreAddress.check(store);
    if (port != null && (port < 1 || port > 65_535)) {
      throw new IllegalArgumentException("--port must be from 1 to 65535");
    } else if (store != null && storage != null) {
      throw new IllegalArgumentException("with " + STORE + " there are no storage nodes");
    }
    ClusterSpec spec = ClusterSpec.defaults().withFirstPort(port == null ? 0 : port);
    for (var count : counts().entrySet()) {
      spec = spec.withCount(count.getKey(), count.getValue());
    }
    for (Setting setting : settings.entrySet().stream().map(Setting::of).toList()) {
      spec = spec.withSetting(setting.role(), setting.name(), setting.value());
    }
    spec = plainWrites.isEmpty() ? spec : spec.withPlainWrites(plainWrites);
    spec = faults ? spec.withFaults() : spec;
    spec = tls ? spec.withTls() : spec;
    return store == null ? spec : spec.withStore(store);
  }

  private LocalCluster revive() throws IOException {
    LocalCluster cluster = target.local();
    ClusterSpec made = cluster.spec();
    requireUnchanged("--port", port == null || port == made.firstPort());
    requireUnchanged("--faults", !faults || made.faults());
    requireUnchanged("--tls", !tls || made.tls());
    requireUnchanged(STORE, store == null || made.storeUrl() != null);

    counts()
        .forEach((role, count) -> {
          if (count < cluster.nodes(role).size()) {
            throw new IllegalArgumentException(
                "the cluster has " + cluster.nodes(role) + ": shrink it with 'cluster remove'");
          } else if (closed && count > cluster.nodes(role).size()) {
            throw new IllegalArgumentException("with --closed, an existing folder gets no nodes");
          }
        });
    if (!plainWrites.isEmpty() && !plainWrites.equals(made.plainWrites())) {
      PlainWriters.parse(plainWrites).requireUsableWith(made.tls());
      cluster.set(Role.GATEWAY, PlainWriters.SETTING, plainWrites);
      cluster.nodes(Role.GATEWAY).forEach(LocalNode::stop);
    }
    settings.entrySet().stream()
        .map(Setting::of)
        .forEach(s -> cluster.set(s.role(), s.name(), s.value()));
    if (store != null) {
      cluster.setStore(store);
    }
    if (closed) {
      cluster.upClosed();
      return cluster;
    }
    Growth.up(cluster);
    for (Map.Entry<Role, Integer> count : counts().entrySet()) {
      while (cluster.nodes(count.getKey()).size() < count.getValue()) {
        Growth.add(cluster, count.getKey());
      }
    }
    return cluster;
  }

  private void requireUnchanged(String flag, boolean unchanged) {
    if (!unchanged) {
      throw new IllegalArgumentException(
          "the cluster in %s was made with another %s, which cannot change: leave it out, or use another --dir"
              .formatted(target.folder(), flag));
    }
  }

  private static void describe(LocalCluster cluster) {
    Output.Table table = new Output.Table("NAME", "ADDRESS", "METRICS");
    cluster.nodes().forEach(node -> table.row(node.name(), node.address(), node.http("/metrics")));
    table.print();
    System.out.println("\nStatus page: " + cluster.nodes(Role.CONTROLLER).getFirst().http("/"));
    if (cluster.spec().tls()) {
      System.out.println("Credentials: " + cluster.keyring().ofUser(Keyring.ADMIN).path());
    }
    if (!cluster.nodes(Role.GATEWAY).isEmpty()
        && cluster.spec().plainWrites().equals(PlainWriters.NONE)) {
      System.out.println(
          "Redis clients write with RF.CAS, RF.CAD and RF.BATCH. SET, DEL and MSET can be"
              + " applied late or twice,\n"
              + "so they are off. To turn them on, repeat this command with --plain-writes '*'");
    }
  }
}
