package dev.rangefence.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names and ports of a local cluster, as its folder records them.
 *
 * @param removed former nodes, whose names and ports are not used again
 * @param proxyPort where the fault proxy takes orders, or 0 if there is none
 */
record Layout(
    int format,
    String name,
    ClusterSpec spec,
    int proxyPort,
    List<Slot> nodes,
    List<Slot> removed) {
  static final String FILE = "cluster.json";

  private static final int FORMAT = 1;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

  /**
   * One process's place. Its hosts are all of this machine's loopback network.
   *
   * @param port where others reach it, which with faults is a port of the proxy
   * @param storePort the proxy's port for this node's links to PostgreSQL, or 0
   * @param folder its name, unless it is a second process under that name
   */
  record Slot(
      String name,
      Role role,
      int port,
      int listenPort,
      int httpPort,
      int storePort,
      String folder,
      String host,
      String listenHost) {
    private static final String USUAL_HOST = Address.loopback(0).host();

    /** A file may leave out the last three. */
    Slot(
        String name,
        Role role,
        int port,
        int listenPort,
        int httpPort,
        int storePort,
        @Nullable String folder,
        @Nullable String host,
        @Nullable String listenHost) {
      this.name = name;
      this.role = role;
      this.port = port;
      this.listenPort = listenPort;
      this.httpPort = httpPort;
      this.storePort = storePort;
      this.folder = requireNonNullElse(folder, name);
      this.host = requireNonNullElse(host, USUAL_HOST);
      this.listenHost = requireNonNullElse(listenHost, USUAL_HOST);
    }

    Address address() {
      return new Address(host, port);
    }

    Address listenAddress() {
      return new Address(listenHost, listenPort);
    }

    Slot at(String folder, String host, String listenHost) {
      return new Slot(name, role, port, listenPort, httpPort, storePort, folder, host, listenHost);
    }
  }

  /** How many ports a new cluster of {@code spec} takes. */
  static int portsFor(ClusterSpec spec) {
    return (int) plan("", spec, 1).ports().count();
  }

  static String newName() {
    return "local-" + UUID.randomUUID().toString().substring(0, 8);
  }

  static Layout plan(String name, ClusterSpec spec, int firstPort) {
    PrimitiveIterator.OfInt ports = IntStream.iterate(firstPort, port -> port + 1).iterator();
    int proxyPort = spec.faults() ? ports.nextInt() : 0;
    Layout layout =
        new Layout(FORMAT, name, spec.withFirstPort(firstPort), proxyPort, List.of(), List.of());
    for (Role role : ClusterSpec.ROLES) {
      for (int i = 0; i < spec.of(role).count(); i++) {
        layout = layout.plus(role, ports);
      }
    }
    return layout;
  }

  /** Adds a node at the end. */
  Layout plus(Role role, PrimitiveIterator.OfInt ports) {
    long named = everPlaced().filter(n -> n.role() == role).map(Slot::name).distinct().count();
    String node = role.label() + "-" + (named + 1);
    int port = ports.nextInt();
    int httpPort = ports.nextInt();
    // Redis clients do not say who they are, so the proxy could not tell their links apart.
    int listenPort = spec.faults() && role != Role.GATEWAY ? ports.nextInt() : port;
    boolean usesDatabase = spec.storeUrl() != null && role != Role.GATEWAY;
    int storePort = spec.faults() && usesDatabase ? ports.nextInt() : 0;
    return plus(new Slot(node, role, port, listenPort, httpPort, storePort, null, null, null));
  }

  Layout plus(Slot node) {
    List<Slot> all = Stream.concat(nodes.stream(), Stream.of(node)).toList();
    return new Layout(format, name, spec, proxyPort, all, removed);
  }

  /** A loopback host that no node has had, on which a node's own ports are therefore free. */
  String unusedHost() {
    long number = everPlaced().count() + 1;
    return "127.0.%d.%d".formatted(number / 250, number % 250 + 1);
  }

  Layout withSpec(ClusterSpec changed) {
    return new Layout(format, name, changed, proxyPort, nodes, removed);
  }

  Layout minus(Slot node) {
    List<Slot> rest = nodes.stream().filter(other -> !other.equals(node)).toList();
    List<Slot> gone = Stream.concat(removed.stream(), Stream.of(node)).toList();
    return new Layout(format, name, spec, proxyPort, rest, gone);
  }

  Stream<Slot> everPlaced() {
    return Stream.concat(nodes.stream(), removed.stream());
  }

  List<Address> addresses(Role role) {
    return nodes.stream()
        .filter(node -> node.role() == role)
        .map(Slot::address)
        .distinct()
        .toList();
  }

  IntStream ports() {
    IntStream ofNodes =
        everPlaced()
            .flatMapToInt(n -> IntStream.of(n.port(), n.listenPort(), n.httpPort(), n.storePort()));
    return IntStream.concat(IntStream.of(proxyPort), ofNodes).filter(port -> port > 0).distinct();
  }

  static Layout read(Path folder) {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      throw new IllegalArgumentException(
          "there is no cluster in "
              + folder
              + ": start one with 'rangefence cluster up', or name another with --dir or"
              + " --connect");
    }
    try {
      JsonNode tree = JSON.readTree(file.toFile());
      if (tree.path("format").asInt() != FORMAT) {
        throw new ClusterException(file + " is not of format " + FORMAT + ", which this reads");
      }
      return JSON.treeToValue(tree, Layout.class);
    } catch (IOException e) {
      throw new ClusterException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  void write(Path folder) throws IOException {
    PrivateFiles.replace(folder.resolve(FILE), JSON.writeValueAsString(this) + "\n");
  }
}
