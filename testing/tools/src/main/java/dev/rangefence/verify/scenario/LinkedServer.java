package dev.rangefence.verify.scenario;

import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Route;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.net.Identity;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.node.ReservedPorts;

/** Makes this process an application with a cache server linked in, behind the proxy like any. */
final class LinkedServer {
  static final String NAME = "linked";
  private static final int BUSY_KEYS = 32;

  private LinkedServer() {}

  static void join(Run run) {
    LocalCluster cluster = run.cluster();
    ReservedPorts ports = run.keep(ReservedPorts.any(2));
    Address listen = Address.loopback(ports.port(0));
    run.faults().route(Route.to(NAME, Role.CACHE, Address.loopback(ports.port(1)), listen));
    Identity identity = new Identity(cluster.name(), NAME, Role.CACHE);
    LinkedCache linked =
        LinkedCache.builder(NAME, listen.toString())
            .advertise(Address.loopback(ports.port(1)).toString())
            .memoryBytes(64 << 20)
            .store(BackingStore.opener(cluster, new NettyNetwork(identity, Security.none())))
            .join(cluster.addresses(Role.CONTROLLER).getFirst().toString());
    run.load().add(NAME, linked);
    ClusterQueries.awaitServer(run, NAME);
    // Whatever the sharder does, it starts with its share of the keys that are fought over.
    for (int i = 0; i < BUSY_KEYS; i += 4) {
      run.admin().move(run.load().keys().get(i).position(), NAME).join();
    }
  }
}
