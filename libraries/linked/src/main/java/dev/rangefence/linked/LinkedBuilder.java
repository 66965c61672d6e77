package dev.rangefence.linked;

import dev.rangefence.cache.CacheNode;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.cache.owner.Openness;
import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.node.About;
import dev.rangefence.node.HostSettings;
import dev.rangefence.node.NodeHost;
import dev.rangefence.node.StartupException;
import dev.rangefence.node.security.TlsFolder;
import dev.rangefence.node.security.TlsReloader;
import dev.rangefence.store.ExternalStorage;
import dev.rangefence.store.Store;
import dev.rangefence.store.replicated.ReplicatedStore;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sets up a {@link LinkedCache}. */
public final class LinkedBuilder {
  private Identity newcomer;
  private final Address listen;
  private Address advertise;
  private long memoryBytes = CacheSettings.defaults().memoryBytes();
  private int threads = Math.min(2, CacheSettings.defaults().loops());
  private String zone = "";
  private Security security = Security.none();
  private @Nullable TlsFolder tlsFolder;
  private MeterRegistry meters = new CompositeMeterRegistry();
  private Consumer<ClientBuilder> clientOptions = _ -> {};
  private Store.@Nullable Opener store;

  LinkedBuilder(String name, Address listen) {
    this.newcomer = Identity.client(name);
    this.listen = listen;
    this.advertise = listen;
  }

  /** Refuses to join any other cluster. It is required with TLS, and learned without. */
  public LinkedBuilder cluster(String cluster) {
    newcomer = new Identity(cluster, newcomer.name(), Role.CACHE);
    return this;
  }

  /** The {@code HOST:PORT} at which peers reach this server, if not the one that it listens on. */
  public LinkedBuilder advertise(String address) {
    advertise = Address.parse(address);
    return this;
  }

  /** The rack or data centre, so that this server's keys get their deputy in another. */
  public LinkedBuilder zone(String zone) {
    this.zone = zone;
    return this;
  }

  /** The limit on cached data, most of which is off the heap. The default is 1 GiB. */
  public LinkedBuilder memoryBytes(long bytes) {
    memoryBytes = bytes;
    return this;
  }

  /** Threads for misses, writes and peers. Hits in this process use none. The default is 2. */
  public LinkedBuilder threads(int count) {
    threads = count;
    return this;
  }

  /**
   * A cache server's folder from {@code rangefence certs}. The server follows changes to its users
   * and its certificate. Without TLS, only loopback works.
   *
   * @throws IllegalArgumentException if the folder's files are missing or do not fit
   */
  public LinkedBuilder tls(Path folder) {
    TlsFolder files = new TlsFolder(folder);
    security = files.forNode(Role.CACHE);
    tlsFolder = files;
    return this;
  }

  /**
   * In place of {@link #tls}, if you keep users yourself: {@link Security#node}. Its files are read
   * only once.
   */
  public LinkedBuilder security(Security security) {
    this.security = security;
    tlsFolder = null;
    return this;
  }

  /** Where to register the server's metrics. */
  public LinkedBuilder meters(MeterRegistry meters) {
    this.meters = meters;
    return this;
  }

  /** Sets timeouts and copies for what goes over the network. */
  public LinkedBuilder client(Consumer<ClientBuilder> options) {
    clientOptions = options;
    return this;
  }

  /** The cluster's store, if that is not its own storage nodes. The cache closes it. */
  public LinkedBuilder store(Store.Opener store) {
    this.store = store;
    return this;
  }

  /**
   * Starts the server, in the cluster that most of the nodes belong to. It waits up to 5 s for a
   * silent one. Ranges arrive afterwards.
   *
   * @param nodes any controllers or cache servers, as {@code HOST:PORT[,HOST:PORT...]}
   * @throws StartupException if none of them answers, or two clusters have equally many of them
   */
  public LinkedCache join(String nodes) {
    if (security.enabled() && newcomer.cluster().isEmpty()) {
      throw new IllegalArgumentException("with TLS, name the cluster to join: cluster(name)");
    }
    if (HostSettings.isWildcard(advertise)) {
      throw new IllegalArgumentException(
          "others cannot reach " + advertise + ": give this host's address to advertise(...)");
    }
    Log.writeOn(LogThread.OF_PROCESS);
    CacheSettings settings =
        new CacheSettings(memoryBytes, threads, CacheSettings.defaults().handoverBytes(), 0, true);
    About.Answer cluster =
        Introductions.ofMost(
            Address.parseList(nodes),
            () -> new NettyNetwork(newcomer, security),
            this::chosenCluster);
    if (store instanceof ExternalStorage database) {
      database.start(security.enabled());
    }
    Identity identity = new Identity(cluster.cluster(), newcomer.name(), Role.CACHE);
    List<Address> seeds = new ArrayList<>(cluster.cacheServers());
    seeds.addFirst(advertise);
    ClientBuilder client =
        RangefenceClient.builder(seeds)
            .network(new NettyNetwork(identity, security))
            .name(identity.name());
    clientOptions.accept(client);

    NodeHost host =
        new NodeHost(
            new HostSettings(identity, security, listen, advertise, cluster.controllers(), zone),
            meters);
    List<Runnable> afterClose = new ArrayList<>();
    Runnable cleanUp = () -> afterClose.forEach(Runnable::run);
    try {
      if (tlsFolder != null) {
        TlsReloader reloader = new TlsReloader(tlsFolder, Role.CACHE, security);
        reloader.start();
        afterClose.add(reloader::close);
      }
      client.applyClusterIdTo(host.network());
      host.takeUsersWhile(() -> false);
      host.server();
      CacheNode node =
          CacheNode.start(
              host,
              settings,
              store != null ? store : ReplicatedStore.opener(host.network(), host.controllers()));
      host.takeUsersWhile(() -> node.cache().shared().ownership().openness() != Openness.UNKNOWN);
      host.markStarted();
      if (client.loop().isEmpty()) {
        Loops own = new Loops("rangefence-" + identity.name(), 1);
        client.loop(own.next());
        afterClose.add(own::close);
      }
      return new LinkedCache(host, node, client, cleanUp);
    } catch (RuntimeException e) {
      cleanUp.run();
      host.close();
      throw e;
    }
  }

  private Optional<ClusterId> chosenCluster() {
    ClientBuilder options = RangefenceClient.builder(List.of(advertise));
    clientOptions.accept(options);
    NettyNetwork network = new NettyNetwork(newcomer, security);
    options.applyClusterIdTo(network);
    return Optional.ofNullable(network.affiliation().id());
  }
}
