package dev.rangefence.postgres;

import javax.sql.DataSource;

/** Connections to a database's primary, for those that keep no keys in it. */
public final class Primary {
  private Primary() {}

  /**
   * @param tls whether the server must be verified, unless the address says otherwise
   */
  public static DataSource at(String url, boolean tls) {
    Hosts hosts = Connections.to(url, null);
    if (tls) {
      Connections.verifyServerByDefault(hosts);
    }
    return hosts;
  }
}
