package dev.rangefence.front;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.front.Queries.Row;
import dev.rangefence.store.FrontedStore;
import dev.rangefence.store.FrontedStore.Filled;
import dev.rangefence.store.StoreUnavailable;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The threads that read fronted tables. They are all the load that one server's misses can put on
 * the database (C2). Reads of one table that wait together share a statement.
 */
final class Readers implements AutoCloseable {
  private static final int THREADS = 4;
  private static final int MAX_WAITING = 8192;
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration LOGIN_PAUSE = Duration.ofMillis(500);

  /** The states of a name or column that is gone, no table, no schema, and row security. */
  private static final Set<String> UNREADABLE = Set.of("P0001", "42P01", "3F000", "42501");

  /** In a probe, each takes a place in the database's table of locks. */
  private static final int KEYS_PER_BATCH = 32;

  /**
   * Some keys to read in one snapshot. A fill has one, and is probed.
   *
   * @param table the name of all its keys, or null if they have several
   */
  private record Read(
      List<String> keys,
      @Nullable String table,
      boolean probed,
      long sinceNanos,
      CompletableFuture<List<Filled>> result) {
    boolean mayJoin(Read first) {
      return table != null && table.equals(first.table) && probed == first.probed;
    }
  }

  private final Deque<Read> waiting = new ArrayDeque<>();

  /** The last to rest is called first, since its process in the database is still warm. */
  private final Deque<Semaphore> resting = new ArrayDeque<>();

  private final List<Session> sessions = new CopyOnWriteArrayList<>();
  private final AtomicInteger reconnects = new AtomicInteger();
  private final Succession succession;
  private final StandbyWait standbyWait;
  private final Refusals refusals;
  private final List<Thread> threads;

  Readers(DataSource source, Succession succession, StandbyWait standbyWait, Refusals refusals) {
    this.refusals = refusals;
    this.succession = succession;
    this.standbyWait = standbyWait;
    Thread.Builder builder = Thread.ofPlatform().name("front-reader-", 1).daemon();
    threads = Stream.generate(() -> builder.start(() -> work(source))).limit(THREADS).toList();
  }

  CompletableFuture<Filled> fill(Key key, boolean probed) {
    boolean mayBeKept = probed && key.length() <= Fronted.MAX_KEPT_KEY_BYTES;
    return add(List.of(key), mayBeKept).thenApply(List::getFirst);
  }

  CompletableFuture<List<Bytes>> readTogether(List<Key> keys) {
    return add(keys, false).thenApply(all -> all.stream().map(Filled::value).toList());
  }

  /** Has later reads use new connections, which check the schemas again. */
  void reconnect() {
    reconnects.incrementAndGet();
  }

  private CompletableFuture<List<Filled>> add(List<Key> keys, boolean probed) {
    if (!keys.stream().allMatch(Readers::isText)) {
      return CompletableFuture.failedFuture(
          unreadable("the key of a fronted table is text in UTF-8"));
    }
    List<String> texts =
        keys.stream().map(key -> key.toUtf8().substring(Fronted.PREFIX.length())).toList();
    List<String> names = keys.stream().map(Fronted::nameOf).distinct().limit(2).toList();
    String table = names.size() == 1 ? names.getFirst() : null;
    Read read = new Read(texts, table, probed, System.nanoTime(), new CompletableFuture<>());
    enqueue(read);
    return read.result();
  }

  private static boolean isText(Key key) {
    return key.toUtf8().indexOf(0) < 0 && Key.of(key.toUtf8()).equals(key);
  }

  private synchronized void enqueue(Read read) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(read);
      if (!resting.isEmpty()) {
        resting.pop().release();
      }
    } else {
      read.result().completeExceptionally(StoreUnavailable.overloaded());
    }
  }

  private List<Read> take(Semaphore call) throws InterruptedException {
    List<Read> batch = takeOrRest(call);
    while (batch.isEmpty()) {
      call.acquire();
      batch = takeOrRest(call);
    }
    return batch;
  }

  private synchronized List<Read> takeOrRest(Semaphore call) {
    while (!waiting.isEmpty()
        && System.nanoTime() - waiting.element().sinceNanos() > MAX_WAIT_NANOS) {
      waiting.remove().result().completeExceptionally(StoreUnavailable.overloaded());
    }
    if (waiting.isEmpty()) {
      resting.push(call);
      return List.of();
    }
    List<Read> batch = new ArrayList<>(List.of(waiting.remove()));
    int keys = batch.getFirst().keys().size();
    Iterator<Read> others = waiting.iterator();
    while (others.hasNext() && keys < KEYS_PER_BATCH) {
      Read other = others.next();
      if (other.mayJoin(batch.getFirst()) && other.keys().size() <= KEYS_PER_BATCH) {
        others.remove();
        batch.add(other);
        keys += other.keys().size();
      }
    }
    return batch;
  }

  private void work(DataSource source) {
    try (Session session = new Session(source)) {
      sessions.add(session);
      Queries queries = new Queries(session);
      Semaphore call = new Semaphore(0);
      int reconnected = 0;
      while (true) {
        List<Read> batch = take(call);
        if (reconnected != reconnects.get()) {
          reconnected = reconnects.get();
          session.close();
        }
        try {
          if (succession.isAstray(session)) {
            session.close();
          }
          if (!logsIn(session, batch)) {
            continue;
          }
          List<String> keys = batch.stream().flatMap(read -> read.keys().stream()).toList();
          List<Row> rows = onceReplicated(session, queries.read(keys, batch.getFirst().probed()));
          succession.confirm(session); // Afterwards, since a frozen primary answers once it thaws.
          refusals.clear(batch.getFirst().table());
          deliver(batch, rows);
        } catch (SQLException | RuntimeException thrown) {
          // A defect must fail this batch, and not end the thread.
          SQLException e = thrown instanceof SQLException it ? it : new SQLException(thrown);
          StoreUnavailable failure =
              UNREADABLE.contains(String.valueOf(e.getSQLState()))
                  ? unreadable(Session.describe(e))
                  : FrontedDatabase.failure(session, e);
          if (Session.isRejection(e)) {
            refusals.note(batch.getFirst().table(), Session.describe(e));
          }
          batch.forEach(read -> read.result().completeExceptionally(failure));
        }
      }
    } catch (InterruptedException closed) {
      // Nobody is left to wait for the rest.
    }
  }

  /** If the database takes no login, a reader that still has its session gets the batch. */
  private boolean logsIn(Session session, List<Read> batch)
      throws SQLException, InterruptedException {
    try {
      session.sight();
      return true;
    } catch (SQLException e) {
      if (sessions.stream().noneMatch(Session::isOpen)) {
        throw e;
      }
      batch.forEach(this::enqueue);
      Thread.sleep(LOGIN_PAUSE);
      return false;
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

  private void deliver(List<Read> batch, List<Row> rows) {
    int from = 0;
    for (Read read : batch) {
      int to = from + read.keys().size();
      if (to <= rows.size()) {
        deliver(read, rows.subList(from, to));
      } else if (from > 0) {
        // The values before it have used up the statement's room.
        enqueue(
            new Read(read.keys(), read.table(), read.probed(), System.nanoTime(), read.result()));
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
