package dev.rangefence.bench.deploy;

import dev.rangefence.bench.driver.Endpoint;
import dev.rangefence.bench.load.Count;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.FaultProxy;
import dev.rangefence.faults.Faults;
import dev.rangefence.faults.Route;
import dev.rangefence.node.PortClaim;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A peer that its clients reach through the fault proxy, which limits its servers' bandwidth. */
public final class LimitedPeer implements Deployment {
  private final Deployment peer;
  private final FaultProxy proxy;
  private final PortClaim ports;
  private final List<Address> addresses = new ArrayList<>();

  /** Takes {@code peer} over. Its servers get equal shares of {@code bytesPerSecond}. */
  public LimitedPeer(Deployment peer, long bytesPerSecond) throws IOException {
    this.peer = peer;
    List<Address> servers = peer.endpoint().servers();
    ports = PortClaim.any(servers.size());
    proxy = FaultProxy.start(0);
    Faults faults = new Faults(proxy.controlAddress());
    for (Address server : servers) {
      Address front = Address.loopback(ports.port(addresses.size()));
      String name = "peer-" + addresses.size();
      faults.route(Route.to(name, Role.CACHE, front, server).onlyFrom("clients", Role.CLIENT));
      faults.limit(name, bytesPerSecond / servers.size());
      addresses.add(front);
    }
  }

  @Override
  public Endpoint endpoint() {
    Endpoint direct = peer.endpoint();
    return new Endpoint(direct.library(), addresses, direct.credentials());
  }

  @Override
  public Map<Count, Long> totals() {
    return peer.totals();
  }

  @Override
  public long peakResidentBytes() {
    return peer.peakResidentBytes();
  }

  @Override
  public void close() {
    proxy.close();
    ports.close();
    peer.close();
  }
}
