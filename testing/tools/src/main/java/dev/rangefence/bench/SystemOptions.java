package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;
import static java.util.Objects.requireNonNullElse;

import dev.rangefence.bench.deploy.Contender;
import dev.rangefence.bench.deploy.Cores;
import dev.rangefence.bench.deploy.Deployment;
import dev.rangefence.bench.deploy.OwnCluster;
import dev.rangefence.bench.deploy.Peers;
import dev.rangefence.bench.deploy.SmallServers;
import dev.rangefence.client.Copies;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.core.link.Role;
import dev.rangefence.gateway.GatewaySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape the systems that the benchmark starts. */
final class SystemOptions {
  private static final long SPARE_MEMORY_BYTES = 256L << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;
  private static final int CROWD = 200;
  private static final int PROCESSES_FOR_A_CROWD = 4;

  @Option(names = "--compression", description = "Have Rangefence's Java clients compress values.")
  boolean compression;

  @Option(
      names = "--server-cores",
      paramLabel = "N",
      description =
          "Cores for each system's servers, with a serving thread on each. Default:"
              + " ${DEFAULT-VALUE}.")
  int serverCores = 2;

  @Option(
      names = "--server-threads",
      paramLabel = "N",
      description =
          "Serving threads in each cache server, and in each memcached-alike. Default:"
              + " ${DEFAULT-VALUE}.")
  int serverThreads = 1;

  @Option(
      names = "--small-servers",
      description =
          "Make every system's servers as slow as small virtual machines: 57 us for each transfer,"
              + " and 5 ns for each byte sent. It needs cc.")
  boolean small;

  @Option(
      names = "--client-cores",
      paramLabel = "N",
      description =
          "Cores for the clients. Default: 2, or one for each of their processes; 4 in the"
              + " scoreboard, and 8 in app-server.")
  @Nullable Integer clientCores;

  @Option(
      names = "--client-processes",
      paramLabel = "N",
      description =
          "Processes that the clients are spread over. Default: 1, or 4 from 200 clients on.")
  @Nullable Integer clientProcesses;

  @Option(names = "--no-pin", description = "Let every process use every core.")
  boolean unpinned;

  @Option(
      names = "--ranges",
      paramLabel = "N",
      description =
          "Default: 1024, or 64000 for flash, revoke, uneven and app-server. The scoreboard has"
              + " 1024.")
  @Nullable Integer ranges;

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
      names = "--linked-servers",
      paramLabel = "N",
      description = "How many servers --interface linked embeds. Default: ${DEFAULT-VALUE}.")
  int linkedServers = 8;

  @Option(names = "--tls", description = "Run every system with TLS on every link.")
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

  @Mixin OpenSslOption openSsl = new OpenSslOption();

  private final Map<Integer, Cores> coresByClients = new HashMap<>();

  static SystemOptions withCores(int forServers, int forClients) {
    SystemOptions options = new SystemOptions();
    options.serverCores = forServers;
    options.clientCores = forClients;
    return options;
  }

  void validate(Interface reachedBy) {
    boolean linked = reachedBy == Interface.LINKED;
    openSsl.validate();
    require(
        serverCores >= 1 && requireNonNullElse(clientCores, 1) >= 1,
        "servers and clients need a core each");
    require(
        clientProcesses == null || clientProcesses == 1 || (clientProcesses > 1 && !linked),
        "--client-processes must be at least 1, and with --interface linked just 1");
    require(
        serverThreads >= 1 && serverCores % serverThreads == 0,
        "--server-cores must be a multiple of --server-threads");
    require(linkedServers >= 2, "--linked-servers must be at least 2");
    require(ranges == null || ranges >= 1, "--ranges must be at least 1");
    require(movesPerMinute >= 0, "--moves-per-minute cannot be negative");
    require(
        movesPerMinute == 0 || servers() >= 2,
        "moves need two cache servers: raise --server-cores, or give --moves-per-minute 0");
    require(cacheShare == null || cacheShare > 0, "--cache-share must be above 0");
    require(
        !tls || !(linked || reachedBy == Interface.GATEWAY),
        "--tls is measured through the Java client only");
    settings.keySet().forEach(name -> role(name, '.'));
    jvmOptions.forEach(option -> role(option, '='));
  }

  private int servers() {
    return serverCores / serverThreads;
  }

  /** In one process, a pause of its collector would stop hundreds of clients at once. */
  int clientProcesses(Dataset data, Interface reachedBy) {
    if (reachedBy == Interface.LINKED) {
      return 1;
    }
    int usual = data.clients() >= CROWD ? PROCESSES_FOR_A_CROWD : 1;
    return Math.min(data.clients(), requireNonNullElse(clientProcesses, usual));
  }

  Cores cores(Dataset data, Interface reachedBy) {
    return unpinned
        ? Cores.unpinned(serverCores)
        : coresByClients.computeIfAbsent(
            requireNonNullElse(clientCores, Math.max(2, clientProcesses(data, reachedBy))),
            forClients -> Cores.divide(serverCores, forClients));
  }

  /** The spare one is for the threads that do not serve, such as the collector's. */
  Cores coresWithASpareForServers() {
    return unpinned
        ? Cores.unpinned(serverCores)
        : Cores.divide(serverCores + 1, requireNonNullElse(clientCores, 2))
            .withServers(serverCores);
  }

  /** For the end of a report's title. */
  String describeTls() {
    return tls ? "; TLS, for the peers by " + openSsl.get().describe() : "";
  }

  List<String> jvmOptions(Role role) {
    return jvmOptions.stream()
        .filter(option -> role(option, '=') == role)
        .map(option -> option.substring(option.indexOf('=') + 1))
        .toList();
  }

  /** A gateway, if Rangefence is reached by one, keeps these kinds of {@code copies}. */
  Deployment start(
      Contender contender, Dataset data, Cores cores, Copies copies, Interface reachedBy)
      throws IOException {
    Peers.Tls peersTls = openSsl.forPeers(tls);
    long valkeyBytes = cacheShare == null ? 0 : memoryBytes(data, serverCores);
    int memcacheds = contender.isAlike() ? servers() : 1;
    List<String> launcher = small ? SmallServers.build() : List.of();
    long memcachedBytes =
        cacheShare == null
            ? memcacheds * (512L << 20) + 2 * footprintBytes(data)
            : memoryBytes(data, 1);
    return switch (contender) {
      case RANGEFENCE ->
          new OwnCluster(
              clusterSpec(data, copies, reachedBy).withCommandPrefix(Role.CACHE, launcher),
              cores,
              movesPerMinute,
              logFolder);
      case VALKEY, VALKEY_TRACKING, VALKEY_ALIKE, VALKEY_LETTUCE, VALKEY_LETTUCE_TRACKING ->
          Peers.valkey(cores, contender.library, valkeyBytes, peersTls, launcher);
      case MEMCACHED, MEMCACHED_ALIKE ->
          Peers.memcached(cores, memcacheds, memcachedBytes, peersTls, launcher);
      case POSTGRES -> Peers.postgres(cores, footprintBytes(data), data.clients());
    };
  }

  private static long footprintBytes(Dataset data) {
    return data.bytes() + (long) ENTRY_OVERHEAD_BYTES * data.keys();
  }

  /** By default twice a fair share, since moves are random and a server may take over another's. */
  long memoryBytes(Dataset data, int servers) {
    return cacheShare == null
        ? SPARE_MEMORY_BYTES + 2 * footprintBytes(data) / servers
        : (long) (cacheShare * data.bytes() / servers);
  }

  ClusterSpec clusterSpec(Dataset data, Copies copies, Interface reachedBy) {
    long gatewayCopyBytes =
        Math.min(data.copyBytes() * data.clients(), GatewaySettings.DEFAULT_COPY_MEMORY_BYTES);
    ClusterSpec spec =
        ClusterSpec.defaults()
            .withCount(Role.CACHE, reachedBy == Interface.LINKED ? 0 : servers())
            .withCount(Role.GATEWAY, reachedBy == Interface.GATEWAY ? 1 : 0)
            .withSetting(Role.GATEWAY, "copies", copies.name().toLowerCase(Locale.ROOT))
            .withSetting(Role.GATEWAY, "copy-memory", gatewayCopyBytes)
            .withPlainWrites("*")
            .withSetting(Role.CACHE, "memory", memoryBytes(data, servers()))
            .withSetting(Role.CACHE, "threads", serverThreads)
            .withSetting(Role.CONTROLLER, "ranges", requireNonNullElse(ranges, data.ranges()));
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
