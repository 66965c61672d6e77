package dev.rangefence.launcher.roles;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.LayeredSettings;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Security;
import dev.rangefence.node.HostSettings;
import dev.rangefence.node.NativeCode;
import dev.rangefence.node.RunningNode;
import dev.rangefence.node.security.TlsFolder;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The flags of every node, whatever its role. */
@Command(
    footer =
        "%nEach flag can also be set as RANGEFENCE_FLAG_NAME, or as 'flag-name = value' in the"
            + " config file. Flags win over the environment, and that over the file.")
abstract class NodeCommand implements Callable<Integer>, LayeredSettings.Configurable {
  private static final int HTTP_PORT_OFFSET = 1000;

  @Option(names = "--config", paramLabel = "FILE", description = "A file of settings.")
  @SuppressWarnings({"UnusedVariable", "PMD.UnusedPrivateField"}) // LayeredSettings reads it.
  private @Nullable Path config;

  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      defaultValue = "rangefence",
      description = "The same on all of a cluster's nodes (default: ${DEFAULT-VALUE}).")
  private String cluster;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Unique in the cluster (default: ROLE-HOST-PORT).")
  private @Nullable String name;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "The rack or data centre. Copies are spread over zones.")
  private String zone = "";

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen (default: ${DEFAULT-VALUE}). Beyond loopback it needs --tls.")
  private Address listen;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Where to serve /health and /metrics (default: --listen, 1000 ports higher).")
  private @Nullable Address http;

  @Option(
      names = "--tls",
      paramLabel = "DIR",
      description = "This role's folder from 'rangefence certs'.")
  private @Nullable Path tls;

  @Option(
      names = "--debug-log",
      split = ",",
      paramLabel = "LOGGER",
      description = "Packages or classes to log in detail.")
  private List<String> debugLoggers = List.of();

  private final Role role;

  NodeCommand(Role role, int defaultPort) {
    this.role = role;
    this.listen = Address.loopback(defaultPort);
  }

  /** Checks the role's own flags before anything is opened, and returns how to start it. */
  abstract Starter prepare();

  @FunctionalInterface
  interface Starter {
    RunningNode start(NodeProcess process);
  }

  /** Where others reach a node that listens on {@code listening}. */
  Address advertised(Address listening) {
    return listening;
  }

  List<Address> controllers() {
    return List.of();
  }

  @Override
  public final Integer call() {
    setLogLevel("dev.rangefence", "info");
    debugLoggers.forEach(logger -> setLogLevel(logger, "debug"));
    if (cluster.isEmpty() || listen.port() == 0) {
      throw new IllegalArgumentException("--cluster cannot be empty, nor the port of --listen 0");
    }
    // Without its native code Netty goes on, but more slowly.
    NativeCode.folder()
        .ifPresent(folder ->
            System.getProperties().putIfAbsent("io.netty.native.workdir", folder.toString()));
    // A container comes back at a new address, and by default the JVM keeps the old one for 30 s.
    java.security.Security.setProperty("networkaddress.cache.ttl", "1");
    java.security.Security.setProperty("networkaddress.cache.negative.ttl", "1");
    TlsFolder certificates = tls == null ? null : new TlsFolder(tls);
    Security security = certificates == null ? Security.none() : certificates.forNode(role);
    Address address = advertised(listen);
    Identity identity = new Identity(cluster, name == null ? nameAt(address) : name, role);
    HostSettings host = new HostSettings(identity, security, listen, address, controllers(), zone);
    Starter starter = prepare();
    return new NodeProcess(host, certificates)
        .run(Objects.requireNonNullElseGet(http, this::defaultHttp), starter);
  }

  private static void setLogLevel(String logger, String level) {
    System.setProperty("org.slf4j.simpleLogger.log." + logger, level);
  }

  /** A long host name keeps its start, which is where the machines of one domain differ. */
  private String nameAt(Address address) {
    String host = address.host().replaceAll("[^A-Za-z0-9.]+", "-");
    return role.label()
        + "-"
        + host.substring(0, Math.min(host.length(), 45))
        + "-"
        + address.port();
  }

  private Address defaultHttp() {
    if (listen.port() + HTTP_PORT_OFFSET > 65_535) {
      throw new IllegalArgumentException("with so high a port for --listen, give --http too");
    }
    return new Address(listen.host(), listen.port() + HTTP_PORT_OFFSET);
  }
}
