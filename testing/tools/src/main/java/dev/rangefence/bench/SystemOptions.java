package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;

import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.OwnCluster;
import dev.rangefence.bench.deploy.Peers;
import dev.rangefence.bench.driver.GeneratorMain.Caller;
import dev.rangefence.client.Copies;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.core.link.Role;
import dev.rangefence.gateway.GatewaySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape the systems that the benchmark starts. */
final class SystemOptions {
  private static final long SPARE_MEMORY_BYTES = 256L << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  enum Interface {
    CLIENT,
    BLOCKING,
    SERIAL,
    BATCHED,
    VIRTUAL,
    GATEWAY,
    LINKED
  }

  @Option(
      names = "--server-cores",
      paramLabel = "N",
      description =
          "Cores for each system's servers, with a cache server on each. Default:"
              + " ${DEFAULT-VALUE}.")
  int serverCores = 2;

  @Option(
      names = "--client-cores",
      paramLabel = "N",
      description = "Cores for the clients. Default: ${DEFAULT-VALUE}.")
  int clientCores = 2;

  @Option(names = "--no-pin", description = "Let every process use every core.")
  boolean unpinned;

  @Option(names = "--ranges", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int ranges = 1024;

  @Option(
      names = "--moves-per-minute",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}.")
  int movesPerMinute = 500;

  @Option(
      names = "--cache-share",
      paramLabel = "SHARE",
      description = "Each system's memory as a share of the data. Default: room for all of it.")
  @Nullable Double cacheShare;

  @Option(
      names = "--interface",
      paramLabel = "KIND",
      description =
          "How the application reaches Rangefence: client (the default: readEach on its loop),"
              + " blocking (getAll on a pool of threads), serial (on one thread for each client),"
              + " batched (one getAll for all queries that are due,"
              + " as the peers are read), virtual (getAll on a virtual thread for each query),"
              + " gateway or linked.")
  Interface reachedBy = Interface.CLIENT;

  @Option(
      names = "--linked-servers",
      paramLabel = "N",
      description = "How many servers --interface linked embeds. Default: ${DEFAULT-VALUE}.")
  int linkedServers = 8;

  @Option(names = "--tls", description = "Run Rangefence with TLS on every link.")
  boolean tls;

  @Option(
      names = "--store",
      paramLabel = "JDBC_URL",
      description = "Keep Rangefence's data in this PostgreSQL database.")
  @Nullable String storeUrl;

  @Option(
      names = "--set",
      paramLabel = "ROLE.FLAG=VALUE",
      description = "A flag for all nodes of a role, such as controller.sharder=false.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--jvm",
      paramLabel = "ROLE=OPTION",
      description = "A JVM option for the clients or for a role's nodes, such as client=-Xmx8g.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--logs",
      paramLabel = "DIR",
      description = "Keep the logs of Rangefence's nodes here.")
  @Nullable Path logFolder;

  private @Nullable Cores cores;

  void validate() {
    require(serverCores >= 1 && clientCores >= 1, "servers and clients need a core each");
    require(linkedServers >= 2, "--linked-servers must be at least 2");
    require(ranges >= 1, "--ranges must be at least 1");
    require(movesPerMinute >= 0, "--moves-per-minute cannot be negative");
    require(
        movesPerMinute == 0 || serverCores >= 2,
        "moves need two cache servers: raise --server-cores, or give --moves-per-minute 0");
    require(cacheShare == null || cacheShare > 0, "--cache-share must be above 0");
    require(
        !tls || !(linked() || reachedBy == Interface.GATEWAY),
        "--tls is measured through the Java client only");
    settings.keySet().forEach(name -> role(name, '.'));
    jvmOptions.forEach(option -> role(option, '='));
  }

  Cores cores() {
    if (cores == null) {
      cores = unpinned ? Cores.unpinned(serverCores) : Cores.divide(serverCores, clientCores);
    }
    return cores;
  }

  List<String> jvmOptions(Role role) {
    return jvmOptions.stream()
        .filter(option -> role(option, '=') == role)
        .map(option -> option.substring(option.indexOf('=') + 1))
        .toList();
  }

  /** Takes the kinds of copies that each client may keep, and its room for them. */
  Deployment start(Contender contender, Dataset data, Copies copies, long copyBytes)
      throws IOException {
    long valkeyBytes = cacheShare == null ? 0 : memoryBytes(data, serverCores);
    return switch (contender) {
      case RANGEFENCE ->
          new OwnCluster(clusterSpec(data, copies, copyBytes), cores(), movesPerMinute, logFolder);
      case VALKEY, VALKEY_TRACKING, VALKEY_LETTUCE ->
          Peers.valkey(cores(), contender.library, valkeyBytes);
      case MEMCACHED ->
          Peers.memcached(
              cores(),
              cacheShare == null ? (512L << 20) + 2 * footprintBytes(data) : memoryBytes(data, 1));
      case POSTGRES -> Peers.postgres(cores(), footprintBytes(data), data.clients());
    };
  }

  private static long footprintBytes(Dataset data) {
    return data.bytes() + (long) ENTRY_OVERHEAD_BYTES * data.keys();
  }

  Caller caller() {
    return switch (reachedBy) {
      case BLOCKING -> Caller.BLOCKING;
      case SERIAL -> Caller.SERIAL;
      case BATCHED -> Caller.BATCHED;
      case VIRTUAL -> Caller.VIRTUAL;
      case CLIENT, GATEWAY, LINKED -> Caller.ON_LOOP;
    };
  }

  boolean linked() {
    return reachedBy == Interface.LINKED;
  }

  /** By default twice a fair share, since moves are random and a server may take over another's. */
  long memoryBytes(Dataset data, int servers) {
    return cacheShare == null
        ? SPARE_MEMORY_BYTES + 2 * footprintBytes(data) / servers
        : (long) (cacheShare * data.bytes() / servers);
  }

  private ClusterSpec clusterSpec(Dataset data, Copies copies, long copyBytes) {
    long gatewayCopyBytes =
        Math.min(copyBytes * data.clients(), GatewaySettings.DEFAULT_COPY_MEMORY_BYTES);
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withCount(Role.CACHE, linked() ? 0 : serverCores)
            .withCount(Role.GATEWAY, reachedBy == Interface.GATEWAY ? 1 : 0)
            .withSetting(Role.GATEWAY, "copies", copies.name().toLowerCase(Locale.ROOT))
            .withSetting(Role.GATEWAY, "copy-memory", gatewayCopyBytes)
            .withPlainWrites("*")
            .withSetting(Role.CACHE, "memory", memoryBytes(data, serverCores))
            .withSetting(Role.CACHE, "threads", 1)
            .withSetting(Role.CONTROLLER, "ranges", ranges);
    // As in a server that has run for a while. A small cache fills its memory by itself.
    spec = cacheShare == null ? spec.withJvmOptions(Role.CACHE, "-XX:+AlwaysPreTouch") : spec;
    spec = tls ? spec.withTls() : spec;
    spec = storeUrl == null ? spec : spec.withStore(storeUrl);
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      String name = setting.getKey();
      spec =
          spec.withSetting(
              role(name, '.'), name.substring(name.indexOf('.') + 1), setting.getValue());
    }
    for (Role role : ClusterSpec.ROLES) {
      spec = spec.withJvmOptions(role, jvmOptions(role).toArray(String[]::new));
    }
    return spec;
  }

  private static Role role(String text, char separator) {
    for (Role role : Role.values()) {
      if (text.startsWith(role.label() + separator)) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "'" + text + "' must start with a role and '" + separator + "', as in cache" + separator);
  }
}
