package dev.rangefence.front;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Filled;
import dev.rangefence.store.StoreUnavailable;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/**
 * The threads that read fronted tables. They are all the load that one server's misses can put on
 * the database (C2). Fills of one table that wait together share a statement.
 */
final class Readers implements AutoCloseable {
  private static final int THREADS = 4;
  private static final int MAX_WAITING = 8192;
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  private static final String TABLE_CHANGED = PSQLState.SERIALIZATION_FAILURE.getState();
  private static final int MAX_ATTEMPTS = 3;

  /** The states of a name or column that is gone, no table, no schema, and row security. */
  private static final Set<String> UNREADABLE = Set.of("P0001", "42P01", "3F000", "42501");

  /** Each takes a place in the database's table of locks. */
  private static final int KEYS_PER_PROBE = 32;

  /** Some keys to read in one snapshot. A fill has one, and is probed. */
  private record Read(
      List<String> keys,
      @Nullable String fillOf,
      long sinceNanos,
      CompletableFuture<List<Filled>> result) {}

  private record Row(@Nullable Filled filled, @Nullable String refusal) {
    Row replicatedTo(long position) {
      return filled == null
          ? this
          : new Row(
              new Filled(filled.value(), filled.generation(), filled.written(), position), refusal);
    }
  }

  private final Deque<Read> waiting = new ArrayDeque<>();
  private final AtomicInteger reconnects = new AtomicInteger();
  private final SolePrimary primary;
  private final StandbyWait standbyWait;
  private final List<Thread> threads;

  Readers(DataSource source, SolePrimary primary, StandbyWait standbyWait) {
    this.primary = primary;
    this.standbyWait = standbyWait;
    Thread.Builder builder = Thread.ofPlatform().name("front-reader-", 1).daemon();
    threads = Stream.generate(() -> builder.start(() -> work(source))).limit(THREADS).toList();
  }

  CompletableFuture<Filled> fill(Key key) {
    return add(List.of(key), Fronted.nameOf(key)).thenApply(List::getFirst);
  }

  CompletableFuture<List<Bytes>> readTogether(List<Key> keys) {
    return add(keys, null).thenApply(all -> all.stream().map(Filled::value).toList());
  }

  /** Has later reads use new connections, which check the schemas again. */
  void reconnect() {
    reconnects.incrementAndGet();
  }

  private CompletableFuture<List<Filled>> add(List<Key> keys, @Nullable String fillOf) {
    if (!keys.stream().allMatch(Readers::isText)) {
      return CompletableFuture.failedFuture(
          unreadable(
              "the key of a fronted table is text in UTF-8, of up to %d bytes"
                  .formatted(Fronted.MAX_KEY_BYTES)));
    }
    List<String> texts =
        keys.stream().map(key -> key.toUtf8().substring(Fronted.PREFIX.length())).toList();
    Read read = new Read(texts, fillOf, System.nanoTime(), new CompletableFuture<>());
    enqueue(read);
    return read.result();
  }

  private static boolean isText(Key key) {
    return key.length() <= Fronted.MAX_KEY_BYTES
        && key.toUtf8().indexOf(0) < 0
        && Key.of(key.toUtf8()).equals(key);
  }

  private synchronized void enqueue(Read read) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(read);
      notifyAll();
    } else {
      read.result().completeExceptionally(StoreUnavailable.overloaded());
    }
  }

  private synchronized List<Read> take() throws InterruptedException {
    while (waiting.isEmpty()
        || System.nanoTime() - waiting.element().sinceNanos() > MAX_WAIT_NANOS) {
      if (waiting.isEmpty()) {
        wait();
      } else {
        waiting.remove().result().completeExceptionally(StoreUnavailable.overloaded());
      }
    }
    List<Read> batch = new ArrayList<>(List.of(waiting.remove()));
    String table = batch.getFirst().fillOf();
    Iterator<Read> others = waiting.iterator();
    while (table != null && others.hasNext() && batch.size() < KEYS_PER_PROBE) {
      Read other = others.next();
      if (table.equals(other.fillOf())) {
        others.remove();
        batch.add(other);
      }
    }
    return batch;
  }

  private void work(DataSource source) {
    try (Session session = new Session(source)) {
      int reconnected = 0;
      while (true) {
        List<Read> batch = take();
        if (reconnected != reconnects.get()) {
          reconnected = reconnects.get();
          session.close();
        }
        try {
          List<Row> rows = onceReplicated(session, queryBetweenDdl(session, batch));
          primary.confirm(session); // Afterwards, since a frozen primary answers once it thaws.
          deliver(batch, rows);
        } catch (SQLException e) {
          StoreUnavailable failure =
              UNREADABLE.contains(String.valueOf(e.getSQLState()))
                  ? unreadable(Session.describe(e))
                  : FrontedDatabase.failure(session, e);
          batch.forEach(read -> read.result().completeExceptionally(failure));
        }
      }
    } catch (InterruptedException closed) {
      // Nobody is left to wait for the rest.
    }
  }

  /** The rows of one statement share their positions. */
  private List<Row> onceReplicated(Session session, List<Row> rows) throws SQLException {
    for (Row row : rows) {
      Filled filled = row.filled();
      if (filled != null && filled.generation() != FrontedStore.NO_GENERATION) {
        long position =
            standbyWait.await(StandbyWait.at(session), filled.written(), filled.replicated());
        return rows.stream().map(each -> each.replicatedTo(position)).toList();
      }
    }
    return rows;
  }

  /** The database voids a read during which one of its tables was changed (F6). */
  private static List<Row> queryBetweenDdl(Session session, List<Read> batch) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        return query(session, batch);
      } catch (SQLException e) {
        if (attempt == MAX_ATTEMPTS || !TABLE_CHANGED.equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  /** Two statements, since the snapshot must be younger than the probe (F5). */
  private static List<Row> query(Session session, List<Read> batch) throws SQLException {
    String[] keys = batch.stream().flatMap(read -> read.keys().stream()).toArray(String[]::new);
    boolean probed = batch.getFirst().fillOf() != null;
    return session.query(
        (probed
                ? "select * from rangefence_front.probe(?)"
                : "select rangefence_front.lock_tables(?)")
            + "; select * from rangefence_front.read(?)",
        executed -> {
          ResultSet probe = Session.onlyRow(executed);
          // The probe of 0.4.0 has one column, and nothing is kept by its word.
          boolean keepable = probe.getMetaData().getColumnCount() > 1;
          Long[] generations = keepable ? (Long[]) probe.getArray(1).getArray() : new Long[0];
          long written = keepable ? probe.getLong("written") : 0;
          long replicated = keepable ? probe.getLong("replicated") : 0;
          executed.getMoreResults();
          List<Row> rows = new ArrayList<>();
          for (ResultSet row = executed.getResultSet(); row.next(); ) {
            byte[] value = row.getBytes("value");
            long generation = keepable ? generations[rows.size()] : FrontedStore.NO_GENERATION;
            Filled filled =
                value == null
                    ? null
                    : new Filled(Bytes.wrap(value), generation, written, replicated);
            rows.add(new Row(filled, row.getString("refusal")));
          }
          return rows;
        },
        keys,
        keys);
  }

  private void deliver(List<Read> batch, List<Row> rows) {
    int from = 0;
    for (Read read : batch) {
      int to = from + read.keys().size();
      if (to <= rows.size()) {
        deliver(read, rows.subList(from, to));
      } else if (from > 0) {
        // The values before it have used up the statement's room.
        enqueue(new Read(read.keys(), read.fillOf(), System.nanoTime(), read.result()));
      } else {
        reject(read, "the fronted keys of one read have more than 16 MiB of rows");
      }
      from = to;
    }
  }

  private static void deliver(Read read, List<Row> rows) {
    List<Filled> values = new ArrayList<>();
    for (Row row : rows) {
      if (row.filled() == null) {
        reject(read, requireNonNull(row.refusal()));
        return;
      }
      values.add(row.filled());
    }
    read.result().complete(values);
  }

  private static void reject(Read read, String why) {
    read.result().completeExceptionally(unreadable(why));
  }

  private static StoreUnavailable unreadable(String why) {
    return StoreUnavailable.rejected(Fronted.UNREADABLE + why);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
