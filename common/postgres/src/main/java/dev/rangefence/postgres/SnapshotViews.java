package dev.rangefence.postgres;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.postgres.Lookups.Unconfirmed;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.backup.BackupMessage.Done;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import dev.rangefence.store.history.Ruling;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Views of all keys, for exports. Each is a read-only transaction on a connection of its own, so it
 * pauses no write. Its snapshot is confirmed as any read is, so it shows nothing that a fail-over
 * could lose, and is not a former primary's.
 */
final class SnapshotViews {
  private static final int MAX_VIEWS = 4;

  private final DataSource database;
  private final PostgresStore store;
  private final Loop loop;
  private final Map<Long, View> views = new HashMap<>();

  SnapshotViews(DataSource database, PostgresStore store, Loop loop) {
    this.database = database;
    this.store = store;
    this.loop = loop;
  }

  CompletableFuture<BackupMessage> answer(BackupMessage.ToGroup request) {
    return answer(request.view(), request.step())
        .exceptionally(failure -> failed(PostgresStore.why(failure)));
  }

  private CompletableFuture<BackupMessage> answer(long id, BackupMessage.Step step) {
    if (step instanceof BackupMessage.Probe) {
      return completedFuture(new Done());
    } else if (step instanceof BackupMessage.Open) {
      return completedFuture(open(id));
    }
    View view = views.get(id);
    if (view == null) {
      return completedFuture(failed("the cache server no longer has this view"));
    }
    keep(id, view);
    return switch (step) {
      case BackupMessage.Confirm _ ->
          view.run(session -> Lookups.scan(session, Cursor.over(Interval.ALL), false))
              .thenComposeAsync(store::whenShowable, loop)
              .thenApply(_ -> new Done());
      case BackupMessage.ReadKeys(Cursor cursor) ->
          view.run(
              session -> new BackupMessage.Keys(Lookups.scan(session, cursor, false).answer()));
      case BackupMessage.ReadValues(List<Key> keys) ->
          view.run(session -> new BackupMessage.Values(firstValues(session, keys)));
      case BackupMessage.Close _ -> {
        close(id);
        yield completedFuture(new Done());
      }
      case BackupMessage.Keep _ -> view.run(SnapshotViews::touch);
      default -> completedFuture(new Done());
    };
  }

  private BackupMessage open(long id) {
    if (!(store.gate().ruling() instanceof Ruling.Open ruling)) {
      return failed("the database is not in use just now");
    } else if (views.size() >= MAX_VIEWS) {
      return failed("the cache server has " + MAX_VIEWS + " exports under way");
    }
    keep(id, views.computeIfAbsent(id, _ -> new View(ruling)));
    return new BackupMessage.Opened(List.of(Interval.ALL));
  }

  /** An open snapshot holds back vacuuming, so one that is forgotten must end. */
  private void keep(long id, View view) {
    view.expiry.cancel();
    view.expiry = loop.schedule(BackupMessage.VIEW_PATIENCE, () -> close(id));
  }

  private void close(long id) {
    View view = views.remove(id);
    if (view != null) {
      view.expiry.cancel();
      view.thread.execute(view::disconnect);
      view.thread.shutdown();
    }
  }

  /** The database ends a view that is idle for long, as when this server has frozen. */
  private static BackupMessage touch(SqlSession session) throws SQLException {
    try (Statement statement = session.connection().createStatement()) {
      statement.execute("select 1");
    }
    return new Done();
  }

  /** As many as fit a message. */
  private static List<Stored> firstValues(SqlSession session, List<Key> keys) throws SQLException {
    return Lookups.read(session, keys, Page.TARGET_BYTES, Bytes::wrap).stream()
        .map(Unconfirmed::answer)
        .toList();
  }

  private static BackupMessage failed(String why) {
    return new BackupMessage.Failed(Kind.UNAVAILABLE, why);
  }

  @FunctionalInterface
  private interface Query<A> {
    A run(SqlSession session) throws SQLException;
  }

  /** Its first query takes the snapshot. It never connects again, which would take another. */
  private final class View {
    final ExecutorService thread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("postgres-view").factory());
    Timer expiry = Timer.NONE;
    private final Ruling.Open ruling;
    private @Nullable Connection connection;

    View(Ruling.Open ruling) {
      this.ruling = ruling;
    }

    <A> CompletableFuture<A> run(Query<A> query) {
      return CompletableFuture.supplyAsync(
          () -> {
            try {
              return query.run(new SqlSession(connect(), ruling));
            } catch (SQLException e) {
              disconnect();
              throw new CompletionException(e);
            }
          },
          thread);
    }

    private Connection connect() throws SQLException {
      if (connection == null) {
        connection = database.getConnection();
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
          statement.execute(
              "set transaction isolation level repeatable read, read only;"
                  + " set local idle_in_transaction_session_timeout = '5min'");
        }
      }
      return connection;
    }

    void disconnect() {
      Connections.abort(connection);
    }
  }
}
