package dev.rangefence.cluster;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.FaultProxy;
import dev.rangefence.faults.Faults;
import dev.rangefence.faults.Route;
import dev.rangefence.node.PortClaim;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * Has the JVM compile the proxy's code, on a scratch proxy. All of a cluster's traffic passes its
 * few threads, so a cold proxy would add seconds to the first reads.
 */
final class ProxyWarmUp {
  private static final int CHUNKS = 20_000;
  private static final int CHUNK_BYTES = 200;

  private ProxyWarmUp() {}

  static void run() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (PortClaim ports = PortClaim.any(1);
        FaultProxy proxy = FaultProxy.start(0);
        ServerSocket node = new ServerSocket(0, 1, loopback)) {
      Address target = Address.loopback(node.getLocalPort());
      Route route = Route.to("node", Role.STORAGE, Address.loopback(ports.port(0)), target);
      new Faults(proxy.controlAddress()).route(route.onlyFrom("caller", Role.CACHE));
      try (Socket near = new Socket(loopback, ports.port(0));
          Socket far = node.accept()) {
        near.setTcpNoDelay(true);
        for (int i = 0; i < CHUNKS; i++) {
          near.getOutputStream().write(new byte[CHUNK_BYTES]);
          far.getInputStream().skipNBytes(CHUNK_BYTES);
        }
      }
    }
  }
}
