package dev.rangefence.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import javax.sql.DataSource;

/** Connections to a database's primary and its other hosts, for those that keep no keys in it. */
public final class Primary {
  private final Hosts hosts;
  private final List<String> names;

  /**
   * @param tls whether the server must be verified, unless the address says otherwise
   */
  public Primary(String url, boolean tls) {
    hosts = Connections.to(url, null);
    if (tls) {
      Connections.verifyServerByDefault(hosts);
    }
    names = IntStream.range(0, hosts.count()).mapToObj(hosts::nameOf).toList();
  }

  public static DataSource at(String url, boolean tls) {
    return new Primary(url, tls).source();
  }

  /** Its connections lead to some primary. */
  public DataSource source() {
    return hosts;
  }

  /** The name and port of each host of the address. */
  public List<String> hosts() {
    return names.stream().distinct().toList();
  }

  /** Logs in at one host, be it a standby. */
  public Connection open(String host) throws SQLException {
    return hosts.connectTo(names.indexOf(host));
  }

  /** Has {@link #source} try this host first. */
  public void prefer(String host) {
    hosts.startWith(names.indexOf(host));
  }

  /** False if a connection of {@link #source} leads to a pooler. */
  public static boolean hasOwnSession(Connection connection) throws SQLException {
    return SessionSettings.hasOwnSession(connection);
  }

  public static String hostOf(Connection connection) throws SQLException {
    return Hosts.nameOf(connection);
  }
}
