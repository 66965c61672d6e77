package dev.rangefence.core;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a node listens. The host is looked up anew for each connection. */
public record Address(String host, int port) {
  /** Wider than a URI's host, since container engines put underscores and digits anywhere. */
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(\\w[\\w.-]{0,252}|\\[[\\p{XDigit}:.]+(?:%[\\w.-]+)?]):(0|[1-9]\\d{0,4})");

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
    Matcher parts = HOST_AND_PORT.matcher(text.strip());
    if (!parts.matches()) {
      throw new IllegalArgumentException("expected HOST:PORT, not '" + text + "'");
    }
    return new Address(parts.group(1), Integer.parseInt(parts.group(2)));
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
