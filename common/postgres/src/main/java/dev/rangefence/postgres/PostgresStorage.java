package dev.rangefence.postgres;

import com.zaxxer.hikari.HikariDataSource;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.postgres.Changes.Install;
import dev.rangefence.postgres.Changes.Write;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Page;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/** One process's way to a PostgreSQL database: a small pool, and a lane for each kind of call. */
public final class PostgresStorage implements Store.Opener {
  private static final int READERS = 4;
  private static final int WRITERS = 3;
  private static final int OTHER_LANES = 5;

  final Lane<Key, Stored> reads;
  final Lane<List<Key>, List<Version>> versions;
  final Lane<Write, WriteResult> writes;
  final Lane<Install, InstallResult> installs;
  final Lane<Install, Install> sweeps;
  final Lane<Cursor, Page> scans;
  final Lane<Cursor, Page> keyScans;

  private final HikariDataSource pool;

  private PostgresStorage(PGSimpleDataSource source, boolean throughPooler) {
    pool = Connections.pool(source, throughPooler, READERS + WRITERS + OTHER_LANES);
    reads = new Lane<>("read", READERS, pool, Lookups::read, Key::length);
    versions = new Lane<>("versions", 1, pool, each(Lookups::versions), keys -> 64 * keys.size());
    writes = new Lane<>("write", WRITERS, pool, Changes::write, Write::bytes);
    installs = new Lane<>("install", 1, pool, Changes::install, _ -> 0);
    sweeps = new Lane<>("sweep", 1, pool, Changes::sweep, _ -> 0);
    scans =
        new Lane<>(
            "scan",
            1,
            pool,
            each((db, cursor) -> Lookups.scan(db, cursor, true)),
            _ -> Page.TARGET_BYTES);
    keyScans =
        new Lane<>(
            "keys",
            1,
            pool,
            each((db, cursor) -> Lookups.scan(db, cursor, false)),
            _ -> Page.TARGET_BYTES);
  }

  /**
   * Checks the database, and creates schema {@code rangefence} in it if need be.
   *
   * @throws UnfitDatabaseException if it is out of reach, a standby, another cluster's, or set up
   *     so that it could lose an acknowledged write
   */
  public static PostgresStorage connect(String url, @Nullable String password, String cluster) {
    PGSimpleDataSource source = Connections.to(url, password);
    try (Connection connection = source.getConnection()) {
      Schema.prepare(connection, cluster);
      return new PostgresStorage(source, Connections.isThroughPooler(connection));
    } catch (SQLException e) {
      throw new UnfitDatabaseException("cannot use this PostgreSQL database: " + e.getMessage());
    }
  }

  @Override
  public Store open(Loop loop) {
    return new PostgresStore(this, loop);
  }

  @Override
  public void close() {
    List.of(reads, versions, writes, installs, sweeps, scans, keyScans).forEach(Lane::close);
    pool.close();
  }

  @FunctionalInterface
  private interface Single<Q, A> {
    A run(Connection connection, Q request) throws SQLException;
  }

  private static <Q, A> Lane.Query<Q, A> each(Single<Q, A> query) {
    return (connection, batch) -> {
      List<A> answers = new ArrayList<>();
      for (Q request : batch) {
        answers.add(query.run(connection, request));
      }
      return answers;
    };
  }
}
