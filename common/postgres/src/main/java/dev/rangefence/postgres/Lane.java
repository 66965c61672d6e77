package dev.rangefence.postgres;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of one kind of request, and the threads that take it to the database in batches.
 * Each kind has a lane of its own, so that no install waits behind a queue of writes.
 */
final class Lane<Q, A> implements AutoCloseable {
  private static final Logger LOG = System.getLogger(Lane.class.getName());
  private static final int MAX_QUEUED = 16_384;
  private static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final int MAX_BATCH = 128;
  private static final int BATCH_BYTES = 2 << 20;

  /** Answers a batch, in the order given. */
  @FunctionalInterface
  interface Query<Q, A> {
    List<A> run(SqlSession session, List<Q> batch) throws SQLException, NotApplied;
  }

  /** One request. Its answer fails with {@link NotApplied} if that is certain. */
  static final class Job<Q, A> {
    final Q request;
    final CompletableFuture<A> answer = new CompletableFuture<>();

    private Job(Q request) {
      this.request = request;
    }
  }

  private final SqlSessions sessions;
  private final Query<Q, A> query;
  private final ToIntFunction<Q> bytesOf;
  private final SequencedSet<Job<Q, A>> queue = new LinkedHashSet<>();
  private long queuedBytes;
  private boolean closed;
  private volatile String lastWarning = "";

  Lane(
      String name, int threads, SqlSessions sessions, Query<Q, A> query, ToIntFunction<Q> bytesOf) {
    this.sessions = sessions;
    this.query = query;
    this.bytesOf = bytesOf;
    for (int i = 0; i < threads; i++) {
      Thread.ofPlatform().daemon().name("postgres-" + name + "-" + i).start(this::work);
    }
  }

  /** Queues {@code request}, or returns null if the lane is full. */
  synchronized @Nullable Job<Q, A> offer(Q request) {
    if (queue.size() >= MAX_QUEUED || queuedBytes >= MAX_QUEUED_BYTES) {
      return null;
    }
    Job<Q, A> job = new Job<>(request);
    queue.add(job);
    queuedBytes += bytesOf.applyAsInt(request);
    notifyAll();
    return job;
  }

  /** Queues {@code request}, whose answer nobody awaits, unless another is queued. */
  synchronized void offerIfIdle(Q request) {
    if (queue.isEmpty()) {
      offer(request);
    }
  }

  /** Takes {@code job} back if it has not been sent, and says whether it could. */
  synchronized boolean withdraw(Job<Q, A> job) {
    boolean queued = queue.remove(job);
    if (queued) {
      queuedBytes -= bytesOf.applyAsInt(job.request);
    }
    return queued;
  }

  private void work() {
    while (awaitWork()) {
      List<Job<Q, A>> batch = List.of();
      // Jobs stay in the queue until there is a connection, so an outage leaves none in doubt.
      try (SqlSession session = sessions.open()) {
        batch = takeBatch();
        if (!batch.isEmpty()) {
          answer(session, batch);
        }
      } catch (NotApplied noSession) {
        fail(takeBatch(), noSession);
      } catch (SQLException | RuntimeException e) {
        fail(batch, e);
      }
    }
  }

  /** A request that the database rejects must not take its neighbours with it. */
  private void answer(SqlSession session, List<Job<Q, A>> batch) throws SQLException {
    try {
      List<A> answers = query.run(session, batch.stream().map(job -> job.request).toList());
      for (int i = 0; i < answers.size(); i++) {
        batch.get(i).answer.complete(answers.get(i));
      }
      lastWarning = "";
    } catch (NotApplied refusal) {
      if (batch.size() > 1 && refusal.mayBeOneRequest()) {
        answer(session, batch.subList(0, batch.size() / 2));
        answer(session, batch.subList(batch.size() / 2, batch.size()));
      } else {
        fail(batch, refusal);
      }
    }
  }

  private void fail(List<Job<Q, A>> batch, Exception e) {
    String warning = "a call to PostgreSQL failed: " + e.getMessage();
    if (!warning.equals(lastWarning)) {
      lastWarning = warning;
      LOG.log(Level.WARNING, warning);
    }
    batch.forEach(job -> job.answer.completeExceptionally(e));
  }

  private synchronized boolean awaitWork() {
    try {
      while (queue.isEmpty() && !closed) {
        wait();
      }
      return !closed;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private synchronized List<Job<Q, A>> takeBatch() {
    List<Job<Q, A>> batch = new ArrayList<>();
    long before = queuedBytes;
    while (!queue.isEmpty() && batch.size() < MAX_BATCH && before - queuedBytes < BATCH_BYTES) {
      batch.add(queue.getFirst());
      withdraw(batch.getLast());
    }
    return batch;
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
