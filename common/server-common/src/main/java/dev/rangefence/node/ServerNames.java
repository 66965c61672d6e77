package dev.rangefence.node;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.NameQuery;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Service;
import dev.rangefence.net.internal.HostLookup;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Looks up the names of the cluster's cache servers for clients, and no other name. */
final class ServerNames implements Service<NameQuery> {
  private final HostLookup hosts = new HostLookup();
  private final Supplier<List<Address>> cacheServers;

  ServerNames(Supplier<List<Address>> cacheServers) {
    this.cacheServers = cacheServers;
  }

  @Override
  public CompletableFuture<NameQuery.Found> handle(Peer caller, NameQuery request) {
    return request instanceof NameQuery.Ask(Address server) && cacheServers.get().contains(server)
        ? hosts.addressesOf(server).thenApply(ServerNames::found)
        : CompletableFuture.completedFuture(found(List.of()));
  }

  private static NameQuery.Found found(List<InetAddress> addresses) {
    return new NameQuery.Found(
        addresses.stream().limit(NameQuery.MOST_FOUND).map(InetAddress::getHostAddress).toList());
  }
}
