package dev.rangefence.tools;

import dev.rangefence.cache.Cache;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.net.internal.NettyServer;
import dev.rangefence.store.Store;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.List;
import java.util.function.Function;

/** A real cache server that shares its process and its threads with many others. */
public final class BundledServer {
  private BundledServer() {}

  /** Starts one, which runs until the process ends. */
  public static Ownership start(
      LocalCluster cluster,
      String name,
      int port,
      long memoryBytes,
      Function<Network, Store.Opener> storage,
      Loops leaseLoops,
      Loops cacheLoops) {
    Security security =
        cluster.spec().tls()
            ? cluster.keyring().of(Role.CACHE).forNode(Role.CACHE)
            : Security.none();
    Identity identity = new Identity(cluster.name(), name, Role.CACHE);
    Address address = Address.loopback(port);
    Network network = new NettyNetwork(identity, security);
    Server server =
        NettyServer.bind(address, identity, network.affiliation(), security, cacheLoops);
    Store.Opener stores = storage.apply(network);
    Loop loop = leaseLoops.next();
    List<Address> controllers = cluster.addresses(Role.CONTROLLER);
    Ownership agent =
        new OwnerAgent(name, address, "", controllers, network, server, loop, stores.open(loop));
    CacheSettings settings = CacheSettings.defaults().withLoops(1).withMemoryBytes(memoryBytes);
    // Not the next in turn: binding takes a turn too, so every second loop would stay idle.
    List<Loop> loops = List.of(cacheLoops.list().get(port % cacheLoops.list().size()));
    Cache.start(settings, agent, stores, loops, network, server, new CompositeMeterRegistry());
    return agent;
  }
}
