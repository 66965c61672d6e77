package dev.rangefence.cluster;

import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.node.About;
import dev.rangefence.store.directory.StorageAdmin;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A tool's way into a cluster, near or far: one thread, an admin client and data clients. */
public final class ClusterAccess implements AutoCloseable {
  private static final Duration ABOUT_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration DISK_PAUSE = Duration.ofSeconds(1);

  private final Loops loops = new Loops("tool", 1);
  private final String cluster;
  private final boolean local;
  private final Supplier<List<Address>> cacheServers;
  private final Supplier<Optional<ClusterId>> idOnDisks;
  private final Security security;
  private final Network network;
  private final List<Address> nodes;
  private final Caller<About> abouts;
  private @Nullable AdminClient admin;
  private @Nullable StorageAdmin storage;

  /** Connects lazily. {@code nodes} may be of any role but the gateway. */
  public ClusterAccess(List<Address> nodes, Security security) {
    this("", nodes, List::of, Optional::empty, security, false);
  }

  /** A local cluster knows its cache servers, and so serves keys while its controllers are down. */
  ClusterAccess(
      String cluster,
      List<Address> nodes,
      Supplier<List<Address>> cacheServers,
      Supplier<Optional<ClusterId>> idOnDisks,
      Security security,
      boolean local) {
    this.local = local;
    this.idOnDisks = idOnDisks;
    this.cluster = cluster;
    this.cacheServers = cacheServers;
    this.security = security;
    this.nodes = nodes;
    this.network = new NettyNetwork(new Identity(cluster, "admin", Role.CLIENT), security);
    this.abouts = new Caller<>(network, About.PROTOCOL, loop());
    joinDisks();
    loop().every(DISK_PAUSE, this::joinDisks);
  }

  /**
   * A local cluster is the one on its folder's disks, whoever answers at its ports. Like any
   * process, this one keeps its first id, so that a long job ends in the cluster where it began.
   *
   * @return false if the disks have come to be another cluster's
   */
  boolean joinDisks() {
    return idOnDisks.get().map(network.affiliation()::join).orElse(true);
  }

  /** The loop on which this object's futures complete. */
  public Loop loop() {
    return loops.list().getFirst();
  }

  public Network network() {
    return network;
  }

  /** The cluster's id, once a node or a local folder has told it. */
  public Optional<String> clusterId() {
    return Optional.ofNullable(network.affiliation().id()).map(ClusterId::toString);
  }

  public synchronized AdminClient admin() {
    if (admin == null) {
      admin = new AdminClient(network, loop(), controllers());
    }
    return admin;
  }

  /**
   * Where to look for controllers. A node's own list may be out of date, so the given nodes count
   * too.
   */
  public List<Address> controllers() {
    if (local) {
      return nodes;
    }
    About.Answer first = Poll.of(nodes, this::about).agreedAnswer(isNamed());
    List<Address> given = first.role() == Role.CONTROLLER ? nodes : List.of();
    return Stream.concat(given.stream(), first.controllers().stream()).distinct().toList();
  }

  private boolean isNamed() {
    return !cluster.isEmpty() || idOnDisks.get().isPresent();
  }

  public synchronized StorageAdmin storage() {
    if (storage == null) {
      storage = new StorageAdmin(network, loop(), controllers());
    }
    return storage;
  }

  public CompletableFuture<About.Answer> about(Address node) {
    return abouts.call(node, new About.Ask(), ABOUT_TIMEOUT).thenApply(About.Answer.class::cast);
  }

  /** Asks the cluster for some of its cache servers, and prepares a client that starts there. */
  public ClientBuilder clientBuilder() {
    if (!cacheServers.get().isEmpty()) {
      return clientBuilder(cacheServers.get()).cluster(cluster);
    }
    About.Answer first = Poll.of(nodes, this::about).agreedAnswer(isNamed());
    List<Address> seeds = first.cacheServers();
    if (seeds.isEmpty()) {
      seeds = Poll.of(first.controllers(), this::about).cacheServers();
    }
    return clientBuilder(seeds).cluster(first.cluster());
  }

  private ClientBuilder clientBuilder(List<Address> seeds) {
    ClientBuilder builder =
        RangefenceClient.builder(seeds).security(security).warmUp(Duration.ZERO);
    ClusterId id = network.affiliation().id();
    return id == null ? builder : builder.clusterId(id.toString());
  }

  /** The message of what a future failed with. */
  public static String messageOf(Throwable failure) {
    return String.valueOf(Causes.unwrap(failure).getMessage());
  }

  @Override
  public synchronized void close() {
    if (admin != null) {
      admin.close();
    }
    abouts.close();
    if (storage != null) {
      storage.close();
    }
    loops.close();
  }
}
