package dev.rangefence.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import javax.sql.DataSource;

/** Connections to a database's primary, for those that keep no keys in it. */
public final class Primary {
  /** Reaches one host, be it a standby. */
  public interface Login {
    Connection open() throws SQLException;
  }

  private Primary() {}

  /**
   * @param tls whether the server must be verified, unless the address says otherwise
   */
  public static DataSource at(String url, boolean tls) {
    return hosts(url, tls);
  }

  /** A way to log in at each host of the address, by its name and port. */
  public static Map<String, Login> candidates(String url, boolean tls) {
    Hosts hosts = hosts(url, tls);
    Map<String, Login> logins = new LinkedHashMap<>();
    IntStream.range(0, hosts.count())
        .forEach(host -> logins.put(hosts.nameOf(host), () -> hosts.connectTo(host)));
    return logins;
  }

  private static Hosts hosts(String url, boolean tls) {
    Hosts hosts = Connections.to(url, null);
    if (tls) {
      Connections.verifyServerByDefault(hosts);
    }
    return hosts;
  }
}
