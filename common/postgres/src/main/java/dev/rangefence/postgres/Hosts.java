package dev.rangefence.postgres;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * The hosts that the store's address names. Its connections lead to a primary, and have their
 * {@link SessionSettings}. The driver could choose the host, but takes a primary that is set to
 * read-only for a standby.
 */
final class Hosts extends PGSimpleDataSource {
  /** The host to try first: the last that answered, so that a silent one is seldom waited for. */
  private AtomicInteger first = new AtomicInteger();

  private volatile boolean learns = true;

  /** Starts each search where {@code other} has last had an answer, and the other way round. */
  void learnWith(Hosts other) {
    first = other.first;
  }

  /**
   * From now on only the other says where to start. It looks at what it reaches, while a login here
   * that failed once might lead to a former primary.
   */
  void stopLearning() {
    learns = false;
  }

  void startWith(int host) {
    first.set(host);
  }

  int count() {
    return getServerNames().length;
  }

  String nameOf(int host) {
    return getServerNames()[host] + ":" + requireNonNull(getPortNumbers())[host];
  }

  /** The host that {@code connection} leads to, as the address spells it. */
  static String nameOf(Connection connection) throws SQLException {
    return connection.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec().toString();
  }

  /** The hosts that {@code name} may mean, with or without a port. */
  List<Integer> named(String name) {
    return IntStream.range(0, count())
        .filter(host ->
            name.equalsIgnoreCase(nameOf(host)) || name.equalsIgnoreCase(getServerNames()[host]))
        .boxed()
        .toList();
  }

  /** Reaches one host for questions. A standby refuses those of a serializable transaction. */
  Connection connectToAsk(int host) throws SQLException {
    Connection connection = connectTo(host);
    try (Statement first = connection.createStatement()) {
      connection.setAutoCommit(false);
      first.execute("set transaction isolation level read committed");
      return connection;
    } catch (SQLException e) {
      Connections.abort(connection);
      throw e;
    }
  }

  String nameInUse() {
    return nameOf(first.get());
  }

  /** Reaches one host, be it a standby. */
  Connection connectTo(int host) throws SQLException {
    PGSimpleDataSource one = new PGSimpleDataSource();
    one.setUrl(getUrl());
    one.setServerNames(new String[] {getServerNames()[host]});
    one.setPortNumbers(new int[] {requireNonNull(getPortNumbers())[host]});
    return one.getConnection(getUser(), getPassword());
  }

  @Override
  public Connection getConnection(@Nullable String user, @Nullable String password)
      throws SQLException {
    SQLException failure = null;
    int start = first.get();
    for (int i = 0; i < count(); i++) {
      int host = (start + i) % count();
      Connection connection = null;
      try {
        connection = connectTo(host);
        if (learns) {
          first.compareAndSet(start, host); // A search may have found a better one meanwhile.
        }
        SessionSettings.apply(connection);
        if (learns || first.get() == start) {
          return connection;
        }
        // A better host was found meanwhile, and the pool has already dropped its connections here.
        Connections.abort(connection);
        return getConnection(user, password);
      } catch (SQLException e) {
        Connections.abort(connection);
        // That some host is a standby says least about why no primary was found.
        failure = failure == null || connection == null ? e : failure;
      }
    }
    throw requireNonNull(failure);
  }

  /** The pool would limit a login to the second for which a caller waits for a connection. */
  @Override
  public void setLoginTimeout(int seconds) {
    // Each step of a login has the timeout of the socket.
  }
}
