package dev.rangefence.core;

import java.net.URI;
import java.util.Arrays;
import java.util.List;

/** Where a node listens. The host is looked up anew for each connection. */
public record Address(String host, int port) {
  public Address {
    if (host.isEmpty() || port < 0 || port > 65_535) {
      throw new IllegalArgumentException("not an address: '" + host + ":" + port + "'");
    }
  }

  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  /** Reads {@code HOST:PORT}, with an IPv6 host in square brackets. */
  public static Address parse(String text) {
    String wrong = "expected HOST:PORT, not '" + text + "'";
    URI uri;
    try {
      uri = URI.create("//" + text.strip());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(wrong, e);
    }
    if (uri.getHost() == null || !text.strip().equals(uri.getHost() + ":" + uri.getPort())) {
      throw new IllegalArgumentException(wrong);
    }
    return new Address(uri.getHost(), uri.getPort());
  }

  /** Reads {@code HOST:PORT[,HOST:PORT...]}. */
  public static List<Address> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(Address::parse).toList();
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
