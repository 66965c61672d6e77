package dev.rangefence.net.internal;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Finds the address to dial for a host name. It blocks. */
public final class HostLookup {
  private static final int PROBE_MILLIS = 500;

  private HostLookup() {}

  /** The result is unresolved if the host is unknown. */
  public static InetSocketAddress of(Address address) {
    try {
      return choose(List.of(InetAddress.getAllByName(address.host())), address.port());
    } catch (UnknownHostException e) {
      return InetSocketAddress.createUnresolved(address.host(), address.port());
    }
  }

  /**
   * A name with several addresses may stand for several nodes, as a headless service does, so this
   * takes one that accepts connections. The order is random, to spread clients over the nodes and
   * to get a retry past one that accepts and then says nothing.
   */
  static InetSocketAddress choose(List<InetAddress> hosts, int port) {
    List<InetAddress> shuffled = new ArrayList<>(hosts);
    Collections.shuffle(shuffled);
    return shuffled.stream()
        .map(host -> new InetSocketAddress(host, port))
        .filter(candidate -> hosts.size() == 1 || accepts(candidate))
        .findFirst()
        .orElseGet(() -> new InetSocketAddress(hosts.get(0), port));
  }

  private static boolean accepts(InetSocketAddress candidate) {
    try (Socket probe = new Socket()) {
      probe.connect(candidate, PROBE_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
