package dev.rangefence.cluster;

import dev.rangefence.core.Address;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Points a PostgreSQL address at the fault proxy. */
final class StoreUrls {
  private static final Pattern URL = Pattern.compile("(jdbc:postgresql://)([^/,]+:[0-9]+)(/.*)");

  private StoreUrls() {}

  static Address server(String url) {
    return Address.parse(parts(url).group(2));
  }

  static String through(String url, Address relay) {
    Matcher parts = parts(url);
    return parts.group(1) + relay + parts.group(3);
  }

  private static Matcher parts(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "with faults, the store must be given as jdbc:postgresql://HOST:PORT/DATABASE");
    }
    return parts;
  }
}
